# An ID with no body switched off retention everywhere

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | An operator died while a client sent to it alone, and came back on a new disk. With `retain` at 256 MiB the others passed 880 MB and went on growing. A liar's burst of such IDs was written again in every checkpoint, at up to 27 MB/s, long after it had been replaced. Its successor was `ready`, and refused clients. |
| Cause | A lonely ID holds the horizon, and with it the floor of retention. It was abandoned only after 3 to 6 million outputs, which is weeks on a quiet network. |
| Fix | In the ledger's fifth edition two minutes of agreed time count for as much. A block counts for at most a tick or 100 ms, so no outage uses that up. An operator whose lane has no room is not ready. |
| Test | `TestALonelyIDIsAbandonedInMinutesOnAQuietNetwork`, `TestOutagesDoNotUseUpALonelyIDsTime`, `TestAnOperatorWhoseLaneHasNoRoomIsNotReady` |
| Cost | A new edition, peer protocol 4 and data folder 4; each lane restarts once. What f or fewer operators hold is given up sooner if they stay away while the rest go on. The harm is bounded and not gone: `retain` can still be overrun by about four minutes of traffic, and a liar's burst is in the checkpoints for as long. |
| Tried and failed | A lane at first restarted for the edition only within 1 s of the clock. A second tester found that at a tick of 1 s it had not begun after four minutes. The bound now grows with the tick: `TestALaneOfAnEarlierReleaseRestartsThoughTheWatermarkTrailsBySomeTicks`. |
