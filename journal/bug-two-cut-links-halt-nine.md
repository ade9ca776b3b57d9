# Two cut links halted nine operators of which two were dead

| | |
|---|---|
| Found by | A model tester of the seam to edition 8, on real processes. It is beyond f, but 0.6.0 carried on. |
| How it showed | The leader and its successor died while one operator had no link to two others. On 0.7.0 no block came in 15 s. With the fix, blocks came after 0.6 s. Each is one play on real processes. |
| Cause | A process needs five vouchers among nine, so that one liar cannot give a view to two processes with one key. Leases went only by the direct link, and that operator had four. |
| Fix | A process that lacks leases after 200 ms asks its vouchers to relay those of the peers that it has not heard. It counts a lease once f+1 have relayed it. After that it asks at once in each new view, until it has no need. |
| Why it is safe | A relay passes on only what the voucher itself sent it, and one of f+1 relays is honest. So each lease that counts is one that its voucher gave, and the count is unchanged. A lease names its process and its views, and is never taken back, so its route and its age do not matter. Claims are not relayed, so no liar can unseat a tenant. |
| Tests | `TestCutLinksOfANeededOperatorStopNoVote` fails without the fix, and passes with 0.6.0's count. `TestRelaysGiveNoViewToTwoProcesses` fails if one relay is believed. `model/relay.pml` is safe among 9, 13 and 21, and unsafe without either rule. |
| Cost | A new peer message, under a tag that 0.7.0 ignores. A healthy network sends none. A process that lacks leases sends one for each pair of a voucher and a silent peer, five times a second. A liar can make a peer pass on 20 a second for each other operator. |

## What was rejected

- **Four vouchers again.** With only its own links to go by, a process cannot tell this case from a stand-in that has the other four peers.
- **Signed leases.** One relay would do. But they need a new purpose, the right key across a change of committee, and a signature for any liar that asks.

## What is left

- The voucher and f+1 relays must run the new release, and the voucher must have heard the process's claim before the link was cut.
- Two empty disks and one death among nine still halt the network until the dead one returns. Six current disks are no quorum, and fewer cannot tell an empty disk what it may have signed. `TestSixCurrentDisksOfNineResumeTheNetwork` shows it.
