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

So on this load the rework costs 12% more processor time and 25 ms at p99, and the later fixes nothing that shows. This load has few connections and large frames, which is not what the rework is for.
A crowd, 21 operators, retention and recovery from a blackout were not measured again.
