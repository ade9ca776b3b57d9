# In solo, calls that 20 lanes listed got no position and no answer

The runs of `tidelab solo` with 90,000 clients ended with 9,280 and 1,677,945 such calls, and nobody had traced them. **The order had not lost them. The stand-ins listed them after their expiry.**

## The trace

`crowd-retail.json` shows it on one core, with `--cores 1 --client-scale 0.05 --rate-scale 0.15 --time-scale 0.5`: 197,387 calls in one run, and 183,088 in the next. For the second we sorted the bundles by their listers, and by the (f+1)-th stamp less the expiry.

| Lanes that list it | Bundles | The (f+1)-th stamp |
|---|---|---|
| None | 17,937 | |
| The 20 stand-ins | 81,078 | Up to 7.5 s after the expiry |
| All 21 | 23,343 | Up to 2 s after it |

Not one was listed by f+1 lanes by its expiry, so promise 4 owes none a position.

## The cause

1. The operator is overloaded, and refuses a bundle. The stand-ins hold it until the operator lists it.
2. It expires. Its chain goes on, and the operator lists the next bundle once the horizon has passed the dead one.
3. The stand-ins then released **every held predecessor** too, in case the operator had listed it unseen. So 20 lanes listed it, seconds late, and the operator had to fetch it.
4. The client got no answer because a proof of never needs more than one operator, and stand-ins sign none.

## The fix

Stand-ins release no predecessor that has expired. The verdict now counts calls that over f lanes list in time apart from the rest. Both still fail the run.

The tests are `TestStandInsRefuseWhatTheSubjectDoesAndKeepAChainsOrder` and `TestASoloRunTellsALostCallFromOneThatExpired`.

One more run then had 141,256 such calls, none of them listed in time by f+1 lanes. It ordered no more than before. The runs at full size were not repeated, so that they had the same cause is an inference. That the operator falls short of the burst is a bug of its own.
