# A leaver could not start again to pass on the handover

| | |
|---|---|
| Found by | A model tester of recorded histories, as a lead: after a blackout, two replaced operators refused to start. |
| How it showed | In the simulator only the leaver hears the seam's commits, and then all lose power. If the rest are a quorum, they commit the same seam again, and nothing is lost. If one more has died, the network is halted until the leaver runs, and its newcomer waits for the handover. |
| Cause | `start` refused every retired key, though a running node does well without its seat's key. |
| Fix | An operator that the latest handover replaced starts, with a warning, and listens at its own last addresses. Any other retired key is still refused. |
| Test | `TestABlackoutLeavesTheHandoverWithTheLeaverAlone` shows the halt. `TestALeaverStartsAgainToPassOnTheHandover` fails without the fix. |
| Cost | None. |
| Tried and failed | Nothing. |
