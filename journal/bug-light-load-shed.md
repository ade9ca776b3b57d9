# A light load was shed on a starved machine

| | |
|---|---|
| Found by | The witness's `no-advice` and `client-outcomes`, with seed 3692016680 on too few cores. A model reproduced it in the model of admission. |
| How it showed | Work waited 147 to 752 ms at nine operators that were 8 to 33% busy, and they shed a load of about 750 transactions a second. |
| Cause | At a light load the feed carries just what is offered, and that was taken for the capacity. So any wait that grew past a second began shedding, which could go down to 500 a second. The wait had another cause, so that did not shorten it. |
| Fix | Shedding begins only if the backlog was listed at over 1,000 a second. Neither the rate admitted nor the advice goes under that. |
| Test | `TestALightLoadIsNotShedHoweverLongWorkWaits` |
| Cost | A network that cannot carry 1,000 a second now runs up to the lag of 2.5 s at which it admits nothing. Not measured. |
| Also | A copy of reports yielded to live ordering only before it began. It now slows down while its node trails: `TestACopyThatHasBegunYieldsToo`. |
