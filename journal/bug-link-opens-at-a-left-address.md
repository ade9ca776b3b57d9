# A Go client's link stayed at an address that its seat had left

| | |
|---|---|
| Found by | A model that reviewed the tests. |
| How it showed | `TestANewClientIsNotStrandedAtTheAddressesOfAPastEpoch` failed 7 of 100 runs with `GOMAXPROCS=32`: the client read nothing for a minute. |
| Cause | A move cut only the streams that were open. One that was still opening came up at the old address, if the new one did not answer. The client then counted those operators as present and sought no handover, while its feed dialled the new addresses. |
| Fix | A stream notes the URL that it was dialled for, and is dropped if the seat has moved since. |
| Test | The same, with a new case that holds the dials back. That failed 4 of 5 runs without the fix. With it all cases passed 600 runs. |
| Cost | One more dial. Not measured. |
| Tried and failed | Nothing. By reading, the TypeScript client also keeps such a stream until it closes. It is unchanged, and that was not run. |
