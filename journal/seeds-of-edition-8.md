# Ten thousand seeds of edition 8

`tidelab sim` played seeds 910,000,000 to 910,009,999, in runs of 250. Every fourth run had `--seams`. Each run took the newest commit, from f52925c9 to 277ae0cc, so the last fixes met only the later ones. The seeds draw liars as usual.

**None lost, moved or misordered a call, or broke promise 4.** On 0.6.0, nine in 10,000 broke promise 4. Three seeds failed other rules, and are not fixed.

| Seed | Rule | What is known |
|---|---|---|
| 910003527 | The usual load is carried again | It recovers late from a surge, as [six earlier seeds](bug-six-seeds-recover-late.md) do. |
| 910009083 | No false alarm | It fails alike on 0.6.0. One of five has an old disk, and one is down. A third lost its power twice as the network began, and by reading it then passes for a blank disk. The others log that stale disks have halted the network. |
| 910009791, with `--seams` | What is admitted is listed by its expiry | Three lanes listed a format 1 call in time, and it has its position. A fourth admitted a copy, and first listed it 3 s after its expiry. My guess is that the copy came once the call was ordered, and that the report is a later relay, which the rule does not allow for. That is not traced, so the rule is unchanged. |

The false alarm and two faults of the judge [were mended later](bug-three-false-verdicts.md).

## Fresh seeds before the release

All 2,062 passed. That is short of 10,000, since three busy cores played about one seed in two seconds.

| Commit | From seed | Plain | With `--seams` |
|---|---|---|---|
| 3181c103 | 840,000,000 | 770 | 0 |
| 84485c6d to 91094109 | 850,000,000 | 485 | 400 |
| dfc7d707 | 850,000,900 | 141 | 200 |
| 108e5d12 | 850,002,000 and 850,003,000 | 28 | 38 |

Seed 772001458 with `--seams` passes at 8d83b499. Nothing was aimed at its late recovery, so its timing has probably only moved.

## The aftermath on one machine

An outside workload like `workloads/aftermath.json` ran with `--cores 1 --rate-scale 0.11 --sessions 1` on 32 quiet cores, alternately on 0.6.0 and on 3daa5cc3. In all six runs an operator was not ready in time after the run, which spoils it. Processor time was 1,857 to 2,124 s on 0.6.0, and 1,819 to 1,986 s now. The rates were not kept.
