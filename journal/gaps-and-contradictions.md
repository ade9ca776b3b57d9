# Gaps and contradictions

A model listed where the manual of release 87afc58 promised less than the requirements, excused a loss, or contradicted itself. Each is settled here by reading today's manual and tests; none had a run of its own.
**Open** means that it is among the [known issues](../docs/known-issues.md). A **limit** is outside the required promises, and stays in the manual.

| | The caveat | Today |
|---|---|---|
| G1 | Liars who plant cycles win close races | **Open**: [tilt](bug-w6-r9-tilt.md). |
| G2 | Cycles keep one batch open | No bound is possible under promise 3, and [a batch now closes when it may](bug-r5-long-batches.md). |
| G3 | "Received" leaves out what was refused | Kept, as promise 5 lets new transactions be refused. A refusal no longer lets [a cancel pass its order](bug-r2-own-order-slips.md) unless an operator lies, which is **open**. |
| G4 | No secrecy or priority for cancels; a forwarded POST is not fair | Limits. A forwarded answer [says so](bug-m5-silent-defaults.md). |
| G5 | Waits pass 5 s | Fixed for five [lying leaders](bug-t2-lying-leaders.md) at ticks up to 100 ms. **Open** beyond that, and on saturated processors. |
| G6 | 400,000 tx/s is missed | A limit: it has not run at 21 operators. |
| G7 | Liars cost time, and add load past admission | [Stalls are bounded](bug-v7-suspicions.md). The relayed load is a limit, in [fairness](../docs/fairness.md#tilt). |
| G8 | Too many stale disks halt the network | A limit, being more than f faults. [Accidents](bug-h5-stale-disks.md) and [a second history](bug-n1-second-history.md) are fixed. |
| G9 | An old disk signs conflicts; synced data is cut as torn | Fixed unless [a machine is rolled back whole](bug-l6-old-disk.md), for which no fix is possible. |
| G10 | Reports are never fetched again; an audit cannot check what was dropped | [Both](bug-l1-l3-rot-and-reports.md) are [fixed](bug-w5-audit-of-filtered.md). An audit's speed, and forks that its source leaves out, are limits. |
| G11 | Nothing looks for damage | Fixed by the scrub. Retention deletes only if it is set, and [oldest first](bug-n3-retention-deleted-the-newest.md). |
| G12 | Equal disks fill together | A limit. Operators refuse with 1 GiB left, and [a full disk can be pruned](bug-h6-full-disk-could-not-prune.md). |
| G13 | A stolen key is faulty for life | [Fixed](bug-v6-stolen-key.md). |
| G14 | The first release breaks promise 6, and runs beside later ones | [Fixed](bug-w7-first-edition.md): they no longer run together. That costs the upgrade of one operator at a time. |
| G15 | Overload is shared out badly | [Fresh keys gain nothing](bug-v2-floods.md). Whole frames are still refused, which is a limit. Large payloads on starved machines are **open**. |
| G16 | What got `expired` or 202 can go either way | [Both](bug-expired-then-ordered.md) are [fixed](bug-accepted-then-cut-off.md). What one operator refuses as `busy`, others may still order. |
| G17 | A client can get a lane left out; no limits on addresses or memory | The lane is **open**. [Addresses](bug-v3-idle-and-unread-streams.md) and memory have limits. The admin port has no authentication, and is on loopback. |
| G18 | A suspended clock recovers at 1%; an untried dashboard; evidence that is lost | [The clock is fixed](bug-h7-suspended-with-wrong-wall-clock.md), unless n-f freeze together. The dashboard's layout is still untried, and evidence of a double vote lasts only in the log and the metrics' history. |

| | The contradiction | Today |
|---|---|---|
| X1 | "Any disk fault costs only time" | True within f faults, since G10 and G11 are fixed. G8 and G9 are beyond them. |
| X2 | Whether a bad signature spoils its frame | It may, and closes the stream. The manual now says only that. |
| X3 | Final refusals of what is later ordered | A refusal is final for those bytes. Another signature, or a smaller frame, is other bytes. |
| X4 | 5 s or 10 s to recover | 5 s once the network is healthy. [The promises](../docs/promises.md) now say when the witness allows 10. |
| X5 | When the door reopens | 3 s is promised for a light load. The longer figure in [performance](figures-of-earlier-commits.md#faults) is for a heavy one, and is marked as missed. |
| X6, X7 | Several figures for tilt | [Fairness](../docs/fairness.md) gives each with its method, and the README the worst. |
| X8 | "A healthy leader is never replaced" | It was too wide. The sentence now names when an honest one is. |
| X9 | "Back up once" beside needing copies | Reports now come back from peers. A copy is needed only if no operator holds the data. |
| X10 | Six stale disks of 21 | They rejoin. A model tester ran three rounds, and all were ready within 2.3 s. |
| X11 | Errors with no code | A bad handshake gets plain text, and [errors](../docs/errors.md) now says so. |
| X12 | When `ErrNoReceipt` comes | `Config.Patience` after the expiry, as its comment now says. |
| X13 | How many checkpoints peers keep | Both hold. A peer offers three, and two more while they are read. Its ledger keeps up to eight, until one has a certificate. |
