# One upstream set a follower's clock, and made it call fresh calls expired

A model tester found it. A follower named five operators in `--via`. The nearest added 40 s to its Heads and called the next hour closed. The follower stayed ready, and answered `expired` to up to 17 of 20 fresh transactions, which were then ordered.

**Cause.** With `--via`, one word was enough for the clock, the final time and a closed period. The follower had signed clocks and certificates, but used them only to say `behind`.

**Fix.** With `--via`:

- The clock stays between the bounds that the signed clocks give. A liar can move it by about the round trip of a check. The upper bound alone would have put an honest chain's clock ahead by that much.
- The final time and the closed periods stop at the newest certificate that the archive has reached.
- A period needs f+1 words, or all of fewer upstreams that answer. The certificate is not enough, since a pending call may be ordered long after its expiry.

**Rings.** To demand every word fails where two followers name each other: each waits for the other for good. So a follower with `--via` marks its word as `relayed`, and such words count only while no other upstream answers. Also weighed were a wait after which a trailing word abstains, which is wrong in an overload, and a list of the followers behind each word, which a liar can stuff.

**Old words.** Another tester read that an upstream's last word stood for good once it stopped answering, or named a size that the feed never reached. A liar that was replaced could so join a later one. A word now lapses at the next question: `TestAWordLapsesWhenItsUpstreamGivesNoOther`.

**Left.** Periods are still unsigned. A liar is believed about a call that is pending past its expiry, if no honest operator or follower without `--via` answers beside it: `TestALiarClosesNoExpiryThatAFollowerWithUpstreamsLeavesOpen`. A proof of never is the answer that needs no trust.

**Cost.** With f+1 upstreams or fewer, one can turn `expired` into `timeout`. The final time trails by up to 100 ms more. Until it is upgraded, a follower of 0.7.0 that reads only from this one, and that this one names too, has the same effect.

**A bad signature.** The same tester saw one flipped bit from a follower's only upstream end its process. It now asks again each second, and the usual rule for a stall applies. `TestABadlySignedBundleIsBlamedOnItsSupplierAndNotOnItsID` demanded that end. It now demands that the follower lives and keeps nothing.

**Tests.** `TestAnUpstreamSetsNoClockAndClosesNothingPastWhatIsSigned` and `TestOneUpstreamClosesNoExpiryThatAnotherLeavesOpen`. In the tester's script all 20 now get receipts.
