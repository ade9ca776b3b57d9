# One seed of the simulator gave two histories

| | |
|---|---|
| Found by | A model fixer, whose draft shifted the random draws. Playing 500 seeds twice then showed it in six. |
| How it showed | The two traces differed in the order of refusals, and for seed 1109 in every message after 7.8 s. Any test on simulated time could so have failed by chance. |
| Cause | The door hashed addresses under a seed that a simulation could not set, and that hash chooses cells in its table of sightings. It also wrote to idle streams, and ended watches, in the order of a map. |
| Fix | Addresses are hashed under the door's own secret. Streams are served oldest first, and watches by expiry. |
| Test | `TestField18OneSeedGivesOneHistory` now compares whole traces, and has three of the six seeds. 600 more seeds each gave one trace. |
| Cost | A SHA-256 for each connection or HTTP call, and a sort of the idle streams at each heartbeat. Not measured. |
| Tried and failed | Nothing. |
