# The mark of reaching too few was wrong both ways

> **Replaced** by [Counting reads](counting-reads.md).

| | |
|---|---|
| Found by | Model testers. |
| How it showed | After an outage, receipts had the mark though every operator had read the call. After lines died silently, receipts lacked it until a probe found them. |
| Cause | The mark was a guess. A written copy counted until something spoke against it, the refusal of a later copy undid an earlier one, and a [sequel](bug-format-1-ends-on-a-refusal.md) was always marked. |
| Fix | One rule in all three clients: an operator is reached if it was sent a copy, has sent a Head since, and neither refused nor held that copy. Once reached, it stays so. A light client sends a probe with each call. A busy one gets Heads unasked, and probes only if a receipt comes first. A receipt waits until the missing answers cannot change its mark. |
| Tests | `client/sender/reach_test.go`, `TestACallerIsToldAtOnceOfLinesThatHaveDiedSilently`, and their twins in `reach.test.js` and `test_network.py`. |

## Cost

While more than f lines are silent, a receipt waits 300 ms and a round trip. A busy client on a fast network waits one more round trip for some receipts.

Doors read a probe and write a Head for each call of a light client. In one pair of runs of `crowd-5.json` (`--client-scale 0.3 --rate-scale 0.4`) on a busy machine, frames rose by 16% and the operators' processor time by 5%. Overloaded on one core each, operators ordered 28,000 and 35,000 calls a second, against 16,000 and 31,000 before. That shows no collapse, and little else. The full crowd was not run.

An operator that has said within 3 s that it is overloaded is not asked, and counts as having answered.

## What is left

A heartbeat looks like a probe's answer, and a busy client gets heartbeats for 2 s after the last frame that a door has read. So a model tester who stalled only the way to two operators for 2 s found most receipts unmarked (`TestAHeartbeatConfirmsNoUnreadCall`, expected to fail). Heads that count the frames read would cure it. That is a new wire format, and was not built.

A Head that was already on its way counts, so a line that died within a round trip before the call can pass. An operator that read a call and died before it spoke counts as missed, unless it takes the replay.

An outage still brings true marks. Five real operators were killed for 3 s, and none of 1,138 receipts had one. With two killed, 180 did, since they came before the client had reconnected. With five killed for longer than calls lived, 224 did, nearly all because two operators had held them back.

`aftermath` has no part in the mark. It decides how long a refused call keeps its turn, and stays.
