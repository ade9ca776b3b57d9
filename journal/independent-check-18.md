# The eighteenth independent check

A model that wrote none of it tested [ordering before the certificate](ordering-before-the-certificate.md), [postdating](postdating.md), [the cheaper return](a-cheaper-return.md), [witnessed signatures](witnessed-signatures.md) and [the new sums](sums-and-batches.md).
**It found no fork, no lost receipt and no bad signature that passed.** Both finds were in postdating, which 37419bc2 then removed.

Real processes shared three cores of a busy machine, at up to 12,000 tx/s. One run had eleven cores, at 20,000. So these runs say nothing of speed, or of the full rate.

## Finds

- **A lying leader could have every short machine postdate, with nobody dead.** A machine went by a proposal's cut before any check. A proposal for a final height is dropped unread, so the lie cost nothing. In the simulator, three machines of 13 with slow disks all obeyed. c47ba714 made the lanes that a machine holds bear the cut out.
- **Machines that fell short together all postdated, under an honest leader too.** Four of 13 did, which is over f, though the tilt was argued for one. None sees another's lane in time. The first draft of the test mixed this up with the lie, and a control without the lie told them apart.

## What held

A *patched* build is a scratch change that makes a rare event common.

| Aim | Method | Result |
|---|---|---|
| All | 800 seeds at bf376539, 400 at c47ba714 and 300 at 37419bc2, half with changes of committee | All passed |
| Savepoints | Patched: one at every fourth block, and half of the operators rewind at every eleventh. The rest are the control, since a result that differs stops an operator. 200 seeds, half with changes | All passed. The first hundred had 4,016 rewinds |
| | Such a patch on five processes under the race detector, with a lying leader, other signatures, three joins and a rotation | No race, and every promise held |
| | `streams-under-faults`, patched so that each rewind also holds the seal for 250 ms, as a burst would | No wrong answer |
| Changes of view | Nine processes, of which the first two leaders equivocate, with pauses, a one-way cut and a rotation. It ran again at 37419bc2, with 959,855 calls | Every promise and the audit held |
| Postdating | Nine processes with two dead and one jerky, and then with twins and delayed cancels | Every promise held. No twin won with takers delayed |
| | Patched to postdate nearly always: a quarter of the lanes in 200 seeds, and two of five in `streams-under-faults` | All held, and so did the settled time |
| Joins | Nine processes, with an empty disk, kills in the catch-up, a pause across a seam, and a peer that supplies bad signatures | Every promise held |
| Lying sources | Five processes, one patched to falsify abridged windows, or to spoil one signature in a page and give false digests. All also checked what witnesses had let through | The liar was named in the log, and no bad signature was witnessed |
| 0.6.0 | Empty disks of each release among peers of both, a pause of 10 s, and a limit on file sizes in a refill | Ready within 10 s each time. All 78,567 calls were ordered, and the feeds and audits agreed |
| Sums | Random batches of up to 4,097 against the standard library, with crafted signatures among them. A good set had to pass as a whole, since the fallback would hide a wrong sum | 4.4 million signatures with IFMA, and 1.8 million with AVX2. No verdict differed |
| The record | `streams-under-faults` unpatched, at bf376539 and at 37419bc2 | No rule broke but the five below |

## The five excused rules

`streams-under-faults` reports five rules as broken on every run, and excuses them. Two are about fairness and the settled time, so a real breach could hide there.
Every breach of the last three runs was sifted. Each concerned a call of the format 1 client, whose wait in its own line the checker counts from, or a `Send` too large for a bundle. So those rules held for Streams, posts and bare sockets, and say nothing of that client's calls.

## Not tried

- A rewind or a change of view at the full rate.
- f sources and witnesses that lie together, on real processes.
- False numbered copies of reports, beyond reading their limits.
- A disk that is really full during a refill. The simulator's were.
