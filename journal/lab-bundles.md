# The lab sends bundles

## The problem

The lab signed a burst before the start, in up to a minute and 4 GiB. A bundle names its predecessor and its expiry, and a
Stream decides both when it sends, so nothing can be signed early. And merged sessions put many traders in one frame, which a bundle may not do.

## Signing

The crowd's burst needs about 0.7 signatures for each call, or 280,000 a second, and twice that in a pulse.

| Option | Cost | Verdict |
|---|---|---|
| Sign as a client does | 11.7 µs each here, and 23 on a Xeon. That is 3 to 6 cores, on the loops that keep time. | Not built. Eight signatures would hold a loop for 0.1 to 0.2 ms, so a pulse would make every client late. |
| Guess each bundle, and sign it early | Nothing, while the guess holds | Not built. One shed call spoils the rest of a chain, so the generator would fail just in an overload. |
| **Prepared nonces** | 1.1 µs, with the hash of the ID (`BenchmarkSign` in `lab/scene`) | Chosen. |

Nearly all of a signature is its nonce's point, which depends on neither key nor message. The lab prepares 1,024 and picks one by the ID.
That gives the key away, but the keys follow from the workload's seed. Verifiers keep nothing by nonce, so they pay as for any signature.
[The crowd's entry](crowd-generator.md) turned this down as signing code of our own. It is 25 lines, behind `PrivateKey.WithSigner`, and it deleted signing before the start in both formats.

## Sessions

A session is now only connections. Each trader on it has its own chain, and gets one bundle a tick. So a merged run makes the bundles that a crowd would:
19,000 frames a second at 40,000 tx/s of `collapse-liars`, where format 1 makes 3,700. **Figures of merged runs in the two formats do not compare like with like,** since format 1's merge different traders.

Merged bundles go through `lab/crowd`, which drives the same `client/sender` as package `client`. One path then serves crowds, sessions and `solo`.
The price is that `client.Stream`'s own gathering is tested in `test` and not here.

The first heavy run was wrong. It ordered 70,000 of 200,000 tx/s, with the operators at half their cores and the generator 200 ms late. All five sessions shared one loop, and a call costs its loop about 14 µs.
Now most of a generator's cores run loops, and a site gets a session for each 25,000 tx/s.

## What the generator costs

These are `solo` runs of the crowd with 100,000 clients in six generators, with a burst of 400,000 tx/s, on a virtual AMD EPYC with IFMA.
The lab had six cores in the first and seven in the second. Both were too few, so these show where the time goes and not that it keeps up.

| Part | First profile | Second | Change |
|---|---|---|---|
| Writes to sockets | 13% | 18% | |
| Signing and linking | 10% | 15% | |
| Sweeps, with the outcomes that they deliver | 11% | 13% | A client that has asked for no receipt is swept every 500 ms, not every 20. |
| The schedule, which each generator works out whole | 10% | 10% | |
| Feed readers | 9% | 7% | They leave signatures to the checker. |
| TLS handshakes during the run | 11% | none seen | A late loop cut connections whose answers it had yet to read. It now waits as long again as it is late. |
| Threads that wait for a core | 18% | 4% | Two loops in each generator, not three. |
| Processor time for each transaction let out | 55 µs | 26 µs | |

The changes were made together, and the runs shed different shares, so no row has a gain of its own.
Each frame is one system call for each operator, of about 10 µs on loopback. So a crowd at 21 real operators would need about 30 cores for writes alone at 400,000 tx/s, and belongs on several machines.

## The checker

- A call that was never signed has no ID. It is recorded by a hash of its account, nonce and payload, and the checker looks for that in every bundle that no client owns to.
- Own order is checked twice: by each header's `after`, and by the order in which the lab gave calls to a Stream. Only the second finds a client that fails to link.
- The stamps do not show whether a liar's report counted, since that depends on what was settled by then. Taking such a report as present or as absent would each give false alarms of promise 6. So that promise is not claimed for such a bundle, while 3 and 7 are.
- No hash vouches for a bundle's signatures, so the checker verifies all of them, though it trusts the lab's own in format 1.

## A wrong guess

The first liar spoiled a signature by flipping a bit, both when it made a forgery and when it supplied a bundle. Two such lies together gave its peers a valid copy, which they rightly ordered.
