# Fetching reports

## The problem

The feed came back from peers, and the reports behind it did not. Five disks replaced in turn, as the runbook allows, left every earlier block unauditable
while all operators said `ready`. The documented backup, `GET /v1/reports`, answered 200 with 23 bytes for that range. The witness never saw it,
because it spared one operator's disk and skipped the checks of reports when it replaced them all.

## Knowing what is held

An export used to find its holes while it streamed, after the status line had gone. Refusing it, reporting health and fetching all need the answer beforehand.

| Option | Why or why not |
|---|---|
| The replica notes each block that it orders | Says nothing of stored data or of damage, and adds work to the voting goroutine. |
| Infer it from the final blocks' records | A join that missed one block leaves a record with no segments. |
| Run an export over the log | Exact, but hashes every body a second time. |
| The same walk in outline, without hashing | Chosen. The survey and the export share one definition of a whole block. |

Whatever a later read fails to find becomes a hole, so damage needs no path of its own: the scrub only names a stretch, and the blocks around it are read again.
An index in the log saves a restart the survey of all but the last few seconds.

## Moving them

None of these was built but the last; the reasons are estimates.

| Option | Why or why not |
|---|---|
| A job for catch-up's scheduler, in answers of 1 MiB | A peer must hash from a checkpoint's mark to produce any block: about 5 s of log, or 180 MB at 150,000 tx/s, for each answer. One block can also exceed a message. |
| Call the peer's `/v1/reports` | Strangers can hold both export slots, and the client port need not be reachable. |
| Stream the export over the bulk link, with credit | Chosen. One scan serves up to 1,024 blocks, and the format and its checks are the audit's. |

The price is goroutines and timers, so the exchange is not in the simulator. Its tests run in `testing/synctest` instead.

Fetched blocks are stored as they travel, and not as the replica's records, since a restart would replay those. So their references are stored again:
after five new disks, 111 MB of history at 20,000 tx/s had become 125 MB, which includes about 20 s of idle running.

## Lost reports leave an operator ready

Lost positions do not. But a network whose disks were replaced under the first release has lost reports for good, and would never be ready again.
Replacing a disk cannot lose what no peer that answers has, and a holder that is down is not ready itself. So the loss is a note, a metric and an alert.

For the same safety the verdict is stricter than the feed's: a peer that is connected and has not refused or failed keeps the hole open.

## What was run

On a shared machine with a load average above 100, so the times are only upper bounds.

| Run | Result |
|---|---|
| Five operators on 111 MB that the first release wrote (500,000 transactions), each given an empty disk in turn | Each was ready after 2.3 to 3.4 s. All five then passed an audit from block 1 alone. |
| 5,000 bytes overwritten under a running operator, then `curl --fail` | Exit status 18, and the audit refused the file. Two blocks were fetched, and the export was whole 2 s later. |
| The witness with five operators, no disk spared, and `replace-every-disk` with every check | Passed, with seed 1261529675. |

## What remains

- Checking a copy verifies every segment's signature, since no hash covers it. With 21 operators that is 36 signatures a block, which will bound the speed of a long, idle history. It was not measured.
- A liar can leave out a block's certificate if a later one covers it. The block's checkpoint is then not stored, and an audit from that copy must start earlier.
- A liar can hold 1,024 blocks for a minute by saying that it is still at work. It then rests, and another peer is asked.
