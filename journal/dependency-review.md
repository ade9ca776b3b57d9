# Our code against what it relies on

The first release (06ef611) was read beside the sources of Go 1.26.8's `net/http`, coder/websocket v1.8.15 and curve25519-voi
(2023-09-04). Each of the first five findings has a test that failed before its fix. A [second reading](#the-second-reading) covers
what changed up to 1c63d9e, and a [third](#the-third-reading) the doors and the signature lanes. The rules for fsync and rename were applied from memory, and nothing was run on macOS.

## Mismatches

| Relies on | What it really does | Effect | Fix and test |
|---|---|---|---|
| websocket: a message's reader returns `io.EOF` at the message's end | It also does when the *connection* ends between fragments or between two reads, since it tests with `errors.Is`. | A node acted on the start of a message as if it were whole. | `cork.Conn` never returns `io.EOF`. `TestAMessageThatIsCutOffIsNotActedOn` |
| The same, in the client | | A node that died in mid-message was taken for a forger and shunned. | The same. `TestAConnectionCutInAMessageIsNoForgery` |
| `http.Transport`: cancelling a request ends its dial | The dial is detached from the request, and a TLS handshake has no default timeout. | Each lookup that reached a paused HTTPS node left a socket and goroutines behind. | `TLSHandshakeTimeout`. `TestALookupLeavesNoHandshakeHanging` |
| `http.Server`: handlers set their own write deadlines | Redirects by the mux, refused upgrades and our `OPTIONS` answer did not. | A client that never read could hold a connection for ever. | `WriteTimeout`. `TestEveryAnswerHasADeadline` |
| `http.DefaultClient` in `tidewater audit` | It follows redirects. | An operator could choose whom the auditor calls. | None is followed. `TestAnAuditFollowsNoRedirect` |
| `disk.OS.MkdirAll` is durable | It synced the parent only if it made the directory itself. | A data directory made by hand, or by a run killed just then, had no synced name. | The parent is synced, if it can be. No test: it would take a real power cut. |
| websocket: a stalled reader has our 20 s | The library closes the connection if it cannot write a pong in 5 s, which cannot be changed. | A client that pings while it does not read is cut sooner. Ours does not ping on a feed. | Stated in `docs/errors.md`. |

The gateway had a comment saying that a cut connection comes as a *wrapped* EOF. It does, but only when the cut falls
inside one read.

## What held

- **Syncs.** Linux uses `fdatasync`, which covers the size; macOS gets `F_FULLFSYNC` through `os.File.Sync`. A new log
  file is synced and then its directory. `Replace` syncs, renames, then syncs the directory. A failed sync is never
  retried, and start-up writes the doubtful bytes again before trusting them.
- **Peer TLS.** `InsecureSkipVerify` is paired with `VerifyConnection`, which pins the key and the negotiated protocol at
  both ends. Resumption is off.
- **WebSocket rules.** Each connection has one reader, which reads every message to its end, and it keeps reading
  during a close. The default 32 KiB limit is replaced at both ends. Compression is off.
- **`ReadTimeout`.** My guess was that its 10 s would cancel a submit that waits 30 s, or cut a stream. Both were wrong:
  `net/http` clears the deadline when it starts its background read, and at a hijack.
- **Signatures.** Single checks, both of voi's batch methods and its fall-back all decode with the same options and end
  with the cofactor. A nil expanded key counts as a bad signature. The tests lacked keys of mixed order and the
  "minus zero" encodings, where libraries most often differ; `TestTheSignatureRuleHoldsForPointsOfMixedOrder` adds all 64
  pairs of torsion points, and passed at once.
- **RFC 6962.** The prefixes 0 and 1, the split at the largest power of two below the size, the empty root and the
  order of an audit path are as specified. A path with a hash too many or too few is refused.

## The second reading

| Relies on | What it really does | Effect | Fix |
|---|---|---|---|
| `statfs` counts blocks of `f_bsize` | Linux counts blocks of `f_frsize`. On a volume that a container shares with its host they can be 1 MiB and 4 KiB. | Free space would read 256 times too high, and `DiskFilling` would stay quiet. | `f_frsize`. No test: the two are equal on the disks at hand. |
| `sysinfo` gives the memory that we may use | It gives the machine's, whatever the control group allows. | A busy operator would take 3.4 GiB early inside a smaller container. | The group's limit counts. `TestTheLowestLimitOfAControlGroupCounts`, on made-up files only. |
| `encoding/json` gives plain names | It passes on line breaks and escape codes. | A genesis could redraw the screen on which its hash is compared. | They are refused. `TestAGenesisCannotSteerTheTerminal` |
| The OpenAPI file lists every answer | The WebSocket library answers a bad handshake itself, in plain text. | A 426 was not declared. | It is now. |

These held:

- **ALPN**, read in `crypto/tls`. The server takes its own first name that the client offers, so old and new operators agree on the plain name whichever dials.
  If either end offers none, the handshake succeeds with an empty name, which `VerifyConnection` refuses.
- **Syncs.** Nothing that writes had changed. The parallel scans apply records in the log's order, and an archive read that borrows a buffer returns no bodies.
- **The first reading's claims** about the library's EOF, its 5 s for a pong, voi's options and `F_FULLFSYNC`. That last falls back to `fsync` where a file system lacks it, as SMB does.
  For RFC 6962, the tests compare roots and paths with `golang.org/x/mod/sumdb/tlog`.
- **The OpenAPI file** passes kin-openapi v0.153.0 and libopenapi-validator v0.16.5. The second also checked 36 answers from an operator and a follower, and found only the 426.
- **The dashboard's** 38 queries all gave series, with the labels that their legends use, in Prometheus 2.42 scraping a busy operator. It was never opened in Grafana.

## The third reading

The event loop, the socket options, both kinds of TLS, the door link and the Go side of the signature lanes were read at d65f36f. The sources opened were `accept(2)`,
Go's `internal/poll` and `net/http`, and the kernel's `tcp_set_rcvlowat` as patches show it. The rules of epoll, `crypto/tls` and curve25519-voi were applied from memory, beside the tests that we have of them.
The assembly was not read again. Both tests below failed before their fixes.

| Relies on | What it really does | Effect | Fix and test |
|---|---|---|---|
| `accept` fails only for a shortage, or for good | Linux may also give a new connection's pending error, or a firewall's `EPERM`. Go retries only `ECONNABORTED`. | One such error ended the client port, and the node with it. It was never seen in a run. | Only a closed listener ends the loop, as on the peers' port. `TestAcceptOutlivesAShortageOfFilesAndOneConnectionsError` |
| A wide receive window "reserves no memory" | A sender can fill it while nobody reads. The buffer was 16 MiB here, against the usual 128 KiB. | Each of 16,384 callers that waited for a handshake's turn or a receipt could hold that, out of memory that the peers' sockets share. | Only a stream is widened. `TestOnlyAStreamGetsAWideWindow` |
| That window is 8 MiB | It is at most half of `tcp_rmem`'s limit, which is often 6 MiB. | Only the comment was wrong. | |

These held: an epoll descriptor inside Go's edge-triggered poller, since ours is drained before it parks; a descriptor's reuse; TLS reads that end in a temporary error;
the deadline for headers, which `net/http` clears for unencrypted HTTP/2; and one verdict on a signature from a batch, the exact check and a key's tables.

## Left as it is

- A stream that is paused for its debts can still fill its wide window, and no budget counts that.

- The admin ports have no idle or write timeout. They are on loopback by default.
- In a client, `cork.Conn` lies under TLS. A node that ends TLS cleanly in mid-message is still taken for a forger.
