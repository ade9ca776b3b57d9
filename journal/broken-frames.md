# Liars who break up frames

**Problem.** The order pays once for a frame while every lane lists it whole. One lane that lists its transactions apart made it pay for each,
on one goroutine that has 2.5 µs a transaction in a burst. The results of the rule may not change.

`BenchmarkCrowd` plays the crowd's burst with such liars. Times are µs of processor a transaction for reading and ordering, medians of three,
old and new side by side on a shared 32-core Zen 5 machine with a load average of 60 to 150. In every case the checkpoint's hash is the same.

| Liars | Before | After, not muted | Tiles a search |
|---|---|---|---|
| None | 2.1 | 1.35 | 18 to 15 |
| One lists each frame backwards | 5.8 | 3.2 | 26 to 23 |
| One; five reverse each 100 ms | 5.8; 6.8 | 3.6; 3.8 | 29 to 22; 26 |
| One; five scramble by 200 ms | 9.7; 12.7 | 4.2; 5.1 | 80 to 31; 95 to 36 |
| Five scramble, each by itself | 18.9 | 4.8 | 176 to 34 |
| Five lanes left out | 2.1 | 1.35 | 17 to 15 |

## Options

| Option | Evidence | Kept |
|---|---|---|
| Make single transactions cheap | [Its own entry](order-cost.md). It helps against every liar, and against clients who send singly. It is not enough | yes |
| Shape the index without the liars' lanes (`d832d15`) | The tree looked for gaps between sites in its widest lane, which was a liar's. With the new queue of roots: 10.6 to 6.5, and 14.6 to 6.8 for liars by themselves | yes |
| Rebuild the index four times as often while lanes are doubted | 57 tiles to 36. Always doing so costs a third more with five dead and loss | yes |
| Hold an entry apart until 6, or 11, trusted lanes list it (not committed) | 61 tiles to 52; to 109 | no |
| Index each frame's lowest and highest stamps, and check single transactions where those do not decide (`b18c88e`) | That commit builds only the filter. It leaves 17 to 27 transactions to check for each search, against 6 to 14. By the profile, sharing rows and searches would then save about 30%, leaving over 3 µs | no |
| No ack for a lane with far more entries than one's own | Not built. The liar who lists frames backwards has no more entries than anyone, and costs 3.2. Five who each omit a few can share the work | no |
| Charge a lane for runs that no client brought here | Not built. An operator whose own door lags would charge the honest lanes nearest to the clients | no |
| More cores | Not built. The walk is serial and is 40%, so three would leave about 3 µs | no |
| Count breaks in the ledger, and mute the lanes that make them (`7ed9add`, `6926be3`) | The last row above | yes |

No way of ordering broken frames that we found fits 2.5 µs, so the lanes that break them must go. Frames are never ordered as a whole, so a transaction that
reaches operators in different frames is treated as before. A muted lane is only late, and the promises allow for late lanes.

## Muting

[A later entry](charging-for-entries.md) changed when lanes are charged.

The ledger watches a sample of neighbours until they are output, and charges the lanes that part what most have together. That measures the harm itself,
from the agreed blocks, however the liar frames or times its entries. The existing mute does the rest: it gives way when the watermark needs the lane,
and blames a leader whose own lane offends.

**The price.** A client can frame its traffic otherwise for f honest operators, and have them muted. That is the same as f slow lanes, for wait and for tilt.
To make it dear, nothing is charged unless blocks are queueing for the order, so the client must also overload the order at the leader and at most others.
Nor is anything charged that more than f lanes do.

**What is left.** Five liars who stay within the allowance add 50,000 breaks a second, which is about 0.4 µs. A faulty leader whose own lane is clean can take
its allies' lanes and is not blamed for it. A leader fast enough to keep up does not mute, and slower operators then shed load.

## Wrong guesses

- That a frame's bounds would leave hundreds of transactions undecided. The message of `03202cd` still says too many. They leave about 20, and lose only because
  the liars' own reports, the keys and the walk stay for each transaction. If muting ever has to go, start there.
- That muting would keep a lane out. A muted lane is stored once f+1 acknowledge it, and was then acknowledged too, so f liars and one operator that had not
  muted it bound every cut. Now it gets no ack. That in turn hid from the watermark's check how far the lane had come, which an old test caught.
- That a meter which refuses the next charge would do. The simulator's lane made all its breaks in five blocks, and was never refused.

`TestALaneThatOverloadsTheOrderIsLeftOutUntilItIsNeeded` plays it in the simulator. In one `tidelab solo` run a real operator muted exactly the five stand-ins that
reversed, but the machine was too busy for the waits to mean anything. **A burst with five liars has not been run on real machines.**
