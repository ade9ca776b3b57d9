# A stranger with no pass made a holder's forwarded cancels expire

A model tester found it. Beside one address with no pass, 17,500 of a holder's 40,000 posted cancels were admitted, and expired.

**Cause.** There were two, and it took both.

- Frames used up the room for pushing bodies though nothing of them was listed, as with transactions that had just expired. Peers then had to fetch the holder's bundles.
- One declined bundle marked a lane as spam, and peers then fetched 200 calls a second from it. But an honest lane lists its own share of the free part, and a peer has less than that for relays.

**Fix.** The rations for bodies and stubs pay only for what the lane lists. A lane is marked only once it lists more than an honest one could: its share of the free part, and n times each pass's quota over all lanes, with 5 s ahead.

The tester's other cure was to let calls with a pass escape the limit on fetches. A peer does not know a run's accounts until it has fetched it.

**Cost.** A liar gets 5 s of one share of the free part before it is marked, and n times the quota of any pass that it holds. `workloads/spam.json` ran among five at 4,500 calls a second, twice before and twice after, alternately. No holder lost a call. Their p99 in the flood was 543 and 530 ms before, and 539 and 530 ms after. It was not run among 21.

**Tests.** `TestWhatIsNotListedLeavesTheRoomForForwardedBodies`, `TestALaneIsNotBlamedForWhatAnHonestOneCouldList` and `TestALaneIsExcusedOnlyWhatAnHonestOneCouldList`.
