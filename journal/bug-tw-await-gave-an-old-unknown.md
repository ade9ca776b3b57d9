# `tw_await` gave an old "unknown" once

| | |
|---|---|
| Found by | A model that read [the fix for polling](bug-polling-tw-await.md). |
| Cause | A search outlasts its call. If it gave up while nobody waited, the next call got that at once, however long it offered to wait, and though the nodes could answer by then. |
| Fix | Only a receipt or a proof is kept for a later call. Otherwise that call searches anew. If it times out, its error also says how the last search ended, so a program that polls still learns why. |
| Test | `TestAnUnknownThatNobodyWaitedForIsNotGivenLater` |
| Cost | None. |
