# Serving clients in fixed memory

> **Partly replaced** by [A door and a desk, in place of the gateway](door-and-desk.md). Its multi-proofs remain, but its door is gone.

## Receipts

A receipt of its own for each transaction is about 1 KB of certificate and 20 to 30 hashes of path, which is several times the transaction. So a stream sends each
certificate once, and one multi-proof per page for all that a connection is owed. A contiguous page is the same shape with a proof of at most two paths,
so receipts, the feed and catching up share one verifier. This was decided by arithmetic; single receipts on the stream were not built.

A connection never queues pages. A reader has a cursor, and a trader a list of positions at 8 bytes each; proofs are made when the socket can take them.

## The door

Verifying a signature costs 15 to 35 us and the gateway has about 1, so it can check only a sample. Checking just the first few transactions of a connection is not enough,
because the account limit counts a transaction before anyone has verified it: a forger could pass the door, then use up a maker's allowance. The door checks the first 8,
then a random sample that thins as 8/n to 1 in 512. By that arithmetic a forger sends about eight good transactions for each bad one that gets counted.

## Measured

On a shared 32-core machine under other load, so take them as upper bounds. `go test -bench . ./internal/gateway ./internal/follower`

| What | Result |
|---|---|
| Intake, from the frame's bytes to the node, 100-byte payloads, no receipts asked: frames of 1, 16, 256, 4,096 | 1.8, 1.1, 0.93, 0.91 us a transaction |
| Of that, hashing the ID and the ref | about half |
| 7,500 streams each sending one transaction at a time, clients and signing in the same process, 6 cores | 17,600 tx/s |
| One follower, 200 readers, 10,000 tx/s, all in one process on 4 cores: sealed to the last reader | p50 4.5 ms, p99 11 ms |

The aim of 1 us is missed for frames of 16 and fewer. 10,000 streams were not run, as both ends did not fit the machine's limit on open files. That limit
also showed that clients could take the files that the log needs, so they now get three quarters of it at most.
