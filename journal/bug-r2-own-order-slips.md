# A client's own order slips round outages and overloads

| | |
|---|---|
| Found by | The witness, in runs by the model that wrote the rework. The manual was then changed to allow it. |
| How it showed | A later call of one client got an earlier position, round outages and overloads, and under one liar. |
| Cause | Resends went out of turn. Some operators refuse an order that others admit, and all admit its cancel. And, by reading, a liar that lists the cancel alone brings its relay forward. |
| Fix | **In part.** [Resends keep their turn](bug-w1-resent-out-of-turn.md), which has the cost and what was tried, and a receipt that breaks the order of the calls is marked. The other two causes remain. |
| Test | `TestAnOrderIsNotSentAgainBehindItsCancel` and `TestTheCallerIsToldOfPositionsOutOfOrder`. "known bug: a cancel can pass an order" in `order.test.js` shows the partial refusal. No test that is expected to fail shows the liar. |
