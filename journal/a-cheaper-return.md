# A cheaper return

A returning operator now does less before it is in step, and its lane keeps time meanwhile. At 150,000 tx/s it has all its history after about 9 s, from 17.
**Restarts in turn at 400,000 still lose half of the calls,** and a pause at that rate still takes over 3 s. This follows [being behind](being-behind.md). No agreed rule changed.

## The problem

In traces of 21 machines restarting 3 s apart, each operator was out for about 9 s.

| Part | Seconds | What was wasted |
|---|---|---|
| Stopped, and opening its log | 2.6 to 4.3 | |
| The first passes | 0.6 | It ordered blocks and queued relays that the join then passed over, and wanted 70,000 runs a second for them. |
| The join | 1.2 to 5.8 | It fetched 88 bytes for each call, at over 100 MB/s, and the last 2 s of them only after their checkpoint was final. Its lane was silent. |
| Restoring | 0.6 to 0.8 | It read from its disk the names that its old ledger had. |
| Trailing | 2 or more | |

## What was chosen

- **A restarted lane begins its new chain in the join,** once the final cuts of a network that goes on show what is left of the old one. That is listed again first, as always, so no rule on stamps changed. It is usually nothing, and at most one segment's worth.
- **A start under load leaves the work in its log** until its peers have answered, or for 0.4 s.
- **The window travels abridged,** with one entry for each bundle, and is proved as before. It is fetched up to the head while the next checkpoint is awaited.
- **The new ledger copies the old one's tables,** as far as the last final checkpoint.
- **A busy network is joined at a checkpoint that was not yet final as the join began.** One that was a second old cost 450,000 fetched runs at 400,000 tx/s, and 8 s of trailing.
- **One that is over 1 s behind the final head goes on trailing when the network lags.** It had become `late`, and relayed 200,000 bundles a second that were mostly final, with a full voter, while the quorum waited for its vote.
- The refill takes [witnesses' word for signatures](witnessed-signatures.md).

## What it gained

These are 21 machines, one run each. The sets of machines differ, and other changes are mixed in. **The last two choices above came after these runs, and have not been played at that size.**

| | Before | 79fa7a02 | Target |
|---|---|---|---|
| Away for 5 s at 150,000, from the opened log: its lane goes on | At the landing | 0.4 s | |
| It lands and serves | 2.1 s | 1.3 s | 3 s |
| Of which restoring | 0.29 s | 0.12 s | |
| It has its positions | 9 s | 4 to 5 s | |
| It has all its history | 17 s | 9 s | 5 s, **missed** |
| The join's bytes, at most | 50 MB/s | 13 MB/s | |
| A pause of 3 s at 400,000: in step after | Not in 15 s | 10.5 s | 3 s, **missed** |
| All restart in turn at 400,000 | 52% | 45% | 99.9%, **missed** |

Opening the log adds 1.3 s or so to the first rows. In the last run hosts took 33 to 55% of three machines, which were out before the first restart. With three restarting, that was over f.
Leaders that called their machines short, or were restarted, also changed the view about a dozen times.

Five operators on three crowded cores at 22,000 tx/s showed **no gain** in three alternate runs (cdc75e89 and f8f04047). The old one was in step after 1.7 to 3.2 s, and the new after 2.8 to 3.7.
The new one's log took a second longer to open each time, though that code had not changed, and it wanted three times as many runs. So no change here has a sound figure of its own.

Five operators on four shared cores, one away for 30 s at 150,000, were ready in 20 s in one run, and **32 s** in another beside much other work, against a limit of 30.
With six of nine restarting, receipts resumed within 5 s in 23 of 24 simulated draws, in 3.5 s on average. That is as before, so the known issue stands.

## What failed

| Tried | Result |
|---|---|
| Fetching no runs in bulk that backed-up doors have yet to read (d13705bf) | After a pause at full size, the operator was in step in 4 s with it and 10.5 s without. But that run awaited a fresh checkpoint and the other did not, and its doors were seldom late enough for the rule to act. It also breaks a test's bound of 1 s on that wait. It deserves a fair run. |
| Dropping old segments before any peer had offered a checkpoint | When all restarted in a halt, all dropped the last copies. |
| Putting off the log's work at every start | After a long halt the lane's restart came first. It drops own segments that certified blocks need, and those come back at a few blocks a second. |

## Wrong guesses

- **That signatures keep a trailing operator behind.** Checking fetched bundles was 5 to 9% of its time, and the rest of fetching twice that. Its doors' ordinary checks were 25 to 30%.
- **That a refill waits for its draft to be sealed.** The gap of 1.5 s before the first reports is the peer reading its log.

## What stands in the way

- **Opening takes 1.5 to 4 s at 400,000.** At 120,000 it was 4.2 processor seconds: a third to read the window back, a fifth for segments, and a tenth for runs. The doors open only after it, and the checkpoint must be later still.
- **A checkpoint comes every 2 s,** and is 1 to 2.5 s old at the landing. Ordering then gains about a second each second.
- **A machine that cannot check the load's signatures still cannot be in step.** Witnesses could vouch for a block's signatures too, but the pool would have to hold unchecked bundles.
- **Reports** take 4 s of the 9, on the one core that is spare.
- Under load, a lane's restart may still drop own segments before they are ordered. And in 2 of 24 draws of `TestALaggardIsNeededAfterALiarSpoilsEveryCheckpoint`, before these changes and after, the laggard takes over 5 s. [A later entry](restarts-in-turn.md) takes both up.
