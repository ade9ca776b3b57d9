# Journal

Why Tidewater is as it is: for each key decision, the problem, the options with their numbers, and the wrong guesses. An entry's figures and code are those of its time. [The manual](../README.md#manual) describes the present.

Start with [the current decisions](#current-decisions). The other entries are by subject: [the order](#the-order), [agreement](#reports-and-agreement), [storage](#storage), [clients](#clients), [overload](#admission), [operating](#operating), [speed](#speed), [checking](#checking) and [bugs](#bugs).

Entries name releases by their commits: 87afc58 is 0.3.0, 5c5849b is 0.4.0, 5e0f9c8c is 0.5.0 and f6eab41c is 0.6.0. Commits between 87afc58 and 42c9e56 are in the history only as the latter.

**Adding an entry:** give it a row on this page, or a line in [the list of bugs](bugs.md). If it replaces another, name that in the last column below, and put `> **Replaced** by` or `> **Partly replaced** by` and a link under that one's title. A design that lost gets `> **Not used.**` there. `go test ./test/links` checks this.

## Current decisions

### The order and agreement

| Decision | Entries | Replaced or not used |
|---|---|---|
| A fixed rule turns the reports into the order, and breaks each cycle at its weakest link. | [The rule](ordering-rule.md), [its valve](order-valve.md), [the valve's budget](a-valve-that-earns.md), [waiting for slow relays](patient-edges.md) | |
| Operators agree only on how far to read each one's signed list, in two rounds of votes. | [Lanes and cuts](lanes-and-cuts.md), [agreement](agreement-and-quorum.md) | [One round](one-round-commit.md) |
| A trader's calls keep their order by the agreed rule, and calls of both formats expire by one rule. | [Own order](own-order-rule.md), [one horizon](one-horizon.md) | [Late relays](bug-relayed-after-its-expiry.md) |
| A certified time says what is settled, so that a venue can delay takers behind cancels. | [The settled time](settled-time.md), [after a stall](takers-after-a-stall.md), [long delays](delays-of-any-length.md) | [Holding it](holding-the-settled-time.md) |
| Operators heed every stall that could keep a cancel out, and each ordered call earns room for cancels. | [Cancels through any stall](cancels-through-any-stall.md), [one wait for makers](one-wait-for-makers.md), [room for cancels](room-for-cancels.md), [in, or takers wait](a-cancel-gets-in-or-takers-wait.md) | [Spells that recur](spells-that-recur.md) |
| Rules change by editions that operators approve. Old editions admit nothing. | [Editions](editions.md), [old ones](old-editions.md) | [Rolling upgrades](rolling-upgrades.md), [short names](short-names.md) |

### Overload

| Decision | Entries | Replaced or not used |
|---|---|---|
| In an overload operators agree on a budget, and tell each connection its allowance before it signs. | [Allowances](allowances.md), [one window](one-window.md), [a deep window](a-deep-window.md), [a door that is late alone](late-alone.md) | [A governor](a-steady-governor.md), [its test](testing-the-governor.md), [a bound beside it](a-bound-through-stalls.md), [shedding alike](overload.md), [shedding by queues](shedding-by-queues.md), [reopening](reopening-the-door.md), [one level](level.md), [full processors](full-processors.md), [late doors' level](one-level-for-late-doors.md), [a limit on the backlog](one-limit-on-the-backlog.md), [limited growth](no-operator-to-spare.md), [pacing chains](admitting-bundles.md), [cutting chains](cutting-chains.md), [lots for chains](lots-for-chains.md), [purses](keeping-promise-4.md) |
| Each client keeps to its allowance with one token bucket. | [Allowances in the clients](client-allowances.md) | [Advice](advice.md), [a window](client-window.md), [cutting back](cutting-back.md) |
| A refused bundle holds up its Stream for about a round trip, and floods get a bounded part of a door. | [Cheap holes](cheap-holes.md), [sends to few operators](sends-to-few-operators.md), [floods](floods-at-a-door.md) | [Getting past holes](getting-past-holes.md) |
| Issuers' passes keep spam out of the feed, and a free part stays open to all. | [Passes](passes.md), [lanes that list spam](lanes-that-list-spam.md), [their tests](passes-tested.md) | |

### Clients and venues

| Decision | Entries | Replaced or not used |
|---|---|---|
| Nodes keep no order for format 1. A client sends an account's next call once the last has an outcome. | [In nodes](no-order-in-nodes.md), [in Go](format-1-order-in-clients.md), [in TypeScript](format-1-order-in-typescript.md) | [Holding frames](own-order.md), [through a restart](own-order-through-a-restart.md), [in TypeScript](typescript-call-order.md), [a queue for each connection](refusing-by-the-frame.md), [slips](bug-r2-own-order-slips.md), [another account](bug-another-account-passes-a-waiting-call.md), [a closed stream](bug-late-frame-of-a-closed-stream.md), [at the expiry](bug-passed-at-its-expiry.md), [unreleased refusals](bug-refusal-never-released.md), [resends](bug-w1-resent-out-of-turn.md) |
| Operators count the frames that they have read, so a client knows whom it reached. | [Counting reads](counting-reads.md), [when counts are sent](when-tallies-are-sent.md) | [Too few operators](too-few-operators.md), [wrong marks](bug-wrong-marks-of-too-few.md) |
| Followers date the feed by clocks that operators sign. | [Signed clocks](signed-clocks.md) | [An empty call](bug-lying-upstream.md) |
| A reader of one account or topic gets proof that no call is missing. | [Partial reads](partial-reads.md) | |
| One package does all that a venue needs but its matching, and keeps nonces for each key. | [The executor](executor.md), [its tests](venue-tested.md), [nonces](nonces-for-each-key.md), [changing its rules](changing-a-venues-rules.md) | [Nonces for each owner](grants.md), [the book's first nonce rule](bug-w2-order-book.md) |
| C and Rust wrap the Go client. | [A C library](a-c-library.md) | |
| The rollup's gateway stores what it accepts, and its sponsor carries new wallets through junk. | [Its queue](gateway-queue.md), [its sponsor](gateway-sponsor.md) | [Resending from memory](bug-gateway-breaks-ethers.md) |

### Speed and recovery

| Decision | Entries | Replaced or not used |
|---|---|---|
| The order and the pool keep their state in flat tables, with no pointers. | [A flat order](a-flat-order.md), [a flat pool](flat-pool.md), [on real machines](the-order-on-real-machines.md), [indexing what is ripe](indexing-what-is-ripe.md), [real atomics](real-atomics-in-the-pool.md) | [The index's storage](order-index.md), [the pool's garbage](pool-garbage.md), [generations](generations.md) |
| An operator orders a block while the votes for it travel. | [Ordering before the certificate](ordering-before-the-certificate.md) | |
| Doors read from event loops, and check signatures in batches. | [A door and a desk](door-and-desk.md), [a cheaper door](a-cheaper-door.md), [sums and batches](sums-and-batches.md) | [The first gateway](client-gateway.md), [our own TLS records](own-tls-records.md), [delegated keys](delegated-keys.md) |
| The log bypasses the page cache, and hashing runs on several cores. | [Direct writes](direct-writes.md), [hashing](hashing-beside-the-seal.md) | [The page cache](page-cache.md) |
| A join is one state machine, and gives up no block that the operator has committed to. | [A vote is a promise to keep](a-vote-is-a-promise-to-keep.md), [why the tests missed it](why-the-tests-missed-the-join.md), [at full size](full-size-after-the-join.md) | |
| By default a node keeps all history, and stops when its disk is full. | [Disks that fill together](disks-that-fill-together.md) | |
| An operator that is behind has one named state, and catches up with the cores that trading leaves. | [Being behind](being-behind.md), [its faults](being-behind-under-faults.md), [a cheaper return](a-cheaper-return.md), [restarts in turn](restarts-in-turn.md), [witnessed signatures](witnessed-signatures.md), [spare cores](spare-cores.md), [feed strands](feed-strands.md) | [Doors first](doors-first.md), [fixed rates](refill-speed.md) |
| The burst with half of it from retail: where the time goes, and what each change gained. | [The retail burst](the-retail-burst.md), [with liars](the-limits-with-liars.md), [a cheaper check](a-cheaper-check.md), [lookups under the hash](lookups-under-the-hash.md), [a cheaper voter](a-cheaper-voter.md), [a little too slow](a-little-too-slow.md), [a grid of stamps](a-grid-of-stamps.md), [searches beside slow lanes](searches-beside-slow-lanes.md), [the wait with five dead](the-wait-with-five-dead.md), [the crowd in solo](the-crowd-in-solo.md) | [Vouching for a late door](vouching-for-a-late-door.md) |
| The burst with five faults, and 1,000,000 tx/s: what holds, and what stands in the way. | [Where the time goes](where-the-time-goes.md), [five faults](five-faults-leg-by-leg.md), [five who die in the step](five-die-in-the-step.md), [the parts of the wait](parts-of-the-wait.md), [a million](a-million-on-one-operator.md), [its scripted clients](scripted-solo.md) | [Why the burst failed](why-the-burst-fails.md), [postdating](postdating.md) |
| Some limits lie outside the promises, and have no known cure. | [The limits](limits-checked-again.md) | [Their first check](limits-without-a-cure.md) |

## The order

| Entry | Subject |
|---|---|
| [The ordering rule](ordering-rule.md) | Why neither median stamps nor majority edges, and how cycles are broken. |
| [What limits Phalanx](phalanx.md) | The nearest working fair sequencer, and what really holds it back. |
| [The order's index](order-index.md) | *Partly replaced.* Finding blockers in microseconds, with frames and a tree of minima. |
| [The order's sieve](order-sieve.md) | Bitmaps in key order for when the tree prunes nothing, and why still one core. |
| [The order's valve](order-valve.md) | Three ways to bound the work on cycles, and the tilt that each gives away. |
| [What the ledger remembers](ledger-memory.md) | When an ID may be forgotten without getting a second position. |
| [Several edges at once](several-edges-at-once.md) | Making planted rings no dearer in the flat order. |
| [Counting by ID](counting-by-id.md) | Why all signatures of one call count as one. |
| [The lonely cap](lonely-cap.md) | Bounding false references without breaking promise 6. |
| [Own order by the agreed rule](own-order-rule.md) | The gate and the horizon, the rules that failed, and what liars cost bundles. |
| [Reading a frame once](ledger-runs.md) | Making all lanes but the first pay for a frame, not for its transactions. |
| [The order's cost on the crowd](order-cost.md) | Fewer waits for memory for each report. |
| [The ledger's speed with bundles](ledger-speed.md) | Hashing in lanes, cheaper reports, and a checkpoint that only copies. |
| [Searches in a backlog](searches-in-a-backlog.md) | Why the order stalled when lanes disagreed by seconds, and two narrower searches. |
| [One search for each unit](one-search-for-each-unit.md) | Shortlists and tight minima make the order cheaper in trouble. Sheets that last did not. |
| [Liars who break up frames](broken-frames.md) | Making single transactions cheaper, and putting out the lane that causes them. |
| [Liars who reverse or scatter bundles](liars-with-bundles.md) | What they cost, and charging for reports that are out of turn. |
| [Tilt under planted cycles](tilt.md) | The rules that were run against searching liars, and why five gain as much as before. |
| [Naming the planters](naming-the-planters.md) | An audit that says who makes cycles, and that clients cannot turn on an honest operator. |
| [Steering the clock](clock-steering.md) | Keeping stamps close together and near UTC, against liars. |

## Reports and agreement

| Entry | Subject |
|---|---|
| [Lanes and cuts](lanes-and-cuts.md) | Acks without hashes, lanes that restart, and validity after the order. |
| [Report encodings](report-encodings.md) | Naming frames instead of transactions, by bytes and by CPU. |
| [Lanes on the links](lanes-on-the-links.md) | Taking peers' entries off the voting goroutine. |
| [Generations](generations.md) | *Partly replaced.* Holding a run once for all lanes, so that the voter loads no routine entry. |
| [A flat pool](flat-pool.md) | A ring, a table that never deletes, and segments with no pointers. |
| [Priority for the serial stages](stage-priority.md) | Tried on full machines, and dropped because a late door makes work. |
| [Splitting the replica](splitting-the-replica.md) | Three parts behind interfaces, imports that run one way, and one meaning for a word. |
| [Outages and stand-ins](outages-and-stand-ins.md) | Three faults of a lane that no block was taking. |
| [Agreement and its quorum](agreement-and-quorum.md) | A pipelined stable leader; 15 against 14, and one round against two. |
| [A commit in one round](one-round-commit.md) | *Not used.* Built, 60 ms faster, and dropped because it is safe with 5 faulty instead of 8. |
| [Leaders and timeouts](leaders-and-timeouts.md) | Replacing a dead or slow leader quickly, and no other. |
| [Lag that all share](shared-lag.md) | Why a surge deposed leader after leader, and how a liar is kept from the seat. |
| [Waits under liars](waits-under-liars.md) | Where the time goes, what a shorter deadline buys, and why a successor must keep up. |
| [Charging for entries](charging-for-entries.md) | Putting liars out before a backlog forms, and sparing honest lanes. |
| [One standing](standing.md) | One table of offences in place of six penalty clocks. |
| [Rejoining](rejoin.md) | Voting again safely from an old or empty disk. |
| [Who may make a first block](first-block.md) | A marker for keys that never ran, so that no restore begins a second history. |
| [Slow and returning operators](slow-and-returning-operators.md) | A slow disk, a slow machine, and f that return as f others die. |
| [Changing the committee](epochs.md) | Rotating keys on a running network, and promise 3 across the seam. |
| [Editions of the rules](editions.md) | Blocks name their rules, which change at a seam that n-f operators approve. |
| [Certificates](certificates.md) | Ed25519 lists against BLS aggregates. |
| [Signature checks](signature-checks.md) | Everyone checks everything, against f+1 sharing the work. |
| [The vector verifier](vector-verifier.md) | Checking 400,000 signatures a second in eight lanes. |
| [A second reading of it](vector-verifier-review.md) | Every bound in the verifier worked out again. |
| [Who pays](who-pays.md) | Charging for a transaction, a checkpoint or a peer's message only once it is known whose it is. |
| [The peer mesh](peer-mesh.md) | Three connections a pair, and one rule for loss. |
| [Lossy links](lossy-links.md) | Second routes for lost packets. |
| [Long links](long-links.md) | Keeping a maker's rate under loss: Cubic, BBR and the rest. |
| [The cost of a tick](cost-of-a-tick.md) | What an idle operator spends on each peer. |
| [Aligned ticks](aligned-ticks.md) | Sealing and proposing at the same moments, and what an idle network costs. |
| [Holding the settled time](holding-the-settled-time.md) | *Partly replaced.* Why a leader can no longer choose its taker, and what takers pay for it. |
| [What a cut owes](what-a-cut-owes.md) | Two cures for a hidden lane, and what each leaves open. |
| [Short names](short-names.md) | *Partly replaced.* Why a shortened ID is only a hint. |
| [One unit for both formats](one-unit.md) | Bundles in the pool, the ledger and the archive, and what the ledger's own scratch space costs. |
| [The lane gate](lane-gate.md) | How an honest lane keeps bundles to their turn, where they wait, and what each limit counts. |

## Storage

| Entry | Subject |
|---|---|
| [The log](log-sync.md) | Plain appends, and telling damage from a torn tail. |
| [The page cache](page-cache.md) | *Replaced.* The limit at 400,000 tx/s was writing to pages never touched before. |
| [The archive](archive-layout.md) | A feed and an index by ID in ten bytes a transaction. |
| [History in a bucket](history-in-a-bucket.md) | What counts as confirmed, and how a volume is found among millions. |
| [Volumes](volumes.md) | Fetched history in immutable files, and why some copying stays. |
| [The speed of a refill](refill-speed.md) | *Partly replaced.* Its profile, and a rate that follows what trading leaves. |
| [Catching up](catch-up.md) | A checkpoint first and the history later; what "ready" means. |
| [The speed of an audit](audit-speed.md) | Serving, decoding and judging reports; the lab's checker; the TypeScript `Stream`. |
| [Reading before asking](reading-before-asking.md) | Why an operator that was behind stayed so; the speed of followers and audits. |
| [Restarting after a blackout](restart-after-a-blackout.md) | Relays, more than start-up, made the backlog late. |
| [Fetching reports](fetching-reports.md) | Keeping history auditable while disks are replaced. |
| [Scrubbing](scrub.md) | Finding damage while a good copy is left. |

## Clients

| Entry | Subject |
|---|---|
| [Serving clients](client-gateway.md) | *Partly replaced.* Multi-proofs, fixed memory, and sampling signatures at the door. |
| [A door and a desk](door-and-desk.md) | What replaced the gateway: check in batches, then admit. |
| [The door link](door-link.md) | Doors in other processes, and the memory setting. |
| [An event loop](event-loop.md) | 100,000 TLS clients without a goroutine each. |
| [The Go client](client.md) | One frame to all, receipts from one, and which errors are final. |
| [The TypeScript client](typescript-client.md) | Web Crypto's speed under the network's signature rule. |
| [Its Stream](typescript-stream.md) | Wallets in a chain, one outcome for a send, and what it costs against format 1. |
| [The Python client](python-client.md) | What it leaves out, the signature rule on libsodium, and its speed. |
| [Quiet clients](quiet-clients.md) | Finding a dead connection with no heartbeats. |
| [Too few operators](too-few-operators.md) | *Partly replaced.* Telling a caller that its position may not be fair, with no acknowledgements and no false alarms. |
| [The bytes of a bundle](bundle-bytes.md) | Transaction format 2: each choice, and its bytes, hash blocks and signatures for a call. |
| [An EVM rollup](evm-rollup.md) | Blocks from entries alone, and a stream for each sender. |
| [A Solidity verifier](solidity-verifier.md) | What it costs in gas, and which votes prove a fault. |
| [A check of partial reads](check-of-partial-reads.md) | Liars, faults and floods; why sorting gives way, and `FollowAccount` keeps its index. |
| [The feed filtered by account](account-filter.md) | A long poll on followers, its index, and 10,000 readers. |
| [The page for support staff](support-page.md) | What the browser verifies, and what the follower does. |
| [Grants](grants.md) | *Partly replaced.* How wallets and passkeys trade, and why a revocation is permanent. |
| [The settled time](settled-time.md) | Delaying takers so that every copy of a venue agrees. |
| [Reading bundles](reading-bundles.md) | Who checks signatures, what the audit adds, and what released readers see after the seam. |
| [A cancel that overtook its order](own-order.md) | *Replaced.* Keeping a caller's order in the Go client. |
| [The same in TypeScript](typescript-call-order.md) | *Partly replaced.* Four causes, from Web Crypto to relays. |
| [Own order through a restart](own-order-through-a-restart.md) | *Replaced.* Six causes of swapped calls, in the clients, the desk and the relay. |
| [One stamp, and the 202](one-stamp-and-the-202.md) | Answering by the same facts that the promises count. |
| [Outages with bundles](outages-with-bundles.md) | What held Streams back after a split or a blackout, and how long recovery takes. |
| [The Go client's Stream](the-go-stream.md) | Signing a chain in parallel, keeping it from expiring, and gathering proofs. |
| [Saying never](never.md) | Signing that an ID has no position, and three ways to get it wrong. |

## Admission

Most of these led to [allowances](allowances.md), which replaced them.

| Entry | Subject |
|---|---|
| [Overload](overload.md) | *Replaced.* Refusing the same transactions at every operator. |
| [Shedding by queues](shedding-by-queues.md) | *Replaced.* Reopening quickly after an outage, and what did not raise the rate in a standing overload. |
| [Reopening the door](reopening-the-door.md) | *Replaced.* Why the narrow room starts the advice only in a surge, and a trial that could not have shown otherwise. |
| [Congestion collapse](congestion-collapse.md) | How the remedies for late frames fed an overload, and the collapse at 800,000 tx/s. |
| [Refusing at the sender](advice.md) | *Replaced.* Why no door could reach the target, and what broke the door that remains. |
| [A window for the client](client-window.md) | *Replaced.* Holding back without losing a burst, and seven wrong guesses. |
| [Refusing by the frame](refusing-by-the-frame.md) | *Partly replaced.* One mark for a refused frame and one queue for a connection, and why a crowd still costs too much to refuse. |
| [Cheap refusals](cheap-refusals.md) | Keeping refused and missing frames from filling the replica's goroutine. |
| [One level](level.md) | *Replaced.* One controller, and usual rates in place of heaviest first. |
| [Full processors](full-processors.md) | *Partly replaced.* Why an overload collapsed when processors were the limit. |
| [The cure, on one machine](the-cure-on-one-machine.md) | Surges, deaths and liars at five and nine operators, beside release 0.4.0. |
| [A door's lease](door-lease.md) | Why a door refuses by itself, and how its refusals kept clients from leaving. |
| [Admitting bundles](admitting-bundles.md) | *Partly replaced.* Lots for some and an allowance for chains, and why chains with no window collapsed. |
| [Cutting chains](cutting-chains.md) | *Replaced.* Doors serve some chains whole and refuse the rest, and what still falls short. |
| [Lots for chains](lots-for-chains.md) | *Replaced.* One lot for a chain replaces pacing and the cut, and trouble makes no handshakes. The targets are still missed. |
| [One limit on the backlog](one-limit-on-the-backlog.md) | *Partly replaced.* Listing no more than has just become final, and the limits that it could not replace. |
| [No operator to spare](no-operator-to-spare.md) | *Replaced.* Letting the load grow only step by step while f are out. |
| [Keeping promise 4 in a flood of chains](keeping-promise-4.md) | *Partly replaced.* Eight causes of a breach, a purse for each connection, and why Streams with no window still get little. |
| [Cutting back](cutting-back.md) | *Replaced.* Why the level swung, and one agreed signal in place of a window for chains. |
| [Late doors](late-doors.md) | Doors that are late, hung or flooded, and a lab that hid the worst fault. |
| [The cure at full size](the-cure-at-full-size.md) | A surge, five deaths and five liars on 21 machines, and what only they showed. |
| [Getting past holes](getting-past-holes.md) | *Not used.* Why most of what doors admit from Streams with no window dies at the gate, and a trial that is not used. |
| [A client that falls behind](a-client-that-falls-behind.md) | Why a busy client with no window recovers slowly, and a cure that failed. |
| [Late doors lower one level](one-level-for-late-doors.md) | *Replaced.* All refuse the same frames, and feedback finds the capacity of full processors. |
| [The backlog after an outage](backlog-after-an-outage.md) | What clients save up, and how it kept a network down. |
| [The overload that is left](overload-that-is-left.md) | Where promise 4 and recovery still fail, and the cures that did not work. |

## Operating

| Entry | Subject |
|---|---|
| [Daily work](daily-work.md) | A mistyped data folder, a renewed certificate, and other ordinary slips. |
| [Signals and logs](signals-and-logs.md) | Why neither can stop a node. |
| [Warnings and the manual](warnings-and-the-manual.md) | Defaults that a warning excused, and what was cut from the docs. |
| [Rolling upgrades](rolling-upgrades.md) | *Partly replaced.* Links that agree on a version, and doors that drain and fill again. |
| [One command for a release](one-command-release.md) | The tools, and what was run. |
| [Whose word names a caller](trusted-proxies.md) | Forwarding headers and the PROXY protocol. |

## Speed

| Entry | Subject |
|---|---|
| [Real machines](machine-tuning.md) | Packets, cache misses, page faults and receive windows. |
| [Five seconds of doubt](holding-lanes.md) | A defence against liars that slowed honest networks after every stall. |
| [The pool's garbage](pool-garbage.md) | *Replaced.* Holding millions of transactions cheaply for the collector. |
| [The burst](the-burst.md) | Why one operator collapsed at 400,000 tx/s, cause by cause. |
| [The burst with doors](the-burst-with-doors.md) | 100,000 clients, and two machines that disagreed. |
| [The cost of a frame](cost-of-a-frame.md) | Doors at their memory limit, signatures in AVX2, and the timings of `POST` and `Stream`. |
| [Reading first](reading-first.md) | Makers that starved in their sockets, doors that interrupted the core, and why the machines disagreed. |
| [The crowd on real machines](the-crowd-on-real-machines.md) | Eight runs, and why an operator that trails stays behind. |
| [Late frames](late-frames.md) | Making a late or missing frame cost once, and not once for each lane. |
| [The cost of a unit](cost-of-a-unit.md) | Small gains in a flat profile, the room of a large heap, and why the voter was not halved. |
| [Doors first](doors-first.md) | *Partly replaced.* How a slow or restarted operator gets back during a burst. |
| [An operator that is behind](trailing.md) | Five ways in which a frame cost more the later it was. |
| [The figures of release 0.3.0](figures-of-merged-traffic.md) | What merged traffic measured, before doors. |
| [Trade-offs on real machines](trade-offs-on-real-machines.md) | Alternatives run on the same traffic. |
| [Figures of release 0.5.0](figures-of-0-5-0.md) | Runs at full size that the manual used to give. |
| [Figures of release 0.7.0](figures-of-0-7-0.md) | The same, with liars, restarts and one machine at 1,000,000 calls a second. |
| [The baseline](baseline.md) | The first working version, beside the present one. |
| [Timing what users call](interface-timings.md) | Submits, lookups, replay, audits, and a crowd of 10,000 clients. |
| [Beside CometBFT](cometbft.md) | Rate and wait on one machine, with the same map. |
| [Figures of the parts](figures-of-the-parts.md) | Benchmarks of the order, agreement, storage, audits and the clients. |
| [Bundles at full size](bundles-at-full-size.md) | What 21 real operators did with bundles, and each collapse that they showed. |
| [The proof at full size](proof-at-full-size.md) | Each question that needed many machines after that, and its answer. |
| [Figures of earlier commits](figures-of-earlier-commits.md) | The runs that other entries cite, with their methods. |
| [Fixed costs](fixed-costs.md) | Two syncs fewer, an idle network's wake-ups, and when to take the heap's room. |
| [Touching memory](touching-memory.md) | Taking a burst's memory in the time that trading leaves. |

## Checking

| Entry | Subject |
|---|---|
| [The simulator](simulator.md) | Making a seed cheap, the bugs that seeds found, and proof that it can fail. |
| [A simulator that can collapse](finite-processors.md) | Charging for work, and three mistakes in the model. |
| [Simulating bundles](simulating-bundles.md) | Liars that stay in, judges that can fail, and a restart that lost positions. |
| [What more seeds found](simulator-findings.md) | Two halts, and the causes of slow resumption. |
| [Seeds that keep an operator behind](seeds-that-keep-an-operator-behind.md) | Scaling the limits of agreement, and liars that plot a halt. |
| [Three seeds](three-seeds.md) | Four causes of late resumption, and a halt that liars could cause. |
| [The lab's load and links](lab-load-and-links.md) | Delay in user space, and one schedule for many generators. |
| [A generator for the crowd](crowd-generator.md) | Thousands of separate clients on a few event loops. |
| [One sender](one-sender.md) | The client's logic with no I/O, and what it costs the crowd. |
| [The lab sends bundles](lab-bundles.md) | Signing as they are sent, a Stream for each trader, and judging by units. |
| [The yardstick](yardstick.md) | One real operator among stand-ins. |
| [The lab's checker](checker.md) | Judging every pair without visiting every pair. |
| [The liars](liars.md) | Building an adversary strong enough to measure tilt against. |
| [What the liars broke](what-the-liars-broke.md) | The lies that cost far more time than they should have, and the cures. |
| [An independent check](independent-check.md) | A second checker written from the docs, and what it found. |
| [The second independent check](independent-check-2.md) | Doors, quiet streams and upgrades, checked from outside. |
| [The third independent check](independent-check-3.md) | Power cuts, lies and new keys under the crowd, on real machines. |
| [The fourth independent check](independent-check-4.md) | The witness and two runs under load, after the last fixes. |
| [The fifth independent check](independent-check-5.md) | Every promise under faults, after the fixes of the bugs. |
| [The sixth independent check](independent-check-6.md) | Ten fresh seeds, and both clients at 5, 9 and 21 operators. |
| [The seventh independent check](independent-check-7.md) | The same sizes, after the fifth edition and the fixes to stalled doors. |
| [The eighth independent check](independent-check-8.md) | Faults, proxies and upgraded folders, and a crowd that breaks promise 4. |
| [The ninth independent check](independent-check-9.md) | Streams, proofs of never and the settled time, under faults and lies. |
| [The tenth independent check](independent-check-10.md) | Volumes and the bucket, under kills, damage and full disks. |
| [The eleventh independent check](independent-check-11.md) | AVX2, stages, early blocks, fetching in bulk and lots for chains, with the tests that they changed. |
| [The twelfth independent check](independent-check-12.md) | Kills on full disks, damage and bad buckets, with four fixes. |
| [The thirteenth independent check](independent-check-13.md) | Three clients under overloads, stalls and joins, and the witness on saturated cores. |
| [The fourteenth independent check](independent-check-14.md) | Records of requests under faults, after edition 7 and the last fixes. |
| [The fifteenth independent check](independent-check-15.md) | A fix that swapped calls with no fault, and two that were incomplete. |
| [The sixteenth independent check](independent-check-16.md) | Records under faults after the last fixes, and crowds of slow readers. |
| [The seventeenth independent check](independent-check-17.md) | Records under faults after edition 8, judged by the operators' stamps. |
| [The eighteenth independent check](independent-check-18.md) | Forced rewinds, lying sources and the new sums, with two finds in postdating. |
| [The independent check of 0.7.0](independent-check-of-0-7-0.md) | Every promise and new feature on the final code, with liars, power cuts, retention and the seam. |
| Checks of [lines and marks](independent-check-of-lines.md), [the seam to edition 8](check-of-the-seam-to-edition-8.md), [takers, nonces and edges](check-of-takers-nonces-and-edges.md) and [the gateway](gateway-second-look.md) | What testers found in the parts that 0.7.0 adds, and what those cost. |
| [A second reading of the last changes to 0.7.0](last-reading-of-0-7-0.md) | The ripe index, the grace, the halt's fix and the tests that changed: three finds. |
| [Ten thousand seeds of edition 8](seeds-of-edition-8.md) | The three that failed. |
| [A review of own order](review-of-own-order.md) | The rule, the gates, never and the settled time against the promises: two faults, and what is in doubt. |
| [A review of the core](review-of-the-core.md) | A second reading of the rework for speed: what was run, argued and left. |
| [A review of edition 7](review-of-edition-7.md) | Its switches against the promises, and whether edition 6 is unchanged. |
| [Promises of doors and epochs](promises-of-doors-and-epochs.md) | The lists that their first outside tests went by. |
| [All outside checks on 0.7.0](all-outside-checks.md) | Each run that did not hold, the stored data of every release, and CI's time. |
| [Tests that failed by chance](chance-failures.md) | Premises that tests never made sure of. |
| [Every fault in one run](fault-runs-on-real-machines.md) | Real power cuts at load, and eleven runs, good and bad. |
| [Dissent](dissent-metric.md) | Which number shows a lying peer without an audit. |
| [What the code relies on](dependency-review.md) | Syncs, TLS, WebSocket and signatures, read against their sources. |

## Bugs

[Bugs by subject](bugs.md) lists the entry of each bug. These span many.

| Entry | Subject |
|---|---|
| [The outside checks](outside-checks.md) | One script for each bug of release 0.3.0, before and after the fixes. |
| [Gaps and contradictions](gaps-and-contradictions.md) | What became of each caveat in the manual of release 0.3.0. |
| Changed tests, [first](changed-tests.md), [second](changed-tests-2.md), [third](changed-tests-3.md), [fourth](changed-tests-4.md), [fifth](changed-tests-5.md), [sixth](changed-tests-6.md), [seventh](changed-tests-9.md), [eighth](changed-tests-10.md) and [ninth](changed-tests-11.md) part | A second reading of every test that a fix changed. |
| Restored tests of [the core](changed-tests-7.md) and [the clients](changed-tests-8.md) | What became of each test and checker that had been loosened. |
| [Allowances](testing-allowances.md), [doors](doors-under-test.md), and [disks and strands](disks-and-strands-under-faults.md) under test | What testers found in the new admission, doors, log and readers. |
| The tests that 0.7.0 changed, for [its fixes](changed-tests-12.md), [its speed](changed-tests-13.md) and [a steadier burst](changed-tests-14.md), and [the outside checks](adapted-checks.md) | A second reading of each, and the copies that replace some checks. |
| [The tests that later fixes changed](changed-tests-15.md) | What is looser, and which rules no test guards. |
| [Limits without a cure](limits-without-a-cure.md) | *Partly replaced.* A second reading of each argument that nothing can be done. |
| [Exports behind a proxy](exports-behind-proxies.md) | Making a download that was cut short fail in HTTP/1.0. |
| [What the fixes cost](cost-of-the-fixes.md) | Processor time and waits, beside the release and the rework. |
