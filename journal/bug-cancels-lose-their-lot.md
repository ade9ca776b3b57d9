# In an overload an order was served and its cancel refused

| | |
|---|---|
| Found by | A model reviewer, with a test of the door's lots. |
| How it showed | At a level of one half, 255 of 484 winning Streams had the cancel of an older order refused. After a cancel of the latest order, 240 had their next order refused. With a key that began like a reserved one, 407 of 500 bundles got in at a level of 0.2. |
| Cause | A door forgot a bundle as soon as one followed it, so a second follower drew a lot of its own. The desk favoured every bundle as a winner of the door's lot, even one that the door had spared by four bytes of a key. |
| Fix | The door keeps a served bundle's state, in the room that chains' last bundles leave. A second follower shares its lot. A chain that is sent again from a hole still draws anew. The desk favours no bundle that the door spared. |
| Test | The four in `internal/door/admit/lots_test.go`. |
| Cost | No more memory. A reserved account's calls beyond its rate lose that favour too. |
| Left open | A cancel draws its own lot once the table has forgotten its order, which doors do at different times, or if it comes on another connection. It also loses if the level has fallen below its order's lot. |
