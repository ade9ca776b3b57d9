# The bucket's scrub called sound objects damaged

| | |
|---|---|
| Found by | A model tester, who had a bucket answer reads with 503. The fix of [a lost object](bug-pruning-trusts-a-lost-object.md) brought it in, and no release has it. |
| How it showed | The log named sound objects as damaged, and the manual said to delete such objects. Some were the only copy. |
| Cause | Three failed reads in a row counted as a loss. |
| The same mistake elsewhere | By reading: a refill blamed an object when the node's own disk failed. A reader blamed one that its writer had replaced since the listing. A failed read of `seal` replaced the secret. |
| Fix | Only wrong bytes, or a listing without the name, convict an object. The scrub goes on past one that fails, and tries it again each time that it has read another whole. |
| An object that stays unreadable | A service that has lost an object's bytes may list it and fail each read, so waiting is not enough. After three such tries the node makes a spare copy, and counts nothing as false or lacking. |
| Weighed, and not built | Sorting errors by their status. Services differ in which they use for lost bytes. |
| Tests | `TestNoFailedReadIsTakenForDamage` and `TestAVolumeThatAloneStaysUnreadableGetsASpareCopy` fail without the fix. |
| Cost | A bucket that fails only some reads may get needless copies. |
