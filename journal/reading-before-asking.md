# An operator that is behind reads before it asks

**Problem.** About one simulator seed in 1,000 missed a time limit. Most were surges in which the quorum needed an operator that had just come back.
A scratch trace printed each worker's time and queue, and the messages by kind, once a second.

| Seen at the laggard | Cause |
|---|---|
| Up to 7,900 messages waited to be decoded, nearly all copies of segments (seed 500797, with `--seams`). | Its timers ran while the answers sat in its own queue. A holder sends nothing twice at once, but each retry went to other holders. |
| One round of requests filled the processor for over a second. | Two or three holders of each lane were each asked for all from a height on, even past what had come by the lane's own link. |
| Half its processor went to 6,800 wants (seed 11000692). | A block's missing bodies were wanted one transaction at a time, though they came in frames of ten. That is why most failing surges were in format 1. |

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to tell that the fault is its own | The times in peers' segments and pulses, on all links but f | An echo on each link | An echo costs messages whenever anything is wanted, and a round trip before each hedge. |
| | | The length of its own queue | The backlog is in sockets, where it cannot be seen. |
| Copies of a long range | One holder sends it, in turns, and the others 16 heights | Asking only one | A liar would then hold up a block. |
| What to copy in bulk | Frames that f+1 lanes list | Certified blocks with their bodies | When the quorum needs the laggard, the blocks have no certificate yet. When it does not, a checkpoint and the archive are copied in bulk already. |

## What each gained

Seconds until receipts resumed, and until all were back. The limits are 5 and 60. Each row adds to the one above, and a seed's run changes with any change of timing.

| Change | 3436 | 11000692 | 11000936 | 500797 |
|---|---|---|---|---|
| None | Failed | Failed | Failed | Failed |
| Asking only once the links are read | 4.2, 7.4 | 4.0, 4.4 |  | 0.4, 2.4 |
| One holder for a long range | 2.6, 5.2 | 4.0, 4.8 | 3.0, 5.6 | |
| Bodies by the frame | 1.6, 5.4 | 1.8, 2.4 | 1.8, 3.4 | |

Of seeds with a surge, 3 of 64 failed before, all because receipts did not resume. Afterwards none of 597 failed so, and six missed the limit below.

**A wrong guess.** Cutting each request at the first segment that waits seemed safe. In seed 15000071, with `--seams`, those were of a dead lane's old chain, and no request reached the restart that a block took.
A request that is repeated now reaches what the block needs. That took 11000936 back to 4.0 and 5.2 s, together with other changes of that hour.

## On processes

`collapse-die.json` with no retries, at a steady 180,000 tx/s, and one operator killed for 30 s. Five operators had two cores each (`--cores 2 --retain-mb 600 --no-check`), on a busy machine. One run each, so the noise is unknown.

| | From its start to "in step" | Refused after its return | Refused before it |
|---|---|---|---|
| Before | 7.8 s | 68,221 | 5,491 |
| After | 4.1 s | 0 | 178,825, most as the cold burst began; the cause was not found |

At 120,000 tx/s it was in step in 3.1 s before these changes.

## Readers

The history was `tidelab solo` with `crowd.json` at 200,000 tx/s for 10 s, with the tick and the makers' gathering doubled so that bundles are as at 400,000. It had 2.18 million positions, in 705,000 units of 21 lanes. Each reader had eight cores.

| Reader | Seconds | Positions a second |
|---|---|---|
| A new follower | 2.8 | 780,000 |
| The audit | 17.0 and 22.6 | 128,000 at best |
| The audit, decoding ahead and with a small table of recent runs | 13.1 | 166,000 |
| Only downloading the reports, 555 MB | 6.4 | 340,000 |

So an audit **missed** the burst. Decoding and the operators' conduct each took 7.5 s of one goroutine, mostly in cache misses for each lane's entry.
[A later entry](audit-speed.md) takes that up.

## Other seeds

Seed 9300159 had a call that ended as unknown. Slow links kept the feed 2.8 s behind, so operators relayed nothing. One lane had listed a bundle and another was dead, which kept it viable, and so the horizon stood still.
The client's patience stopped only at 5 s of lag. It now stops where relays do, at `protocol.MaxLag`. To relay through any lag would make work in an overload.

In seed 14000310 a `Stream` shed 8% of its calls with no queue. Its rate had only risen, which counted as a surge, so each chance burst that it held back kept it wary. Now it must also offer twice what gets receipts.

## The usual load after a surge

About one surge in a hundred still lost some of the usual load 3 s after all were back. A trace of each governor and window showed four causes.

| Seed | Cause | Change |
|---|---|---|
| 21000497 | Steering had left capacities at 1,060 to 1,700. The feed carried over 2,300 with no queue, and an offer of 1,500 was still shed. | A capacity under the offer yields to a feed that carries the whole offer with no queue. |
| 14001706 | A `Stream` halved its window to learn its usual wait, which it had just measured. | It does so only if the sample has not met that wait, or it floods. Without the second case, a chain at 50 times its pace used 88% of it, and not 93%. |
| 23005729 | An outage of 13 s left a `Stream` wary. Its rate of receipts was still climbing, so its usual offer passed for a flood. | A wait of over four horizons holds calls back, and leaves no wariness. |
| 14004817 | The simulator's traders released nothing until a suspended operator had refused too, so their streams stayed blocked. | They wait only a second for any faulty operator, as they did for twins. |

**A wrong guess.** In 14004817 a slow leader seemed to pass for a queue. The level was open all the while.

## Left

In seed 21001139 receipts took over 5 s to resume. Six of nine operators restarted as a surge ended, two with empty disks, and four needed a checkpoint.
Blocks had certificates again after 3 s, but too few had executed them. The leader is not the cause: it never stopped, and kept its seat.
The three joiners that were profiled had full cores, and up to 60% went to reading peers. Of the segments that joiners read, 39 to 52% were copies. They also found each lane's gap only in its block's turn.

Two cures were tried on that scenario, with ten draws of its randomness each. Neither gained clearly or passed the seed, so neither was kept.

| Change | Runs over 5 s | Median, s |
|---|---|---|
| None | 3 | 4.4 |
| Want later blocks' segments while one block waits | 4 | 4.6 |
| Only one holder sends a long range, also by hash or when asked again | 2 | 4.8 |
| Both | 3 | 4.8 |

The client waits only a second for the last f operators, faulty or not. With traders that do so too, one run of the surge story carried 1,086 a second, under its 1,200. Whether that is chance is not known.

Seed 13014525 had refusals 4 s after its surge, which were not explained, and it has moved since. So has 9580357.

In the surge story, reading and refusing 5,000 a second takes about 40% of each simulated core. So its capacity in a surge is near 1,600, and not 2,500.

Once [chains were cut](cutting-chains.md), 14001706 failed again, as did 2 of 71 fresh seeds with a surge. It and 28000902 failed with the cut or the brake left out too. Both pass at 376ca9fa, but the cause is open: of 140 fresh seeds with a surge, 48002370 fails there.
It, 71006409 and 89003647 all have five operators and a tick of 100 ms.

## The four seeds

A seed moves with any change of timing, so each story was played again with other draws of its randomness. The later figures include the cutback and the changes to joining.

| Seed | Cause | Change | Draws that fail, before and after |
|---|---|---|---|
| 48002370 | The leader's requests for a twin's lane had backed off to 800 ms. When its cut came to owe that lane, the watermark waited 1.3 s for two of them. | A block's need ends the backoff. | 1 and 0, of 16 |
| 71006409 | Operators were paused in the surge. Each spent 2.3 s reading 3,000 old frames from its sockets, and 1 s checking and ordering some. Doors shed until the lag was gone. | None | 7 and 6, of 16 |
| 89003647 | The same backlog, at one operator that the quorum needed. Its peers' messages got a tenth of its core, so it joined after 3 to 4 s. | None | 9 and 7, of 12 |
| 21001139 | Four joiners spent about half their cores decoding peers' messages, as above. | None | 1 of 5, and 1 of 8 |

A door could close such sockets unread. That was not built, since every pause would then end in a storm of connections.

Of fresh seeds with five operators, a 100 ms tick and a surge, 2 of 140 failed at first, and 4 of 135 with the first cutback. A quiet client polls no node, so it obeyed a cutback for 3 s after that had ended.
Ten of the worst stories, with three draws each:

| Who is cut back | Fail, of 30 |
|---|---|
| Busy clients, and any with a call in flight | 9 |
| Only busy clients | 2, but a deep cutback made a heavy client quiet. At 50 times the pace, 10,000 of its calls ended as never. |
| **Only busy clients, counting the calls that were cut back** | 1 |

With that, and a cutback that ends sooner, 1 of the first 125 fresh seeds fails. It is 97000962. When last traced, a quiet `Stream` there never resent a refused bundle, and waited over 2 s past its expiry for the horizon.

## Dropping a stale backlog

A door now closes such sockets after all, but only after it stood still for `admit.MaxLag`, and only those whose backlog outlasts `deskapi.MaxTrail`.
A light client's backlog fits one read, so a crowd keeps its connections. The simulator's sockets have no such reads, so it closes light ones too.

A trace of 89003647 showed a second cause. Its joiner fetched 6 MB of the old feed, as a small hole, while all receipts waited for its vote. That now waits while nothing becomes final, for up to 10 s.

The simulator charged a frame on a closed socket as if the door had judged it: 9 us for 1,000 bytes. The real socket only decrypts it.
`BenchmarkDiscard` took 1.72, 1.85 and 1.85 ns of processor time a byte, with TLS and the client's side of the kernel, on a busy machine. The simulator now charges 2.

| Draws that fail | 71006409, of 16 | 89003647, of 12 | Its median time to resume, s |
|---|---|---|---|
| No change | 6 | 9 | Over 5 |
| Closing after a stall of 1 s, at the old cost | 1 | 5 | 5.0 |
| With the measured cost | Not run | 0 | 3.5 |
| With old data waiting | 0 | 0 | 2.8 |
| **With closing only after 2.5 s** | 0 | 0 | 2.5 |

**A wrong guess.** A stall of 1 s seemed enough. But bundles are then still alive, and they expire while their client connects again.
Five real operators at 60,000 tx/s were all paused at once. These are single checked runs on a busy machine, and in the last pair the generator ran up to 1.1 s late.

| Refused or not sent, of 1,015,000 | Reading the backlog | Closing |
|---|---|---|
| Format 1, paused for 2 s | 208,000 | 52,000 |
| Bundles, 2 s | 131,000 | 256,000 |
| Bundles, 3 s | 367,000 | 358,000 |

So no gain is shown on real processes at the chosen limit. Nor did the rate of fresh surge seeds fall: 2 of 125 failed, against 1. They were 97002397 and 97007320.
In 97002397, and in 1 of 8 draws of 97000962, a `Stream` held back one call over 3 s after the surge.
In the first, a quiet client had become busy for a moment, and obeyed a cutback from nodes that had been silent for 2 s. All three clients now let a cutback lapse after 1.5 s of silence.
With that, and that hour's even lots, 12 draws of those two stories pass, and 1 of the same 125 seeds fails. It is 97007320, where doors refuse five frames of format 1 up to 3.9 s after the surge. That was not traced.
21001139 still fails 1 of 8 draws. Over half the bytes of segments that two of its joiners read were copies.
