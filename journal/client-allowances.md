# Allowances in the clients

Each client now keeps one token bucket, at the rate that f+1 doors allow its connection. That replaces [the cutback](cutting-back.md), [the advice for each account](advice.md) and [the window](client-window.md), in Go, TypeScript and Python.

## The problem

Clients worked out for themselves what doors would admit. Each learnt a usual rate for every account, drew lots against a cutback, polled for advice, and kept a window that guessed at queues from its own waits. Those estimates drifted from the doors', in three languages. Resends were outside all of them.

## The design

- **One bucket for all accounts, Streams and both formats.** The debt is kept in weight and not in time, so a rise in the allowance pays it sooner.
- **Priority is by how far ahead a send may be.** New calls go while the debt is under 250 ms, copies under 500 ms, and cancels always. So there is no queue. All three are charged.
- **The debt is checked before the charge,** so a group of any size can go together.
- **The allowance is the (f+1)-th lowest,** worked out only when a frame or a connection changes it.
- **Advice and Cutback limit nothing.** With operators of 0.6.0 a client is slowed only by [its holes](cheap-holes.md), and format 1 by refusals.
- **One rule is left of the window.** Format 1 is held back once 10,000 calls have been open for over 2 s with no receipt. Otherwise an unordered sender would replay a whole outage.

The clients' tests play the same scenarios, which also pin the 3 s within which a cancel is sent again.

## What went wrong on the way

- **A follower was never limited.** It forwards through one operator, so only that one gives it an allowance, and f+1 never do. Refusals would have moved it from one operator to the next. It now takes that operator's word while f+1 advise, but for no less than they advise, which is a newcomer's share. So a lying operator can cost a forwarder its usual rate in a real overload, and nothing outside one.
- **A new allowance forgave any debt over 2 s.** Doors renew it four times a second, so large bundles passed their grant. A fall now at most doubles a debt's time.

## What it costs

- A client's Streams share its allowance in proportion to what they offer. A surging Stream used to lose first.
- A repeat of an open transaction is charged, where it was free. A follower's connections each have their own allowance, so a replayer spends only that.
- A client cannot tell a program's retry from a new call. Doors must therefore lift a limit gradually.

## The sender's own cost

`BenchmarkBundle` takes a bundle of two calls through a sender with 21 nodes, without the signing. Reading the clock once for each write took it from 12.8, 12.9 and 11.2 µs to 11.5, 12.0 and 10.6, alternately, on a shared core.

That cannot make the lab keep time at 1,000,000. In a profile of its generator with five operators and merged sessions, writes to sockets took 27%, sweeps 8%, packing and hashing 6%, signing 5%, and receipts 3%.
