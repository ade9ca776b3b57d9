# One operator held a new reader 4.5 s for each past change of committee

| | |
|---|---|
| Found by | A model tester of clients. |
| How it showed | After eight changes, with the nearest operator slow over each handover, both clients' first page took 36 to 38 s. |
| Cause | Handovers were fetched as part of checking a page, and that time was not counted against the node. |
| Fix | It counts as time spent waiting for the page, and the fetching ends with the node's turn. What was learned is kept, and the time allowed doubles as for any slow line. |
| Test | `TestAReaderIsNotHeldByAnOperatorThatIsSlowWithHandovers`, and `follow.test.js`. |
| Cost | A long chain from honest nodes may be fetched from several in turn, with a new connection for each. Not measured. |
| Tried and failed | Nothing. Asking several nodes at once was rejected, since it multiplies what a slow line must carry. |
