# An idle follower missed a change of committee

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | With no trade after the seam, a ready follower answered `not_found` for the handover. If all addresses moved, it never found the network again. |
| Cause | Only a page's certificate made it fetch a handover. |
| Fix | While no page comes, it asks for the next handover twice a second. A reader in either client, and a Go sender, ask every 5 s while more than f operators are unreachable, which also lets an old genesis file learn from leavers. |
| Test | `TestItLearnsOfAHandoverOnAnIdleFeed`, `TestAClientThatFindsFewOperatorsAsksThemForHandovers` and its twin in `sdk/typescript/test/follow.test.js` |
| Cost | Two small HTTP calls a second to each upstream, while the feed is idle. Not measured. |
| Rejected | Asking whenever one operator hangs up: a liar could turn every reader on the others. |
| Left | On an idle feed each hop of a chain learns up to half a second after the last. An idle client that is no follower is still stranded if all operators move within a second. |
