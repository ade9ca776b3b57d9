# A copy of a folder wrote over its original's volumes

| | |
|---|---|
| Found by | A model tester, by reading. It was then shown in a test, and not on real processes. |
| How it showed | Two followers, made from one folder, shared a bucket. One replaced a volume that the other had read back and pruned. The new one had the same history in other bytes, so the other mixed it with cached parts, called it false and counted 120 positions as lacking. Nothing was lost, since a writer keeps its own copy until it has read its upload back. |
| Cause | Copies share a seal, and so the names of their volumes. An upload went by a listing up to a minute old. |
| Fix | Each upload first asks the bucket for its name. A volume there that reads back under the seal is kept. |
| Test | `TestACloneWritesOverNothingThatItsOriginalHasPruned` fails without the fix. |
| Cost | One small listing for each upload. A damaged volume is read once more before it is replaced. |
| Left | If two uploads of one name overlap, the later still replaces the earlier. |
