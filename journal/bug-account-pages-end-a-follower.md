# Slow readers of one account's calls ended a follower

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | 1,500 callers each asked `/v1/calls` for a page of 303 KiB, and read it slowly. A follower with 512 MiB ran out of memory. |
| Cause | Each answer was held whole until its reader took it. Unlike the feed's pages, these took no place. |
| Fix | A page of over 4 KiB takes a place while it is sent. There are up to 1,024, by the follower's memory. A call that waits for news takes none. The same crowd now leaves the follower at 204 MiB. |
| Tried and failed | At first, pages of over 16 KiB shared the feed's 128 places. A second model tester ended the follower with 16,000 unread pages just under that size. And 800 slow readers cut each other off, so that none was served, and got the feed's readers refused. In one run each, the first crowd now leaves it at 290 MiB, and all 800 are served if it has the memory. |
| Test | `TestOnlyALongAnswerThatIsBeingSentTakesAPlace` |
| Cost | When all places are taken, a slow reader is cut off, or the request gets `limit`. A far larger crowd of slow readers that retry can so keep each other from any page, as at `/v1/feed`. |
