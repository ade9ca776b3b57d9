# Repeated answers kept slow links full long after a burst

| | |
|---|---|
| Found by | A model tester of records. |
| How it showed | On links of 2.4 Mbit/s with nobody dead, output still stopped for 10 s and more, 36 s after a burst of 8 s, in 4 runs of 4. A restart sometimes did the same. |
| Cause | An operator asks for the rest of a lane whenever an answer makes progress, and each request was answered in full. New segments queued behind the repeats, were late, and were asked for too. |
| Fix | The holder sends nothing twice at once. Each answer ends with a number, and a request states the last that was read. It needs no timer, and any later number makes up for a lost one. The tester's run now recovers 13 s after the burst, which is about what the links need to carry it. |
| Test | `TestSlowLinksRecoverOnceABurstHasPassed`, `TestASegmentIsServedAgainOnlyOnceItsAnswerHasBeenRead` |
| Cost | A new message between peers, and 8 bytes more in a request. A segment that the asker drops is served again a round trip later at worst. Not measured at full load. |
| Tried and failed | Nothing. A pause after progress also cured the run, but holds only for links that carry an answer within it. |
