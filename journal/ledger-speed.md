# The ledger's speed with bundles

## The problem

The targets were 1.5 million tx/s through each serial stage, 1.0 million under any liars, and a pause of under 10 ms for a checkpoint.
With bundles the crowd took about 1,050 ns a transaction to order and 670 to seal. At a million a second a checkpoint stopped the order for 24 ms, and then the replica walked all that was pending on the same stage.

## Results

    go test ./internal/core/ledger -run - -bench Crowd/bundles -benchtime 4x

These are ns of processor for each transaction, the medians of three runs beside the old build, on a shared Zen 5 virtual machine.
It was never idle. The first figure is from a calmer period, before two small steps: the vector pass and the notes' pages. The second is the final build at `-benchtime 2x`, when the old build too was 34 to 45% slower.

| Case | Ordering before | After | Sealing before | After |
|---|---|---|---|---|
| `healthy`, 400,000 tx/s | 1,056; 1,465 | 772; 1,016 | 667; 824 | 278; 342 |
| `healthy-1M` | 863; 1,155 | 674; 811 | 660; 850 | 278; 323 |
| `reverse5` | -; 1,802 | -; 1,099 | -; 846 | -; 348 |
| `scatter5` | 1,486; 2,155 | 1,047; 1,615 | 674; 827 | 265; 361 |
| `scatter5-in-turn` | -; 1,839 | -; 1,332 | -; 867 | -; 368 |

These had no run beside the old build. The first figure is a single run, and the second a median in the slow period.

| Case | Ordering |
|---|---|
| `reverse5-1M` | 764; 876 |
| `scatter5-1M` | 924; 1,275 |
| `scatter5-in-turn-1M` | 814; 1,047 |
| `n101-150k`, which allows 6,667 | 2,479; 2,849 |
| `dead5-loss0.1`, which opens the valve | 1,404; 1,838 |
| `singles` | 2,241; 3,417 |

So ordering is at its target of 667 only on the crowd at a million a second, whose bundles are longer, and only when the machine is calm. At 400,000 it **misses** by 15%.
Under scattering liars it is at about 1,000, and **misses** on a busy machine. Five reversing liars add 8%.

At a million a second a checkpoint now pauses the order for 1.5 to 4 ms. With scattering liars it was 2 to 10 ms, and once 30.
The work has moved, and not gone: sealing that block takes 11 to 17 ms more, where it was 4, and up to 39 with liars.

In one run of `tidelab solo --cores 6` on the crowd at 300,000 tx/s, with 3,000 retail clients and no checker, the order was 30% busy, and sealing and storing 9% each. 400,000 did not fit beside the lab.

## What each step gained

| Step | Gain |
|---|---|
| Calls' IDs, leaves and inner nodes are hashed sixteen at a time. The cells of later calls are loaded ahead, and the order hands over each unit's count of calls | Sealing 60%; 38% in format 1 |
| A batch has one listing for each entry, filled in place. The order stops at any that needs more, so the gate flushes nothing. A header's address is found without loading it, and an expiry in two loads | Ordering 14% |
| A report has no branch on how many lanes list the unit. Names are compared in the order's own table, and the next batch is loaded ahead | About 4%, within the noise |
| An operator lists only its own lane's skipped reports, and counts the rest | Not measured by itself. With the last two, `reverse5` fell by 19% |
| A report's row is loaded while the next ones are read | About 9% |
| A row is encoded in one vector pass, and a split has no branch | 2% at a million, and none seen at 400,000 |
| A note's page is a slice, since Go checks a pointer by loading from it | About 4%, in two runs of three |
| A checkpoint copies the order's tables, and the Sealer sorts and encodes the copy. The sweep's list is made from it on another stage | The pause, from 24 ms to 1.5 |
| The Store stage makes the archive's page. The replica only copies one address for each unit | Execution's share of the replica's goroutine, from 130 ns a transaction to about 30, in one profile each |

Format 1 was ordered no more slowly after the first four steps: 985 against 1,114 when healthy, and 2,974 against 3,149 with five reversing. Four of the benchmark's checkpoints were compared, and had the same hashes as before.

## What failed, and wrong guesses

- Batches of 768 entries in place of 256 gained nothing. Nor did rebuilding the index three times as often, or half as often.
- I took the waits for headers to be walks of the page table, since the benchmark has no huge pages. With an operator's heap it gained 4%.
- I expected cache misses to be all of a report's cost. A twentieth of the stage was one struct of five fields, which Go builds on the stack and then copies with wider loads than it stored.
- An open valve takes up to five searches for each output. I guessed that most outputs have no blocker at all, and put one search for that first. In `dead5-loss0.1` most have a weak one, so searches rose from 0.88 to 0.95 a transaction.
- Sealing needs no shards, and the archive's write path no change: it takes 250 ns a transaction, on its own stage.

## What is left

The profile is flat. Of the order's time a third is the 21 reports of each unit, a fifth the searches, a sixth admission, and a tenth building the index.
A stage before the order could read each new unit's header and hash its two names, for about 10%. Beyond that, a block's reports would have to be gathered by unit and applied a row at a time.
With 101 lanes, finding a key compares every pair of stamps, and takes 18%.
