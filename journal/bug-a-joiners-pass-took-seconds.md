# One pass of a joiner's voter took seconds, and the network waited for its lane

**Found by** a trace of 21 machines with five dead. One pass took 2.75 s. The trace did not say where.

**How it showed here.** Five operators carried 35,000 bundles a second. One had a fifth of a core, was paused for 5 s, and came back as another died. A patched build printed the voter's stack each 50 ms of any pass over 100 ms.

| Where | Longest | Cause | Fix |
|---|---|---|---|
| Relaying, just after the landing | 2.0 s | A joiner keeps what the other lanes list. The first pass that might relay took all of it, with each chain's predecessors. | A pass relays 4,096 runs for each of its rations, so at most 32,768 and one chain. |
| Driving catch-up | Part of a pass of 0.4 s | The voter took catch-up's lock five times a tick. The links hold it while they hash a checkpoint or write a window to disk. | The Find stage drives catch-up, and gives the voter the result. |

Whether these were the causes at full size is not known.

**Tests.** `TestABacklogOfRelaysIsSpreadOverPasses` and `TestTheVoterNeverWaitsForCatchUp`.

**Cost.** In a backlog, a relay may be listed a few passes later. The join learns of progress up to 20 ms later.
