# Doors stayed shut too long after a blackout

| | |
|---|---|
| Found by | A run of `go run ./lab/witness -seed 3692016680` at 3e47981, with its three networks on eight cores of a busy machine. A model tester's standard faults, with three networks on four cores, showed the same as silences of 5.1 to 8.5 s. |
| How it showed | Nine operators were restarted, one on an empty disk and one on an old one. They refused as `busy` or `behind` for about half a second past the 3 s that the witness allows. |
| Cause | The 3 s count from the launch, the other seven were all needed, and a start took up to 2.8 s. That run's logs are gone, so the rest is from runs like it, and from its seed, which broke again in `rotate-and-kill-all`. The two stale operators started first, and fetched and verified the whole history while the rest were still starting: reports yielded only while over 65,536 positions were lacking. A start spent 0.45 s of processor time, which such a machine stretches five times: half on hashing the archive's open table, up to 82 s of the feed, and a third on copying the newest log file record by record. Then a leader that was not back, or was stale, was spared for 1.5 s. And a joiner asked peers that it had never heard for entries, and waited at least 250 ms for them. Redialling and setting the clock overlap the reading of the disk. |
| Fix | Old data waits after a start until the node is current, and reports always yield to a join. A table is sealed at 512 blocks, and the log is checked in one buffer: the same folder opens in 0.23 s. In a network that has run, a silent leader has only the usual 350 ms. A joiner asks only peers that have answered it. |
| Test | `TestDoorsOpenSoonAfterABlackoutWithAnEmptyAndAnOldDisk` (1.7 s before, 0.7 s after), `TestALeaderThatIsNotBackAfterABlackoutGetsNoGrace`, `TestAStartHashesOnlyTheLastSecondsOfAQuietFeed`, `TestAJoinWaitsForNoDeadPeer`, `TestOldDataWaitsWhileANetworkComesBack`, `TestCopiesYieldHoweverFewPositionsAreLacking` |
| Cost | A new disk is ready a second or so later, and in a halted network fetches nothing old for 10 s. A leader that starts over 350 ms after a quorum loses its seat. A light load makes up to eight times as many tables, one in 10 s. |
| Left | A start still needs processor time, so a machine that is starved enough misses any bound. That seed passes on 32 idle cores at c82f203, and **fails on a few busy ones**, as below. |

## Runs of that seed since

All were on a busy machine of 32 cores. None was made at 9cd0952 to compare.

| Networks, cores | Code | Broken |
|---|---|---|
| 5 and 9, five | Before d84d944 | `open-door`, `client-order`, `bounded-time` |
| 5 and 9, five | d84d944 | `recovery`, `bounded-time` |
| 9, five | d84d944 | `no-advice`, `client-order`, `client-outcomes` |
| All three, eight, shared with tests at the end | b96212e | With five operators, `pairs` once and `bounded-time` twice. The nine never all started, since a door's port was taken. |
| All three, eight, shared with a linter at the start | ae67d05 | `recovery` where every disk is replaced (old positions, 91% fetched), `client-outcomes` with five and nine operators, and `client-order` with nine. `bounded-time` held. |
| All three, seven, shared with tests | c82f203 | `pairs` once, and `recovery` twice. |
| The same | d1b8670 | `recovery` twice, and `client-outcomes` while the ballast of large payloads was shed. |
| All three, seven | 86a51d2 | `recovery` twice. With five operators, `client-order` and `client-outcomes` after all had restarted. |
| The same | d6a6d35 | `recovery` where every disk is replaced (95% fetched). After all had restarted, `client-outcomes` with five and nine, and `open-door` with nine. |

The three networks fill eight cores by themselves. Over three minutes of the run at ae67d05 their threads ran for 1,348 s of the 1,447 s that there were, and waited 12,268 s for a core.

The seed passed its one run on 32 idle cores at c82f203, and its one run on 20 cores at 648ba2d.

## What broke

| Check | What is known | State |
|---|---|---|
| `pairs` | [A stall of a door or a core](bug-a-stall-lists-out-of-turn.md). | Fixed |
| `bounded-time`, short lives | [A fault of the desk](bug-expired-between-door-and-core.md). | Fixed |
| `bounded-time`, 7.5 s | The wait spanned a pause and then a stop of every separate door. It has not shown in six later runs. | Not traced |
| `no-advice`, and `client-outcomes` from shedding | [A light load was shed](bug-light-load-shed.md). In the three runs since, only the ballast was. | Fixed |
| `client-order` | The stamps fit a call that waited behind a refusal while other accounts passed it. That is fixed. Of two runs since, one held, and one had six breaches with nine operators, at a load average of 200. | Not traced |
| `open-door`, `client-outcomes` | Nothing was shed, and calls got `busy` 4 to 7 s after all operators were killed. A build that logged the cause of each `busy`, at most four times a second, showed it with five and nine operators: 417 lines for a feed that trailed by over 2.5 s, 5 for an expiry that passed meanwhile, and 4 for a wait behind a refusal. The feed trailed by up to 9 s, and by 3.5 s with no core restarted, so the doors were right to shut. That run also broke `bounded-time`, `recovery` and `client-order` with nine, and was stopped after four minutes. `-n 5 -faults relapse` alone passes. Every step from a start to a receipt waits for a processor: `TestReceiptsStopForUnderFiveSecondsOnSaturatedProcessors`. | Open |
| `recovery` | The slower the machine, the longer the ballast takes to send, and the more blocks a new disk must fetch and check: 49,000 after nine minutes. Two that missed the limit had all their positions or reports after 36 and 38 s, and said until then that they were not ready. `TestANewDiskIsReadyInThirtySecondsOnSaturatedProcessors` shows the waits, though not the work. Checking the segments' signatures in batches was written and dropped: they are only 40% of the work. | Open |
