# A transaction that had its hash waited for as long as the gateway's pass had lapsed

| | |
|---|---|
| Found by | What [the fix for a lapsed pass](bug-gateway-trusted-a-lapsed-pass.md) left open. |
| How it showed | One that was too large for the free part stayed pending. Its nonce could not be replaced, so its account could send nothing through that gateway. |
| Cause | The gateway gave up only for a missing nonce. |
| Fix | The same 10 minutes now run while no pass covers it. Its status then says so, and its nonce is free. It is sent meanwhile, and ends only when no copy is on its way. |
| Test | `TestATransactionThatHasItsHashOutlastsOnlyAShortLapseOfThePass` |
| Cost | A pass that is renewed later than that no longer executes it, and the wallet must send it again. Every common wallet has thrown by then. |

Nothing can execute it sooner: its parts count only at consecutive positions, so the free part cannot carry them one by one.

## A wallet that throws for a payment that executes later

That row has no fix in the gateway. viem gives up 180 s after it began to wait, whatever it is told. A gateway that is cut off for longer cannot know whether its copy was ordered, and cannot recall it. To refuse the hash would only move the error to the send.
