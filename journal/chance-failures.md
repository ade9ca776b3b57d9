# Tests that failed by chance

## The problem

CI failed on a client test that had always passed here. Running 32 copies of its binary on eight cores made it fail once in 80 runs. So every package that uses real time was run that way, and on two cores.

## Options

| Option | |
|---|---|
| Run it again, or retry in CI | No. The test might have been right. |
| Longer limits | No. They would have hidden the causes. |
| **Find the premise that the test never made sure of** | Kept. Each changed test was then reviewed apart, and those named below, but for the fuzz target, were shown to fail when the product is broken. |

## What was found

In each case the test was wrong, and the product right.

| Test | Failed | It assumed | Commit |
|---|---|---|---|
| A later receipt exposes a withheld one | 78 of 6,400 | That a frame sent to one operator is ordered before the next, which goes to all | 0094138 |
| The same (five more had the premise) | 63 of 12,800 | That the client keeps its source, though a slow first round trip makes it move | 472adc0 |
| The gateway's fuzz target | 3 of 24 | That a goroutine starts before the target does | 192d1ab |
| Advice goes only to streams that ask | 1 of 96 | That its burst comes in the first second | 8831767 |
| A wrong clock, in TypeScript | 1 of 22 | That `connect` waits for 2f+1 operators | d0492d3 |
| A cancel beats a later taker | 2 of 12 on two cores | That 21 operators fit in two cores at a tick of 20 ms. They need five | b4e125d |

The last still failed 2 runs in 90 on two cores shared with another package, with `busy`. Its premise is that no operator sheds a trade, so it now reads their refusal counters,
and starts a new network only if one did. The first race that takes place decides, by the same assertions. It still runs in real time, so a machine that starves it for five minutes fails it.
Virtual time was not built: the node has no seam for its listeners, and the race needs honest stamps that differ.

## Wrong guesses

I took the first cause for the only one, and 6,400 more runs showed the second. And a longer tick alone made the last test useless: a broken order passed it every time, until
the pause between the cancel and the taker went too. Only breaking the product on purpose showed that.

## After the rebuild

The whole suite ran on two cores, and the real-time packages ran again and again beside other work, with 8 to 28 runnable threads for each core. Again the product was right each time.

| Test | Failed | It assumed | Now |
|---|---|---|---|
| Advice goes to streams that get Heads | 3 of 180 | That its burst comes within 0.5 s. Its node trails from the start, which admission takes for a pause | It runs on a stopwatch (61332ae) |
| Every key rotates under load | 1 of 4 | That operator 0 closes one of its four connections. The end is drawn at random | Either end counts (2eb3698) |
| Every pair and class of the mesh delivers in order | 2 of 16 | That no connection is silent for 3 s | Only the tests of silence have a short limit (e2ebe27) |
| A full connection misses nothing, in TypeScript | 1 of 1 | That 160 MB pass before the client resends. With no receipts, each resend begins at the oldest frame | The client's stopwatch stands still, so no resend can hide a gap either (9343e8a) |
| A failed connect names its cause, in TypeScript | 1 of 1 | That the answer comes within 1 s | The timeout grows until it has come (9343e8a) |
| Bulk sends, in TypeScript | Not this time | That operators shed nothing | The same bytes go again after `busy` or `behind` (1c6f564) |
| The witness's calm run | 2 of 6 | That `expired` comes within 500 ms of the door's own answer, though the core gives it | The witness goes by the door and the expiry |
| Solo orders everything | 1 of 6 | That an operator held to one core gets a tenth of it | It gets half the cores (a3fa98f) |

The advice test had been mended once before, by taking away the capacity that its node learnt. A sweep of the burst's time on the stopwatch showed the second window at once; stress alone had only shown that it was rare.
The new tests of advice and of the full connection fail when the product is broken on purpose. The order book's race passed 30 runs of 30, two at a time on two cores.

The suite also starved itself. `go test` runs a package on each core, and a simulation takes every core, so `.ci/run` now runs the four packages with whole networks after the rest.

**What still depends on real time.** The tests of `tidelab` judge promise 4, which is 5 s by the clock, so a machine that starves them for that long fails them. Excusing that promise would weaken them, and the simulator already judges it in virtual time.
Lowering the simulations' priority was not tried: on a busy machine they would then outlast `go test`'s ten minutes.

## After a failure in CI

CI failed once on the order of a client's calls while doors hang. That test was right, and the product wrong (b6fa9fe). So the real-time tests ran again for over an hour, in five ways:
on two to eight shared cores; with `GOMAXPROCS` at 2, 3, 8 and 32; stopped for up to 0.4 s about every 0.4 s, as a busy host stops a machine; under the race detector; and the quick ones up to 100 times in a row.

| Test | Failed | Cause | Now |
|---|---|---|---|
| What peers pruned is lost | 2 of 5, under the race detector only | **The product.** A join moved the archive's head one step before its floor, and in between backfill fetched what retention did not want | The floor moves first. The test slows those steps, and fails every time without the fix |
| The commands' tests | 1 of 1, under the race detector | A command and its log's goroutine wrote to one builder | Two builders |
| The feed leaves a node that trickles, in TypeScript | 1 of 2 | It took the first proxy to carry a certificate for the one that serves the feed, and timed pages from their arrival, though a slow reader never waits for those | It goes by the request, and times each page from the reader's last. The three tests of withheld receipts had the first premise too |
| A cancel beats a later taker | Always on three cores | A second over the number of cores is no whole tick | It is rounded |
| A crowd shares no frame | 1 of 4 | It took the rate of frames read in 1.5 s for the rate sent | It compares totals. `lab/check` tests the rate exactly |

The race detector found the one fault in the product, though that was no data race: it slows some steps tenfold and not others. Pauses and starvation, which slow all alike, found none.

`.ci/run` also starved its own tests. The simulations ran beside the client's and the node's tests, four packages of networks shared one disk, and Node started eight networks at once.
They now take turns, which costs about four minutes.

**What a starved machine still fails.** With 30 to 40 runnable threads on each core, `tidelab` once missed promise 4, a restarted operator took over a minute to be ready, and nine TypeScript tests ran out of time or got no answer.
The simulations once outlasted `go test`'s ten minutes, which judge nothing, so `.ci/run` now gives them forty. The other limits are the product's promises or waits for a hang, so they stay. The Go client's tests could run in virtual time on connections in memory; that was not built, since none of them failed.

## A second reading

Another model read the changes of the last table, and those that came with the standing and the door's open window.

| Test | Against the one before |
|---|---|
| Advice | Stricter: one advice, none to a quiet stream, and the same before a refusal. It no longer uses sockets. |
| Every key rotates; the mesh | As strict. Tests of silence keep their own short limits. |
| A full connection | Stricter, since no resend can hide a gap. |
| A failed connect; bulk sends | As strict on their subjects. They no longer bound the time, or notice shedding. |
| The witness | Looser, [as found before](independent-check-2.md#a-reading-of-the-last-changes), and left so. |
| Solo | **Looser**: half the cores is a limit that the operator never reaches. A new test reads the cores that a program is held to. |
| Stalls | **Looser**: terms were checked in the table, and no longer through the lanes. That test is back. |
| Forks | As strict. The 10 s is the sum of the two old penalties. |
| The door's window | As strict for the new rule, but nothing checked a node that is behind, which was the rule's reason. Now it does. |

The simulator's two stories of broken frames could not fail by chance, but any change to the product dealt them anew: the lane was put out in three seeds of eight.
Its reports mostly came after their transactions were out, when they cost nothing. The victim is now near its peers and no door sheds, and seven seeds of seven put it out. The assertions are the same.

## On two cores

`go test ./...` passed twice on two cores, in 11 and in 10 minutes. The slowest packages were `lab/sim`, at 318 s, and `test`, at 288 s, of the 600 s that each may take. The TypeScript tests passed there in 212 s.
Then the real-time Go tests ran 1,900 times, each run a package or one test of a whole network: on two cores, on 24 beside the simulations, and with pauses. None failed. These did, with many copies at once or many rounds:

| Test | Failed | It assumed | Now |
|---|---|---|---|
| Clients spread over the doors, in TypeScript | Always, with 1.5 s added to each connection to the second door | That the door which a client draws answers within 300 ms. If not, the client rightly stays where it is | The client's beats stop until it has connected, so the lot alone decides |
| The same, in Chromium | 1 of 16, with two networks on two cores | That operators are ready. They refused as `behind`, probably because Chromium starts at a raised priority | The browser starts first, and clients wait for `ready`. None of 12 failed, which is too few to prove the cause |
| An outage keeps only the crowd's latest flights | In at least 9 of 40 processes, of six rounds each | That nobody answers on a port that it has closed. The kernel can give it to another copy's door | A shut door keeps its port. None of 240 failed |
| No port is handed out twice | From the fifth round of `-count` | That it runs once. Each round kept 3,000 of the machine's 20,000 ports | It gives them back |

With three networks and a simulation on two cores, about 35 runnable threads each, the doors' test failed every time in Chromium. That was before these changes.
After them it failed once, with `busy`, while 40 other test processes shared its two cores. It still needs operators that refuse nothing, since a refusal would excuse a slip in the order.

## The six weaker tests

[The third check](independent-check-3.md#the-changed-tests) named them.

| Test | Now | Fails if |
|---|---|---|
| A withheld body | The 1.83 s is the rule, and stays, but as a number and not the code's constants. A new test holds what f+1 lanes list to 600 ms | That wait is 750 ms |
| Broken frames | A new story goes through the doors, on the seed's own map. Against the leader it works on five maps of eight, and against a fixed operator on two. So it takes seeds in turn until one works, and judges each | Breaks are never charged |
| `frames_per_s` | It must equal the rate in the operators' samples, to 0.01 | The report is 1% off |
| Metrics | Each needs a sentence of its own. The manual is meant to list only a few, so **that check is not back** | Not tried |
| Package `lane` | The own lane is synced round by round, and a replica's test covers the wiring | A segment counts as synced at once |
| The large scenarios | The digests are still the code's own. Promises 6 and 7 are checked on those outputs, and two scenarios, thinned out, must match the reference | Two distant positions are swapped |
