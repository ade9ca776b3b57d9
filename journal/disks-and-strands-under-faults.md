# The log, refills and strands under faults

A model that wrote none of this code tested the log's direct writes and ring, pages without bodies, refills on spare cores and feed strands.

## Method

The checker of `streams-under-faults` ran five operators, two doors and two followers, as separate processes. Each node's data lay on a file system of its own: ext4 in three modes, XFS or btrfs.
A power cut shut that file system down without flushing its data, and mounted it again. One more trader sent bundles of up to 250 kB. In a sample, 32 of an operator's 47 syncs then had a direct write.
Readers 120 ms away followed from random positions. In some runs, one reader's connections were cut, stalled or corrupted at random.

| Run | Faults | Receipts checked against the feed |
|---|---|---|
| Power cuts of one, several or all, also during a start or a refill; full, failed and frozen disks (three runs) | 45 | 243,712 |
| Among operators, doors and a follower of 0.6.0 | 8 | 187,875 |
| Beside a patched operator that corrupts, cuts, repeats and delays its answers, and asks for copies without end | 10 | 484,364 |
| With the race detector | 7 | 65,807 |
| With retention at one operator | 8 | 140,221 |

Those faults had 115 power cuts. **No receipt was lost or moved,** and no proof of never was false. Only the run with the race detector ended with the checker content:

- 32 answers failed its rule that answers verify. Those that were read were `internal`, from a node whose disk had just been shut down under it. No log named another cause.
- In the run with retention, it objected to `pruned`, which it does not expect. Its last reading of each node also passed its 90 s, on two busy cores, so four of those comparisons are incomplete.
- Its format 1 traders now queue in the client, which trips four of its excused rules about lateness even with no fault.

One more run had no spare core: two cores were shared with busy loops and other work, and every operator trailed. An empty disk fetched all positions and reports, but its operator was not ready in 60 s.
Neither was that of 799a5473, in a control without the liar. So that run shows only that a refill goes on.

A stress of the log alone, with readers in and outside the process at the file's end, found no difference between the cache, the disk and what was appended. A direct write covers only whole new sectors, so it never rewrites synced bytes.
`stored-data-f6eab41c` held. The race detector's only report was inside the S3 library's retries, in `TestSeaweedFS`.

## Found and mended

| Find | Mend |
|---|---|
| A strand's page was cut inside a bundle if a block came while the page waited for its turn. The reader then took an honest node for one without strands. It showed four times in 100 s with the race detector, and not in 110 s after the mend, without it. | The page is read once more (1e54caee). |
| That, or one failed connection, left a reader on one connection to that node for ten minutes. | The spell is 2 s, and doubles while the node goes on failing (58d3ad11). |
| A copy of reports read seconds of log in one turn. At 150,000 tx/s, serving peers were busy for 2.5 to 3.5 s, and a busy one has a single turn for all peers. Any operator could ask for that without end. | It yields every 10 ms, and stops if it is cancelled (378cd455). |

## The cost of reports

Four copies of 64 blocks were made from the log of an operator among 21, at 75,000 tx/s, and then checked and condensed. These are processor seconds on a busy Zen 5, in three alternate runs. The condensed bytes had the same checksum.

| Change | Before | After |
|---|---|---|
| Serving: no segment of earlier blocks is rebuilt (24387e31) | 5.8 to 6.3 | 3.4 to 3.5 |
| Taking: the blocks that were checked are condensed, without a second decoding (2c4ae45c) | 3.9 to 4.0 | 2.6 to 2.8 |

**A restart is still not ready in 5 s.** Before these changes it took 17 s at full size: 2 to join, 7 for positions, 2 until the first reports came, and 6 to take them. That is about 15 processor seconds on 1.3 spare cores.
Signatures are 83% of the positions' cost. Equal digests from f+1 peers could replace those checks, and would need a new message. Taking the idle eighth too would nearly double the share, at a cost to traders that only a full-size run can show.

## Strands on a narrow line

Strands share the reader's line. If that line is the limit, the strand that is awaited gets only its part, so the reader takes the node for slow, leaves it, and drops what the other strands had brought.
This is the share of a modelled line that a reader used while catching up for 45 s, 120 ms from five nodes. The line was 2.2 times as fast as the feed. Each figure is one run, at 4 and at 10 MB/s.

| Payload | One connection | Strands | Strands, joined if they carry too little |
|---|---|---|---|
| 200 bytes | 63%, 47% | 30%, 45% | 32%, 32% |
| 1,000 bytes | 61%, 43% | 17%, 18% | 14%, 18% |
| 4,000 bytes | 58%, 43% | 4%, 2% | 6%, 9% |

The last column (2082c4d6) was removed. It compared strands with what one connection had carried, but a reader splits before that has reached its speed. Their number now [goes by the line](feed-strands.md#when-the-readers-own-line-is-the-limit).

## Not tried

Torn sectors beyond those that a shutdown leaves, disks with sectors over 4 KiB, a refill from a bucket, and real packet loss.
