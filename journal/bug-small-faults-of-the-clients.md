# Five small faults of the clients

A model tester of the clients found the first, and read the next three from the code. The last was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Closing a Python client made 96 of 3,794 readers raise aiohttp's `AssertionError`. | The session closed under a request, and only the usual errors were converted. | Whatever a closed session raises becomes `closed`. None of 3,300 readers then raised another. | `test_whatever_a_closed_session_raises_is_closed` |
| `tidewater submit` gave no warning for a call that all operators had refused, and that was ordered after all. | That receipt came from `Await`, which knows of no copy. | It warns, unless it has `--via`. | `TestSubmitWarnsIfWhatAllOperatorsRefusedIsOrdered` |
| In Go, a cancel that waited behind a refused cancel was not marked `ReachedTooFew`. | Only chains noted where their bundles had waited. | A bundle that goes alone looks at the one that it follows, on any Stream. | `TestNodesThatRefuseACancelMissOneThatWaitsBehindIt` |
| Carrying an older pass replaced a newer one. | Clients kept the pass that was carried last, and nodes the one that expires last. | Clients keep the one that expires last. | `TestThePassThatExpiresLastCounts`, and the tests of passes in TypeScript and Python |
| A TypeScript client whose thread was never idle stayed at a hung door for over 28 s. | It counted silence in beats of a timer, which a full thread hardly gets. Python did the same. | What a beat is late by counts too, at the next beat, when the socket has been read in between. | "a thread that is never idle still leaves a silent node" |

None has a cost that we know of. Python's count of silence has no test of its own.
