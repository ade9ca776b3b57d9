# What the fixes cost

Each `bug-*.md` gives what its fix costs in availability. This is the cost of all of them in a healthy network.

    bin/tidelab run workloads/smoke.json --rate-scale 100 --time-scale 4 --out runs/cost

That is five operators at 104,000 tx/s for 12 s, on an idle machine of 32 AMD EPYC cores. Two commits ran in turn, three times each. Every run passed the checker and refused nothing. Figures are medians, with ranges.

| Commit | An operator's time for a transaction, us | p50, ms | p99, ms | Peak memory, GB |
|---|---|---|---|---|
| Release 87afc58 | 16.2 (16.0 to 16.6) | 110 | 157 (157 to 161) | 2.3 |
| The rework and the fixes, 1095a8c | 18.2 (18.1 to 18.9) | 131 | 182 (181 to 187) | 3.7 |
| The rework alone, 42c9e56 | 19.0 (18.9 to 30.3) | 132 | 184 (178 to 212) | 3.7 |
| The rework and the fixes, 585b7ae | 19.0 (18.6 to 19.4) | 132 | 183 (182 to 184) | 3.7 |
| Release 87afc58, on another machine | 16.9 (16.7 to 23.9) | 114 | 168 (158 to 447) | 2.6 |
| With counting by ID and ordered streams, 13cc30b | 20.1 (19.8 to 24.4) | 137 | 189 (185 to 192) | 3.7 |

So on this load the rework costs 12% more processor time and 25 ms at p99, and all the fixes bring that to 19%, with no longer wait. This load has few connections and large frames, which is not what the rework is for.
An earlier pair of runs, of 0a99259, was on a host that kept the processors waiting: 19.4 us against 23.3, and the release refused 34,650 in one run.

## In an overload

    bin/tidelab run workloads/overload.json --cores 1 --time-scale 0.4 --out runs/overload

Five operators, on one core each, are offered 3.8 million transactions, far more than they carry. Three runs each, in turn. No promise broke, and nothing went unanswered.

| Commit | Receipts, thousands | Placed ahead of an earlier one of the same session, thousands |
|---|---|---|
| 9cd0952 | 917 (532 to 1,162) | 911 (330 to 1,123) |
| With ordered streams, a33acab less one fix | 879 (494 to 899) | 173 (164 to 211) |

Each pair had 4 to 23% fewer receipts with ordered streams. A session has many accounts, and the report does not say how many of the swaps were within one.

Holding a whole stream behind a refusal costs more. In the first 18 s of that workload, three runs each in turn, c82f203 gave 20,000 receipts a second (19,500 to 26,000) and 07a680f gave 14,500 (12,800 to 15,900).
Other changes lie between the two. On the healthy load they did not differ: both had a p50 of about 134 ms and a p99 of about 184. No promise broke.

A crowd, 21 operators, retention and recovery from a blackout were not measured again.
