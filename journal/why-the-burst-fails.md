# Why the burst fails

## Questions for many machines

One machine gives each of 21 operators one core, and left three questions.

1. Why do operators first fall behind in a healthy burst, on machines with idle cores? One core is never idle.
2. What keeps the rate down long after a blackout? On one machine it came back within 10 s in every run.
3. Why does a new network refuse a light load? On one machine, 21 operators never did.

The smallest cluster that can answer them is 21 operators of 8 cores, and 12 generators. The same one plays the step on the new core.
