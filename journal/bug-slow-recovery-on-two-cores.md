# 21 operators on two cores did not recover

| | |
|---|---|
| Found by | A model tester of the record of clients' requests. |
| How it showed | After a fault they were not all ready for 56, 62 and over 75 s, and leaders were deposed every 5 to 10 s. |
| Cause | Starvation, and not a collapse that feeds itself. With no fault, that network and its load leave 1 to 3% of two cores idle. Busy loops that took a sixth of those cores for 40 s gave the same picture with no fault, and all 21 were ready at the first look after the loops ended. Each figure is one run. |
| Fix | None. On three cores they were ready 3 to 8 s after each of seven faults, four of them blackouts. On two it took 6 to 30 s. |
| Test | None: it takes a starved machine. |
| Cost | None. |
| Tried and failed | Nothing. |
