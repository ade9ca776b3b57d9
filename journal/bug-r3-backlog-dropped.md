# Clients dropped what they had accepted in an outage

- **Found by** the author of the rework, who documented it, and a model tester of the Go client, who found the release's form of it (N26).
- **How it showed.** A sender of 15,000 transactions a second lost its line for 4 s. 30,200 of 90,000 calls ended `behind`, unsent, with most of their lives left. The release accepted them all, and let 13,000 expire behind its fixed pace of 5,000 a second.
- **Cause.** To [spare returning operators](backlog-after-an-outage.md), clients kept only 2 s of calls. Three more ways to expire unsent were left: a backlog for a relay still went at the fixed pace, what had already expired took its share of a replay's time, and a call with a short life waited behind a paced backlog.
- **Fix.** Both clients, and the lab's crowd, keep every call. What has expired is only watched, and takes no time. The pace gives way as far as the last call that it would let expire. A backlog for a relay is not held to the pace of retries.
- **Tests.** `TestAllThatAnOutageHeldIsSent`, `TestThePaceOfAReplayLetsNothingExpire`, `TestABacklogForARelayIsNotHeldToThePaceOfRetries`, the crowd's `TestAnOutageKeepsEveryFlight`, and in `order.test.js` "all that an outage held is sent" and "a replay only asks for what has expired".
- **Cost.** In the run above all 90,000 got receipts, the slowest 2.1 s after the line was back, where it was 1.2 s. After a long blackout a crowd now brings up to a lifetime of calls, at twice their speed, and new calls wait behind them. Without the bound an earlier run was not calm in 11 s, though it lacked the pace too. That was not measured again.
