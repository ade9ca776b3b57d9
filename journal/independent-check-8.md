# The eighth independent check

A model that wrote none of the code listed the promises, and recorded what clients sent and got back while operators, doors and followers were killed, paused, cut off and restarted, also on old, empty and damaged disks.
It used the witness and an earlier outside checker, on 14 cores of a busy machine.

**No run lost or moved a receipt, or broke promise 3, 6 or 7. A surge of the crowd broke promise 4 three times on starved operators, once with a window, and swapped clients' own calls.** Two other runs failed for reasons outside the product.

## Faults

*Wide* is the outside checker, judging followers, watches, every HTTP call and the Go client too. No seed here was run twice.

| Commit | Operators | Run, and tx/s | Seed | Verdict |
|---|---|---|---|---|
| c8a199b | 5 | Wide, 1,000 | 673871443 | Held |
| c8a199b | 5, and 5 that replace every disk | Witness | 1541219051 | Held |
| c8a199b | 9 | The same run of the witness | 1541219051 | **Failed:** cut short (1) |
| 4e5debb | 9 | Witness | 503959074 | Held |
| 4e5debb | 9 | Wide, 600 | 907462020 | **Failed:** `open-door` (2) |
| 4e5debb | 5 | Wide, with lost quorums and blackouts, 1,500 | 167049435 | Held |

1. The tester's own limit of 330 s sent `SIGTERM` to all processes during the last audit. That broke `recovery` and `audit`, and the other checks held. The next row took its place.
2. Over f operators refused 132 transactions, within 0.4 s of a restart. The checker counts a killed operator as back once its process is launched, and had gone straight on to empty two disks. The logs show that every operator that refused was still starting, so over f were out. The checker was not changed.

| Promise | Cases | Verdict under these faults |
|---|---|---|
| 1. Receipts verify, and are never lost or moved | Over 4 million proofs; 890,000 positions | Held |
| 2. One gap-free sequence | Over 12 million | Held |
| 3. Batch order | 1.2 million | Held |
| 6, 7. Position order | 940,000 | Held |
| 4. Within 5 s, or 10 s after over f were out | 530,000 | Held |
| 5. No quorum, no order | Over 45,000 | Held |

Order is judged by what operators had read: 83 pairs were overturned while still unread in the sockets.

## The crowd in a surge

[An earlier run](refusing-by-the-frame.md#together-with-the-new-governor) broke a promise, and nobody saw which. These runs used `tidelab run --cores 1`, with five operators, 2,000 retail clients and 200 makers. The surge lasted 12 s, and the generator had nine cores. Busy loops starved the operators for 30 s. All runs but those with a window had `--ignore-advice`.

| Commit | Offered | Busy loops on each core | Generator late, p99 | Unanswered | Own swaps with both receipts | Verdict |
|---|---|---|---|---|---|---|
| 99d8330 | 48,000, twice | None | 11 ms | 0 | 0 | Passed, with no overload |
| 99d8330 | 96,000 | None | 39 s | 1,169,516 | 6,374 | **Spoiled** |
| 99d8330 | 96,000 | One, the generator's too | 41 s | 1,509,317 | 0 | **Spoiled** |
| 99d8330 | 48,000 | One | 35 s | 650,846 | 509 | **Spoiled** |
| 99d8330 | 48,000 | Five | 26 s | 527,906 | 1,201 | **Promise 4 broken** 17,043 times |
| 99d8330 | 48,000, with a window | One | 33 ms | 0 | 134 | Passed, at 13,800 tx/s after a peak of 24,000 |
| 4e5debb | The same, with the same seed | One | 11 s | 129,689 | 12,942 | **Promise 4 broken** 67,002 times |
| 4e5debb | 48,000, with the first breach's seed | Five | 25 s | 561,036 or more | 518 | **Promise 4 broken** 11,026 times |

The lab found no other promise broken, so the earlier one was probably promise 4 too. The late transactions that the lab named took 5.2 to 5.7 s. The lab times them by its clients, so a late generator adds to the count, but in the first case an operator's own log also had the feed over 2 s behind.

Nothing sent after the surge got a receipt in any of the five overloaded runs with no window, or in one of the two with a window. The cause is not traced, and may be the generator. On nine cores it runs all clients in three loops. In the failed run with a window, those spent 39% of their time on writes and 26% in `Sender.Sweep`. Nor was it checked whether the swapped receipts were marked.

## The newest code

| What | Tried | Result |
|---|---|---|
| The ledger's scratch space | 5c5849b's folders, killed under load and upgraded. Then an empty disk, a pause, a cut and a blackout, with and without doors. | `tidewater audit` passed on each operator's reports. |
| `trusted_proxies` | The manual's nginx and HAProxy, TLS, idle streams from one address, and odd settings, headers and PROXY lines. | Held. A version 1 line that comes in two pieces ends the connection. |
| Followers' monitoring | An idle network, a change of committee, no quorum, and a restart with no operator up. | Metrics and health checks were right. No alert was evaluated. |
| `committee submit --check` | Missing keys, a paused operator, and an epoch that had begun. | It named each empty seat, and changed nothing. |
| Outbound proxies | Squid, a password, Node's variables, and proxies that refuse, hang or send junk. | Held. A refusal whose body never ends is reported as no answer. |

**Not run:** 21 operators; TypeScript under faults; liars and tilt (8), but for twins; many machines; retention; full disks; wrong clocks.
This check closes none of the [known issues](../docs/known-issues.md).
