# The cancel of a longer-lived order was not urgent

| | |
|---|---|
| Found by | A model tester of the clients. |
| How it showed | An order lived 10 s, and its cancel came from a default Stream. In Go, TypeScript and Python, 50 of 50 cancels lacked the urgent mark. |
| Cause | A bundle may not expire before the one that it follows. Clients marked the expiry first, and then raised it to the order's, which has no mark. |
| Fix | They take the later expiry, and round it up to the mark. An order stays under the last mark within the network's cap, so that its cancel fits. |
| Test | `TestACancelOfALongerLivedOrderIsUrgent` and its twins. All three clients play the `expiries` of `protocol/advice/testdata/scenarios.json`. |
| Cost | An order whose lifetime is the cap lives up to 16 ms less. |
