# Cutting chains

> **Replaced** by [Allowances](allowances.md).

[Lots for chains](lots-for-chains.md) has replaced both the cut and pacing.

## The problem

[Pacing](admitting-bundles.md) spares no check. A chain that is offered twice its share ages in its queue until all of it expires, and its proofs then waited behind reads of the archive.

**Chains with no window now order two to three times as much, and their calls get outcomes. The targets are still missed, so is the recovery within 3 s, and a crowd of single calls still collapses.**

## The design

- The level has one more number, the **cut**, and its median is agreed like the rest. Doors refuse that share of chains whole, from their headers.
- A chain's lot comes from the salt and its first bundle, and rises by 1 in 32 s of its expiries. So doors agree, whenever they read it. Accounts cannot stand for a chain, since a maker's differ from bundle to bundle.
- A chain with no usual rate must win eight lots in one. With one lot, single calls of new accounts took the processors, at a signature each.
- Cutting begins only once under 60% of the usual rates has fitted for 1.3 s. After 0.7 s it also caught clients with a window, at five times the peak.
- What wins is still paced by the level. So a flood that seeks out a winning chain gains no more than before.
- The tick denies the IDs that the ledger rules out, with no permit. A client gathers the Watches of refused bundles too.
- On full processors the rate falls to nothing as the lag goes from 1.15 to 2 s.
- The cut and that brake apply only while chains are a tenth of the load. On format 1 they took the simulator's surge from 1,226 and 1,338 a second to 1,040 and 1,195.
  Four more bytes in each wish gave 1,180 and 1,243 by themselves, so that story is close to chance at its limit of 1,200. A wish now carries a cut only if it has one.

## Figures

The set-up is [the same](admitting-bundles.md#overloads), on 32 shared cores without IFMA, with two or three networks side by side. Each figure is one run, in thousands of calls a second.
The surge lasted 10 to 12 s after an onset of 3 s, which is left out. The peak was taken as 56,000 for sessions and 24,000 for the crowd. **Equal runs differ by a third.**

| Clients | Offered | Before | After | From 3 s after |
|---|---|---|---|---|
| Sessions | 2 times | 42; 56 | 49; 67; 36 | All |
| Sessions | 5 times | 46 | 40 | All |
| Sessions, no window | 2 times | 11 | 32; 25; 25 | 82%; 96%; 79%. It was 43%. |
| Sessions, no window | 5 times | 9, and 396,000 had no outcome | 19 | 29% |
| Crowd, no window | 2 times | 1, in the earlier entry | 13 | 55% |
| Singles, no window | 30,000, with a peak of 12,000 | | 4; 2. 17,000 and 116,000 had no outcome. | A sixth or less |

Proofs came a median of 1.5 to 3 s after the expiry. The checker found no promise broken in the six of those runs with no window that it checked, which are all since the change but one.
The crowd's generator ran on three loops, and fell 9 s behind. It now has three quarters of its cores, and was 0.3 s late at p99.

## Promise 4

Two breaches were traced, both with singles. In the first the block's time was 1.1 s after the receipt by f+1, the operator's lag was about 3 s, and the generator was over 6 s late. So that was probably the record's.
The second was the product's. The generator was on time, the doors shut at a lag of 2.5 s, and the lag went on to 4.5 s. A position also waits for a third lane, which took 0.6 s more. Operators stop relaying at 2 s.

The brake on the lag came of that. Two runs with it peaked at 3.1 and 1.9 s and kept the promise, **which does not show that it always holds**. In the first, writes to sockets took 31% of an operator, and no level spares those.

## What failed

These are single unchecked runs of sessions with no window, at twice the peak. Some were disturbed by their host.

| Variant | Ordered | Why |
|---|---|---|
| The sieve's own chance for each chain's lot | 32; 15; 15 | It swings, and differs between operators. At times over half of what they listed was relayed. |
| The same, and a door checks and holds what it has only just cut | 15; 11 | The checks cost what the fetches had. |
| An agreed cut, on the streams that each door found flooded | 20; 17 | Doors found different ones. |
| An agreed cut on all streams, from the first shedding | 38 | The best, but it would cut chains that a window saves. It ordered 5 of 28 afterwards. |

## What is left

- A cut chain is sent for 2.3 s, and is then silent for as long. Those that were cut together begin again together, so the load comes in waves, and no such client is back within 3 s.
- Before the cut begins, full queues punch holes in chains. Those still win lots.
- Chains of accounts at their usual rates are cut too, once most others are over theirs.
- During a cut, a door refuses a bundle whose predecessor it does not remember on that stream. That hits a chain after a reconnection, a cancel that names an older bundle, and quiet chains that a flood has pushed out of the table.
- A door that began to read a chain from its middle gives it another lot than its peers do.
- After the singles' surge the doors read next to nothing. The guess is that the lab's one address was in debt for its Watches.
