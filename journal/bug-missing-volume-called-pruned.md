# A missing volume was called pruned

**Found by** a model tester, on real processes. It removed the volume of an operator's second outage, in a folder smaller than `retain`.
29 of 202 receipted calls became `pruned`, though peers had them. The operator was `ready`, and logged nothing.

**Cause.** Nothing recorded what the volumes held. A start guessed from the files that were left, and saw a loss only just above another volume.
Any other hole outside the window passed for one that backfill had left out. A follower had no record of its reports at all.
Retention also deleted a volume with a damaged summary first, whatever the bucket had, and the next start then forgot the damage.

**Fix.** The file `inventory` lists the ranges that the folder has durably held, less what is below the floor. A start makes damage of all that the files lack of it:
it logs an error, counts a damaged stretch, is not ready, and fetches the range. A spoilt volume stays until it is mended.
A follower is not ready while it fetches damaged reports, and seals them at once.

Two other places for the record were weighed, and not built. The catalog is in the log, so it goes with the newest file, and a new version of it would stop a return to the last release.
A list of file names would still need each file's ranges. The last release ignores the new file, and records its deletions in the floor, which a start subtracts.

A folder from the last release has no inventory at its first start. A hole above anything that it holds is then damage, unless a catalog explains it.
If its very oldest volume vanished before that start, nothing can tell that from a backfill that had enough.

**Tests.** `TestAnyFileThatVanishesIsDamageUntilItIsFetchedAgain` removes each file in turn, and restarts twice. The others are beside it in `internal/store/archive/inventory_test.go`.

**Cost.** One small file is replaced, with two syncs, for each sealed table or volume and each round of deletions.
