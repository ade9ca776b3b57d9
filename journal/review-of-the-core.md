# A review of the core's rework

The reviewer is a model that wrote none of the code. It read every change to `internal`, `protocol` and `client` from b305b07 on, as f liars, a lying leader, hostile clients, kills and old disks would.
That covers generations, triage, the relay's lines, the frozen checkpoint, pages made behind, the sealer's hashing, the order's kernels, reports out of turn, reading before asking and [aligned ticks](aligned-ticks.md).
[Cutting chains](cutting-chains.md) was read once, on its branch, and not run.

## Found

It found no way to lose data, fork, halt or answer wrongly.

| Fault | Cure |
|---|---|
| **Three of the ledger's tests failed from ae0e5ab on,** the hostile worlds among them. A block's counted time had doubled in the rule and the manual, but not in the tests' model. So nothing had held the new rule to the promises. | The model counts 200 ms. The worlds then break no promise. |
| **One liar could still have a client call a bundle's outcome unknown after 10 s,** and not outwait the horizon that it holds (8939f23). Its answer of `pruned` was believed. | It takes f+1, in both clients. `TestAHeldHorizonIsNoReasonToGiveUp` fails without that. |
| After 8939f23, a TypeScript test of forged statements waited over two minutes for its unknown outcome. | The other operators now answer `pruned`, where they were silent. Its checks are the same. |
| An operator's ledger leaves out other lanes' skipped reports, but no test ran it so: the simulator's judge needs them all. Nothing checked the counts for which a lane is put out against the skips. | `TestNotesAndUnheededLanesChangeNothingForBundles`. It passed at once. |
| The clients and the desk said "settled" of an ID, two packages each had a `warmTxs`, and `Orderer.Pending` took a lane that only a test used. | Renamed, written once, and removed. |

## Run

| Check | Result |
|---|---|
| The race detector, with `-short`, on `node`, `replica`, `pool`, `lane`, `ledger` and `history` | No race. |
| Five operators built with it: `bundle-liars.json` twice, and `liars.json` in format 1 | No race. Four shared cores starved them, so they ordered only 600 to 2,900 transactions a run, with no checker. Without the detector, `liars.json` got every receipt. |
| The tests of `protocol` and `order` with `GODEBUG=cpu.all=off` | They pass. |
| Seed 22000101 of the simulator, with all kernels, without AVX-512, and with none | The same trace, byte for byte. |
| `go vet` for arm64, on the core and `protocol` | It passes. Nothing was run there. |

## Only argued

- **No peer can trip the new assertions.** `keep` drops a triage that does not stand, and nothing raises the floor or closes a generation between that and the rental. Only `retries` sets and clears `queued`, and the lines forget their counts and listings together.
- **A stale triage is an early arrival.** A run that was listed when the link looked is treated as if the segment had come then. A bare run is never routine in a segment that needs stubs.
- **What the stages now read does not change.** A body is set once, a stub is read in preference to it, and a body's address is copied before the page is made.
- **Signed messages still wait for the log.** A lane now seals in a pass and not in a tick, but on the same conditions and by the same way out.
- **An honest lane is not put out for reports out of turn.** Each way into the lane checks the expiry at the stamp that it gives, so no client can have a predecessor skipped. A burst leaves at most a second of debt.

## Changed tests

Each test that changed was compared with its old form. None was reseeded, and none is weaker without cause.

| Test | Change | Verdict |
|---|---|---|
| `TestARestartedLaneKeepsItsOrder…` (993b574) | Doors no longer refuse at random | Its checks are the same, and it is not about admission. |
| `TestTheLastHolderOfAHistory…` | Waits 300 s, not 150 | At 150 s the operator still stops, but by another check than the one under test. |
| `TestField06…` | Allows the IDs of 10 s more | That is exactly the afterlife. The limit on the window stands. |
| `TestOperatorsDenyWhatWasNeverOrdered…` | Had stopped waiting for the IDs to be forgotten | 3205d3b had restored that. |
| Two stories in [aligned ticks](aligned-ticks.md#what-it-showed-up) | The client's phase, and the liar's cut | The same checks. |

## Left

None of these is shown by a test, and each would cost only time or refusals.

- While chains are cut, a bundle whose predecessor the door has forgotten always loses. A flood of unlinked bundles can push out others' chains, and a cancel sent with `SendAfter` names a bundle that is forgotten first.
- `Await` of a bundle's ID still gives up after 10 s of a held horizon, and must be called again.
- A liar can keep some operators from idling, by sending only them segments that list what is done. They then take the idle lanes' gaps for load, which may earn a leader about 320 ms of slack there.
- A liar can pass on a true header with entries that never resolve. While that waits, a laggard asks for that lane only 16 heights at a time.
- An operator whose clock is out of step stops noting how far its links are read. So it puts off each request for as long as a want stands.
- A laggard asks for a frame that f+1 lanes list, and never falls back on its transactions. Peers that have pruned the frame but keep those cannot help, so it joins.

One suspicion was wrong: that a chain could win its lot by beginning with the longest expiry. Its test could not sign such a chain, since no bundle may expire before its predecessor.
