# A burst of large payloads stranded a lane

| | |
|---|---|
| Found by | A model tester of stress. |
| How it showed | After one operator admitted 65 MB, its peers never got its lane, and one death then halted the network. The rework had cured that on fast links. With one of five dead and links of 20 Mbit/s, receipts still stopped for 25 s, and had not recovered after 50 s. |
| Cause | Peers asked for all the bodies with a segment's references, and asked again while the answers were queued. Segments waited behind those on the same link, and were given up after 2 s. |
| Fix | The holder paces long answers by the asker's confirmations, sends references first and nothing twice at once. A segment waits for as long as its runs keep coming. Bodies go with segments only while the peers keep up, which also keeps a segment under the limit of a message at the longest tick. |
| Test | `TestABurstThatTheLinksNeedSecondsForHoldsUpNoLane`, `TestASegmentWaitsForAsLongAsItsRunsKeepComing`, `TestASegmentCarriesOnlySoManyBodies` |
| Cost | One more message for each long supply, and a second round trip for bodies that do not fit the window; not measured at full load. On those links the burst, 27 s of their time, is now through in 40 s, and bystanders wait up to 10 s meanwhile: admission does not know what the links carry. |
| Tried and failed | Nothing. Pacing by the length of the send queue was ruled out by reading, since it cannot see the buffers of the kernel and the path. |
