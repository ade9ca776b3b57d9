# Copies that no pass covered got all of a gateway's wallets held back

| | |
|---|---|
| Found by | A model that tested [the replacement of such transactions](bug-lapsed-pass-held-a-nonce.md). Release 0.7.0 has it too. |
| How it showed | While the pass had lapsed, transfers that the free part covered got `not sent: no_pass`. So did replacements. |
| Cause | The gateway sent each uncovered transaction again as soon as its copy was lost, since it may have a reserved rate. Operators refused those, and gave its one client an allowance, which the copies then used up. |
| Fix | Once such a copy is lost, the whole gateway sends one each 30 s, until one is executed. The nonces behind them wait too. |
| Test | `TestWhatNoPassCoversIsSeldomSentUntilOneIsOrdered` |
| Cost | With a reserved rate and a lapsed pass, such a transaction can wait 30 s more after an outage or a restart. It can wait longer if the one that is sent is too large for that rate. A renewed pass ends the wait within about 2 s. |

On real processes, other wallets sent 20 transfers, one a second, while transactions of 60 kB waited for a pass.

| Waiting | Executed under 0.7.0 | Before the fix | Now |
|---|---|---|---|
| 0 | | 20 | |
| 2 | | 10 | 20 |
| 24 | 3 | 1 | 20 |

**Left.** A wallet's first copy is sent even if no pass covers it. So many new large transactions may have the same effect, which we have not measured.
