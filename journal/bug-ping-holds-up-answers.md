# The gateway's ping held up answers on a WebSocket

| | |
|---|---|
| Found by | Reading [the fix that added the ping](bug-one-caller-crowds-a-gateway.md). |
| How it showed | In a test, a wallet that owed a pong got no answer. |
| Cause | The ping held the lock of the answers until its pong came. |
| Fix | Only answers take that lock. |
| Test | `TestAWalletThatOwesAPongIsAnsweredUntilItIsDropped` |
