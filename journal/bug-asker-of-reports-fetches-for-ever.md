# An asker of reports could stay `fetching` for ever

| | |
|---|---|
| Found by | A model tester of catching up, by reading. It was then shown in a test, and not on real processes. |
| How it showed | More than f peers held a block with no certificate, just before a hole that all had. The asker never called that block lost, so it was never ready, and never uploaded to its bucket. |
| Cause | A verdict needs refusals from all but f peers. These sent the block, which nothing proved, and ended without an error. That counted as a failure. A peer whose feed lacks the positions that its stored reports name said `busy`, with the same result. |
| Fix | A copy that ends cleanly and proves nothing counts as a refusal of what it had. A peer that cannot read for want of positions ends its copy cleanly. The asker goes on asking, and a liar gains no more than by refusing. |
| Test | `TestReportsThatNoPeerCanProveCountAsLost` fails without the fix. |
| Cost | None. The messages are unchanged. |
