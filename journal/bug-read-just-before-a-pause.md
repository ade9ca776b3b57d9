# A call that was read just before a pause got no answer

**Found by** the outside check `handover`. It is a false alarm.

**How it showed.** In one run of three on busy cores, one call was neither ordered nor refused.

**Trace.** The call went to one operator alone, which read it in the last moment before a pause of 13 s. It expired meanwhile. The check killed that operator 0.9 s after it woke, while it was still looking for a checkpoint.

A run with 14 pauses and no kill left 95 such calls. In each case the connection closed within a second of the waking. By reading, that is `Stream.dropStale`, which ends a stream whose frames have piled up.

**Cause.** The promise holds "unless the connection ends first". The check excuses a close or a crash only within 2 s of the read, and counts the pause in those seconds.

**Fix.** None in the product. A copy of the check leaves the pause out of the 2 s. Both saved records then hold, and it judges 152,395 of 152,420 calls in one, and 681,103 of 681,592 in the other. The earlier alarm of `leaderless-halt` left no record, and was not traced.
