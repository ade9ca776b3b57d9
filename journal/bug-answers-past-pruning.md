# Six wrong answers or waits, mostly at followers

Two model testers found these on real processes. The last was a lead from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An idle Go client's `Await` took four minutes to end, not 10 s. | A node that cannot tell ends its watch, and so its heartbeats. The client took that for a stall. | It then asks for Heads each second. The other clients already did. | `TestAnIdleClientGivesUpOnAnIDThatNoNodeCanDecide` |
| The support page said that a long dead ID "may still be ordered". | The follower turned the operators' `pruned` into `timeout`, and the page ignored the expiry. | It passes `pruned` on for an ID over 120 s old. The page says that it has no proof. | `TestPrunedIsPassedOnOnlyForAnOldID`, and one in Chromium |
| An account's feed said `pruned` of held calls before a gap, and the page could not list past it. | Only a backward search stopped at a hole. | Both do, and the page passes over gaps. | `TestCallsBeforeAGapAreGiven`, and the same in Chromium |
| A follower's `/v1/status` gave no advice in an overload. | It read only its own level. | It gives its upstreams'. | `TestAFollowerPassesOnAdviceAndItsEnd` |
| Half the audits of a healthy follower failed at their last block. | Its reports trail its feed by up to 7 s. | An audit asks again in its first 14 s. | `TestAnAuditWaitsAWhileForAFollowersReports` |
| One operator's unusable URL stopped every fetch that mends a bucket. | A client refuses a list of relays with one. | It is left out. | `TestAnUnusableURLDoesNotShutOutTheOtherNodes` |

**Left.** Followers that name each other pass on no advice, since all of a client's relays must agree. If one sufficed, the two would keep each other's advice alive for ever.
