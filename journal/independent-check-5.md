# The fifth independent check

A model that wrote none of the code listed the promises, and recorded what clients sent and got back while operators were killed, paused, cut off and restarted, also on old, empty and damaged disks.
Its checker was written from the documents alone. It made 52 runs at 5, 9 and 21 operators on one machine, on commits up to 0c44f60, at up to 3,000 tx/s, and 500 at 21.

| Promise | Cases | Verdict |
|---|---|---|
| 1. Receipts verify, and are never lost or moved | 16.7 million proofs; 8.3 million positions | Held, also in `rot-all` |
| 2. One gap-free sequence; roots | 90.6 million; 88,000 | Held |
| 3. Batch order | 7.1 million | Held |
| 6, 7. Position order | 3.5 million | Held |
| 4. Within 5 s; progress | 7.7 million; 43,000 | **Broken in 5 runs on saturated cores**; held otherwise |
| 5. No quorum, no order | 612,000 | Held |
| An ID once; real time | 8.3 million | Held |
| Bad copies; final refusals | 96; 72,000 | Held |
| What is read is ordered or refused | 8.1 million | Held as worded today (4 transactions lost their streams first) |
| Behind is not current | 142,000 | Held |
| Mends unaided; SIGTERM | 437 | Held, but for four runs on fe3bc54, before a fork's first term was cut |
| Too many stale disks halt, are named, and resume | 4 (n=9, 21) | Held |
| A stream keeps its order | 106 million | Held |
| `expired` is true | 74 | Broken before 912a829; no case since |
| HTTP errors, lookups, posts, watches, followers, open door, leader, audit | about 100,000, in 3 `-wide` runs | Held |
| Heads | 6,000 | Operators held; [followers did not](bug-follower-clock-runs-ahead.md) |
| Go client: outcomes, resends, feed, own order | 184,000, in 1 run | Held |
| 8. Tilt and liars; full load; separate doors; committee changes; upgrades; retention; clocks; TypeScript | none | Not run |

Promise 4 broke in 4 of the first ten fresh seeds of the standard faults, and in one run at nine operators, with silences of 5.1 to 8.5 s. Three or more networks shared four cores, and starts took up to 5 s.
Those five held when replayed with more cores, as did 13 further fresh seeds. So the first ten did not all hold, and the README lists it.
