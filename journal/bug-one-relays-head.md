# One relay's Heads starved readers, ended them as pruned, and stopped Streams

A model tester found all three, each with one honest relay and one liar.

| The lie | What it did | Now |
|---|---|---|
| A longer feed, and no pages | Readers left the honest relay as behind. Python waited up to 48 s, Go 13 s and TypeScript 7 s. | 4.8, 1.8 and 4.6 s, in one run |
| The same, and `pruned` | Go's `Follow` and `Select` ended after 30 idle seconds. | They get the next call. |
| A clock 20 s ahead | All 588 sends were refused, for "this machine's clock". | All 298 were ordered. |

**Cause.** Clients took f as zero for relays. So the feed's size and time were the largest in any Head, and the clock was the upper median. Go also took one relay's `pruned`.

**Fix, in all three clients.**

- A relay owes what its own Head claims, and what a certificate proves. If another's claim is still ahead after a trial, the reader asks for a certificate, at most once a second. To ask before every trial would have cost every honest reader a request each time.
- A position is pruned only once all relays say so, as TypeScript and Python already had it.
- The relay whose clock is nearest to this machine's is the one to compare with. No Head's time counts beyond that clock.
- Python shortens its trial after a quick page, as the others do.

**Cost.** A relay that withholds pages and also understates its Head is left up to one trial later. Go waits while one relay is down and the rest have pruned. If this machine's clock is wrong, one liar can now confirm it.

**Left.** While the honest relays are down, a silent one looks like a slow line, and stretches the reader's trial.

**Tests.** `TestARelaysClaimOfALongerFeedCountsOnlyAgainstItself`, `TestOneRelaysClockNeitherStopsCallsNorMovesTheAgreedTime`, TypeScript's `relays.test.js` and Python's `test_nodes.py`. `TestAReaderLeavesARelayThatHidesTheFeedsGrowth` guards what the Heads used to do.
