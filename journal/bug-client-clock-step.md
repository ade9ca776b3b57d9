# The first call after a trader's wall clock stepped was refused

| | |
|---|---|
| Found by | A model tester of records. |
| How it showed | An idle client's wall clock stepped by 25 s. Its next call ended with `expired` or `expiry_too_far`, in both clients. |
| Cause | The operators' time is kept as an offset from the wall clock, and an idle client gets no Head that would correct it. |
| Fix | Signing notices that the wall clock has jumped by over 1 s against the stopwatch. It probes the operators, and waits until all but f of those connected have answered. After 1 s it goes by the wall clock, as before, which is right after a sleep. |
| Test | `TestTheFirstCallAfterTheWallClockJumpsGoesByTheOperators`, `network.test.js` and `clock.test.js`. |
| Cost | The first signing after a step or a sleep waits a round trip, or 1 s if the connections are dead. |
| Tried and failed | Keeping the offset against a stopwatch that counts sleep was rejected: browsers have none, and a virtual machine that was saved and restored has only its wall clock right. Waiting in `Send` and `Submit` too was taken out, since what was signed elsewhere got its receipt without it. |
