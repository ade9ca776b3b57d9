# Cheap holes

A bundle that no operator admits is a hole in its Stream. It now costs the time for which operators refuse it, and about a round trip. No agreed rule changed. This replaces [getting past holes](getting-past-holes.md).

## The problem

All that was signed behind a hole waited at the gate until the horizon passed the hole's expiry, and much of it expired. The client had three partial answers, each with its own conditions.

- It stopped signing only if it was busy or had 64 calls open, and never with `IgnoreAdvice`.
- It sent the hole again in an overload only if it was busy, heeded advice, and had waited 500 ms for the last bundle's refusal.
- Those copies came out of the budget for resends, which has a credit of 100 calls.

It held back because doors drew one lot for each chain, so a second copy mostly lost again. Doors now [go by allowances](client-allowances.md), and a copy is judged like any bundle.

## The design

- **A hole is a bundle that all but f operators have refused,** or all that are connected. With fewer refusals an honest operator has it, and the rest relay it. So liars cannot make one.
- **No chain signs behind a hole,** whatever its pace or options.
- **The same bytes go again** to those that refused, with a probe. The wait is 50 ms, and doubles up to 200 ms while calls are being held back. A lone bundle that holds nothing up is not sent again, so a crowd adds no work.
- **The hole is filled once f+1 Tallies cover copies that were not refused.** So liars cannot fill one. Operators of 0.6.0 send no Tally, and there the receipt fills it.
- **A chain stops waiting once the agreed time has passed its last expiry.** It used to wait for each proof of never, which in an overload is asked for again only after 4 to 8 s. The next bundle still names the last, so the order holds.

Outcomes are as before. A refusal ends nothing, since a liar can still list the bundle.

A hole makes no flood. What goes again was signed before the first refusal came back, and each try waits for the last one's refusals.

| Option | Why not |
|---|---|
| Go on signing as soon as the copy has left | If the refusals last, the chain grows by a round trip's bundles at each try, and all are sent again. |
| Wait for the hole's receipt | That adds about 500 ms on the world's map. |
| Doors keep refused bundles, and list them when a successor is admitted | A large refused bundle would get in behind a small admitted one. |
| A bundle that replaces another, by an agreed rule | A liar can list the first meanwhile, so the rule would need a vote. It would gain only the last round trip. |

None of those was built.

## Measured

A Stream sends one bundle at a steady gap, and all five operators refuse it as `busy` for a spell, while they advise. The figure is the trading lost: the gap times the bundles that were not sent, or not ordered within 1 s. The simulator gives bundles of the spell 1 s from its end.

| Spell, gap | Client | Simulator, before | After | Real processes, before | After |
|---|---|---|---|---|---|
| 60 ms, 10 ms | Heeds advice | 730 ms | 60 ms | 500, 500, 520 ms | 150, 160, 180 ms |
| 60 ms, 10 ms | Ignores it | 1,410 ms | 60 ms | 1,100, 1,110, 1,150 ms | 160, 170, 180 ms |
| 200 ms, 150 ms | Heeds advice | 1,650 ms | 150 ms | 1,500 ms, three times | 150 ms, three times |
| 1 s, 10 ms | Heeds advice | **610 ms** | **1,100 ms** | | |
| 1 s, 10 ms | Ignores it | 2,400 ms | 1,100 ms | | |

The simulator's figures are one seed of `TestAHoleCostsAStreamAboutARoundTrip`, with advice added. The real operators were of 799a5473, on loopback, behind proxies that added a round trip of 100 ms and made the refusals. Old and new clients ran alternately. Against operators of 0.6.0 the new client lost 150 to 190 ms.

**The row in bold is a loss, by this measure.** The old client went on signing for the first 500 ms of the spell, and those calls were ordered up to 1.5 s late. The new one tells its caller at once that they were not sent.

## Wrong guesses

- **A hole costs 3 to 5 s.** That needs a horizon that trails, or refusals that go on. On a healthy network it was 0.5 to 2.4 s.
- **The gate needed changing.** It did not. Its pacing of stale bundles stays, since a hostile client can still fill it and then send the head.

## What is left

- A follower confirms a bundle once it has passed it on, and passes a refusal back later. So in a long spell its client signs for one upstream round trip after each try.
- A bundle that waits at the gate costs the voter about six times as much as one in turn (`BenchmarkGate`).
