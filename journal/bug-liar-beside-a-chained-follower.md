# A follower believed one liar though an honest follower said otherwise

| | |
|---|---|
| Found by | What [one upstream's word](bug-one-upstreams-word.md) left open. |
| How it showed | A follower named a liar and an honest follower that had `--via` itself. It called expired what the honest one left open. |
| Cause | Followers that name each other would wait for each other, so such a word counted only while no other upstream answered. |
| Fix | A follower with `--via` gives three **drafts** beside its word. The first follows the old rule, and so waits for no ring. Each later one, and then the word, needs the upstreams' draft before it. Nothing waits for itself, and an honest word overrules a liar through three followers in a row. `drafts` replaces `relayed`, which no release had. |
| Test | `TestALiarClosesNoExpiryThatAFollowerWithUpstreamsLeavesOpen` has nine shapes, with rings, chains and a liar that poses as a follower. |
| Cost | In a ring an expiry closes up to 1.5 s later. An answer to `/v1/expiries` can be four times as long, which is 220 kB at most. A follower that is up but cut off now turns `expired` into `timeout`, as an operator does. |

One draft would have passed the old test. But a follower that reads only from the protected one would then have taken the liar's word from its draft.

`TestOneUpstreamClosesNoExpiryThatAnotherLeavesOpen` had a case in which a relayed word that closed nothing was ignored, for the sake of rings. That is the bug, so the case is gone, and the new test plays whole rings in its place.

A follower whose only answering upstream is a liar still believes it, up to the newest certificate. Periods are not signed, and a proof of never is the answer that needs no trust.

A follower of 0.7.0 gives no drafts, and so passes for an operator. If an upgraded follower names one that reads only from it, each waits for the other, and neither closes an expiry. A model tester saw that on real processes. Upgrading the old one ends it. `TestAnOldFollowerThatReadsOnlyFromThisOneKeepsNoExpiryOpen` is expected to fail.
