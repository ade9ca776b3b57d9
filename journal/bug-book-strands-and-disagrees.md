# The example book traded a cancelled order, and an upgraded copy disagreed with a new one

**Found by** a model tester, on real processes.

## A late grant

A key placed an order, and its grant was ordered afterwards. The key then spoke for its owner. So the same nonce placed a second order, and its cancel missed the first (`grant-strands-earlier-orders`).

The book now refuses the first grant of a key that has an account. Moving the orders to the owner would make their nonces clash with the owner's. `TestALateGrantStrandsNoOrder` fails without the fix.

## An upgrade

The book's rules had changed and its state's version had not. So a folder went on from results that no replay reaches (`upgraded-book-disagrees-with-a-new-one`).

The version now rises with the rules. An earlier folder opens whole, but only once the venue has chosen `-keep-results`, and the error says how to keep the other copies in step. Replaying by itself would undo trades, and fails on a pruned feed. Switching rules at an agreed position would keep every old rule in the example.

**Cost.** One deliberate step at the upgrade. **Test.** `TestAStateOfEarlierRulesGoesOnOnlyByChoice`.
