# Promise 4 on machines that are short of CPU

| | |
|---|---|
| Found by | Models, in the lab's runs at full size. |
| How it showed | A storm of connections in a burst silenced the feed for 14 s. Promise 4 broke when a split healed under load, and with five dead and one slow. When doors died, waits reached 4.2 s, and an operator with five doors took 4.8 GB. |
| Cause | Handshakes, checks and saved-up retries took the processors that ordering needed, and the door went on admitting. |
| Fix | The rebuilt door bounds handshakes, refuses what it cannot check in time, and reopens by degrees. It now also refuses a burst with over 500 ms of checks, and keeps HTTP connections within its memory. The runs at full size were not repeated, so **none of these is shown to be gone** there. Five operators on one core, under a flood, kept an honest client's p99 under 3.8 s in six runs. |
| Test | `TestHandshakesTakeTurnsAndStreamsDoNotWaitForThem`, `TestABurstIsShedOnceItsChecksWouldOutlastTheLanesWait`, `TestRetriesThatMeetSlowOperatorsKeepPromise4`, `TestSlowMachinesReopenIntoAFloodInTime` |
| Cost | More is refused in a burst. Not measured. |
| Tried and failed | Nothing. |
