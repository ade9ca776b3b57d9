# A split swapped one client's format 1 calls

| | |
|---|---|
| Found by | A model tester, in [one run of the witness](independent-check-14.md). |
| How it showed | Two of five operators were cut off for 2.6 s. They listed a call at once, and the other three listed nine later calls before it. The receipts were marked `OutOfOrder`. |
| Cause | The three shed the call for the lag, and held the later ones behind it. No receipt or relay could end that hold in the split, so the wait ran out, after 1.26 s because the lag counts towards it. Calls of other accounts then go on, so that one account cannot shut out a gateway's others. The run's lanes show this timing, and the witness signs with many accounts. |
| Fix | While a node is not ready, and for the length of one wait after that, a wait that runs out is refused for every account, and the refusal keeps its place. After the split, the calls are relayed in order. |
| Tried and failed | At first the rule ended as soon as the node was ready. A second model tester then saw swaps after 8 and 11 of 14 splits, on real processes with links of 120 ms: the wait ran out just before the client's release came. The same run now has none. |
| Test | `TestASplitSwapsNoCallsOfDifferentAccounts`, `TestNoAccountPassesARefusalJustAfterTheNodeIsReadyAgain`, `TestNoAccountPassesARefusalWhileTheNodeIsNotReady`. In 200 simulated splits and one-way cuts of 1.5 to 12 s, with doors that refused at random, the Go client's calls of 16 accounts kept their order. Those calls lived 11 s. On real processes, twelve splits of the witness broke no check, but six had not shown the bug before the fix either. |
| Cost | While the feed is over 2 s late, and for 2 s more, a call that has waited behind another account's refusal gets `busy`. It used to be listed. |
| Wrong guess | The sweep also showed swaps when the simulator shed calls as in a storm. That refuses a frame before the lane has judged the one ahead of it, which no operator does. With refusals in the lane's order, 60 runs showed none. |

Calls sent through a follower [still swapped](independent-check-16.md#what-it-found) in one run of nine splits. That is not traced. A call that expires in the split [can still be passed](bug-relayed-after-its-expiry.md#the-same-mistake-at-the-door).
