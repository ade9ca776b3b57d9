# The Go client sent a late node every open bundle again

We found it by counting the frames that a slow operator read, in [the simulator's study](a-bound-through-stalls.md#method). As the lag reached 2 s, it got 2,035 second copies in half a second, beside 509 new bundles. Reading them was about a fifth of its work.

A node that answers `behind` for a call that others have taken is sent all open calls again, once a Head says that it is ready. That keeps the order of format 1 calls. A slow operator answers `behind` for frames that it read too late, while its Heads still say ready. Each replay marked every open bundle as taken, so the next refusal began another.

A chain keeps its order without those copies, and the node gets the bundles from its peers. So a bundle now causes a replay only if f+1 nodes have refused it.

A trial that replayed for no taken bundle took the calls that waited over 5 s from 5,342 to 242, as a mean of five seeds with long fits. The version that landed gave 1,033. The test is `TestANodeThatIsLateIsNotSentEveryOpenBundleAgain`, in which the node had got 983 copies and the others 360.

Format 1 calls still cause such replays, and so does the Go client of 0.7.0.
