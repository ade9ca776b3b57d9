# A later key's old nonce was refused once another old one had passed it

| | |
|---|---|
| Found by | What [the last fix](bug-fresh-calls-shut-out-an-old-nonce.md) left open. |
| How it showed | After a venue's first 10,000 keys, the replacement of a call was rejected if it came over a minute after a later call of its key. |
| Cause | Those keys forgot their stale nonces, to save memory. |
| Fix | Every lasting key keeps its last 128. Only guests forget, and they may use no stale nonce. A key that the rules of 0.7.0 have had may still be refused a nonce that was stale when those rules ended, since its trace may be gone. |
| Test | `TestALaterKeysOldNonceIsTakenThoughOldOnesOvertakeIt`. `TestALaterKeyKeepsFewNoncesAndSpendsNoneTwice` demanded the forgetting, and now demands it only of guests. |
| Cost | A key that has made over 32 calls keeps 1 kB for good, where it kept that only while it made 32 a minute. Two million such keys add 2 GB to the memory and to each snapshot. |

The earlier entries gave those 2 GB as the reason to leave it. But that is a price, and the limits already allowed for it: 2 million keys that share a million calls a second each make 30 a minute.

**A first version spent a nonce twice after an upgrade.** It took a window of one nonce for whole. But under 0.7.0, a refused counter could leave a full window with only its lowest. A model that tested this fix made an order rest twice, on real processes. A window that was once full now vouches for nothing: `TestANonceThatTheOldRulesForgotForARefusedCounterStaysSpent`.

The new rules gain a field in the snapshot, `old_time`. No release has had those rules.

**On real processes,** three books read one feed of five operators, with 30,000 keys. Those of 0.7.0 and of before this fix rejected the late order, and the new one placed it.

**Time.** 200,000 keys each spent 160 nonces, 20 s apart. In two alternating runs on a busy machine, a spend took 276 to 400 ns, against 237 to 388 ns before. Snapshots of such a book were not timed.
