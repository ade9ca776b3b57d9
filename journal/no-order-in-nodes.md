# Nodes keep no order for format 1

This replaces the nodes' part of [a cancel that passed its order](bug-r2-own-order-slips.md), [the order through a restart](own-order-through-a-restart.md) and [refusing by the frame](refusing-by-the-frame.md), and the four entries that patched it: [another account](bug-another-account-passes-a-waiting-call.md), [a closed stream](bug-late-frame-of-a-closed-stream.md), [at the expiry](bug-passed-at-its-expiry.md) and [a refusal never released](bug-refusal-never-released.md). [The clients' half](format-1-order-in-clients.md) has its own entry.

## The problem

With `ordered=1`, the desk held a stream's frames behind a refused one until a Release, a relay or an expiry. That was a second protocol for what bundles do with `after`.

- It lost calls. A held call was admitted in time and listed 1.7 s after its expiry, so more than f lanes had it and it was never ordered (seed 505000671).
- It did not keep the order. One liar broke it, and so did a split behind a follower.

## Options

| Option | Result |
|---|---|
| Keep the holds, with format 1 under the horizon | The seed still fails, since the call is still listed late. |
| Mend the hold at the expiry | [Tried before](bug-relayed-after-its-expiry.md#the-same-mistake-at-the-door), and worse. |
| Hold nothing, and let clients wait for an outcome | Chosen. The seed passes. |

## What went

f50c9a42 removed 1,682 lines of the nodes and added 73. It also removed 1,806 lines of tests and 44 of the simulator. b9a90d53 took Release and Held out of `protocol`.

The desk lost `inorder`, its queues, their pacing and its notes of relays. The replica lost its turns, and the time up to which it had relayed. Two counters went: `tidewater_gateway_queued_total` and `tidewater_gateway_outwaited_total`.

Two things looked like part of it, and stay:

- The Decline event. It answers a sifted repeat with its receipt, and watches a frame that others may have admitted.
- The relay's lines, with their tests and the witness's `stream-order`. A connection's calls still keep their order if no operator admits only the later.

## Release 0.6.0

| Peer | What it meets |
|---|---|
| A client or follower | The door ignores `ordered=1` and Release. A Release now costs its address as much as a probe of its size. |
| A door | The new desk skips its Release events and two flags. A frame that the door refused for its lease is refused twice. |
| A core | The new door never flags a stream as ordered, so that core holds nothing. |

The link keeps version 5. One run had three new operators, an old door on a new core and a new door on an old core. Two operators were paused for 5 s. The released Go client sent about 950 transactions and as many Stream calls on each of three routes: directly, through a released follower and through a new one. Every fiftieth transaction expired too far ahead, a refusal that the client releases. The released TypeScript client sent 866 of each. Every call ended, all of the last 3 s had receipts, and neither link dropped. The released Python client got its ten receipts.

## What it gains and costs

The surge with dear work was a known failure: 1,088 calls a second against the 1,200 demanded. It now passes on all 16 seeds. The ordinary test keeps the seed that failed, since the 16 take two minutes. I had not expected that gain.

A released client that sends without waiting pays. Eight of them, through five restarts of all operators on two cores, had 12,297 of 80,038 calls placed behind a later one of their account. Every such receipt was marked `OutOfOrder`, and none was lost. So those programs must upgrade before the operators do.

One outside check loses its trigger. It used a hold to make a lane list 20 MB at once, and still passes, but proves less.

## The count of decided frames

[Clients need to know](counting-reads.md) that an operator has their call. The frames are Tally (7091f47f) and Late (b9a90d53).

| What to count | Verdict |
|---|---|
| Frames that the door has read | The desk or the lane can refuse them later, and a door that is cut off goes on reading. |
| Frames that the lease covers | The lease travels ahead of the desk's refusals, and knows nothing of the lane's. |
| Frames that the lane has listed or refused | Chosen. |

Only frames that submit are counted. Otherwise a probe would have to pass through the desk to be counted itself.

A probe's Head does not wait for the count, because clients time nodes by it. So a call with a probe behind it costs a door a second write. That cost is not measured.

I missed three cases at first:

- A call that arrives after its expiry is refused only when the feed passes that. Late names it at once.
- A frame that fails its check makes no event, so a probe behind it got no Tally.
- What follows a forgery is dropped without a refusal, and must not be counted.

A bundle that waits for its predecessor is still counted, though the lane has not listed it.
