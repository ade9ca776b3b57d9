# An operator with less memory than its peers passed it, because of the unexpired IDs

**Found by** a model tester of the limits, on real operators (`smaller-operator-overruns-memory`).

**How it showed.** Beside four operators of 2 GiB, one of 512 MiB peaked at 627 MiB. The network ordered 295,000 calls a second, which expired in 29 s.

**Cause.** An operator must remember every unexpired ID that the network orders, at 23 bytes each, and the budget is the median operator's. But that alone would have fitted. At the peak, a heap profile had:

| MB | What |
|---|---|
| 143 | The table of IDs |
| 120 | A copy of it. The operator had fallen behind, and a join begins the new ledger with the old one's IDs. |
| 98 | Bodies |
| 37 | The newest log |

**Fix.** Each of the ledger's two tables may take a sixteenth of `memory`. Past that its largest bucket goes to a scratch file, in shelves of about 32 names under a checksum. A filter and the shelves' bounds stay in memory, at 1.9 bytes a name.
A filed bucket never changes: a rewind only lowers the number at which it ends, and a join's copy shares it. The operator then peaked at 474 MiB, which is the collector's limit.

| Option | Why not |
|---|---|
| Let the small operator lower the budget | A liar could do the same. |
| Map the table from a file | Its pages count in the resident size, and a fault would stop a thread that holds the sealer's lock, with no error to report. |
| File the bucket that was used longest ago | A trickle of calls with many expiries would leave thousands of tiny filters to search. The largest keeps them few. |
| Go on after a failed read | Either answer could order a call twice, or deny one. The operator stops, and a start rebuilds the tables from the feed. |

**Tests.** `TestATableStaysWithinItsLimitAndTwoBytesAName` fails without the fix. `TestATableWithBucketsOnDiskMatchesAMap` and `TestLedgersWithTheirNamesOnDiskBreakNoPromise` check the answers, and half of the simulator's seeds file their names too.

**Cost.** Nothing is filed at 4 GiB until 11 million calls are remembered. `BenchmarkFiling` adds 16 million names at 400,000 a second, and makes each name too. One run each, on a shared machine:

| Expiries | With no limit | With 32 MiB |
|---|---|---|
| All 29 s ahead | 84 ns, 350 MiB | 102 ns, 56 MiB |
| Any up to 29 s | 172 ns, 228 MiB | 389 ns, 53 MiB |

Each filed name writes 16 bytes more to the disk. A disk with under 256 MiB free takes none, and they then stay in memory. No stored format changed.

## A check that tested nothing

`rejoining-overruns-memory` gave all five operators 512 MiB, and needed them to carry 250,000 calls a second. Such operators admit a twelfth of their memory a second, at 256 bytes a call, which is 153,000.
A copy gives the four peers 1 GiB, and changes nothing else, so the one that rejoins is now also the smaller. With `--long` all calls live for 29 s.

| One run each, on three cores | 0.7.0 | With this fix |
|---|---|---|
| The copy | Back, at 393 MiB | Back, at 345 MiB |
| With `--long` | Not back in 30 s, at 467 MiB | Not back in 30 s, at 456 MiB |

So neither overruns its memory. The slow return was [a bug of its own](bug-a-second-join-fetched-the-window-again.md).
