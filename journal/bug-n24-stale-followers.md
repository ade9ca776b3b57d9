# Followers said `ready` and `not_found` for receipted transactions

| | |
|---|---|
| Found by | Two model testers: one that checked recorded histories, and one that tried odd clocks and set-ups. |
| How it showed | After a pause a follower denied receipts 4 s old. Each hop of a chain added over 2 s, and two followers that named each other stayed ready for ever. One whose clock was 15 s fast refused everything. On an idle feed no watch lapsed. |
| Cause | Any upstream's `ready` counted as proof of being current, the verdict was stored with no age, and the wall clock and the last page's time stood for the network's. |
| Fix | A Head is a claim with an age: the lag that it admits to, plus the time since it was made, on a stopwatch that counts sleep. It is dated by its probe, and by its node's earlier Heads, whichever is older. The follower is ready while it has all of a claim under 2.75 s old that f+1 operators, or one named upstream, make. Its own Heads carry that claim's time and the operators' clock, so the age adds up along a chain. |
| Test | `internal/follower/pace_test.go` and `judge_test.go` |
| Cost | It must have heard 2f+1 operators since its start. On an idle feed each hop adds up to half a second. In 20 s with five operators on one machine, the sixth follower of a chain stayed ready, at an age of up to 2.5 s. With a tick of 1 s the third was behind 3% of the time, and the sixth 66%. After a named upstream's clock is set back it is behind for about 13 s. |
| Rejected | Dating certificates of empty blocks: that needs a true clock at the follower. Polling `/v1/status`: too large for a thin line. |
| Left | Heads are unsigned, so a node named in `--via` can lie about being current. |
