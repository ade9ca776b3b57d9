# A format 1 call ended as refused, and was then ordered

Model testers found it: up to 1,700 calls in a run with restarts, and some with no fault. They were ordered behind later calls, and no receipt had a mark. A model reviewer proposed the fix.

## Cause

Go and TypeScript ended a call on unsigned refusals. But any operator that has the bytes can list them until the expiry. Python sends no format 1.

## The fix

Refusals now end only the sending, and the Release still goes out. The caller waits in a sequel, for a receipt or a proof of never. The sequel keeps the call's turn, so a late receipt is marked `OutOfOrder` and `ReachedTooFew`. A `NeverError` carries the operators' reason. With neither answer 10 s after the expiry, the call ends as unknown.

A call still ends at once if nothing was written, or if its expiry is beyond the network's cap. `Await` likewise no longer waits in silence for an ID that expires centuries ahead.

## Why a sequel is not in the queue

The first draft put it there. But the oldest flight is resent and chased free of the budgets, and new flights make a client count as busy. A refused call would have held the first privilege for 12 s.

## Costs

- A refused call stays open for its life and about 2 s more, and counts against `MaxPending` meanwhile. The default life stays 10 s, because calls are kept through outages for that long.
- Each refused call costs statements from 2f+1 operators after its expiry. Before that it costs them nothing.

`EndOnRefusal` keeps the quick answer for those that pass refusals on or send the same bytes again: followers, the rollup's gateway, the load generator, and `tidewater submit`, which already waited for the true outcome by itself.

## What has no fix

A call can still be ordered after a later one. Format 1 signs no predecessor, so operators cannot tell a liar's late listing from a client's late call. Streams rule it out.

## Undone once

The first fix, a492b5d4, was undone. With it, a restart of all operators under load showed 24 to 1,356 calls behind a later one of their account, in seven runs of seven. But those swaps were old. Without the fix they had ended as refused, and the check counted only calls with receipts. The fix came back with [a cure for them](bug-released-while-an-operator-had-it.md).

That first sequel also kept its whole frame in memory, outside the limit of 1 GiB. It now keeps only IDs.

In those runs 700 to 9,000 calls ended as unknown. I blamed the five outages in a row, but a model tester found a hole. Go never sought the proof for a call that a later one had overtaken, unless f+1 operators had refused it. Such a call now gets its sequel at its expiry.
The tester also saw TypeScript reject calls that it had never written as `behind`, without `notSent`. It now sets that.

## In an overload

Five operators had a core each, on a host so busy that equal runs differ by a factor of two. These are the collapse workloads in format 1, at 0.4 of their rates, with the load generator changed to wait for true outcomes. Each figure is one run's receipts, in thousands.

| Workload | Before | After |
|---|---|---|
| Surge | 413; 340 | 314; 338 |
| One dies | 570 | 330 |
| Liars | 566 | 533 |

Every promise held, and every call that was sent got a receipt or a proof. No run with the fix did better than its pair, so a cost is likely. It was not measured on a quiet machine.

## Tests

`client/sender/sequel_test.go` and `sdk/typescript/test/sequel.test.js`.

An outside checker tests itself by changing its first outcome of never to unknown, and assumes that this is a Stream's. It can now be a format 1 call's, so a copy of that checker picks a Stream's.
