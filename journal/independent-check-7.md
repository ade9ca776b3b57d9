# The seventh independent check

A model that wrote none of the code listed the promises, and recorded what clients sent and got back while operators, doors and followers were killed, paused, cut off and restarted, also on old, empty and damaged disks.
It used two earlier checkers, with three to eight cores of one busy machine for each network. The 17 runs had 182 faults and ordered 970,000 transactions. No seed was run twice.

**No run lost or moved a receipt, or broke a promise of order. Two broke a promise of time, and two more raised an alarm.** The last six ran the final program, and all held.

*Standard* is the standard faults. *Wide* judges followers, watches, every HTTP call and the Go client too. *Doors* has separate doors, both clients, races and changes of committee, at a few hundred tx/s or less.

| Commit | Operators | Run, and tx/s | Seed | Verdict |
|---|---|---|---|---|
| 9060bc3 | 5 | Wide, 1,000 | 499486182 | **Broken:** watches (1) |
| 9060bc3 | 5 | Doors | 590417 | Alarm (3) |
| 9060bc3 | 9 | Standard, 600 | 574057008 | **Broken:** promise 4 (2) |
| 11c7fc9 | 9 | Doors | 499670 | Held |
| f0a1065 | 5 | Standard, 2,000 | 459409894 | Held |
| e5867c0 | 21 | Standard, 400 | 707536467 | Held |
| e5867c0 | 9 | Wide, 600 | 127814483 | Held |
| 33383c5 | 5 | Disk faults within other faults, 2,000 | 959147992 | Held |
| 07a680f | 21 | Doors | 679195 | Alarm (4) |
| 7fa4673 | 5 | Doors, with TLS | 574331 | Held |
| 7fa4673 | 9 | Standard, 1,000 | 395533112 | Held |
| 7fa4673 | 5 | Wide, 1,000 | 839543587 | Held |
| 7fa4673 | 9 | Standard, 600 | 519283369 | Held |
| 7fa4673 | 21 | Standard, 300 | 253397584 | Held |
| 648ba2d | 5 | Doors | 624271 | Held |
| 648ba2d | 9 | Doors | 230351 | Held |
| 648ba2d | 21 | Doors | 636437 | Held |

1. An operator on an empty disk left three watches of old positions waiting for up to 15 s, though it was soon ready. A script showed waits of 30 s in two runs of two, and none in its control or in three runs of drafts that missed the trigger. 1092d61 fixed it: on 648ba2d the script gets `not_held` at once.
2. Transactions waited up to 8.5 s, and output stopped for 9.3 s. The tester had started builds and three more networks on the same three cores, and the checker itself stalled for up to 1.4 s. That fits the known issue of saturated processors, but the cause was not traced.
3. Five calls took 2.1 to 2.2 s, some 4 s after a paused quorum was ready again. The checker asks for 2 s, and the promise is 5. Not traced.
4. Just after a blackout, a Go client with eight accounts had calls refused as `busy`, and then marked eight receipts as out of order. [The manual](../docs/clients.md#the-order-of-your-own-transactions) allows that after refusals. No swap went unmarked.

| Promise | Cases | Verdict |
|---|---|---|
| 1. Receipts verify, and are never lost or moved | 1.7 million proofs; 770,000 positions | Held |
| 2. One gap-free sequence; roots | 12 million; 13,000 | Held |
| 3. Batch order | 1.3 million | Held |
| 6, 7. Position order | 680,000 | Held |
| 4. Within 5 s; progress | 690,000; 8,200 | Broken once (2). Otherwise the longest wait was 4.0 s, at 21 operators |
| 5. No quorum, no order | 77,000 | Held |
| An ID once; real time; what is read is ordered or refused | Over 700,000 each | Held |
| Final refusals; behind is not current; mends unaided | 15,000; 45,000; 106 | Held |
| A watch ends with its receipt | 19,000 | Broken once (1) |
| Through doors and 15 changes of committee: races; clients end each call once and mark every swap | Over 5,000; over 120,000 Go and 35,000 TypeScript receipts | Held |

All counts but the last row's are from the ten runs without separate doors. Order is judged by what operators had read: 290 pairs were overturned while still unread in the sockets, by leads of up to 87 ms.

**Not run:** liars and tilt (8), but for twins; overload and full load; many machines; slow links; upgrades; retention; full disks; wrong clocks.
The [known issues](../docs/known-issues.md) were not provoked on purpose, and this check closes none of them.
