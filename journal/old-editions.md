# Old editions admit nothing, and old peers get no code

This replaces the parts of [editions.md](editions.md), [rolling-upgrades.md](rolling-upgrades.md) and [short-names.md](short-names.md) that serve peers before 0.6.0.

**Problem.** An upgraded network traded on under its old edition until somebody approved a new one. Under edition 6 a lying leader beats cancels and hides a lane.
For 40 s after an upgrade from 87afc58, a call with a different signature at each operator could be passed, which an expected failure showed.
Several gates also served only peers of 0.5.0. One of them, the early timeout in `rejoin.go`, was keyed to "the rules are not the newest", so opening edition 8 had switched it on again for every network of 0.6.0.

**Decision.** `Rules.Admits` holds from edition 7. While the rules after the last final block lack it, the replica refuses both formats with `not_enabled`.
It still relays what peers list, so what was pending is ordered. It stays `ready`, gives proofs of never and takes a change of rules.
Voters already hold back a seam until no call that is known by reference can be pending or unexpired. So such calls need no rule of their own.

| Option | Verdict |
|---|---|
| Refuse to start | The approval needs running operators, and history would be out of reach. |
| Say `behind` | Followers would deny nothing, and balancers would take the node out. `rules submit` and the upgrade steps wait for `ready`. |
| Begin edition 7 with no approval | Readers that are not upgraded would stop, or fork a rollup, at a time that nobody chose. |
| Refuse at the door | It saves a signature check on a network that takes no calls anyway, but a door of 0.6.0 passes format 1 on. One check in the replica let the doors' and followers' flag for bundles go. |
| Claim every folder at version 6 | Simpler by one row. But `start --check` reads no log, and a version below 6 is how it knows that a folder has no block of edition 7. |

**Cost.** A network on edition 6 or earlier stops trading from its upgrade until the approval. For releases before 5c5849b that is up to five minutes more.
Through a follower, a refused call ends with a proof of never that does not name the cause.

## What went

| Code | Why it is safe beside 0.6.0 |
|---|---|
| `AllDebts` | Its leaders meet those debts in every edition. Only its voters asked for less. |
| `Leases` | It answers claims and sends leases in every edition. Only its own vote did not wait for them. |
| The timeout of an asker that the quorum needs | It does not ration such a renewal. |
| A second "unclear" before each request for segments | It answers requests with whole names. |
| Marking a folder before a bundle, a volume or a mark | It reads versions up to 6. A folder is claimed at 5, and raised only by the edition of a block. |
| The audit's early end at an uncertified checkpoint | Its exports have a second checkpoint. |

A peer of 0.5.0 still speaks the link, but grants no leases. A new operator among such peers votes only once 2f others have upgraded.

## What stayed

- Streams without `quiet=1` or `never=1`. The wire format of 0.6.0 offers both.
- The peer link and the door link, which have had one version each since before 0.6.0. The door link keeps one constant byte for 0.6.0's doors.
- `gate.enabled`. Edition 5 counts no bundle, so a lane that relayed one there would never list it again.
- The refusal of marks before edition 7, since 0.6.0's voters refuse them too.
- The cautious guess of `committee submit` for an operator that reports no history. Without it, silence would pass for having everything.

## Checks

| Check, one run each | Result |
|---|---|
| Five operators of 0.6.0 upgraded in turn, then crossed to edition 8, under its own Stream client | All 10,557 calls were ordered. |
| The stored folders, by `-slow-seams` | All traded again: those of 5c5849b and c82f203 within a minute, and the other three after 4.5 minutes. |

## Tests that changed

- The stored folders no longer trade before their seam. `TestReleasedDataOpensWhole` waits for what was in flight instead, and the seam's test demands the refusal and then trades.
- Outside checks that trade on folders of 0.5.0 or earlier now demand the refusal and approve the rules first.
- Simulated releases trade under their own edition by `rulestest.Earlier`. Seed 119 ended its storm upgraded but not approved, and was rightly refused. The calm now approves in that case.
