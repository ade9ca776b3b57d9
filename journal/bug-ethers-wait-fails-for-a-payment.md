# ethers' `wait` failed for a payment that then executed

| | |
|---|---|
| Found by | A model tester, with an unchanged ethers on real processes. |
| How it showed | A gateway was cut off for 12 s. It gave the hash, `tx.wait()` threw "try again later", and the payment executed. A wallet that paid again made 115 payments for 113 successes. |
| Cause | `wait` asks for the sender's nonce, to look for a replacement. A gateway that is behind refused that, though it [calls the transaction pending](bug-behind-gateway-breaks-wallets.md). |
| Fix | While an account has a transaction pending there, the gateway gives its last known nonce. |
| Cost | That nonce may be old, just as the `null` receipt may be. No answer to either call is both true and safe: ethers takes any error for a failure, and a held answer times out. |
| Test | `TestAWalletCanGoOnWaitingAtAGatewayThatIsBehind` |
