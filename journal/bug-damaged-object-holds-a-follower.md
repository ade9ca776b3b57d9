# One damaged object kept a rebuilt follower from ever serving

| | |
|---|---|
| Found by | A model tester, on real processes. |
| How it showed | A follower lost its disk, and read the feed back from its bucket. It stayed for good at an object that was cut short, though it passed one that was deleted. |
| Cause | It tried the bucket again without end, unless the answer was `pruned`. A bucket that was down held it too. |
| Fix | If the bucket gives nothing, for whatever reason, the follower goes on from the present. What lies between is an ordinary hole, which the bucket and the upstream nodes fill as far as they can. |
| Test | `TestItGoesOnPastADamagedVolumeOfItsBucket` |
| Cost | A passing failure of the bucket logs a gap, which is then filled. |
