# A node charged the feed to whichever pass it knew

A model tester found two cases.

- Five keys each showed one operator a small issuer's pass, and traded elsewhere under a large one. Another holder of the small issuer then got 150 of 1,200 calls ordered.
- A stranger showed a follower a trader's old pass. The trader later moved there with its new one, and got 2,650 of 5,000.

**Cause.** The feed does not say which pass a call came under. A node made all that its passes had no room for a debt, of a pass and of its issuer, with no cap. A larger pass scaled that debt, and gave no credit for the past.

| Option | Why, or why not |
|---|---|
| Name the pass in the bundle | That is exact, but it changes a signed format and an agreed rule. |
| Charge only what this node took | A holder that sends each operator other calls would get its rate from each. |
| Forgive a debt at each new pass | A holder that renews often would never repay. |
| Cap a holder's debt | It can park bundles at every operator, as [an earlier entry](passes-tested.md) says. |
| Charge no issuer for the feed | Holders that send apart would pass its total, by up to n/(f+1) times. |
| **A debt stands only until a pass turns up that could have paid** | Chosen. |

**Fix.**

- An operator that finds no room for a call asks all its peers for the passes of its accounts. An honest operator has listed the call, so it knows the pass.
- A pass keeps the calls and bytes behind its meter, and the time since which it has had no slack. A successor is charged for those at its own rate, from that time. Another issuer's pass takes over the debt if it repays it sooner. So does that of another account which signed the bundles. This works too when the holder shows the pass much later.
- An issuer pays for a debt only as fast as the pass's own quota does, and owes at most 5 s. The holder could have used that much of the total in earnest.
- A follower keeps no debts. It cannot ask, and the operators judge what it sends on.

**What failed.** At 313077a0 an issuer paid nothing for a debt. Eight holders that overspent apart were always in debt, and sent three times its total.

**Cost.** Those holders now send 1.2 times the total over 240 s, where they sent 1.03 times before any of this. The likely reason is the cap of 5 s, which stays because many hidden passes could otherwise shut an issuer for minutes. Each operator still admits at most the total. A pass takes about 40 bytes more. A holder that gets a larger pass is forgiven what that pass would have covered. `TestALargerPassRepaysADebtAtItsOwnRate` demanded a debt that the new pass would have covered, and now runs up five times as much. Peers are asked about at most 200 accounts a second for the feed. `BenchmarkUnit` took 0.63, 0.98 and 1.03 µs before, and 1.08, 1.04 and 1.07 µs after, in alternate runs on a busy machine.

**Tests.** `TestAHiddenPassCostsAnIssuersOtherHoldersNothing`, `TestAPassOwesNothingForCallsThatCameUnderAnother` and `TestAFollowerKeepsNoDebtsAndCarriesEachPass`. `TestAnIssuersTotalHoldsThoughItsHoldersSendApart` and `TestHoldersThatOverspendApartStayNearTheirIssuersTotal` guard the other side.
