# The TypeScript client: whose Ed25519

All figures are single runs of `npm run bench`, on six cores shared with five operators, on a machine at a load of 30 to 60. Differences under a factor of two mean little.

## The problem

The network's signature rule is stricter about encodings than some libraries, and laxer about the cofactor than others. `@noble/curves` with `zip215: false` is exactly
that rule, so the first version (ecf6e47) used it alone. Timing it showed that signing cost twenty times all the rest of a submission. A certificate of 15 votes would
take over 20 ms in Node, and a block comes every 20 ms, so a reader of a 21-operator feed could not have kept up.

| Microseconds each | Library alone, Node | Web Crypto first, Node | Library alone, Chromium | Web Crypto first, Chromium |
|---|---|---|---|---|
| Sign 100 B, 15,000 at once | 863 | 33 | 300 | 83 |
| Sign 100 B, one at a time | 808 | 109 | 351 | 102 |
| Check a signature | 2,080 | 121 | 431 | 116 |
| Verify a receipt of 4 votes | 6,138 | 810 | 2,556 | 514 |
| Submit 100 B | 41 | 34 | 48 | 72 |
| Follow 100 B | 41 | 9 | 24 | 22 |
| Follow 4,096 B | 93 | 30 | 124 | 82 |

Web Crypto alone is not an option: it checks without the cofactor, so one operator could cast a vote that Go accepts and that every JavaScript client refuses.
So it is given only ordinary encodings, only its yes counts, and the library judges the rest. Using it makes verification asynchronous, which is why `verifyReceipt` returns a promise.

## Hashing

I expected Node's native SHA-256 to fix the feed. For 4,200 bytes it did: 3.9 µs against 25. For a 65-byte tree node it was slower than JavaScript, 1.2 µs against 0.9,
because it allocates a Buffer; asking for a string takes 0.3. With that, following 100-byte transactions still cost 35 µs, and the profile showed garbage collection and joining
of buffers. One reused input buffer and fewer copied objects brought it to 9.

## A reader that falls behind

A browser cannot stop reading a WebSocket, so replaying a long feed would fill its memory. Paging over HTTP would cost a round trip for each 1,000 entries. The client closes the stream
at 16 MiB unread, uses what it has, and follows again from there. Node could pause its socket instead, but then there would be two mechanisms to test.

## Simpler than the Go client

It asks two operators for receipts and f more after a fixed second, where the Go client asks one and reads heartbeats. That doubles the proofs sent to it, and hides one withholder
completely. Two withholders cost a second, once, and are then avoided.

## What the wire format page lacked

Its default tick was out of date, which gives a wrong network ID for a genesis that leaves the tick out. It did not give the parameters' ranges, the rule for operators' keys, the
WebSocket scheme, or what to do with trailing bytes.
