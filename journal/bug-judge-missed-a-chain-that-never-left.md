# The simulator's judge blamed a lane for a report that it had signed in time

| | |
|---|---|
| Found by | Fresh seeds: 330011468, at d120102a. |
| How it showed | "What an operator admits is listed by its expiry" broke for an operator whose links were cut for 5 s. |
| Cause | The lane had listed the call in time, in a chain that never left the machine. The others ordered it, so the lane's restart left it out. The lane then relayed it, late and to no effect. The judge knew only segments that were sent, so it took that for the first report. |
| Fix | The judge also sees what an honest lane signs. It excuses a late report only if the call was signed in time, and already has its position. |
| Test | That seed passes at that commit with the change. Later commits give it another story, so no test names it. `TestTheJudgeNoticesThatWhatWasAdmittedIsListedLate` is unchanged. |
