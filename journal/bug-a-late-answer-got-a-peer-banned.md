# An answer to an operator's last process got an honest peer banned

**Found by** a model tester, by reading. A test then showed it.

**How it showed.** A restarted operator took an honest peer's answer for false, and asked that peer nothing for a minute.

**Cause.** Catch-up numbered its requests from 0 at each start. A peer that was still answering the last process could match a new request for other positions.

**Fix.** The numbers begin at the process's random nonce, which agreement already uses in the same way.

**Test.** `TestAnAnswerToTheLastProcessGetsNobodyBanned`.

**Cost.** None.
