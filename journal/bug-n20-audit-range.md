# An audit passed without checking its range, or never ended

| | |
|---|---|
| Found by | Two model testers, of the operator's tools and of liars. |
| How it showed | `audit` exited 0 for a range that it had not checked, and the nearest operator could make it so by leaving out certificates. One that sent a byte every 10 s held it for good. Of two saved files joined, the second was passed over. |
| Cause | The end of the range was compared with the last block read, not the last checked, and with a second to spare. The patience with a source began anew with every byte. Reading stopped at the first end mark. |
| Fix | An audit ends only at a certificate that covers its last block, and asks the other sources for the rest. Sources are read in turns of a minute, which double if no source gives a block in one. What follows an export is refused, as is an uncertified start beyond the feed, which would have been awaited for ever. |
| Test | `TestAnAuditPassesOnlyOnceItsLastBlockIsCertified`, `TestAnAuditGoesOnAtAnotherSource`, `TestNothingThatFollowsAnExportIsPassedOver`, `TestAnUncertifiedStartBeyondTheFeedIsNotAwaited` |
| Cost | A long audit also reads from distant operators. A `--to` beyond the latest block fails. |
| Tried and failed | A least rate was rejected: a liar can send junk at any rate, and an honest line can be slow. |
