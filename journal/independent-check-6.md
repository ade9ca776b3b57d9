# The sixth independent check

A model that wrote none of the code listed today's promises, and recorded what clients sent and got back while operators, doors and followers were killed, paused, cut off and restarted, also on old, empty and damaged disks.
It adapted two earlier checkers, and made 18 runs on one machine, on commits from b96212e to d0eff35. Each network had four cores, or eight at 21 operators. No run was repeated, and none broke a promise.

| Runs | Operators | Load, tx/s | Seeds | Result |
|---|---|---|---|---|
| The standard faults | 5 | 3,000 | 497226297, 474509692, 78391965, 63673363, 552435342, 293065918, 920333878, 479562796, 158931308, 435811940 | All ten held |
| The same | 9; 21 | 1,000; 400 | 413316424; 476656490 | Held |
| Followers, every HTTP call and the Go client | 5 | 1,500 | 243802191 | Held |
| Go and TypeScript clients, two chained followers, and 18 changes of committee; separate doors in all but 891010 | 5; 9; 21 | About 400; 250; 70 | 809155, 642389; 214779, 891010; 522745 | Held, with two alarms |

The runs had 192 faults and ordered 2.6 million transactions. The counts below are from the first three rows, but for the last line.

| Promise | Cases | Verdict |
|---|---|---|
| 1. Receipts verify, and are never lost or moved | 4.9 million proofs; 2.4 million positions | Held |
| 2. One gap-free sequence; roots | 26 million; 29,000 | Held |
| 3. Batch order | 2.8 million | Held |
| 6, 7. Position order | 1.7 million | Held |
| 4. Within 5 s; progress | 2.2 million; 9,800 | Held: the longest wait was 2.0 s, and the longest silence 2.8 s |
| 5. No quorum, no order | 163,000 | Held |
| An ID once; real time; what is read is ordered or refused | 2.3 million or more each | Held |
| Final refusals; behind is not current | 20,000; 35,000 | Held |
| A stream keeps its order | 29 million, in 3 runs | Held |
| Mends unaided | 142 | Held |
| Clients end each call once and mark every swap; a 202 is ordered; `expired` is true; the audit passes | 183,000 Go and 9,100 TypeScript receipts; 2,800; 2,000; 5 | Held |
| 8. Tilt and liars; 3, 6 and 7 through separate doors or a change of committee; overload; full load; upgrades; retention; wrong clocks; TLS | none | Not run |

Two runs ended with an alarm, where the checker asks for more than the documents promise:

- In 522745 the clock in a new door's Heads stepped back 11 ms, before it was ready.
- In 891010 a blackout came just after two operators were replaced. Both refused to start again, saying that their keys were retired, and the rest recovered unaided. So a leaver that has stopped no longer serves the handover.

The [known issues](../docs/known-issues.md) were not provoked, and this check closes none of them.
