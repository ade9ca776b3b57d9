# Stand-ins confused two held frames, and solo called a chain lost

Four of about 25 overloaded runs of `tidelab solo` at full size, all four with `crowd-retail.json`, ended with calls that had no position "though over f lanes list them in time": 27,779, 1,183, 4 and 2. [The earlier trace](bug-solo-calls-with-no-answer.md) had found none of that kind. **We found no call that the order lost. We found a fault of the stand-ins that gives this verdict, and did not catch it in the act at full size.**

## The trace

The run with two calls printed them. All 21 lanes listed their bundle by its expiry, and the bundle before it, which had no position either. That is how a chain looks when its reports are out of turn. The checker cannot see that, and the audit can. So the next runs were to print the audit's story of a lost call, but six at full size and seven at a seventh had none.

Reading then gave a cause that needs the full size. While the operator sheds, stand-ins hold each frame until it has listed that. They kept those by the short name, of 40 bits. With a million held, two share a name in about every other run.

| The operator lists | The stand-ins | So |
|---|---|---|
| A frame whose place a later one has taken | Never list it | It is pending in one lane, and the rest of its chain is out of turn in 20 |
| Another frame with a held one's name | List the refused one | Its predecessor may be undecided, with the same result |

With the names cut to 30 bits in that table, the first run at a seventh of the size had 174 such calls. The audit's story of the first was: dead, counted in the operator's lane, and out of turn in the other 20. The stories led back to a bundle that only the operator had listed. The same run with 40 bits had none.

The first run, with 27,779, may have had another cause. It was given only 4 s to drain, and 13,568 calls still lacked receipts. The verdict then called a call lost even if the feed had not come to its expiry.

## The fix

- Stand-ins keep held frames by their whole digests. A short name in the operator's lane stands for the last of its frames that was sent by the stamp. That can still be wrong if both were sent while the first waited at the operator.
- The verdict notes how many bundles the operator and the stand-ins listed out of turn, so that the next such run explains itself.
- It counts apart the calls that the feed had not come to. All three kinds still fail the run.

The tests are `TestStandInsTellApartHeldFramesWithOneShortName` and `TestASoloRunTellsALostCallFromOneThatTheFeedHadNotComeTo`. The product did not change.
