# A flood to one operator crowded out the calls that it forwards

A model tester found it in [the bound on forwarded calls](bug-forwarded-calls-had-no-bound.md), before any release had that.

## How it showed

Five healthy operators ran on five shared cores. Two connections sent one of them 200,000 calls a second, in bundles of 1,024, and did not ask for forwarding. Beside them, about seven plain POSTs a second went to the same operator. Each row is one run of 12 s.

| Code | POSTs with a receipt | The rest | Longest wait |
|---|---|---|---|
| 0.7.0 | 72 | 7 had no answer in 12 s | Over 12 s |
| With the bound | 31 | 44 got `busy` | 3.7 s |
| With the bound, if the flood asks for forwarding | 76 | None | 0.8 s |
| With this fix | 83 | None | 4.0 s |

## The cause

A flood that does not ask for forwarding has no allowance. It fills the bound on lonely weight, and that bound refused all frames that might need relays, whoever had filled it. So a flood did better by not asking, and light clients paid.

## The fix

Against a forwarded frame, `outcomes.lonelyWeight` counts only what was forwarded. That still bounds the forwarded calls that peers never relay. The test is `TestAFloodToOneOperatorLeavesRoomForWhatItForwards`.

## What it costs

Forwarded calls may be overdue on top of a full bound, so the lonely weight can reach twice that bound.

## What is left

Forwarded calls still wait for relays behind such a flood. Busy connections that forward are given less meanwhile, and the flood is not. Before the fix, beside a flood of 100,000 a second, they fell from 10,000 a second to about 2,500.
