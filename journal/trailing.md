# An operator that is behind

**Problem.** At 150,000 tx/s an operator that fell behind [stayed behind](the-crowd-on-real-machines.md), and with five more dead that broke promise 4. It had shown only on real machines.

## Making it happen on one machine

Stopping the only door of `tidelab solo` for a few seconds does it: the operator must then get every frame from its peers, as one that has restarted does. That is now `workloads/trailing.json`.
The voting goroutine went from 33% busy to full, and the lag grew by 0.7 s every second, also after the door was back. It asked for 130,000 runs a second where 57,000 existed, and for 600 segments a second that it already had.

A busy host did the same with no fault at all. So the fault was not slow fetching. **A frame cost more the further behind the operator was**, in five ways:

1. Every tick looked at every waiting segment, and the newest took their turn at wanting beside the oldest.
2. A segment was dropped 2 s after it came, or once 1.7 s of its lane waited, since its missing runs counted against the queue's bytes. It was then fetched again.
3. Proposals travel apart from segments. A late operator saw blocks whose segments were still in its own links' queues, and asked two or three peers for each.
4. All wants went to the nearest peer, which drops what is past 48 MiB/s. That is 1.3 times the load, and each drop stalled the oldest segment for 0.5 s.
5. Once 1.4% of the supplied bodies were repeats, it asked for references only. The bodies were then wanted one transaction at a time, in every unsealed block, every 100 ms.

## Options

| Option | Why not, or why |
|---|---|
| Stream one near peer's lane with its bodies, as the last entry proposed | Not built. The nearest peer may lie, or be behind itself, as five that return to one site are. The fallback would be today's fetcher, so both would have to be kept and be fast. |
| A second, lean table of the keys in flight | Not built. Bodies are wanted in the same numbers, so the first table had to be cheap anyway. |
| One copy of a segment, with a set of holders | Written and dropped before it ran. A liar who sends the first copy could hold the honest one behind its own junk. |
| **One table, and a window on the oldest of each lane** | Chosen. It changes no message, and deletes the longer patience after a join. |

## What each step gained

`BenchmarkDeaf` plays 3 s of 21 lanes at 57,000 frames a second to an operator that hears no client. In the second case the first 2 s arrive at once, and a frame is *done* once it is relayed.
These are medians of three, in turn, on a busy host where one build varies by a fifth. An operator that hears its clients takes about 3.4 µs.

| After | Voter, µs a frame: in step | 2 s behind | Done after 1 s more |
|---|---|---|---|
| 1cee50c, as it was | 6.7 | 13.2 | 50% |
| 7e33f89: wants wait in batches, not a heap, and an answer takes one lookup, not six | 5.4 | 8.3 | 50% |
| 9577ca6: the window, against 1 to 3 | 4.6 | 6.8 | 80% |
| 05ad8d4: only a run's first f listers look inside it | 5.4 | 7.7 | 80% |
| cdc3260: turn to the next peer at half of what one serves, against 4 | 5.6 | 7.6 | 96% |

The times of the last three rows do not differ by more than the noise. The benchmark leaves out signature checks, and with them most of what 05ad8d4 saves: with them, one run each gave 7.7 and 5.7 µs when behind.
In `solo` the relay had been 45% of the voter. 0fffe17, against 5, has no figure of its own, since the benchmark supplies no repeats.
Supplying a frame costs the peer's voter 0.6 µs in place of 1.1 (4718020), so five deaf operators take a sixth of it.

`trailing.json` on a quiet machine, in turn, with one lab for both. The door hangs at 10 s for 2 s, and the core at 22 s for 0.6 s. Other changes of the same hour are in the second row too.

| Build | Ordered a second in the last 4 s | Promise 4 | Refused in the run, of 4.7 million |
|---|---|---|---|
| d65f36f | 14,000; 149,500; 0 | Broken twice | 2,357,000; 165,000; 2,821,000 |
| cdc3260 | 149,800; 150,400; 149,700 | Held | 191,000; 313,000; 75,000 |

On an idle machine, with the builds taking turns, d65f36f collapsed in two runs of three, and the new code recovered in all three.
On [real machines](independent-check-3.md#1-an-operator-comes-back-under-load-but-only-by-a-checkpoint) a returning operator's wants then competed with its checkpoint for the link, so it now states none while it fetches one (4a7591a).

## Left

- A deaf operator's voter still does 1.6 times the work, and it checks every signature in the seal. At 400,000 tx/s it cannot keep up until clients send to it again.
- After its own pause, an operator fetches frames that are waiting in its door. It cannot tell that door from one that hangs.
- With a host at half speed, `trailing.json` collapsed after 9577ca6 too. The stand-ins forget frames after a few seconds and offer no checkpoint, so `solo` cannot show what follows.

## Wrong guesses

- I took the cost of a want for the cause. Making it cheap got no more frames done: see the last column. The order of the work and the peer's budget did.
- I expected the peers that supply to be the next to fall behind. They were at 6%.
