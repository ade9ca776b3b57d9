# A review of own order

The reviewer is a model that wrote none of the code. It read [the rule](own-order-rule.md), [the lane gate](lane-gate.md), [never](never.md) and [the settled time](settled-time.md) at 6d02dfd, as f liars, a lying leader and hostile clients would.

## Found

| Fault | Shown by | Cure |
|---|---|---|
| **One liar could stop every operator from starting.** A segment of version 1 has bare references, and a run of two may name bundles. The pool gave that run its real bundles. Honest lanes relayed it past the gate, and the log then held a run that made each later start panic. | `TestNoLiarGetsABundleIntoALongerRun` | In a run of several, a reference with the format bit never meets its namesake. To refuse such a segment is simpler, but a released folder may have one in a block in flight. |
| **A bundle that f+1 honest operators had received could die,** against promise 4. A restart of the lane moved its stamp past its expiry, if 8,192 undecided calls lay before it. | `TestABundleDeepInARelistedBacklogDoesNotDie` | Stamps moved only so that peers would store the segments. They now judge a new chain by its height, which comes from the clock. |
| The settled time was said to cover all that was listed. What is listed after its expiry can die. The manual also left out what an outage does to it. | Reading | It says "received", and gives the limit. |

The simulator's liars name a bundle by a bare reference, but only alone. So no seed met the first.

## Run

| Check | Result |
|---|---|
| 15,000 hostile worlds (`-run 'Worlds\|TheOpenValve' -worlds 15000`), now also held to the settled time after every block | No breach in 364,326 units. |
| 100 worlds with a storm of about 1,500 units, in the same command | No breach of own order or of promises 3, 4, 6 and 7. The open valve placed 23,099 linked bundles, where the earlier worlds never opened it. |
| 600 seeds of the simulator from 7700000, with both cures | All passed. They had 424 restarts of a lane, but none was built to be so deep. |
| 300 more from 7800000, at a later commit | Seed 7800146 recovers too slowly from a surge, and does the same at 4a831bf, which has only the first cure. |

## Only argued

- **Notes change nothing.** A predecessor leaves the order only by output or by the horizon, and both are for good.
- **A restored ledger agrees with one that ran on.** They differ only in names below the horizon, which decides those anyway. A checkpoint's oldest expiry is never above its horizon, so its window and the bars cover every bundle that can still count.
- **No honest operator signs a false never.** The desk gets a horizon only after the archive has its block, and reads the size after that. A sealer that was rewound, or has forgotten, falls back on a search that any hole spoils.
- **No liar withholds a proof.** Statements count by signer, a later epoch replaces an earlier, and the client ends by asking all.
- **Copies of a delayed venue agree.** A certificate is delivered only at its own size, and the next entry never says less.
- **The promises.** For format 1, promises 3, 4, 6 and 7 are as at 5c5849b. For bundles they are weaker only as designed: by the meaning of received, and by the 120 s.

## Changed tests

Every removed or changed line of a test since c31c116 was compared with its old form.

- `TestField10LateDuplicate` had stopped looking at the running sealer, and `TestThereIsNothingToApproveOnANewNetwork` at the help. Both look again.
- `TestField06BodilessReferenceCannotPinMemory` failed once the sealer kept closed IDs for 10 s. Its limit now leaves out exactly those, and is otherwise the same.
- The simulator's rule for memory now excuses liars' segments that no block has taken. The lab's checker does not judge promise 6 for a report whose turn it cannot tell. Both were left.
- The rest follow a change of behaviour, or are as strict.

## In doubt

- **After an outage of over 10 s,** the first block's entries claim a settled time that is too late. Copies agree, but a held taker can beat a cancel. It has since been [cured](settled-time.md#after-a-long-stall).
- **f+1 reports with no body hold the horizon for good,** as when f liars list a bundle and its one honest lister loses its disk. That is f+1 faults. Ordering goes on, but no bundle gets a never, and a chain that loses its head stays stuck.
  No rule on stamps alone cures it: the blocks are the same as when f+1 honest operators list a bundle and their relays are slow, and promise 4 forbids killing that one. A time limit would give up a promise within f faults for progress beyond them.
  A sound cure lets an operator that lost its disk withdraw its earlier reports from viability. That needs a signed mark in its lane, and a stamp for each lane in the checkpoint. It is not built.
- **Held bundles outlive their connection,** and each connection is a source. Many short ones can make an honest chain the largest, and have it evicted. It is then relayed or sent again. A test has since shown it, and [it is cured](lane-gate.md#where-a-bundle-waits).
- **A liar can keep its own link busy with signatures,** since bundles in a segment are verified before the segment is known to be wanted. Empty segments already allowed about as much.
- Real processes, the TypeScript client and the audit were not tried.
