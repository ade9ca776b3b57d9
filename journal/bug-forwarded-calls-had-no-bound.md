# Forwarded calls had no bound

A model tester found three faces of it, on five healthy operators. These are its checks, before and after, one run each on four shared cores.

| Check | Before | After |
|---|---|---|
| `forwarded-calls-queue-with-no-limit`: 150,000 a second through one operator | 1,853,632 had no answer after 5 s, and 35% were never ordered | None, and the longest wait was 1.1 s |
| `forwarded-calls-overrun-memory`, with 512 MiB | 770 MiB | 359 MiB |
| `forwarded-overload-collapses-the-network`: three times the capacity, through all five | 7,481 ordered a second. A light trader lost 1,170 of 1,477. | 78,890. It lost none. |

On the final code all three held again. The overload gave 83,972 and 70,670 a second, and the light trader lost 2 and 1 of about 1,400.

## The causes

- **Admission could not see the queue.** The lane's window takes an entry for final once the watermark passes it. A forwarded call is ordered only when peers have relayed it, and they relay a fixed rate on one lane's word.
- **Each operator spent the whole budget,** on calls that no other one judges. Five admitted five budgets.
- **The limit on lonely IDs counted no bytes,** and a bundle is one ID.

## The fix

- `replica.forwards` follows each forwarded run until it is output or dead. Past two seconds of the peers' relay rate, by weight, the lane answers `busy`. That limit is local, since the median would overrule one operator's wish.
- `admit.forwarding` turns what is left of that bound into a second level, for connections that forward. So they get allowances, and steady accounts go first.
- Under a budget, a forwarded call counts as many times as the lane takes in all, relayed and own, over its own. That is capped at n, so a liar's junk cannot push an operator below an equal part.
- `outcomes.lonelyWeight` covers calls that reach one operator without saying so. They show a second later, as overdue.

No message or agreed rule changed, so 0.7.0 operators can share the network. Each of those still spends a whole budget.

## What was not enough

With the fixed bound and the shared budget alone, the overload gave 27,298 a second, and the light trader lost 652 calls. Five bounds were 6 s of those machines' work. The lag passed 2 s, where operators stop relaying lonely calls, and the sweep then took them one by one.

So once over 2,500 calls are half a second overdue, the level also keeps what the watermark has passed to half a second of the real relay rate. It goes by the age until then, since a bound by the last rate would refuse the start of a step.

Two designs were dropped on paper. Taking the relayed rate off the budget has a gain of n-1 round its loop, and makes the operators that forward nothing refuse their own clients. A flat n-th would leave the network idle when few operators forward.

## What it costs

- One operator now forwards 41,000 to 44,000 small calls a second in an overload. The sweeps had made that 68,000, with waits of up to 12 s.
- A Go client that forwards heeds one operator's allowance only while others shed too. Under the local limit alone it gets `busy`, and turns to another operator.
- The voter looks at each waiting forwarded run once a block.

The tests are `TestWhatOnlyOneLaneListsIsBoundedInBytes`, `TestForwardedCallsAreHeldToWhatPeersRelay` and `TestOperatorsThatForwardShareOneBudget`. The simulator charges too little for relays to show the collapse.

## What is left

Clients that reach only some operators, and do not say so, still count against no other operator's budget. Only the bound on lonely weight and the lag hold them.
