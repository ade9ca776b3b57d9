# The gateway sent bundles that its pass could never cover

A model tester found two cases, on a network with issuers.

**A trickle of junk stopped a new gateway.** While its sponsor has no credit and junk is about, the gateway sends up to 1,023 copies in one bundle. A pass of 300 calls a second cannot carry that. So the sponsor never earned credit, and a lone wallet's transfer failed 19 times in 60 s.

The gateway cannot know all that limits a bundle: the pass, its issuer's total, what other wallets have just spent, the free part and the allowance. So it learns. After a bundle of several copies is not ordered, the next has a quarter as many, and after one of the limit's size is ordered, the limit doubles. Such a failure is the gateway's own, so it sends again and does not tell the wallet. The tester's transfer now takes 3.2 s.

**A transaction too large for the pass got its hash in a stall.** It then stayed pending for ever, and blocked its nonce. The gateway now keeps only what its pass or the free part could carry. Otherwise it answers `unknown` with that cause, and the nonce is free once the copy has its proof of never. It still sends such a transaction once, since it may have a reserved rate that it does not know of.

**Cost.** After an outage in which a new wallet's two copies were lost, the next draw is small, and takes some seconds to grow again.

**What is left.** A pass that lapses or shrinks strands what is already kept, until it is renewed.

The tests are `TestCopiesShrinkUntilAPassCoversThem`, `TestWhatNoPassCoversIsNotKept` and `TestABundleIsCoveredByItsPassOrByAShareOfTheFreePart`. The tester's script for the second case needs a hash in its set-up. Its adapted copy also passes if no hash is given and the nonce can then be used; its control must still get a hash.
