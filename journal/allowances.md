# Allowances

## The problem

[Why the burst fails](why-the-burst-fails.md) traced it. The window turned a stall of half a second into a cut of 98%, operators refused different frames, and retries kept the cut in place. Admission had about 2,600 lines, and three rounds of tuning had made it worse.

[The manual](../docs/overload.md) has the scheme that replaced it. Its first commit is 33d036db, and the parent of that has the old one whole.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| The capacity | Unknown until a queue stands while blocks come. It is then the final rate. | A declaration, or a benchmark at the start | The core's costs changed severalfold in one round, and machines differ by two. A default high enough never to refuse a burst would limit nothing. Argued, not built. |
| What is agreed | The budget, by its median | The level | Each desk divides the budget by a sum over connections, with no state of its own, so desks do not drift apart. |
| What a client hears | One rate for its connection | A share to drop | A share needs an estimate of the hidden demand, and lets all retries in when it lifts. A rate needs neither. |
| Whose rates | The accounts', divided among connections by their calls | The connection's own history | They survive a reconnection and a restart, and more connections gain nothing. A reserved rate is one more term, as a pass will be. |
| Light connections | Lots at the desk, after the check | The sieve | A door then needs no filter of accounts. The price is a check for each refused single call. |
| Chains | A meter at the door | One lot for each chain | A hole now costs a round trip, so a chain need not win or lose for 16 s. |

The unit is now the call, by its weight. The costs of 1.2 and 0.4 are gone, since they were those of one core's design.

## What failed on the way

These are from the queue model in `admit`'s tests, unless they say otherwise.

1. **A limit that follows the final rate spirals down** when waits grow for another reason. Less is admitted, so less becomes final. Letting the usual wait drift up stopped that, but a long overload's wait then crept from 0.9 to 2.5 s. Excusing a wait while the capacity fell failed when waits wavered. What works is a trial: allow 0.35 s more for a few seconds, and keep it only if more becomes final and the wait has not risen. It is still slow, at 8 to 20 s.
2. **Token buckets refuse different frames at each door.** With unchained frames at twice the peak, 15 to 50% of what was admitted was disputed. A lot that tightens with the debt did little better for small allowances. A lot against the *offered* rate, which every door sees alike, gave 4 to 10%.
3. **A late door hides the demand.** In the simulator the desk saw 500 calls a second, under its budget, while its door refused 4,000. So no grant was made. Every busy connection now counts as wanting more while the doors are late.
4. **The model was too smooth.** At 21 operators on Zen 3, the final rate over half a second ranged from 273,000 to 596,000 under a steady 400,000. A loaded wait was 0.25 to 0.45 s longer than a light one, with no queue. The first version (f2ff733b) took both for overload, and lost 3 to 13% of a step that the same machines could carry. Limits now begin later and hold a longer queue. `jitter_test.go` gives the model such machines.
5. **At a surge's start the final rate is low,** since the doors take the processors. Taking it for the capacity cut five real operators to 9,000 a second, where they carried 70,000. The first estimate now lies between that rate and the offer.
6. **A change of leader began a limit,** because the new leader's first blocks are small. A stall now adds its own length to the time for which a queue must stand.
7. **Limits ended too soon.** Chains with holes are silent for 2 to 3 s, which looked like the end of the surge.

## Measurements

To follow.

## The conflict

The issue is f dead and one more at a ninth of its speed, just as a burst begins. `Window.growth` kept 5 s there, sometimes, by refusing the burst.

No scheme can keep both for every machine. Take two networks with f dead that differ only in this: in the second, a needed operator becomes k times slower at the step. The other operators cannot tell them apart until its acknowledgements are overdue by more than a healthy one's ever are. That is a usual wait and the stall that must be borne, or about 1 s. The burst row asks that all of that second be admitted in the first network, so it is in the second too. If the burst needs a share u of the operator's processors, the second network then owes it u × k seconds of work. With a second for the rest of its work, 5 s needs u × k under 4. At a ninth, that is a burst of under 45% of the peak.

So the burst wins, and a cheaper core is what narrows the gap.

## What is left

- **A surge shows late.** The old probes saw a queue after 0.15 s, and so took every stall for one. The backlog shows it after about 0.9 s, or 0.5 s if the doors are the limit. In the model, twice the peak leaves a wait of 2 s, and three times shuts the doors for 1 to 3 s.
- **A settled overload waits longer:** up to 1.5 s in the model, against 1 s. Real machines need that queue to stay busy.
- **Streams that ignore their allowance** get well under the 80% that was the aim. Each is stopped about once a second, and doors stop it at somewhat different bundles. A quarter of what lanes list is then relayed, and the wait that this adds looks like a queue.
- **Two releases shed apart** during an upgrade, since each skips the other's wishes.
