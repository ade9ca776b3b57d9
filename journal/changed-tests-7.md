# Restoring the checkers and the simulator's stories

A model listed the tests and checkers that had become looser since 5c5849b, or that excused more than [the promises](../docs/promises.md) do. Another model made these changes, and nobody else has read them yet.
All real runs shared a machine whose load average was 100 to 380, so their waits say little about the product.

| Test or excuse | What changed | Why, and what it showed |
|---|---|---|
| The lab's "doubtful" bundles | The checker works out from the blocks which reports a liar made out of turn, and sets aside only those. | It used to drop promise 6 for a whole chain against all that any liar listed. `delay.json`, cut down to nine operators, was judged three times with no allowance and with this one. With none, promise 3 broke 25, 0 and 0 times, and promise 6 broke 7, 17 and 61 times. With this one nothing broke, and no bundle went unjudged. So the old alarm comes back, and its inferred cause explains it. Two such runs with 21 operators were starved. One broke only promise 4. The other broke promise 6 once with no allowance, and passed with this one. They left 262 and 53 bundles unjudged. |
| The same, after a predecessor with no position | Unchanged: every liar's report is set aside. | Blocks do not show the horizon. The report counts the bundles that this leaves unjudged, which needs over f liars in one run. |
| The witness's doubtful and linked bundles | A doubt sets aside one report, not the bundle. Every unit's wait is also timed from the signed reports. | No linked bundle was late. The witness was not run against liars. |
| Proofs of never in the lab | Due 3 s after the expiry, or 10 s after an outage. **The 3 s restart after a second that sheds over 5% of the load, after the first second of a fault other than a lie, and once a feed that then trailed by over 1 s has caught up**, and the late proofs are only counted. | The promise is for a healthy network. Without that rule, overloads that kept promise 4 failed, and so did `collapse-die.json` for 8 and 21 proofs that fell due just after its kill. Inferred: the grace takes up to 2 s, and barely runs while blocks pause. **The rule is wider than the promise's words:** a stall that makes clients hold back counts as an overload too. `cmd/tidelab`'s tests allow a minute, since they run on busy cores. They had no limit. |
| Proofs of never in the witness | The new check `never-in-time` asks about IDs that are never sent. | **It broke** in 3 of 183 and 3 of 388 cases, by at most 0.3 s, and by up to 1 s in upgrades. All were of format 1, which waits up to 2 s for a checkpoint. It needs a run on idle cores. The package's own test allows a minute. |
| Proofs of never in the simulator | Each is due 3 s after its expiry or the first asking, not `MaxExpiry` and 5 s. | It holds. A new story stops the leader just before a checkpoint, and the proof takes 2.8 s. A pruned operator is still asked only about fresh IDs. |
| Unmarked swaps | The lab records each receipt's mark, and fails a swapped pair that has none. Beaten cancels, tilt and censorship failed a run already. | `collapse-die.json` in format 1 swapped 144,841 calls, and no pair of first attempts lacked a mark. A retry is a later call, and is not compared. |
| The second before a format 1 expiry | Gone from the lab. The witness demands an answer for short lives, and has the check `listed-late`. | This showed [a bug](bug-relayed-after-its-expiry.md). Since its fix, the simulator too asks "by its expiry" only of bundles. |
| Waits in a simulated storm | Every unit in a drawn scenario has 5 s while at most f operators are out, and 10 s after an outage. Liars are alive for it, and retention excuses nothing. | It held in 1,200 seeds. Two of those failed the older rule on a crowd's recovery. Stories that add their own faults are timed only in the calm. |
| Time to catch up | The lab fails an operator that needs over 30 s, and then counts it as honest. The simulator allows 30 s, not 60. | The slowest of 1,200 seeds took 20.2 s. |
| Silence beside a fault | Excused only if all clients also drop their connections. | With no excuse at all, a starved run failed on 63 calls, of which 60 had ended before their expiry. |
| Heavy loss as an outage; `latency_exceptions` | Unchanged. | Such a network is not healthy. The exceptions change only a reported p99. |
| The witness's open door, and swaps near an outage | A slow receipt no longer rests the check, except in the package's own test. A mark excuses no swap. | Both held in two full runs. |
| The witness's 10 s, stalled doors and early signatures | Unchanged. | The promises give 10 s, and excuse a faulty operator or an ended connection. The last has its own expected failure. |
| The witness's change of rules | Also played after 5e0f9c8c. | It was silently left out unless the old release had edition 5. Releases before 5c5849b still skip it, here and without `-slow-seams`, as it takes four minutes. |
| The witness's two faked plants | Unchanged. | They test the witness, which caught both. A real door refuses what it cannot pass on. |
| The lab's last wait for `ready` | Unchanged. | Nothing is promised to a liar. |
| The simulator's cheaper relays and closed streams | The measured costs stay. The old ones are an **expected failure**: `TestASurgeCollapsesNothingThoughWorkIsDear`. | With them a surge carries 961 calls a second, against the 1,200 demanded. |
| The simulated crowd's patience with a slow operator | **Expected failure** with the real client's rule: `TestAnImpatientSurgeIsFinalInTimeWithOneDeadAndOneSlow`. | The feed then trails by 5.1 and 5.5 s in two seeds of four. The patient crowd passes all four, so it hid a breach of promise 4. |
| The simulator's memory rule | An ID may stay pending only if a liar had it, not in any run with liars. | It holds. Liars' untaken segments are still excused, one unit at a time. |
| The simulator's lost machines and new keys | Unchanged. | Only the story of a second history runs a lost machine. Marking keys as new is the manual's own step. |
| A leader that lists frames backwards | The 4 s are an **expected failure**. | It is still put out only after 5 s. |
| A client that tries to get a lane put out | Runs 24 s again, with the old demand at the end. `-flood-seeds 16` plays the old maps. | All 16 pass. Two stay the default, for time. |
| The last holder of a history | Returns at 150 s as well as 300. | Both pass. |
| A full lane's sends in mid-tick; a restarted lane with no random refusals; the long run alone | Unchanged. | Each only makes the story's premise true. No demand or limit moved. |
| `TestField06BodilessReferenceCannotPinMemory` | The limit of 110 IDs is an **expected failure**. | 140 are kept, on purpose, to answer without the disk. |
| `TestNotesOnRunsChangeNothing` | The ledger with notes may ignore only what the plain one does in that block. | Only the test's plain ledger names a reference again. |
| Logged junk | Fixed, and the old limit is back. | [Refused frames earn the listed bytes once](bug-refused-calls-swell-the-log.md), not twice. |
| Edition 7's searches | The limit of 60 is an **expected failure**, and 300 stays as a guard. | They meet 86 and 244 entries for each output. |
