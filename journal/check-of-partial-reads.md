# A check of partial reads

A model that wrote none of [partial reads](partial-reads.md) read the protocol and its three verifiers, and tried them on real processes. It found no wrong answer. It found five faults of cost, memory and progress, which are mended.
All runs had five operators on one busy Zen 4, over loopback.

## The proof

| Attempt | Why it fails, in all three verifiers |
|---|---|
| Hide, add, repeat or reorder a call | The records are consecutive leaves of a sorted tree, whose size is signed. A record's first byte gives its length, so a leaf splits in one way only. |
| Skip calls at a section's edge | An excerpt must hold the reader's position, and the record before its calls must be less than that position's. |
| Use an empty section | None can be signed, and each tree has its two outer records. |
| Have honest operators sign other cuts | They sign any cut, and each is true. The range is signed, and all f+1 votes are of one message. |
| Count a key twice across a handover | Votes are of different seats, and each key must hold its seat in the latest committee. |
| Pass an old answer off as new | Its end and its time are signed. A follower can only withhold. |

A reader that lacks a handover can be fooled by f+1 retired keys, as [the manual says](../docs/epochs.md#what-a-reader-trusts).

## What held

Go, TypeScript and Python each read a topic, and their positions and IDs were compared with the whole feed's. The load was 2,000 to 4,000 tx/s.

- Eight proxies told 63 lies: answers from a later or earlier position, of another topic, old, doubled, cut, with a gap, or with a flipped bit. No reader took a wrong call. Two stopped with an error, as they should, after all eight lied in one round.
- One follower was killed and one stopped, while an operator and a separate door were killed.
- Two keys were rotated under readers. New readers then read from before that, with the first genesis file and with the last.
- A follower read only through an operator's separate door.
- Five places were overwritten on the disks of a follower and of two operators.
- With 900 MB of 4 KiB payloads, all operators pruned. Readers got the past from two operators' SeaweedFS buckets, then with only one of those up, and then with the bucket hung.

Thirteen outside checks of followers and accounts' feeds were run. Twelve held, and `ts-follow-held-by-one-liar` failed in its set-up, [as on 0.6.0](adapted-checks.md).

## Sorting slowed trading

Twelve requests at a time at one operator's `/v1/sections` made all five sort the past. The present had half a core whatever the load, and the past had what replays have besides.
Now they share one set of turns. These give half a core at most while the processors are crowded, and less while traders are refused.

Each operator had one core, so its floor was an eighth. The load was 320,000 tx/s for 7 s, first alone and then with the flood.

| Operators | p99 alone, then flooded | Millions of positions that each sorted |
|---|---|---|
| Before, three runs | 336, 832 ms; 444, 1,216 ms; 216, 1,525 ms | 2.2 to 4.0 |
| One set of turns, with a share that goes by idle cores alone | 1,017, 937 ms; 164, 519 ms; 252, 712 ms | 1.9 to 4.1 |
| Before, one later run | 109, 496 ms | 3.6 to 4.3 |
| Now, just after it | 168, 171 ms | 1.3 to 1.5 |

In two more pairs the machine was so busy that a third to two thirds of the load was refused with no flood. Operators then sorted 1.3 to 1.9 million before, and 0.6 to 1.0 million now. So only one pair shows the gain in p99.

The second row was a wrong guess. `spare.Turns` reports its use by the clock, so a turn that waits for a processor seems to have had one. With under eight cores, the share then need not fall to its floor. Replays and refills still have that fault. Sorting goes by the crowding itself.

## Positions to come

An operator passed on requests for positions that did not exist, and each held a connection to every other operator for 3 s. 600 requests added 2,000 open files there, and about 350 at each of the others.
A node now asks others only once its own feed has reached the range. The same requests add their own 600, and none elsewhere.

## A follower's memory

A reader held every index that it had passed, and one while it waited for votes, though the shelves had let them go. 200 readers asked for random parts of 1 GB of large payloads, at a follower that may use 512 MiB.
Its peak was 485 MiB, or 535 MiB with the operators hung. It is now 216 and 204 MiB. A reader keeps only its excerpts, and at most twice as many indexes wait for votes as there are builders.

## FollowAccount

Python resumed from 4 million positions back, under 50,000 tx/s. These are single runs.

| Client | At a new follower | At one of 0.6.0 |
|---|---|---|
| 0.6.0 | 0.03 s | 0.02 s |
| `Select` and a lookup for each receipt | 7.9 s | After 12 s it had read 776,000 positions, and the feed had grown by 601,000. |

So a program of 0.6.0 would all but stop at an old follower, or wherever operators keep less than its follower. Its resumes would also cost operators' cores.
Falling back on `/v1/calls` would let any follower turn the proof off. So `FollowAccount` is again what 0.6.0 promised, and only `Select` proves absence. They share the choice of follower. The tests that had changed with it are back as they were.

## A stalled follower

A reader that was over 3 s behind left its follower every 3 s, and lost 10 s at a stalled one in each round. It now stays while the feed's time passes 1.25 times as fast as the clock.

Readers took 41,000 calls over a slow line, beside a stopped follower. In one run, Go took 43 s before and 13 s now, and Python 47 and 20 s. TypeScript took 58 and 23 s.

That is no help where it can hardly catch up anyway. With crowded operators of one core each, and 100,000 or 150,000 tx/s, readers fell further behind under both rules. Asking two followers at once would mend that.

## Left

- Once votes are 250 ms late or a favourite dies, all operators sort the present for 10 s. That is about 0.15 core each at 400,000 tx/s. With five dead every operator is needed, so asking fewer would gain little.
- An operator's 200 gatherings a second for callers are outside its share.
- Nothing ran with 21 operators, operators of eight cores, 1,000,000 tx/s, real distances, full disks or payloads over 4 KiB. No operator lied on real processes.
