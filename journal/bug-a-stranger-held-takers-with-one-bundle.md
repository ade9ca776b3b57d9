# Under passes, a stranger held every taker with one refused bundle every two seconds

| | |
|---|---|
| Found by | A model tester of [the rule that a cancel gets in or takers wait](a-cancel-gets-in-or-takers-wait.md), which had brought it in. No release has it. |
| How it showed | Five real operators named an issuer. A key with no pass had 520 free calls ordered, and then posted an urgent bundle of 1,000 calls to two of them every 2 s. No taker was released until it stopped. In another run it spent hoarded places at 530 calls a second. That held takers too, and light senders at other addresses had 8 of 120 calls ordered. Under 0.7.0 no taker was held, and all 120 were ordered. |
| Cause | Takers waited for each cancel that had its places and did not fit in the free part. A refusal spends no place, so it could be repeated for ever. Such cancels also went before all classes, with no bound. |
| Fix | No taker waits for what passes refuse. Cancels with places get up to half of what the free part gives out, and the classes share the rest. The same runs then held no taker, and all 120 calls were ordered. |
| Test | `TestAStrangerHoldsNoTakerWithCancelsThatTheFreePartCannotHold`, `TestHoardedPlacesShutNoLightSenderOutOfTheFreePart`. The first replaces `TestTakersWaitForCancelsThatTheFreePartCannotHold`, which demanded the hold. |
| Cost | While others fill that half, a cancel with no pass has only its class's share, as in 0.7.0. It can be refused while takers go on. |

| Other design (only argued) | Why not |
|---|---|
| Hold takers only for a bundle that could fit, or charge places for a refusal | Among 21 operators, 190 places fill the free part, and that holds takers for 2.5 s. The free part earns them back within that time, so a stranger could still hold takers for ever. |
| Hold them only for an account that has had a pass | A pass that has expired would give that power for good. |
