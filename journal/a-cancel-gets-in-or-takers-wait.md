# Cancels were refused in a flood while takers went on, so now one gets in or takers wait

This settles most of what [room for cancels](room-for-cancels.md#what-is-left) and [replacements](bug-replaced-quote-had-no-room.md) left. Model testers and reading found the cases.

## The rule

An account with a place left may have something to cancel. **Its urgent bundle is admitted, or the operator counts itself full, so that takers wait.** An account with no place has no ordered call, or has had two lone cancels for each. It is a stranger, which can take no place and holds no taker.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A maker cancels more at once than its allowance | The door refused them unchecked, and knew only of orders that the same stream had forwarded. | It checks them, and the desk decides by the feed. The desk reports those that had nothing to cancel, and the door stops once that waste passes the stream's allowance. | `TestAMakerCancelsAllItsOrdersFarBeyondItsAllowance` |
| A maker only replaces, or its cancel is long | Its places ran out, or did not apply. | Such bundles are **owed** room, and share a quarter of the budget. Past that, takers wait. Several calls never take the last place. | `TestAMakerThatOnlyReplacesItsQuoteKeepsItsRoom`, `TestTakersWaitOnceReplacementsPassTheirPartOfTheBudget` |
| The same through a flooded follower | It refused them, and can hold no taker. | It forwards all that is owed. A copy of a paid cancel passes too. | `TestAnUrgentFloodThroughAFollowerCostsItsMakersNoCancel` |
| An account with no pass | Its cancel shared a class with fresh keys. | A cancel with places goes before all classes. At first takers waited if the free part could not hold it, but [any stranger could then hold them](bug-a-stranger-held-takers-with-one-bundle.md). | `TestAFloodOfFreshKeysShutsOutNoCancelThatLacksAPass` |

`TestAMakerThatOnlyReplacesItsQuoteKeepsItsRoom` used to demand that the second replacement be refused. It now demands the opposite.

On five real operators, beside an urgent flood of fresh keys from its own address, a maker with no pass had 32 of 140 cancels ordered before, and all 140 after. Takers went on in both. The other three cases failed only in the tests above, which have the real door, desk and follower. In overloads of real processes on three busy cores, the old code lost no replacement and none of 55,000 cancels to them. So those runs show no gain. With replacements, takers were held for 9 to 39% of each of three runs, against 0 to 10% before. Three more runs logged each cause. Operators stalled or shut as the overload began, one door was full once, and no desk turned a cancel away.

## Cost

- A flood from accounts with ordered calls can hold takers in an overload, by replacements past a quarter of the budget. That is just what makers in a panic would send, so no rule tells them apart, and the cancel wins.
- Through a follower, such a flood of replacements is all forwarded, and uses the allowance of its other clients.
- A door checks up to twice the allowance of an urgent flood.
- The free part's classes run 200 ms further ahead each, where it was 250 ms, so that its bound of 2 s stands.

## What no rule can mend

**A cancel with no mark,** as in format 1. Operators do not read payloads, so it is the same to them as an order. Take an overload of accounts that each have an ordered call, which keys that cost nothing can bring about. Some calls must be refused. If takers go on, let one of those be a cancel: nothing that operators see changes, and it is passed. So takers would wait through every overload, and any stranger's flood would hold them. Here the maker has a cure, which is to mark its cancel.

**A lone urgent call that places an order.** It looks like a cancel, and earns nothing. If it earned, one key could flood for ever on its own reprieves, or hold takers.

**A follower that is short of processors,** or behind. It turns cancels away unchecked, and operators never hear of them. That is a maker which is cut off while they are well.

## What is left

- A node that starts knows only the last 262,144 positions, and the table holds about a million accounts. An account that it does not know is a stranger.
- With no pass, a cancel or replacement that the free part cannot hold is refused while takers go on. To hold them for it would let any account do so at the rate of the free part.
- A forwarded replacement that one operator refuses goes to the next. Only those that have refused it hold takers, and [only in an overload](bug-forwarded-replacements-held-takers.md).
