# At a long tick, an operator that was behind stayed ready

| | |
|---|---|
| Found by | A model that reviewed changed tests, by reading. |
| How it showed | With a tick of 1 s, an operator that was cut off was ready, and said `not_found`, until its feed trailed by 5 s. |
| Cause | The [excuse for a long tick](bug-n16-long-tick-and-slow-syncs.md) was a wider limit on the feed's lag. That lag adds the time that a block takes to make, which does no harm, to the time for which the operator has lacked one. |
| Fix | The second is now [measured](../internal/core/consensus/README.md#being-current), by a poll that f liars cannot sway, and the excuse holds only while it is within 2 s. The poll uses the messages of the start-up exchange. |
| Test | `TestAtTheLongestTickAReadyOperatorHasAllThatWasFinalTwoSecondsBefore`. It and `TestANetworkWithTheLongestTickStaysReadyOnLongLinksWithOneDown` hold for 100 seeds. |
| Cost | At ticks of over 250 ms, each operator verifies up to four certificates a second from each peer. Not measured. |
| Tried and failed | Nothing. |
