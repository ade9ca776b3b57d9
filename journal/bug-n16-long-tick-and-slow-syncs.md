# A legal tick, or slow syncs, refused a light load

| | |
|---|---|
| Found by | Model testers of ordering, of stress and of the operator's tools. |
| How it showed | With a tick of 1 s an idle, healthy network failed a fifth of its health checks. With every sync taking 150 ms, three quarters of 4,000 transactions a second were refused for good. |
| Cause | The limit on lag ignored the tick. The governor began its review afresh whenever the lag moved, and slow syncs make it a sawtooth. |
| Fix | The rebuilt governor compares smoothed waits, and its limit of 2.5 s covered a tick of 1 s on one machine. In simulation, with links of 150 ms, that network was still out a tenth of the time. Health and admission now excuse four times what a tick has over 250 ms. |
| Test | `TestANetworkWithTheLongestTickStaysReadyOnLongLinksWithOneDown`, `TestAWaitThatLoadDoesNotCauseIsSoonExcused` |
| Cost | See [ready at a long tick](bug-ready-at-a-long-tick.md). Ticks of up to 250 ms are unaffected. |
| Tried and failed | Excusing 1.5 times held for the test's seed, but failed in 26 of 40 others. Three times failed in 2. |
