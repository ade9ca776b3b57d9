# Outages with bundles

Nothing may be refused from 3 s after a split with no quorum, or after a restart of all operators. Operators were in step again within 2 s, yet a few Streams held back their calls for longer.
A Stream signs nothing while its first open bundle is refused or overdue. So what counts is how soon that bundle is ordered, or proved never to be.

## Two causes

- **A lone refused bundle was never sent again.** Clients resent one only if another followed it, and a blocked Stream makes no other. A bundle that came just before the doors opened thus held its Stream until it expired.
  Now a call that is held back counts as waiting behind it. In `TestABundleRefusedAsAnOutageEndsDoesNotHoldItsChainUntilItExpires`, calls not sent fall from 200 to 5 at most.
- **Through relays, a client first asked only one for a proof of never.** An operator that serves as a relay gives only its own statement, so the proof waited a second for the next round. The first round now asks 2f+1.
  This is one cause of the calls that [a model tester](independent-check-11.md) saw forwarded Streams hold back "between faults". In a repeat of its run, all of those came within 1.3 s of a blackout's end, while proofs were awaited.

We did not try letting a Stream go on without its proofs. The horizon can trail by 2 s after an outage, so new bundles might expire behind the old.

## Recovery

These are single runs on 16 cores, read in steps of 0.5 s. All passed the checker but the third, which was not checked.

| Set-up | Lone bundles resent | Seconds of refusals after the split | After the blackout |
|---|---|---|---|
| 21 operators, 3,000 tx/s, 30% of clients retry | No | Just over 3 | 2.0 |
| Five, 75,000 tx/s, the same | No | 4.0 | 4.5 |
| The same | Yes | 4.0 | 4.0 |
| `outage-*.json` at 40,000 tx/s, with a crowd and no retries | Yes | 2.5 | 2.8 |

**The rows at 75,000 miss the target.** Their retries make a burst of about 2.5 times the rate, and the generator ran 0.3 to 0.6 s late.
In the one case that we traced, the busiest maker's calls were ordered at once, but their receipts were heard over a second late, so its Stream stopped. The generator's lateness is the likely reason.

After one blackout on starved cores, operators deposed an honest leader for proposing two blocks at one height. A block can leave before it is durable, so the leader had probably forgotten it. That costs one view.

## Liars

Five of 21 lied and led, at 2,250 to 3,000 tx/s, and every promise held. The p99 wait was 682 ms while they censored, 797 while they were slow, and 756 while they withheld.
It was 1,266 ms when they equivocated, since three lying leaders then fell in a row, and 1,606 under planted cycles.
