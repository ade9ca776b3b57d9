# After a sleep, a client called every fresh ID too far

| | |
|---|---|
| Found by | A model tester, in TypeScript. Go and Python had it too. |
| How it showed | An idle client's machine slept for 35 s. For the next 40 s, `outcome` refused 8 of 8 ordered IDs with `expiry_too_far`. |
| Cause | The client judged the expiry by a stopwatch that had stood still, and its refusal asked no node for the time. |
| Fix | A client asks for new Heads before it gives that answer. Go's `Await` and TypeScript's `outcome` also settle a jump of the wall clock first, as signing does. |
| Tests | `TestAfterASleepAFreshIDIsNotCalledTooFar`, and its twins in `shedding.test.js` and `test_network.py`. |
| Cost | An ID that really is too far is refused a round trip later. |
