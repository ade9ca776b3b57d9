# The Stream in TypeScript

It follows [the Go client's](../client/README.md) rules for chains, resends and proofs, on the sender that format 1 uses. A flight is a frame of transactions, one bundle, or some awaited IDs. This entry has only what differs.

## Signing

Go links a bundle, puts it in the queue unsigned, and lets nothing later pass it. Here a signer may be a wallet that asks its owner, and one that never answers would stop every stream of the client.
So a bundle joins the queue only once it is signed and the one that it names has joined. All are signed side by side. If a signer fails, the bundles linked behind it end as not sent, since they would only wait for the expiry of a bundle that nobody has.

## One send, one outcome

Go cuts a send that is too large into several bundles, each with its own outcome. A promise has one, and a rejection that hid the receipts of the first half would invite sending those again. So such a send is refused.

An aborted wait rejects with `UnknownOutcomeError`, and not with the signal's reason as other calls do, because the caller needs the IDs.

## Reading

`entry.transaction` stayed, and for a bundle's call has the same account, nonce, payload and expiry. A new field would have made the released manual's reader throw at its first bundle.

## The sweep

It read every open transaction each 50 ms, which is what [held the Go client back](a-client-that-falls-behind.md). Now it reads a flight's transactions only after a refusal or at a deadline, and an old flight rests for up to four sweeps.
Whether to send it again is still decided in each sweep, or a later flight would pass one that rests.

## Speed

Node 20 and five local operators shared 14 cores. One account sent a burst, with no window. Each figure is the median of five rounds in one run, in microseconds for a call from signing to its receipt: wall time, then the client's processor time.

| | 10,000 calls of 100 B | 1,000 calls of 4,096 B |
|---|---|---|
| Format 1 | 46, 109 | 138, 206 |
| The first Stream | 28, 39 | 100, 144 |
| A bundle's receipts are worked out only if they are still wanted | 30, 45 | 117, 101 |
| And `bufferutil` masks the frames | 29, 37 | 81, 72 |
| Format 1 with `bufferutil` | 48, 114 | 97, 173 |

A call that is sent alone waits the same in both formats.

Large calls gained least. The profile's first line was `ws` masking each byte in JavaScript, once for each operator. Its own native module is now an optional dependency, and without it all still works.
A mask of zeros would cost nothing, but the mask is there so that a payload cannot pose as HTTP to a proxy.

I expected the second operator's receipts to cost a hash for each call in vain. Skipping them gained nothing that this shows for small calls, perhaps because both answers come before the first is verified. It stayed, since a frame that nobody wants now costs no hashes.

A burst of 2,000 large calls is over an account's limit. Format 1 ended about a tenth as `rate_limited`. The Stream sent its refused bundles again, and had all but the last ordered in 0.55 s.
Nothing waits behind the last, so as in Go it got no quick copy: with a long lifetime it was ordered after 3 s, and with the default it would end as never.
