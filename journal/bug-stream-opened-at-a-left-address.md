# A stream that was still opening survived its seat's move

| | |
|---|---|
| Found by | A model reviewer of tests. |
| How it showed | `TestANewClientIsNotStrandedAtTheAddressesOfAPastEpoch` failed in 7 of 100 runs on 32 threads. The TypeScript client had the same mistake, found by reading. |
| Cause | A move cut only the streams that were open. A client could then count a seat as present at its old address, seek no handover, and read nothing. |
| Fix | Both clients drop a stream whose seat moved while it opened. |
| Test | That test, 150 times; and "a stream that opens at an address which its seat has left" in `doors.test.js`. |
| Cost | One more dial. |
| Tried and failed | Nothing. |
