# An idle follower missed a change of committee

| | |
|---|---|
| Found by | A model tester of the operator's tools. |
| How it showed | With no trade after the seam, a ready follower answered `not_found` for the handover. If all addresses moved, it never found the network again. |
| Cause | Only a page's certificate made it fetch a handover. |
| Fix | While no page comes, it asks for the next handover twice a second. A reader in either client asks whenever it loses an operator. |
| Test | `TestItLearnsOfAHandoverOnAnIdleFeed`, `TestAnIdleReaderLearnsOfAHandoverWhenOperatorsGo` and its twin in `sdk/typescript/test/follow.test.js` |
| Cost | Two small HTTP calls a second to each upstream, while the feed is idle. Not measured. |
| Left | On an idle feed each hop of a chain learns up to half a second after the last. An idle client that is no follower is still stranded if all operators move within a second. |
