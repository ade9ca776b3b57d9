# Allowances

## The problem

[Why the burst fails](why-the-burst-fails.md) traced it. The window turned a stall of half a second into a cut of 98%, operators refused different frames, and retries kept the cut in place. Admission had about 2,600 lines, and three rounds of tuning had made it worse.

[The manual](../docs/overload.md) has the scheme that replaced it, with [a later governor](a-steady-governor.md) than this entry's. Its first commit is 33d036db, and the parent of that has the old one whole.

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
8. **A jerky operator in the quorum looked like an overload.** With five of 21 dead and a needed one half stolen, waits swung by half a second at any load, and d1b91442 carried 52% of the step. Abrupt drops of the wait now lengthen the queue that is allowed. Counting them during an overload too made settled overloads wait up to 2.8 s. In the model the loss fell from 4.7% to under 1%.
9. **Longer turns for Streams that ignore their allowance** (69cdb672) gained nothing: 19, 37, 16 and 38 thousand a second with them, and 23, 20, 31 and 26 without.
10. **Doors that grew late slowly were believed late.** In one simulated surge the limit began 0.75 s after they first were late. What had gathered in the sockets then shut the doors, and 1,000 calls a second were carried where 1,200 were owed. A queue in the lane now bears the doors out, and that run carried 1,536.
11. **A new network had no rate to go by.** At 21 operators, a change of leader in its first second cut the budget to a few thousand, under a load of 150,000. A first load is now taken to fit, less and less over 3 s. So a flood in those seconds is met later. In the model the loss went from 18% to none.
12. **A steadier final rate** (43a1588b, "Steer a limit by the final rate over several blocks") was meant to end the swings. With doors that take 55% of a call's cost and 2.5 times the peak offered, close variants cut the longest lag from 4.2 to 1.5 s. But they carried 96% where the present one carries 98 to 100%, and still swung at 1.5 times the peak. It also missed two tests' limits by 1% or less. That commit has the model, which is the first to show the swings.

## Measurements

**Against the old governor without `Window.growth`,** on one core's code (f2ff733b, with the admission of 33d036db^ or of d1b91442). Five operators ran at 0.3 of their speed on six shared, noisy cores, with one dead. The three runs of each alternated, and their histories were not checked.

| | Old, without growth | Allowances |
|---|---|---|
| A step from 12,000 to 32,000: share carried | 90, 84, 100% | 100, 100, 100% |
| 80,000 offered: thousands carried | 19, 15, 25 | 55, 63, 33 |
| The next 3 s at 12,000: share carried | 65, 72, 58% | 100, 99.9, 99.4% |

So the old one was deleted. `burst-with-f-down-is-refused` held: none of 5,946,752 calls was held back, and the longest wait was 486 ms.

**At 21 operators on Zen 3,** from runs of d1b91442:

| Workload | Result |
|---|---|
| The step | 100% |
| The step at half speed | 100%, with a p99 of 1,056 ms |
| The step with five dead | 52%, with a needed operator half stolen (item 8). It was 96.7% at b91f1883, in another run. |
| 400,000 with five liars | 57 to 80% |
| 800,000, in `hostile.json` | About 185,000 |

Item 8's fix has been measured only in the model. `collapse-*.json` and `aftermath.json` have not been played on the final code.

## The conflict

The issue is f dead and one more at a ninth of its speed, just as a burst begins. `Window.growth` kept 5 s there, sometimes, by refusing the burst.

No scheme can keep both for every machine. Take two networks with f dead that differ only in this: in the second, a needed operator becomes k times slower at the step. Nobody can tell them apart until it has been late for longer than a stall that must be borne. The slow operator knows first, after about 0.6 s, and the others after about 1 s. The burst row asks that all of that time's calls be admitted in the first network, so they are in the second too. If the burst needs a share u of the operator's processors, it then owes 0.6 × u × k seconds of work. With a second for the rest, 5 s needs that to be under 4. At a ninth, that is a burst of under about 70% of the peak.

So the burst wins. But the argument excuses only larger bursts, and u was not measured for the tests below. **They count as misses.**

| Test | Result |
|---|---|
| `one-dead-one-slow-stalls-burst` | Fails. Blocks took up to 11 s on a loaded machine. |
| A copy that allows 5 s only to calls from 2.5 s after the step | Held in one run of two: 4.8 and 9.6 s. No call was wrong or unanswered. It replaces nothing yet. |
| `TestASurgeIsFinalInTimeWithOneDeadAndOneSlow` | Fails at 5.68 s. It passed before allowances, and is now an expected failure, with the same faults, limit and seed. |

The simulated case is at the edge of the argument, and not inside it. Its slow operator clears about 1,150 calls a second, and the surge is 5,000, so u is about a half. Calls are final in time only if under about 5,500 wait. The limit begins 1.1 s after the step, and 7,600 wait in the end. With usual rates kept until the doors shut, it would have to begin within about 0.55 s.

| Idea | Result |
|---|---|
| Shut the doors once an overload's backlog is 4 s of the best recent rate | 5.06 s, and 5.41 s in a later build. It also refuses usual rates in `TestUsualRatesSurviveTheOnsetOfAFloodThatChokesTheFeed`, whose backlog is worse by each measure that an operator has. |
| Believe the lowest wish while f are silent | Not built. In the trace, the slow operator's wish fell no sooner than the others', since it reads too little to have a backlog. It would need a new signal, which the jerky operator of item 8 would also give. |
| Owe 5 s only from 1 s after the step | Not written. In the trace, calls from that moment also waited over 5 s. |

## What is left

- **A surge shows late.** The old probes saw a queue after 0.15 s, and so took every stall for one. The backlog shows it after about 0.9 s, or 0.5 s if the doors are the limit. In the model, twice the peak leaves a wait of 2 s, and three times shuts the doors for 1 to 3 s.
- **A settled overload waits longer:** up to 1.5 s in the model, against 1 s. Real machines need that queue to stay busy.
- **Streams that ignore their allowance** get well under the 80% that was the aim. Each is stopped about once a second, and doors stop it at somewhat different bundles. A quarter of what lanes list is then relayed, and the wait that this adds looks like a queue. Holding their excess bodies at the door raised a small network from 17–20 to 20–31 thousand a second, where heeding clients got 44–57.
- **Liars cost throughput near the peak,** as the table above shows. The cause was not traced.
- **The budget swings** by a factor of three or more in an overload, every 2 to 4 s. Doors and the order share the processors. So the final rate is high just after a cut and low just after a rise, and the capacity follows it. Item 12 was the best attempt.
- **It has about 1,430 lines,** or 55% of the old one. The aim was under half.
- **Two releases shed apart** during an upgrade, since each skips the other's wishes.
