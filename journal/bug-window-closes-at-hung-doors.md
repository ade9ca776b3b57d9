# A client held calls back while it left hung doors

**Found by** a model, when `TestClientsAndAFollowerLeaveAFailedDoorInOrder` failed in one run of twelve.

**How it showed.** All of a maker's doors were paused. Some of its calls ended as not sent, although the other doors were idle.

**Cause.** The window took the wait for a queue in the network. It closed after about 1.2 s, and leaving the doors takes about as long.

**Fix.** Go and TypeScript count as cut off while more than f operators are silent or down, and one of those has another door. They then keep 10,000 calls, as in any outage. That does not apply in an overload, where silence may be a real queue. Python has no window.

That alone still failed 3 of 20 runs on busy cores. When the doors were left one by one, the wait at the old ones counted again at once. The window now counts a wait only from when the client was last cut off.

**Tests.** `client/sender/window_test.go`, and its twin in `shedding.test.js`.

## What is left

The client's state was printed whenever its window held a call back. In 14 runs on two shared cores it held none. With two networks on one shared core it did in most runs. Each time the agreed time was 1.9 to 4.2 s late, and nearly always more than f operators had said `busy`. So the network had stalled, and the window did its job. Most of those runs also failed for the traders with no window.

In one run the client reached no door of three operators for 9 s. The likely cause, from reading: a starved door drops off its operator's list, clients forget it, and then their own door hangs. Keeping unlisted doors as a last resort was not built, since a door whose key was stolen could then win clients back.
