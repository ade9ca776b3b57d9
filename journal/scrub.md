# Scrubbing, and storage that is only claimed

## How I knew

Damage was found only by readers. With the same stretch damaged at one operator after another, all `ready` in between, 774 receipted positions were gone.
An operator whose folder was deleted kept signing, since writes and syncs succeed on an unlinked file. One with `retain = all` lacked 57,500 positions and showed nothing.
The common fault is that the node reported what its memory said of the disk, and never asked the disk.

## What to check

| Option | Cost | Covers |
|---|---|---|
| Replay the feed against its certificates | 420,000 tx/s on a core (the replay figure in storage.md), or about 10 ms for each MB | Not reports, indexes or catalogs. Recent pages come from memory. |
| **Every record's CRC, then the feed only where one fails** | 0.66 ms of CPU for each MiB; 574 to 674 MB/s unpaced | Every byte |

The second costs 0.3% of a core at 4 MiB/s and 2% at 32 MiB/s. It cannot see a record that was wrong before its checksum was made. A reader still would.
A failed CRC condemns a whole record, and a bad file header a whole file. So the archive drops only pieces that then fail to verify: if all operators have the same record damaged, the rest of it is still served.

## How to read

Pages of a 100 MiB file in the cache, by `fincore`, on ext4:

| Read | Cold file, afterwards | Warm file, afterwards |
|---|---|---|
| The ordinary `Scan` | 100 MiB | It would check the cache, not the disk |
| Evict, read, evict (not built) | 0 | 0: a short log would never be warm for a restart |
| **`O_DIRECT`** | 0 | 100 MiB |

Two things would have hidden damage from the archive after the scrub had found it: a good copy in the page cache, and an open handle on a deleted file. So damage evicts that file and drops the handle.

## How fast

The rate is the log's size over a day, from 4 to 32 MiB/s. A steady rate needs no schedule to save, and makes no bursts for a sync to wait behind. The cap is an eighth to a fifth of what the test disks write.
A pass ends at the address that was synced when it began, since a busy log grows faster than the cap. I did not measure its effect on waits under load.
At 3 TB a day with no retention, passes lengthen without limit, and the `ScrubLate` alert says so. A setting for the cap is the next step if anyone keeps that much.

## What a restart must remember

I first meant to save only the cursor. But holes live in memory, and the catalog still lists a damaged piece, so a restart made a `lost` operator `ready` until the scrub came round again.
Saving all holes would make a start verify up to 30 s of backfill. So only the holes that damage made are saved, and a start reads them again. That also lets someone put good bytes back.

A damaged catalog of an old shelf harms no reader, and loses a table at the next start. It is now written again from memory.

## A folder that is taken away

A timer would let signatures out until it fired. Every signed message already waits for a sync, so the sync checks: the newest file has the size that was written, and its name and that of `synced` still lead to the open files.
That is three `stat` calls, 5.6 µs on a busy machine, against a sync of about 800. The newest file alone is not enough, as it may just have been created in the new folder. An unmount is tested only as a rename that leaves an empty folder.

## What is lost

What peers pruned is lost to an operator with `retain = all`. I did not extend that to one with a size: how far back it fetches is an estimate from the mean body, and at low traffic reports fill the peers' logs, so it would
reach beyond what equal peers keep and never be ready. It gets a warning alert. Setting a size is thereby also the way to accept a loss, with no new switch.

Looking for more of the kind found three. A deleted oldest file was taken for pruning, even with no retention. A follower answered `not_held` below its first position. And a file that could not be opened would have stalled the scrub in silence.

## The store stage

Its queue had no bound: with the stage stuck, 394 pieces of work waited after 192 blocks. Showing the archive's lag to admission would not bound it, as the other operators go on ordering.
Sealing now waits while 64 are unfinished. The replica bounds sealing, and admission already reads that backlog.
