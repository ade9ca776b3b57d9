# The cheaper door, under test

A model that did not write [the cheaper door](a-cheaper-door.md) read and tested it. Two results have entries of their own: our own TLS records [were removed](own-tls-records.md#why-it-was-removed), and senders that connect again and again now meet [a turnstile](floods-at-a-door.md#the-turnstile).

## The arithmetic held

Reading found no fault in the cache of decoded keys, SHA-512 in AVX2, or the paired and lane SHA-256. Nor did these comparisons, with `GODEBUG` choosing the processor's features.

| Against the libraries | IFMA | AVX2 | Without AVX2 |
|---|---|---|---|
| Verdicts from one long-lived verifier | 2,348,409 | 1,035,797 | 465,629 |
| Signatures or keys damaged among those | 9,620 | 4,201 | 1,870 |
| SHA-512 of up to 5,000 bytes | 2,122,135 | 1,642,367 | 1,004,368 |
| Runs of `FuzzSums`, for SHA-256 | 4,355 | 7,166 | 13,749 |

`TestKeysThatShareASlotGetTheLibrarysVerdicts` stays. Its keys fight over the base point's slot and one other, with their negatives, parts of small order, and near misses that are no points.

## A Tally passed the refusals that it counted

Five operators, two separate doors and two followers, each with four pollers, went through twelve kills, pauses and cuts of doors and cores. The outside checker of `streams-under-faults` judged the record. Six more senders used bare WebSockets, with good, expired and nearly expired frames, and checked each Tally.

**Found.** Nine times in one run, `busy` or `behind` came after the Tally that counted its frame. The client had then been told that an operator admitted a call that it had refused.

**Cause.** Refusals for load wait for the next write. If the node's readiness had changed meanwhile, a Head went first to explain them, and a Head brings a Tally. 799a5473 has the same code, and 0.6.0 has no Tallies.

**Fix.** That Head now follows the refusals that waited. One that is made after the change does not wait, so it still follows its Head. `TestATallyFollowsWaitingRefusalsThoughTheNodeHasFallenBehind` fails without it.

| Run | Frames | `busy` or `behind` after their Tally | The checker's rules of safety |
|---|---|---|---|
| All new, before the fix | 14,812 | 0 | Held |
| Mixed with 0.6.0, before | 8,116 | 9 | Held |
| Mixed, after, with the same seed | 7,905 | 0 | Held |
| All new, after | 7,086 | 0 | Held |

In the two runs that were all new, each of the 9,278 long-lived frames that three operators counted was ordered. None of the 7,261 that all five counted came in an earlier batch than one sent before it on its connections. The mix had an old door on a new core, and a new door on an old core. Neither sent a Tally, as documented.

In both mixed runs, an operator that had fallen far behind sent `not_held` about 5 s after counting some frames, 6 and 12 in all. By reading, that is the outcome of an admitted call that expired, and no refusal of the frame. They were not traced one by one.

The host took about half of the machine's time in the last three runs, so they say nothing about waits. The checker's rules on lateness broke in all four. In the first, the examples that it printed were format 1 calls queued behind their own account's.

A first mixed network made no block, since its operators began on different releases. [The manual](../docs/operators.md) warns of that.

## Not tried

- Tilt between connections on different pollers, which can be 0.2 ms by design.
- Cancels at five times an allowance, through a real overload.
- Floods of forged posts. They pass the turnstile, and have only its unit test.
