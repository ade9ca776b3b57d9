# The gateway kept an overdraft, and stranded the payments behind it

In a stall of 12 s, a model tester's wallet sent 60% of its balance twice, and then three small payments. All five got a hash. The second was skipped, so the last three could never execute.

The gateway compared the balance with one transaction's cost. It now adds what the sender's other transactions on their way can take, as go-ethereum does. It reads the balance and the nonce from one state, so a transaction that has just been executed is not counted twice. The check is made when the transaction's turn comes, under its sender's lock, so sends that arrive side by side or out of order cannot slip past it.

**Cost.** A sender's transaction costs one more read of the state if others are pending, and a sum over at most 1,024. A wallet can no longer spend what only its own pending transaction will bring in. go-ethereum refuses that too.

**What is left.** A contract or a delegated account's code can still take a sender's balance between the hash and the position. No pool can foresee that.

The tests are `TestASendMustBePaidForBesideThoseThatArePending` and `TestAnExecutedSendIsNotPaidForTwice`. The outside check is `gateway-keeps-an-overdraft`.
