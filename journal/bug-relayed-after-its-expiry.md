# Open: honest lanes relay an expired format 1 call, and it is never ordered

| | |
|---|---|
| Found by | A model reviewer, by reading. [Stricter checkers](changed-tests-7.md) confirmed it. |
| How it showed | More than f honest lanes list a call that gets no position, which breaks promise 4. It showed in 37 of 500 simulated seeds, and 1 to 6 times in each of four runs of the witness on starved cores. |
| Cause | At most f lanes list the call in time, and the cut leaves them behind. The others relay it after its expiry, when the ledger takes it for dead. |
| Fix | None was tried. Operators could relay an expired call only once it is pending. But they would then list that client's later calls first, which disputes its own order. A grace like that of bundles would change the agreed rules. |
| Test | `TestWhatIsRelayedAfterItsExpiryIsOrdered` is expected to fail. The witness reports it as `listed-late`. |
