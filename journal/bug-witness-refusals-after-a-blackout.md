# Doors stayed shut too long after a blackout

| | |
|---|---|
| Found by | A run of `go run ./lab/witness -seed 3692016680` at 3e47981, with its three networks on eight cores of a busy machine. A model tester's standard faults, with three networks on four cores, showed the same as silences of 5.1 to 8.5 s. |
| How it showed | Nine operators were restarted, one on an empty disk and one on an old one. They refused as `busy` or `behind` for about half a second past the 3 s that the witness allows. |
| Cause | The 3 s count from the launch, the other seven were all needed, and a start took up to 2.8 s. That run's logs are gone, so the rest is from runs like it, and from its seed, which broke again in `rotate-and-kill-all`. The two stale operators started first, and fetched and verified the whole history while the rest were still starting: reports yielded only while over 65,536 positions were lacking. A start spent 0.45 s of processor time, which such a machine stretches five times: half on hashing the archive's open table, up to 82 s of the feed, and a third on copying the newest log file record by record. Then a leader that was not back, or was stale, was spared for 1.5 s. And a joiner asked peers that it had never heard for entries, and waited at least 250 ms for them. Redialling and setting the clock overlap the reading of the disk. |
| Fix | Old data waits after a start until the node is current, and reports always yield to a join. A table is sealed at 512 blocks, and the log is checked in one buffer: the same folder opens in 0.23 s. In a network that has run, a silent leader has only the usual 350 ms. A joiner asks only peers that have answered it. |
| Test | `TestDoorsOpenSoonAfterABlackoutWithAnEmptyAndAnOldDisk` (1.7 s before, 0.7 s after), `TestALeaderThatIsNotBackAfterABlackoutGetsNoGrace`, `TestAStartHashesOnlyTheLastSecondsOfAQuietFeed`, `TestAJoinWaitsForNoDeadPeer`, `TestOldDataWaitsWhileANetworkComesBack`, `TestCopiesYieldHoweverFewPositionsAreLacking` |
| Cost | A new disk is ready a second or so later, and in a halted network fetches nothing old for 10 s. A leader that starts over 350 ms after a quorum loses its seat. A light load makes up to eight times as many tables, one in 10 s. |
| Left | A start still needs processor time, so a machine that is starved enough misses any bound. With the fix, that seed's `open-door` held in two runs of two on five cores, but neither passed. With two networks there, a new disk took over 30 s to verify old reports, and 20 waits broke `bounded-time`: those printed were transactions with under 300 ms to live, and 7.5 s at paused doors. With nine operators alone, all shed load for a moment while two new disks verified reports, which broke `no-advice` and the Go client's checks. The three networks on eight cores were not run again. |
