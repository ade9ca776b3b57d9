# Default nonces had two scales

**Found by** a model reviewer, from the formulas. A model tester then showed it on real processes.

**How it showed.** An account sent 128 orders from TypeScript, and then one with `tidewater submit`. That got a receipt, but the example book ignored it, and every later one from Go.

**Cause.** Go and the command used the time in microseconds. TypeScript and Python used milliseconds times 2^22, which is 4,194 times higher. The manual's rule counts all nonces below an account's 128 highest as spent.

**Fix.** Go and the command share `client.NextNonce`, which has the formula of the other two. One sequence serves the whole process, and no longer one `Client`.

| Option | Result |
|---|---|
| All move to microseconds | Every account that has used TypeScript or Python is shut out for good. |
| The book keeps a window for each scale | Replays give other results, and other venues are not helped. |
| All move to the higher scale (chosen) | A new default is above every earlier one, and no venue changes. |

**Cost.** Go's nonces no longer fit a float, and from 2039 not a signed 64-bit integer. Go programs that share an account must be upgraded together, or the old ones' orders are ignored.

**Tests.** All three clients play `protocol/testdata/nonces.json`. `TestStreamsTakeDefaultNoncesFromOneSequence` and `TestTheDefaultNonceIsThatOfTheClients` tie Streams and the command to it.
