# Sudden junk got a first transaction skipped (partly open)

| | |
|---|---|
| Found by | What [the sponsor](gateway-sponsor.md) left open. |
| How it showed | A sponsor had no credit, since it was new or someone had paid to empty it. 4,000 pieces of junk then came in the block of a newcomer's transaction, which was skipped. |
| Cause | Such a sponsor sent many copies only once it had seen junk, and so was always a block late. |
| Fix | It sends them whenever it has no credit, at most once a second, and no more than its pass covers. The gateway no longer watches for junk. |
| Test | `TestJunkGetsNoFirstTransactionSkipped`, `TestPayingForAThousandTransactionsGetsNoNewcomerSkipped` and `TestTheFirstCopiesAreNoMoreThanAPassCovers` |
| Cost | A gateway's first transaction of an epoch takes up to 1,023 positions, with no junk too. Executors check one. |

**Left.** Each copy is a draw. By the rule, 1,023 copies get a check about 98 times in 100 behind 4,000 pieces of junk, and about one time in five behind 100,000. `TestSuddenJunkGetsNoNewGatewaysFirstTransactionSkipped` now has that larger flood, and is still expected to fail. The sponsor can still be emptied, and an attacker that goes on paying can then take each second's draw.

| Not built | Why |
|---|---|
| No sponsor for an account that has spoiled a sponsored transaction | Fresh accounts only double the attacker's price. |
| A proof of work in place of the draw | One graphics card outbids a gateway. |
| A payload that names its sender, so that a used nonce or an empty balance costs no check | This would end the emptying. It changes blocks, so every executor of a chain must adopt it at one position. |
