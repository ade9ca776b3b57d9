# A client that reached only leavers never found the network

| | |
|---|---|
| Found by | A model tester of the operators' tools. |
| How it showed | After all five operators had been replaced, `submit` with the first genesis file was refused as `behind` and `feed` printed nothing, although the leavers ran and held the handovers. |
| Cause | The Go client asked for handovers only if more than f operators could not be reached. Leavers can. |
| Fix | Operators that say they are behind count too. The TypeScript client goes by [the Moved frame](bug-idle-client-stranded.md), which leavers send too. |
| Test | `TestAClientThatFindsOnlyLeaversAsksThemForHandovers` |
| Cost | In an outage, a client with work to do makes one more lookup every 5 s. Not measured. |
| Tried and failed | Nothing. |
