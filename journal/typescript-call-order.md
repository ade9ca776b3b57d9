# Keeping a caller's order in the TypeScript client

> **Partly replaced** by [Format 1's order, and the mark of reaching too few, in TypeScript and Python](format-1-order-in-typescript.md). Its order of signing and its replay still hold.

## The problem

A cancel overtook its own order, with no error. There were four causes.

1. `submit` checked a signature before it queued the transaction, and Web Crypto finishes checks in any order. `sign` did the same.
2. Each frame had its own resend timer. A new connection got new frames at once and old ones later, and a full connection skipped frames.
3. Each frame chose its own relay.
4. Operators that the client has not reached learn of transactions from their peers, and list them in the order in which the bodies come.

## What was measured

Five operators on one busy machine. The first row submits the bytes of both at once. The others send a pair every 10 ms, with the cancel 50 ms behind its order.

| Cancels first | 87afc58 | Causes 1 to 3 mended | And the wait for n-f |
|---|---|---|---|
| Healthy network | 55 of 200 | 0 of 400 | 0 of 1,000 |
| Three 300 ms drops of all lines | 8 of 700 | 10 of 2,100 | 0 of 3,500 |
| The same, through three relays | 5 of 700 | 0 of 700 | 0 of 3,500 |
| All operators restart | 1 of 695 | 5 of 700 | 0 of 3,401 |

The pairs missing from the last row had a call refused as `behind`.

## The wrong guess

We took order on every connection to be enough. With every test of the wire passing, the middle column was hardly better than the first.
`tidewater audit --explain` showed why. The first two operators to reconnect had the order 0.1 ms ahead. The other three, not yet dialled, had the cancel 20 ms ahead, and outvoted them.
So after an outage the client holds its backlog until n-f operators are ready, or for 1.5 s after f+1 are. That costs the time of the later redials, and liars that stay away cannot lengthen it.

This narrows the gap and does not close it. A client that is cut off from more than f operators, or uses a relay, still depends on how peers pass transactions on.
Only operators that relay a lane in that lane's order would close it.

## Choices

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a connection is sent | Its own backlog of pending frames, oldest first | Awaiting each receipt: one transaction for each round trip. |
| When to resend | One timer, and a prefix of the frames | A timer for each frame lets a later one go again first. Resending the prefix on each such timer would repeat the whole backlog every 50 ms in an outage. |
| An operator that is not ready | Send nothing, and count it as refusing | It could refuse the order, recover, and take the cancel. |
| `busy` and `rate_limited` | They may reorder, and the docs say so | Resending the refused before each new frame multiplies an overload. |
| `sign` | One line for each account, and one for all keys in memory | One line for all lets a wallet's unanswered prompt stop every account. |
