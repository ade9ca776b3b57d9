# A receipt from a backfilled node named a later block

| | |
|---|---|
| Found by | A model tester of the operator’s tasks. |
| How it showed | A transaction of block 111 got a receipt that named block 1300, whose audit passed without covering it. |
| Cause | A read of the feed joins blocks under the last one's certificate. Backfill and followers stored what they read under that certificate. |
| Fix | Whoever stores the feed gets each block under the certificate that its source stored it with. A peer's answer holds up to 128 such pages, and their votes count towards its size and the rates. A follower opens its stream with `blocks=1`. |
| Tests | `TestAReceiptFromANewDiskNamesItsBlock`, `TestSmallBlocksComeManyToAnAnswer`, `TestAFollowersReceiptNamesItsBlock`. Each fails without the fix. |
| Cost | Backfill and followers now fetch, verify and store a certificate for each block, as a live operator does, and their source verifies it too when it reads from disk. Their speed was not measured. Other readers' pages are as before. |
| Not chosen | Giving every reader pages of one block: a replay of a quiet feed would be mostly certificates, in browsers and on slow lines too. |

## What remains

No command or client reports a height as proven: `verify` prints the entry alone, and `audit --explain` uses the height only to choose a range, and fails unless it meets both transactions there.
A receipt's position, batch and time are proven whoever gave it, and its height is never below its block's. It can still be above:

- A certificate gives the feed's size after its block, and not before. So a later one cannot be told from the block's own, and a lying source can plant it in a copy, from which other copies inherit it.
- An operator that saw no certificate for a block stores it under that of the descendant that made it final.
- Copies made before this fix, or by a follower of a node that ignores `blocks=1`, keep the later certificates.

`TestASourceCannotMakeAReceiptNameALaterBlock` shows the first of these, as an expected failure.

An entry's time is under 2 ms after its block's, so a later certificate can nearly always be told by its time. Refusing it is still no cure. In the second and third cases honest nodes hold just such certificates, and perhaps no other exists, so a refill would call their history lost. A trial that refused them passed the test, and then refused an honest peer's answer in 2 of 20 simulated seeds. Asking f+1 peers before taking one would fetch each such block f+1 times. And the liar could still give a client that receipt itself.
