# Slow readers of one account's calls ended a follower

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | 1,500 callers each asked `/v1/calls` for a page of 303 KiB, and read it slowly. A follower with 512 MiB ran out of memory. |
| Cause | Each answer was held whole until its reader took it. Unlike the feed's pages, these took no place. |
| Fix | A page of over 16 KiB takes one of the feed's 128 places while it is sent. A call that waits for news takes none. The same crowd now leaves the follower at 196 MiB. |
| Test | `TestOnlyALongAnswerThatIsBeingSentTakesAPlace` |
| Cost | When all places are taken, a slow reader is cut off, or the request gets `limit`. |
