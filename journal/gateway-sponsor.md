# A sponsor's credit carries a wallet's first transaction through junk

This replaces "What has no cure" in [unpaid junk](bug-unpaid-junk-stalls-the-rollup.md), for transactions that come through a gateway.

## The problem

Amid junk, executors check few signatures of carriers with no credit. A gateway gave each wallet a new carrier, so its first transaction of an epoch was skipped, and others passed it before it was sent again. The argument that nothing tells it from junk holds for executors. But the gateway has checked it, and can vouch with credit of its own. Executors do not change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One key for all of a gateway's transactions | All wallets would share one account's rate and refusals. |
| The shared key only once junk is seen | A flood that begins with its victim's transaction still wins, and the key has earned nothing by then. |
| The shared key for every wallet with no credit | A wallet that sends one at a time would never earn its own. |
| Hold later nonces until the first has an outcome | A batch would wait a round trip, also with no junk. |
| A copy under the wallet's key, then one under the sponsor's, in one bundle | Chosen. With no junk the wallet earns, and the second is a free repeat. Amid junk the sponsor's is checked, and earns. |

The sponsor would never earn in calm times that way. So below three quarters of the most credit, it carries the only copy. That takes 110 transfers. A transaction that does not fit a bundle twice also goes under the sponsor alone.

## Traps

- **One emptied balance could burn the shared credit,** with 1,024 pending nonces that each cost a check. Only the sender's next nonce is sponsored. To burn one check, someone must now pay for a transaction that makes a checked one invalid. The gateway also refuses a sender that has code, which was the one way found to pass its check and be skipped for free.
- **Later nonces still need the wallet's own credit.** The count of copies was the transaction's, and the sponsor would now end each at its second try, so it never grew. It is the wallet's now.
- **A shared account has a rate.** The gateway keeps the sponsor within a quarter of it, and past that sends as 0.6.0 did.
- **A sponsor with no credit** sends a full bundle of copies once it has seen junk, at most once a second. Newcomers that follow ride on what that earns.

## Results

On real processes, 15 new wallets each sent a transfer into 8,000 pieces of junk a second, in one run of each version. On 0.6.0, two were skipped and took 1.2 s. With a sponsor that began with no credit, all took under 0.3 s.

`TestJunkGetsNoFirstTransactionSkipped` now runs a real gateway and executor, with 4,000 pieces of junk ahead in the block.

**Cost.** A wallet's first transaction of an epoch takes two positions, and each send of a next nonce reads its carrier's credit. `BenchmarkTransfers` with one transfer a wallet is the worst case. It ran alternately on three cores of a busy machine, which the operators and senders shared.

| Version | Transfers a second | Processor time to replay one |
|---|---|---|
| 0.6.0 | 684, 829, 866 | 761, 708, 699 µs |
| The first draft | 556 | 1,086 µs |
| Now | 644, 713 | 747, 769 µs |

A wrong guess was that the repeat was free. The executor checks signatures ahead, before it knows that one is a repeat. Copies that come together now share one check, which changes no block.

**What has no cure.** A gateway that has carried nothing in this epoch is a newcomer itself, and so is a sender on its own Stream. `TestSuddenJunkGetsNoNewGatewaysFirstTransactionSkipped` shows it. Someone who pays for about 1,024 transactions can also empty the sponsor.
