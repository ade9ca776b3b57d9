# Whose word names a caller

Every budget by address used the socket's peer. Behind nginx, one address's idle streams kept another's client out for all 15 s of a check, against 0.4 s directly.
With the proxy in `trusted_proxies`, that client was served in 0.1 s beside 720 idle streams, behind both of the manual's examples. Each figure is one run.

The options below were weighed by reading, and only the chosen ones were built.

- **Two headers.** Preferring one lets a caller forge it through a proxy that writes only the other. A second setting could name the header, but can be set wrongly. So two that differ name nobody. A forger can then count as itself or as the proxy, which is two shares at most.
- **The PROXY protocol.** `go-proxyproto` can wrap a listener, but only a bare TCP socket joins the [event loop](event-loop.md). So only its parser is used, on the caller's own goroutine, and the few bytes that it reads ahead are handed on.
- **When a caller moves.** A proxy reuses a connection for many callers, so each request moves it to that caller's address. A stream keeps the address of the request that opened it, and its frames meet none of this code.
