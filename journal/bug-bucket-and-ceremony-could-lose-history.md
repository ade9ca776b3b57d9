# Three ways to lose the only copy of old history

A model found all three by reading the journal and the manual. Each was then shown by a test.

| | `--check` never tried the bucket | Overlapping uploads replaced each other | `committee submit --force` gave up history |
|---|---|---|---|
| How it showed | It passed with a wrong key, or a bucket that does not exist. | An upload that arrived late replaced a volume that had been read back and pruned. It could come from a copy of the folder, from the last process, or from a request that had timed out. | Someone who forced a change past empty seats also passed the check of history, and was told nothing of it. |
| Cause | It only parsed the settings. | A name depended only on the folder and the history. | One flag overrode both refusals. |
| Fix | It writes one small object, lists it and reads it back. A start still does not wait for the bucket. | The last field of a name comes from a nonce, which is new after each start and each failed upload. The folder remembers the last 1,024, to know its own volumes. | `--force` overrides only the seats. |
| Test | `TestAProbeFailsAtAPlaceThatWouldLoseHistory`, and `TestAnOperatorFillsARealBucketAndAFollowerServesFromIt` against SeaweedFS | `TestAnUploadThatArrivesLateReplacesNoOnlyCopy` | `TestForceGivesUpNoHistory` |
| Cost | A bucket keeps one object of 74 bytes. | A volume that an earlier process stored, and that proves false, is uploaded twice. An upload whose answer was lost may be too. One listing for each upload is saved. | A script that forces out a dead operator, where the rest have pruned, must now name it in `--abandon`. |

## What was rejected

- **Conditional writes.** The library drops the condition when it joins the parts of an upload, and not every service that speaks S3 honours one.
- **A longer name.** 0.7.0 would not see such volumes, so an operator that went back would count its pruned history as lost. With the old form it takes them for another node's, and reads them.
- **Never writing to a name twice.** A false volume would then fire `TidewaterBucketFalse` after every restart. So the node first stores a copy under a new name, and then replaces the false one, on which nothing depends. `TestWhatThePlaceLosesBeforeItIsPrunedIsUploadedAgain` asked for the same names and at most four uploads. It now allows the two further copies, and also requires that the next scrub finds nothing false.
- **No way at all to give up a leaver's history.** A dead operator could then never be replaced, and a liar could keep its seat by claiming to hold more.

## What is left

The check of history [took one staying operator's word](bug-one-stayers-word-let-history-leave.md) that it has all.
