# A gateway that was behind ended ethers programs, and cost viem events

**Found by** a model tester. [The fix for false answers](bug-gateway-false-answers.md) had caused both.

| How it showed | Cause | Fix |
|---|---|---|
| After a cut of 11 s, ethers died, or `wait` rejected a transfer that was then executed. | The gateway refused to answer for a transaction that was pending there. | It says pending, with a `null` receipt. Such a transaction may be in a block already, as with any Ethereum node that trails. |
| After a cut of 20 s, viem 2.56 lacked 34 of 57 events. | viem takes an error from a filter for its loss, and begins again from the latest block. | A filter gives what the gateway has, and keeps its place. |

**Tests.** `TestAGatewayThatIsBehindDeniesNothingThatItSent` and `TestAFilterGivesNoErrorWhileTheGatewayIsBehind`. Only the tester's script shows that no event is missed.
