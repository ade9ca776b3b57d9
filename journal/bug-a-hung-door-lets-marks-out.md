# A hung door let old marks out

This mends [takers after a stall](takers-after-a-stall.md). A model tester paused the separate doors of five real operators, whose links took 150 ms. Makers sent their cancels at once, before the takers were final. After pauses of 1.5 and 4 s, takers won 48 of 936 races. Kills, splits and pauses of whole operators gave them none.

A hung door holds its lane's frontier for a second, and counts as lost only after 900 ms. Meanwhile the core executes the blocks that were under way, and queues a mark for each. Those marks went out once the lane stopped waiting, though the door had read no cancel. The simulator's stalls stop a door and its core together, so they could not show it.

A break now drops the marks that the frontier has yet to reach. The desk also counts its doors in each pass, after the merge, and not only every 50 ms. Otherwise the frontier could pass a door that had just died before the break showed.

Making marks wait for a lease's length instead would have cost every taker a second.

## A door that cannot hear

The tester then held only what the cores sent to their doors, for 5 s. The doors' leases lapsed, and they refused every cancel. The cores still heard them, counted them as open and went on marking, so takers won 54 of 156 races.

A door now says that its lease has lapsed, in an optional message before each batch. A core of 0.6.0 skips it, so the link keeps its version. A door of 0.6.0 sends none, and has this fault until it is upgraded.

The tests are `TestAMarkThatWaitedForAHungDoorIsDropped` and `TestADoorThatCannotHearItsCoreBreaksTheOpening`.
