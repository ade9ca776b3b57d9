# All could be ready before the only copy of some reports was fetched

| | |
|---|---|
| Found by | A model tester of the operator's tools, from reading. |
| How it showed | Only in tests. A peer that answered `behind` during its survey was asked again up to a minute later. Meanwhile it was `ready`, and so were the others, who called the reports lost, so its disk could be replaced. A peer whose newest wanted block could not be proved was never asked for older ones. Another model tester saw all five ready for 53 s after read errors at the only holder had passed. |
| Cause | Any failed copy counted against the peer as a whole, and the next request began with the same block. |
| Fix | `behind` is asked again after 0.5 s, and who said it is not ready for 5 s more. A verdict is withdrawn at the first bundle, not at the end of the copy. A block at which a copy fails is passed over until the rest has been asked for. While some reports are lost, `busy` too is asked again after 0.5 s, which gives a liar nothing that `behind` does not. |
| Test | `TestAHolderThatWasSurveyingIsAwaitedUntilItsPeersFetch`, `TestABlockThatAPeerCannotCopyHidesNoOlderOnes`, `TestAHolderIsAskedAsSoonAsItsReadsWorkAgain` |
| Cost | An operator that was asked during its survey is ready up to 5 s later. If its first bundle takes longer than that, all can still be ready for the difference. So they were for 6 s after a holder's start had hung for 50 s, since silence still doubles the pause: a silent liar would otherwise hold requests open. |
| Later | While reports are lost, a silent peer is asked every 3 s. A liar could hold those requests open already, by stalling. See `TestAHolderIsAskedAsSoonAsALongStartEnds`. |
| A slow first bundle | The holder now stays not ready while it makes copies, for up to a minute after it last said `behind`. A liar can use that minute. `TestAHolderIsAwaitedUntilASlowFirstCopyEnds` fails without it. |
| Tried and failed | Giving no verdict while a peer says `behind` was rejected: one liar could keep every operator from being ready wherever reports are truly lost. |
