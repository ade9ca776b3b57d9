# A stream's own TLS records

> **Not used.** For what is, see [A cheaper door](a-cheaper-door.md).

**Built (708b9cf6), and [removed](#why-it-was-removed).** `crypto/tls` protects every record again. Up to that section, this entry describes the design as it was.

**Problem.** `crypto/tls` took 2.3 µs of the 22 that a frame cost a door, mostly in cache misses on a connection that is in no cache. It allocated two objects for each read, and kept its handshake's buffers for good. With 100,000 clients those made [the collector's work](cost-of-a-frame.md#the-collector). That entry declined a record layer of our own, as a protocol that we would have to get right.

**Choice.** `crypto/tls` still makes every handshake and serves every HTTP call. Only an open stream with TLS 1.3 and AES-128-GCM leaves it (708b9cf6). What is ours is about 170 lines on the standard library's AES-GCM and HKDF: framing, the nonce, padding, alerts and KeyUpdate.

## Why it is safe

The library gives out the secrets through its key log, and does not give the sequence numbers. A wrong outgoing number would use a nonce twice, and a wrong incoming one would let somebody on the path drop or replay a record. So neither is assumed.

| Number | How it is known |
|---|---|
| Incoming | The client has sent exactly two protected records. Its Finished and its request have different keys, so each had one. |
| Outgoing | The library's last record, the answer to the request, is opened under each small number. Only the true key and number pass. |

A stream that fails either test stays with the library. A later Go that sends more tickets, or changes its log, therefore costs speed and nothing else, and a test notices.

The checks are RFC 8448's record, Go's client across key updates, nine kinds of bad record, and a fuzzer that cuts and damages the wire. OpenSSL's `s_client` was run once by hand, with both kinds of KeyUpdate.

It is stricter than the RFC in one way: a KeyUpdate must fill one record. Any bad record gets the alert `bad_record_mac`.

## The gain

These are three alternating runs of [`test/ingress`](a-cheaper-door.md#method), with 12,240 connections.

| | Before | After |
|---|---|---|
| The poller, in µs a frame | 9.4 | 7.7 |
| The whole door | 21.8, 22.1, 21.3 | 18.4, 20.4, 20.4 |
| Objects allocated for a frame | 2.1 | 0.2 |
| Alive, in one run | 108 MB in 275,000 objects | 77 MB in 104,000 |

A door still reserves 16 KiB for a stream, since any client may choose TLS 1.2.

| Not built | Why |
|---|---|
| Taking over only the reading | It risks no nonce. But it frees no memory, and the library has no call that answers a KeyUpdate. |
| Taking over right after the handshake | HTTP calls would then rest on our code too, for no gain. |
| The kernel's TLS | It needs the same secrets and numbers, a module that many machines lack, and a second path for those. |
| ChaCha20 | Few clients prefer it. They stay with the library. |

## Why it was removed

A second model read it, and found no way to repeat a nonce or to pass a false record. It then timed the door with and without it, in turn, at 40,000 frames a second from 12,240 clients, on two cores of the busy Zen 5.

| | Own records | `crypto/tls` |
|---|---|---|
| The door, µs a frame | 21.1, 22.1, 21.6, 22.4 | 22.6, 22.5, 23.2, 23.6 |
| Objects allocated for a frame | 0.2 | 2.1 |
| Alive | 66 to 74 MB | 95 to 105 MB |

So it saved 1.2 µs, or 5% of a door. At 400,000 tx/s that is 0.15 of an operator's eight cores. The memory bought no more streams, since a door must reserve as much for TLS 1.2. These runs were too short to count the collector's work fairly, which favours the library a little.

That did not pay for this:

- It was a second path that anyone on the Internet could reach, and Go's security fixes would never have reached it. Every fix to the reading of a stream had to be made in both.
- It took the traffic secrets from `KeyLogWriter`, which Go offers only for debugging, and it rested on how the library happens to divide its writes.
- It refused a KeyUpdate in two records, which the RFC allows, and answered every fault with one alert.
- Under a flood of full records, the door allocated 5.6 to 6.0 kB for each steady frame with it, and 2.1 kB without. It dropped and grew its buffer for records that span two reads.

It was never tried with browsers, Node, Python or proxies, nor fuzzed against the library.
