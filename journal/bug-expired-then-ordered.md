# Every operator said `expired`, and the transaction was ordered afterwards

| | |
|---|---|
| Found by | A model tester of the answers that clients get. |
| How it showed | One operator admitted a transaction and was killed or paused 7 to 25 ms later. A block took its reference, but nobody else had the body. After the expiry the other four said `expired`. The operator came back and the transaction took a position. A trader who signed again traded twice. |
| Cause | The desk took a feed that was a deadline past the expiry as the end. But a pending reference never expires, and the deadline runs only from its key. |
| Fix | At each final checkpoint the replica tells the desk what is pending though expired, once the archive has the feed up to there. Nothing else that expired before that checkpoint can be ordered later. The desk waits for such a checkpoint, and says `timeout` for what it holds. Both clients already take that for "cannot know". It matches by ID, or by expiry alone for a bare reference that an earlier release left. |
| Test | `TestWhatIsPendingIsNotCalledExpired` in `lab/sim`. On real processes, none of 18 tries was called expired and then ordered, where about half had been. |
| Cost | `expired` comes up to 2 s later, for a fresh expiry or at an operator that has just started. Each checkpoint takes one more pass over what is pending, which was not measured. |
| Followers | A follower has no ledger, and said `expired` by its feed alone. Now each node serves the periods of expiry in which nothing is pending, with the feed's size then. A follower asks each upstream twice a second, takes a word once its archive has that size, and calls expired only what f+1 operators, or one relay, have closed. It serves the same, so chains and rings need nothing more. `TestWhatTheOperatorsHoldAsPendingIsNotCalledExpired` and `TestWithNoWordFromTheOperatorsNothingIsCalledExpired` in `internal/follower`. |
| Their cost | Two small calls a second to each upstream. By reading, `expired` comes up to 0.6 s a hop after the operators'. A follower knows only expiries, so a resend gets `timeout` there whenever a watch would at an operator. |
| Not chosen for them | Sending each question upstream: a watch is answered only 10 s past the expiry, a flood of questions would reach the operators, and in a ring a question has no expiry to end it. |
| Another signature | A resend under another signature got `expired` from operators that lacked the first one's body. Now that the ledger [counts by ID](counting-by-id.md), every operator knows the ID of all that is pending. So a liar's bodiless entries no longer turn `expired` into `timeout` for other IDs either. `TestANewSignatureOfWhatIsPendingWithoutABodyIsNotCalledExpired`. |
| Watches by ID | At an operator they are never told `expired` wrongly. They end with `timeout`, so a later receipt takes a new watch or lookup. |
| Tried and removed | A job of its own on the store's stage for each checkpoint. It shifted the simulator's random draws, and two stories about joining then missed their times. Seed 1 then also gave two histories, which parted where a door closed a forger's stream in only one. |
