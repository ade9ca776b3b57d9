# A simulator that can collapse

The simulator charged nothing for work, so it passed every seed while real networks collapsed. Each operator now has one core, shared by workers that stand for its goroutines.

Timing the real code would see all its work, but a seed would no longer give one history. So costs are fixed, taken from profiles, and charged where work crosses an interface.
They miss what happens inside a package, such as the marks that 5c5849b kept for each refused ID. A core is made 40 times slower, so that a network carries about 2,600 transactions a second.

Traders with no window go from 1,200 a second to 5,000 for 8 s. Ordered a second, of what they sent in the last 6 s:

| Code | Runs |
|---|---|
| 5c5849b | 346, 556, 685, 883 |
| bcd8a43 | 1,041, 1,153, and eight from 1,228 to 1,393. All ten were back within 3 s. |

The test demands 1,200. Its two seeds pass, and **`-story-seed 5` does not.** Of the first 28 drawn seeds with a surge, seed 338 recovers too late.

Three mistakes in the model each made the cured code look worse. Both rows are with them corrected.

- The reader shared the core equally with every other worker. The real poller has a thread of its own.
- A relay cost 4 us. A profile shows under 1 when the body is there already.
- A stream that the door had paused did not count as behind, so its stale frames were all checked after the surge.
