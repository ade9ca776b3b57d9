# Under faults, very many transactions share a batch

| | |
|---|---|
| Found by | The [independent check](independent-check-3.md#2-most-positions-were-in-one-batch), by a model. |
| How it showed | Up to 262,000 transactions shared a batch on one machine, and 20 million on real ones. Promise 3 says nothing within a batch. |
| Cause | Two. Faults make true cycles, which overlap without end. And while the valve was open every output made all that was pending owed, so no batch closed. |
| Fix | Under the open valve an output now makes only its blockers owed. So a batch closes whenever promise 3 allows, given the positions so far. **No bound is possible**, as below. |
| Test | `TestAnOpenValveKeepsNoBatchOpen`. `TestABatchLastsOnlyAsLongAsPromise3Demands` replaces a test that asked for a bound, and shows that its batch is exactly one cycle. |
| Cost | One more search for each output while the valve is open: from no change to 2.9 times the order's time, and 1.2 to 1.5 times in most scenarios. No position changes. |
| Tried and failed | Nothing else was built. |

**Why there is no bound.** Suppose that at most f lanes dispute that A came before B. Those lanes may be the liars, and any silent ones merely slow; then every honest operator had A first.
No rule can tell, so B may not be in an earlier batch. Round a cycle of such pairs all batches are therefore equal. Faults alone make such cycles:
in 1.5 s of `skew-silent5` at 20,000 tx/s, 29,885 of 30,091 transactions are on one, and the batch has 30,040.

The largest batch on simulated lanes, one run each on busy cores:

| Scenario, tx/s | Transactions | Before | Now | With no valve |
|---|---|---|---|---|
| `healthy`, 20,000, after the floor was put at 1.6 ms | 59,919 | 7,190 | 1,635 | |
| `healthy`, 150,000, the same | 179,869 | 57,100 | 35,814 | |
| `silent5-loss0.1`, 60,000 | 179,869 | 55,396 | 49,646 | 6,706 |
| `silent5-loss1`, 30,000 | 89,811 | 89,142 | 89,037 | 22,410 |
| `silent5-loss1`, 150,000 | 74,777 | 73,768 | 73,056 | 71,983 |
| `skew-silent5`, 20,000 | 60,061 | 60,011 | 60,009 | 59,962 |

So under lasting faults the fix gains little. At middling loads the valve still makes batches 4 to 7 times as long, since it lets transactions pass their weak blockers.
To do without it cost up to 41 µs a transaction, where 150,000 tx/s allows 6.7.
