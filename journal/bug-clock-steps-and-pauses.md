# Clients signed wrong expiries after a step of the clock, a pause or an outage

Two model testers found these at 5e0f9c8c.

## How it showed

- A busy Go maker's wall clock was set forward by 50 s. Its Stream had no receipt for 25 s, and calls with 2 s to live were then ordered. A fast clock did the same if the client started in an outage.
- A maker that was paused for 6 s between rounds lost 19 to 72% of its calls, in all three clients. They had expired before they were signed.

## Causes

- Go and TypeScript kept the operators' time as an offset from the wall clock. Go's gathering timer signed without looking for a jump, and the chain passed the far expiry on to every later bundle.
- Go compared its clock only with ready nodes, so an outage turned the guard off. TypeScript and Python fell back to the bare wall clock in an outage.
- Heads that seemed old were believed after 2 s. A second pause counted as those 2 s.

## The fix

All three clients keep each clock as a lead over the monotonic clock, so no path can pick up a step. They keep the last measured lead through an outage. Until there is one, any connected node's clock guards a Stream. A chain inherits an expiry only from a predecessor that is still open.

A Head can be late but never early. So a reading falls by at most 1% of the time since the last Head. A fall of over 1 s opens a doubt, which ends only after the program has run for 2 s with no break over 0.5 s. The client then asks once more, and believes the answer.

After a jump, relays or a few operators choose between the machine's two clocks, and cannot supply a third.

## What the first fix missed

A third model tester paused clients while they connected, and all three then lost 12 of 12 calls. The first Head was believed whatever its age, and an idle client never asked again. Python did the same after its machine was frozen with its stopwatch.

Clients now ask again after a greeting that took over 0.5 s. They also ask when a receipt or a statement of never shows that their clock is slow, whatever the cause. Python looks for jumps of the wall clock too. After a jump, Go and TypeScript wait for new dials.

## A slow line, and a cancel after a freeze

The same tester slowed a line to 2.8 s. Every Head was late, so clients believed that the clocks had gone back. Once the line was quick again an idle client never asked, and its next call was born expired.

A reading now remembers its peak. While it is over 0.5 s below that, the client asks again after each 2 s of silence. An answer within 0.5 s ends this, since after a silence no earlier Head is likely to be on its way. So a true step back costs one more probe, and a slow line is forgotten 2 s after it mends.

In Python a cancel, a full bundle and `flush` signed at once after a freeze. Every bundle now waits for the operators' time, unless the caller asks for its IDs. At first a waiting bundle had no age, so its Stream called it overdue. Another model tester found that.

## What was rejected

The tester proposed believing a promptly answered probe. An answer cannot be told from an old Head that is read just after the probe leaves. A new connection would give a Head of known age, but a paused client would then drop all its connections at once.

## Cost and limits

After a jump that no node has yet confirmed, a Stream says "not sent". Format 1's `Sign` works without connections, so it then trusts the wall clock, as before. A call can still expire unordered in the 2 s after a very slow line mends, or if the line was that slow from the first Head on.

A bundle's life allows for a round trip of at most 1 s, so it also expires on a line whose round trip is over 3 s. Adding the lateness of the Heads would cure that, but a true step back looks the same, and calls would then outlive their `Lifetime`. Python's `ids()` cannot wait for the operators. Going by the wall clock would have the same fault when that is set forward. Neither was built.

## Tests

`client/sender/clock_test.go`, `sdk/typescript/test/clock.test.js` and `sdk/python/tests/test_clock.py` play the same stories.
