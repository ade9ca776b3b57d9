# A transaction that was relayed while its door stalled lost its place, unrefused

| | |
|---|---|
| Found by | A model tester of the last fixes. |
| How it showed | With door links stalled for over 1 s at more than f operators, A was read by all five 130 ms before B was sent, was refused by none, and landed in a later batch: 233 of 769 races, and 83 of 372. With stalls of up to 700 ms it was none of 735. |
| Cause | The lane stops waiting for a silent door after 1 s, and then relays A from a peer, behind B. When the door's own copy comes it is listed already, so it is not turned away. |
| Fix | [The door's lease](door-lease.md). Its refusal makes the answer true, but does not give A its place; only waiting longer, or listing nothing while a door is silent, would do that. |
| Test | `TestWhatIsRelayedWhileItsDoorStallsKeepsItsPlaceOrIsRefused`, `TestADoorWithoutALeaseRefuses` |
| Cost | See the lease. |
| Tried and failed | See the lease. |
