# A follower's clock ran ahead when its upstream woke

| | |
|---|---|
| Found by | A model's independent check of the fixes. |
| How it showed | After its one upstream was paused for 6 s, a follower's Heads were up to 3 s ahead, and once 0.9 s while it was ready. A later model tester saw the next follower of a chain keep such a lead for 10 s, and refuse valid transactions as `expired`. |
| Cause | A Head is dated no later than it was asked for, which is right for its age. That age is then added to the time at which it was made. |
| Fix | A claim's time is its date on the stopwatch plus the upstream's offset, which is read when a Head comes and so is never ahead. |
| Test | `TestAProbeThatWaitedOutAPauseLeavesTheClockRight` |
| Cost | A follower's clock and final time trail its upstream's by the trip one way, where they led by the trip the other way. Not measured. |
| Tried and failed | That alone let the final time in its Heads fall by microseconds, which the independent check saw. It now keeps the latest: `TestItsFinalTimeNeverFalls`. |
