# Journal

Why Tidewater is as it is: for each key decision, the problem, the options with their numbers, and the wrong guesses.
Figures here are those of the time. [The manual](../README.md#manual) has the current ones.

## The order

| Entry | Subject |
|---|---|
| [The ordering rule](ordering-rule.md) | Why neither median stamps nor majority edges, and how cycles are broken. |
| [What limits Phalanx](phalanx.md) | The nearest working fair sequencer, and what really holds it back. |
| [The order's index](order-index.md) | Finding blockers in microseconds, with frames and a tree of minima. |
| [The order's sieve](order-sieve.md) | Bitmaps in key order for when the tree prunes nothing, and why still one core. |
| [The order's valve](order-valve.md) | Three ways to bound the work on cycles, and the tilt that each gives away. |
| [What the ledger remembers](ledger-memory.md) | When an ID may be forgotten without getting a second position. |
| [The lonely cap](lonely-cap.md) | Bounding false references without breaking promise 6. |
| [Reading a frame once](ledger-runs.md) | Making all lanes but the first pay for a frame, not for its transactions. |
| [Steering the clock](clock-steering.md) | Keeping stamps close together and near UTC, against liars. |

## Reports and agreement

| Entry | Subject |
|---|---|
| [Lanes and cuts](lanes-and-cuts.md) | Acks without hashes, lanes that restart, and validity after the order. |
| [Report encodings](report-encodings.md) | Naming frames instead of transactions, by bytes and by CPU. |
| [Agreement and its quorum](agreement-and-quorum.md) | A pipelined stable leader; 15 against 14, and one round against two. |
| [A commit in one round](one-round-commit.md) | Built, 60 ms faster, and dropped because it is safe with 5 faulty instead of 8. |
| [Leaders and timeouts](leaders-and-timeouts.md) | Replacing a dead or slow leader quickly, and no other. |
| [Rejoining](rejoin.md) | Voting again safely from an old or empty disk. |
| [Certificates](certificates.md) | Ed25519 lists against BLS aggregates. |
| [Signature checks](signature-checks.md) | Everyone checks everything, against f+1 sharing the work. |
| [The peer mesh](peer-mesh.md) | Three connections a pair, and one rule for loss. |
| [Lossy links](lossy-links.md) | Second routes for lost packets. |

## Storage

| Entry | Subject |
|---|---|
| [The log](log-sync.md) | Plain appends, and telling damage from a torn tail. |
| [The page cache](page-cache.md) | The limit at 400,000 tx/s was writing to pages never touched before. |
| [The archive](archive-layout.md) | A feed and an index by ID in ten bytes a transaction. |
| [Catching up](catch-up.md) | A checkpoint first and the history later; what "ready" means. |
| [Restarting after a blackout](restart-after-a-blackout.md) | Relays, more than start-up, made the backlog late. |

## Clients and load

| Entry | Subject |
|---|---|
| [Serving clients](client-gateway.md) | Multi-proofs, fixed memory, and sampling signatures at the door. |
| [The Go client](client.md) | One frame to all, receipts from one, and which errors are final. |
| [The TypeScript client](typescript-client.md) | Web Crypto's speed under the network's signature rule. |
| [Overload](overload.md) | Refusing the same transactions at every operator. |
| [Shedding by queues](shedding-by-queues.md) | Reopening quickly after an outage, and what did not raise the rate in a standing overload. |
| [Reopening the door](reopening-the-door.md) | Why the narrow room starts the advice only in a surge, and a trial that could not have shown otherwise. |
| [Congestion collapse](congestion-collapse.md) | How the remedies for late frames fed an overload, and the collapse at 800,000 tx/s. |
| [Refusing at the sender](advice.md) | Why no door could reach the target, and what broke the door that remains. |
| [Cheap refusals](cheap-refusals.md) | Keeping refused and missing frames from filling the replica's goroutine. |

## Speed

| Entry | Subject |
|---|---|
| [Real machines](machine-tuning.md) | Packets, cache misses, page faults and receive windows. |
| [Five seconds of doubt](holding-lanes.md) | A defence against liars that slowed honest networks after every stall. |
| [The pool's garbage](pool-garbage.md) | Holding millions of transactions cheaply for the collector. |
| [Trade-offs on real machines](trade-offs-on-real-machines.md) | Alternatives run on the same traffic. |
| [The baseline](baseline.md) | The first working version, beside the present one. |
| [Timing what users call](interface-timings.md) | Submits, lookups, replay, audits, and a crowd of 10,000 clients. |
| [Beside CometBFT](cometbft.md) | Rate and wait on one machine, with the same map. |

## Checking

| Entry | Subject |
|---|---|
| [The simulator](simulator.md) | Making a seed cheap, the bugs that seeds found, and proof that it can fail. |
| [What more seeds found](simulator-findings.md) | Two halts, and the causes of slow resumption. |
| [The lab's load and links](lab-load-and-links.md) | Delay in user space, and one schedule for many generators. |
| [The lab's checker](checker.md) | Judging every pair without visiting every pair. |
| [The liars](liars.md) | Building an adversary strong enough to measure tilt against. |
| [What the liars broke](what-the-liars-broke.md) | The lies that cost far more time than they should have, and the cures. |
| [An independent check](independent-check.md) | A second checker written from the docs, and what it found. |
| [Tests that failed by chance](chance-failures.md) | Premises that tests never made sure of. |
| [Every fault in one run](fault-runs-on-real-machines.md) | Real power cuts at load, and eleven runs, good and bad. |
| [Dissent](dissent-metric.md) | Which number shows a lying peer without an audit. |
| [What the code relies on](dependency-review.md) | Syncs, TLS, WebSocket and signatures, read against their sources. |
