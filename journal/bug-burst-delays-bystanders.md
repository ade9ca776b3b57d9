# A burst on slow links keeps others waiting

| | |
|---|---|
| Found by | A model, while it mended [the stranded lane](bug-n11-unfetchable-segment.md). |
| How it showed | With one of five dead and links of 20 Mbit/s, 65 MB through one operator made others wait up to 10 s. Promise 4 allows 5. |
| Cause | Admission does not know what the links carry. The door admits the burst before the feed slows, and what is ordered after it waits until the peers have its bodies. |
| Fix | **None.** |
| Test | `TestABurstOnSlowLinksKeepsNoBystanderWaiting`, expected to fail. It sends 10 MB through a door on links of 1.6 Mbit/s, and three quarters of a bystander's transactions wait over 5 s. On fast links none does. |
| Cost | None. |
| Tried and failed | Nothing was built. A door would have to limit the bytes of bodies that only it holds, by the rate at which its peers confirm them. |
