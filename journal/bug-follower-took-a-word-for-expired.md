# A follower took its upstreams' word that a call had expired

| | |
|---|---|
| Found by | What [the last fix](bug-liar-beside-a-chained-follower.md) left open. |
| How it showed | A follower whose only upstream lied said `expired` of a call that was still pending. A ring with a follower of 0.7.0, or one upstream that was cut off, turned `expired` into `timeout`. |
| Cause | No certificate has the horizon, so followers voted on their upstreams' unsigned `/v1/expiries`. |
| Fix | An operator denies a bundle only once the horizon has passed its expiry. So about once a second, a follower makes up a bundle that has just expired, and gets its proof of never. That proves the horizon for all calls. The words, their drafts and the count of hops are gone. |
| Test | `TestAFollowerTakesNoUpstreamsWordThatACallHasExpired`, `TestAProofOfTheHorizonClosesNothingUntilTheFeedHasCaughtUp`, `TestAnUpstreamThatClosesNothingKeepsNoExpiryOpen` and `TestTheCrossoverIsTheSeamToEditionEight` |

**A proof names no block.** A liar could pass it on, and hold back the block that orders an earlier call. So the follower then has the operators sign their clocks, and waits for a certificate from [1.25 s](bug-a-trailing-clock-closed-an-expiry.md) after that time. This needs no clock of its own, but honest operators' clocks must not trail a final block by more.

**Format 1 below the crossover** does not die by the horizon. Such an ID gets a proof of its own, as does any ID before the first proof of the horizon.

| Also weighed | Why not |
|---|---|
| Deriving the horizon from the settled time | A lonely call is ordered after the settled time has passed its expiry. |
| A proof for each ID, and nothing else | A follower asks after only 2,048 at a time. Operators deny nothing that they have pruned, though an archive knows. And followers of 0.7.0 need `/v1/expiries`. |
| The horizon in certificates | It needs an edition. |

**Cost.**

- Each follower asks 2f+1 operators for one statement and one clock a second. It used to ask all of them for their periods twice a second. One whose `--via` names at most f operators also has an operator [search for the others' statements](bug-followers-used-up-the-searches.md).
- A follower's `/v1/expiries` begins at the crossover. So under edition 7, a follower of 0.7.0 that reads only from upgraded ones says `timeout` in place of `expired`.
- A follower's `timeout` for a call that lingers from edition 7 comes when its search for a proof ends, and not at once.

`TestWithNoWordFromTheOperatorsNothingIsCalledExpired` and the four tests of words and drafts are gone with what they tested.

**On real processes,** three calls were posted 0.6 s after their expiry, to followers of five operators on a busy machine.

| The follower's upstream | 0.7.0 | Now |
|---|---|---|
| One operator, behind a proxy that calls all time closed | `expired` at once, and it passes the lie on | `expired` in 1.4 to 2.4 s, and its periods trail the operator's |
| The same, but the proxy calls nothing closed | `timeout` | `expired` in 1.8 to 3.4 s |
| A ring with one follower of each release | `expired` in 1.5 to 1.9 s | `expired` in 0.9 to 1.4 s |
| All operators | not run | `expired` in 0.6 to 1.2 s |
