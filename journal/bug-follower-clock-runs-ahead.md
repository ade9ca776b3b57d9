# A follower's clock ran ahead when its upstream woke (open)

| | |
|---|---|
| Found by | A model's independent check of the fixes. |
| How it showed | After its one upstream was paused for 6 s, a follower's Heads were up to 3 s ahead, and once 0.9 s while it was ready. No wrong answer was seen to follow. |
| Cause | A Head is dated no later than it was asked for, which is right for its age. That age is then added to the time at which it was made. |
| Fix | None yet. The clock should come from the upstreams' offsets, and the age serve readiness alone. |
| Test | `TestAProbeThatWaitedOutAPauseLeavesTheClockRight`, expected to fail. |
| Cost | None. |
| Tried and failed | Nothing. |
