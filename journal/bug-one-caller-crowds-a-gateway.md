# One caller could crowd out a gateway

**Found by** a model reviewer, by reading.

**How it showed.** One address could take every connection, every place for a pending transaction, every filter, and the whole line for `eth_call`. One WebSocket could start any number of calls.

**Cause.** Each limit was for all callers together, and go-ethereum's WebSocket server has none.

**Fix.** The gateway takes its connections through the doors' server, which evicts from the fullest address and knows trusted proxies. Its own listener is gone. Each WebSocket message now runs as an HTTP request. Each address has eight turns, and a share of one room in bytes.

A model tester found two faults in the first version. A flood of `eth_call` held all of its address's turns, so those now have their own line. And an answer's 30 s on a WebSocket included its wait behind the others.

**Costs.** It holds 16,384 connections, as a door does. One address's sends can wait behind its own slow reads. Many addresses together can still fill it.

**Tests.** `evm/gateway/callers_test.go`.
