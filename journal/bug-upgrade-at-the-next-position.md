# Copies disagreed when the new rules began at the next position

**Found by** a model tester, on five operators with the books of 0.7.0 and of today.

**How it showed.** A book of 0.7.0 stopped on an idle feed at position 4, and that was given as `-new-rules-from`. It had traded 99 lots. A replay with the same position cancelled them, and neither said anything.

A killed folder that was given a position which it had passed was refused, rightly. But it then refused every later position too, and 0.7.0 could no longer open it.

**Cause.** The new rules began with the takers that are due just before the position. On an idle feed, 0.7.0 had already released those. And a folder that may have told events kept its position, even one at which it could never catch up.

**Fix.** The new rules begin with the call at the position. A folder whose position was too early says so in the name of its file `running`, and then takes another. The log's length could not tell that, since streams run ahead of it.

**Cost.** None.

**Test.** `TestTheTakersThatAreDueBeforeThePositionKeepTheOldRules` and `TestAPositionThatWasTooEarlyCanBeReplaced`.
