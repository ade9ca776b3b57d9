# Splitting the replica

## The problem

`Replica` had grown from 118 methods in 23 files to 170 in 33, and each could reach all of its state.
Bundles, a faster core and a new archive each need a different third of it rewritten, and would have met in `chain.go`, `relay.go` and `wants.go`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Three structs, embedded in `Replica` or pointing back to it | Every method could still reach everything. |
| Three packages | The compiler would hold the line. But most tests drive two parts and set their fields, so they would have had to be rewritten in the very change that they were to check. |
| Typed queues between the parts, as in raft's `Ready` | A call would take effect later than it does now, so simulated histories could no longer show that nothing had changed. A part can move to this when it is reworked. |
| Three types in one package, which hold each other only as interfaces | Chosen. A test resolves every name in the package, and fails if one part uses another's, or `Replica` uses a part's field. |

| Type | Methods | Calls on the other two parts |
|---|---|---|
| `listing` | 91 | 4 on the exchange, 7 on execution |
| `execution` | 52 | 2 on the exchange, 6 on listing |
| `exchange` | 42 | 5 on listing, 3 on execution |
| `Replica` | 37 | |
| `common` | 11 | None |

All three embed `common`, which has the settings, the time, the pool, the lanes, the standing and the log. It leads to no part.
The pool is still a way round the interfaces: listing reads the `Done` that execution sets on a `pool.Tx`. That ends only when the ledger takes immutable input.

Some state was not where its file suggested. The time for which a misled peer gets whole names was kept with the own lane's forms, but only sending reads it, so it went to the exchange.
The sweep's list is read from the orderer, so execution now makes it and hands it over as a value.

## Checks

72 simulated runs gave the same digest of messages, trace and counts before and after the split: `Draw` of seeds 0 to 47, 1053, 1109 and 1292, and `DrawSeams` of 0 to 20.

The voter's time was measured in 14 pairs of runs, old and new at the same time, with `-benchtime 200x -cpu 2` on a busy machine. These are medians and ranges, in µs a frame.

| Benchmark | Before | After | Ratio within a pair |
|---|---|---|---|
| `Lanes/lanes=21/frame=3` | 2.98 (2.64 to 5.87) | 3.26 (2.74 to 5.63) | 1.03 (0.94 to 1.24) |
| `Deaf/behind=0s` | 11.7 (9.7 to 17.3) | 11.8 (9.1 to 18.3) | 1.01 (0.87 to 1.14) |

Six alternating runs of the first, at 300x, leaned the other way: 3.59 before and 3.30 after. So no loss shows, but the noise could hide a few percent.

## Imports

`core` and `store` imported each other for two reasons: the replica lived in `core` and uses everything, and the pool keeps log addresses.
The replica moved up to `internal/replica`, and the address's type down to `internal/logaddr`. `net` imported `door` only for the door's link, which moved to `door`.

## Words

| Word | Keeps | Its other meanings became |
|---|---|---|
| Turn | A call's place in its sender's order | A *pass* of a loop, a *permit* to read or shake hands, a *quantum* of reading, a *stint* in a rotation |
| Seam | An epoch's last block | The package `deskapi` |
| Witness | The test program | The *key note*, the log's *sync marker*, a *dissenter* in the order, the checker's *sources* |

The idioms "in turn" and "take turns" stay, and so does the metric label `turn`, which dashboards use.
"Horizon" still has two meanings: the ledger's, which is in the glossary, and the time up to which a door has handed over all that it read.
