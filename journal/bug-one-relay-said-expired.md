# One relay of two could say that an ordered call had expired

| | |
|---|---|
| Found by | A model tester of the clients. |
| How it showed | A relay forwarded an order, passed on the next call's receipt, and said `expired`. TypeScript believed it, with an honest relay connected. |
| Cause | With relays, TypeScript took one `expired` for proof. Once a call had lost its turn it did not wait for the other relays either. |
| Fix | As in Go, it takes f+1 relays, or all if there are fewer. |
| Test | "one relay of two cannot say that a call has expired", in `order.test.js`. |
| Cost | While one of two relays is down, what has expired ends as `no_receipt`. |
| Tried and failed | Checking `expired` against the client's clock was not built: a sole relay need only wait for the expiry. |
