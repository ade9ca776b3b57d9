# Another account's call passed one that waited

> **Replaced** by [Nodes keep no order for format 1](no-order-in-nodes.md).

| | |
|---|---|
| Found by | A model fixer, in the witness's `client-order`. |
| How it showed | One client's calls of different accounts took positions out of order, unmarked, though every operator admitted both. |
| Cause | An [ordered stream](bug-r2-own-order-slips.md) held back only the account that was refused, so that one account's limit stopped no other. Both clients also compared positions only within an account. The promise on a stream's order knows no accounts. |
| Fix | A refusal holds the whole stream, and nothing passes a frame that waits. Accounts count only when a wait runs out: the refused account gets `busy`, and the others go on. They also have room to wait that it cannot fill. Both clients mark any swap among all their calls. |
| Test | `TestAnotherAccountPassesNoCallThatWaits`, `TestAStreamWaitsUntilItsRefusedOrderIsReleased`, `TestARefusalThatIsNotReleasedShutsOutOnlyItsOwnAccount`, `TestARefusedAccountLeavesOthersRoomToWait`, `TestNoCallPassesOneOfAnotherAccountOnItsStream` (simulated; all four seeds failed before), `TestTheCallerIsToldOfASwapBetweenAccounts`, and `order.test.js`. |
| Cost | One Go client with an account at 1.4 times its limit and 50 light ones, five operators on two cores of a busy machine: the light calls' median wait rose from 52 to 250 ms. Unmarked swaps fell from 2,023 to none. **An overload may carry much less.** Twenty clients of 12 accounts each, with one account in a frame, offered 242,400 calls in 12 s to those two cores, which other work shared. Receipts were 41,000 to 148,000 in six runs (median 64,000), against 25,000 to 242,000 in five before (median 118,000), and 206,000 and 242,000 with only the desk's rule undone. At twice that offer they were 61,000 and 122,000, against 74,000 and 80,000. Runs of both kinds collapsed, so this settles little. [On an idle machine](cost-of-the-fixes.md#in-an-overload) the lab's overload carried 28% less. None had an unmarked swap, against up to 19,175 before. |
| Tried and failed | Holding the whole stream with no regard to accounts, on paper: one refusal that is never released, or a silent operator and a late feed, would get every light account of a gateway refused. |
