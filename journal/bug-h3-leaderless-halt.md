# After a long outage the network waited for a leader that was away

| | |
|---|---|
| Found by | An outside check of release 87afc58, `leaderless-halt`. |
| How it showed | After an outage that filled the lanes, ordering did not resume while the leader was down, though only f were. |
| Cause | A full lane signs no segment, so its author seemed silent. With no quorum heard, nobody blames a leader. |
| Fix | A lane that is full or rests sends pulses, and empty segments come ever more slowly in an outage. See [outages and stand-ins](outages-and-stand-ins.md). |
| Test | `TestALeaderThatIsAwayIsBlamedThoughALaneIsFull`, `TestAnOutageOfHoursEndsAsQuicklyAsAShortOne` |
| Cost | One small message a tick during an outage. |
