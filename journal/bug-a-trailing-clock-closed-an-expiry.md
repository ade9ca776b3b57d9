# An honest clock that trailed let a liar close an expiry early

| | |
|---|---|
| Found by | A model tester, who traced signed clocks that another had seen a second behind. |
| How it showed | A real follower among mock operators said `expired`, and then gave the receipt. One upstream held back a block, and one honest clock was 800 ms behind. |
| Cause | [The proof of the horizon](bug-follower-took-a-word-for-expired.md) allowed an honest clock to trail by 500 ms. But a clock is in step within a second, and after a start over slow links it can trail by that much. |
| Fix | The slack is the clock's own tolerance, and the time between its comparisons. |
| Test | `TestAnHonestClockThatTrailsClosesNoExpiryEarly` |
| Cost | `expired` comes 0.75 s later. |
