# A window for the client

> **Replaced** by [Allowances in the clients](client-allowances.md).

## The problem

At 5c5849b, five operators with a peak of 100,000 tx/s carried 4,000 to 12,000 when offered twice that, and did not recover. Clients kept sending whatever came back, and the advice went blind. An ablation showed that one change cured it: keep open only about 0.9 s of the client's recent receipts.
That trial had a floor of 2,000 calls, which exempts nearly every real client, and its 0.9 s assumed one map.

## The rule

The horizon is the client's shortest recent wait, plus 500 ms and two ticks. The window is the receipts of one horizon, and at least 64 calls. [Package sender](../client/sender) has the whole rule.
A window that is always in force fails a burst and a cold client, since neither has receipts yet. So it holds nothing back until there is evidence of trouble.

## What was tried

Runs have five operators of one core, `--tick 8ms --sessions 2`, and a surge of twice the peak. The shared machine has IFMA and a peak of 100,000 tx/s, but its host often took a large part of the time. The idle machine has no IFMA, and a peak of about 50,000. The checker was off unless a row says otherwise.

| Change | Machine | Ordered in the surge, thousands a second |
|---|---|---|
| The first window, with the operators of 5c5849b; checked | Shared | 62. All was ordered again 2 s after. |
| The same with advice off | Shared | 61, in a run whose peak was 80 |
| With refusals by the frame and the new governor | Shared | 84 |
| The same with advice off | Shared | 94. Advice held nothing back in the run before, so this is noise. |
| A limit on lag of 320 ms | Shared | 86, and it held back 1% at the healthy peak. Dropped. |
| The first window | Idle | 33, 44, 46 |
| Tight only for a client that is to blame, with later changes to the operators | Idle | 37, 49, 54 |
| With all the cures below; checked | Shared | 100, 75 and 56. The last two held only 71 and 69 when offered the peak. The host or the window may be the cause. |

With the first window and the operators of 5c5849b, one death at the peak lost nothing in one run, with 30% of clients retrying. With all the cures it ordered 89% in the first 4 s, and 97% after. On 21 machines, the first window and the new operators carried 589,000 of 700,000 tx/s.

Two refinements ran six times each, two at a time on the idle machine, at about four times its peak:

| | Mean, and range | Calls refused as busy, mean |
|---|---|---|
| Neither | 41 (20 to 54) | 104,000 |
| Each refusal takes two receipts off the rate | 42 (29 to 51) | 49,000 |
| Pacing at 1.25 times the rate | 43 (24 to 55) | 63,000 |
| Both, with one receipt for each refusal | 46 (30 to 62) | 39,000 |

Both cut refusals, but the gain is inside the noise, and both make a polite client yield more to a rude one. They were left out.

## Wrong guesses

| Guess | What happened | Cure |
|---|---|---|
| Any `busy` should shut the window. | Beside a flood with no window, waits stay over the horizon whatever a steady client does, so its window shrinks. Steady clients got 68%, 58% and 59% through on the idle machine. | See the next row. |
| Shut it at 5% refusals. | The flood's onset passes that. Steady clients got 47% through, on the shared machine. | It is tight only for a client that offers more than usual, or has a fifth refused: 95%, 90% and 73%, the last on a disturbed host. |
| Every open call is in a queue. | Calls that lapsed in an outage, or went to one dead operator, shut a client out of an idle network for 10 to 18 s. | Calls that have lapsed, or that a later receipt has passed, do not count. One frame a second always goes. |
| A client is one trader. | Behind a follower, steady accounts got about 30% through, against 95% with no window. | Steady accounts pass a full window. |
| f+1 refusals of which the last is `busy` mean an overload. | One liar could repeat `busy` after an honest `rate_limited`. | f+1 must say `busy`, and a call counts once. |
| A client that is cut off can keep everything. | After a blackout on 21 machines, the heaviest clients took 14 s to clear their backlogs. | It keeps 10,000 calls, or its window. With five operators, nothing was held back 2 s after a blackout of 8 s. |
| With the window off, the queue needs no bound. | One client's link filled, and it wrote only expired calls from then on. | A call that could not be written in a quarter of its life is not sent. Only the Go client has this. |

Model testers found the third to fifth.

## A reset in an overload

A model tester reset busy clients' connections once in an overload. Their replays were refused, but could not end, since the lost copies might have been admitted. They stayed open for up to 9 s, all later calls were refused behind them, and some of those passed them.

| Client | Swaps of one account's calls, both with receipts |
|---|---|
| 5c5849b, with its operators | 119 |
| Before the cure | 661 |
| Such a call ends as `busy` after two more copies | 0 and 289 |
| And no new call is sent meanwhile | 0 in four runs |

How a later call passed at the operators was [traced and mended afterwards](refusing-by-the-frame.md#what-failed). The TypeScript client has only the second part.

## The budget

Resends were paced at 5,000 a second for each client, and watches not at all. Each now earns 1,000 a second and a tenth of the receipts. In a scripted stall of 6 s with 40,000 calls open, at most 6,000 are sent again. The budget's gain was not measured apart from the window's.

The advice stays. It is what tells accounts of one client apart when the window has room.
