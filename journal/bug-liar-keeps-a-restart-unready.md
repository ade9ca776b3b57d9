# One liar kept every restarted operator unready for a minute

| | |
|---|---|
| Found by | A model tester, with a patched build as the liar, in 2 runs of 2. |
| How it showed | The liar asked for old reports as each peer connected, and again every 2.5 s. Four honest operators restarted, and were ready after 60 s. The promise is 30. |
| Cause | An operator that has put a peer off during its survey is not ready until that peer knows what it holds, or the peer could call the only copy lost. That lasted while any peer had any copy open, for up to a minute. |
| Fix | The wait is kept for each peer that was put off. It has 5 s to ask again and read the start of one copy. An asker now drops its verdict at the first proved block, and not at its first bundle. The time until that copy begins to leave comes on top, up to 22 s in all. The four were then ready in 6 s. |
| Test | `TestALiarThatAsksAndNeverReadsKeepsNobodyAwaitedForLong`. `TestAHolderIsAwaitedUntilASlowFirstCopyEnds` still passes unchanged. |
| Cost | If liars hold both slots for over 22 s, the holder is ready while its peer still counts those reports as lost. That peer's alert says so. |
