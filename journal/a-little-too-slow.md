# A machine that is a little too slow

**Problem.** In [the retail burst](the-retail-burst.md) six operators were 10 to 20% short of processors. Each then ordered almost nothing, on more cores than the healthy ones, until it joined from a checkpoint.

## What the traces showed

| Seen | Cause |
|---|---|
| Passes fell from 200 a second to between 1 and 6, in the second in which the operator began to trail. | A pass took all arrivals. A trailing operator refused 100,000 a second on the voter, one at a time. |
| The order stood idle beside seconds of final blocks. | A waiting segment took two passes, two to a lane at a time. Runs were asked for only within 0.3 s of the oldest. |
| The voter loaded every entry of every lane. | A triage lapsed once the lanes were 0.75 s behind the doors. |
| It asked for 61,000 runs a second, and checked 27,000. | It asked for what its door had read. Single wants did not wait for the doors at all. |
| Its door refused 30,000 to 220,000 calls a second, and prompt doors up to 13,000. | The meter took the door's backlog off each allowance. The others admitted those calls. |
| No operator ever fetched over 65,000 bundles a second. | A flood is asked of the nearest peer, whose link checked each signature. |

The five joins in the run with five dead were those five, coming back.

## Making it happen on one machine

Five real operators and their generators did not fit four cores, even at 0.3 of the rate. So `BenchmarkSlow` plays 206,000 bundles a second in 21 lanes to one real replica, in virtual time. Busy threads share the cores equally, as goroutines do.

At first each job cost 1.5 or 2.5 times what it had taken. That showed the cliff, with passes of 1.6 s, but one build ordered from 2 to 33% on this busy machine. So each job now has a fixed cost by what it did, taken from the profiles. The benchmark therefore shows structure, and is blind to cheaper code. It also takes answers in without their link.

## Choices

| Change | Commit | By itself |
|---|---|---|
| A stage takes a lane's whole line of waiting segments. | fa2ab910 | In four passes a lane stores 24 segments, from 6. |
| The window counts what is lacking, and not all that is listed. | fa2ab910 | 32 segments that each lack a seventh are asked for at once, from 16. |
| A far peer's wait counts from its segment's turn. | fa2ab910 | In a backlog it had been asked first for 43%. |
| Generations stay open while the ledger trails. | 9c36befd | With 3.5 cores and a door that sheds, loads fell from 1.5 a unit to 0.46, and the pace rose from 0.54 to 0.58. |
| Nothing is asked for that the doors have read, unless the operator leads. | fa2ab910, c8e3c786 | See below. |
| Long answers are checked side by side. | a2a1e79b | No figure of its own. |
| A door refuses nothing for its backlog while its operator trails. | 98420b31 | It moves the operator from the second row below towards the first. The simulator's `third` did not change. |

The pace is the share of each second that is ordered. The work needs 3.7 cores.

| Its door | 3.5 cores: ccc4b751 | Now | 4 cores: ccc4b751 | Now |
|---|---|---|---|---|
| Reads late | 0.74 | 0.83 | 1 | 1 |
| Sheds a seventh | 0.59 | 0.73 | 0.90 | 0.88 |
| Hears nothing | 0.67 | 0.79 | 0.75 | 0.73 |

On 21 machines, with only fa2ab910 and 9c36befd of these and with the voter's own gains, four operators were short. They kept 20 to 600 passes a second, and ordered a third to two thirds of each second. The burst was 98.8% ordered, against 88% for the old code on those machines. At 98420b31, with much other work, all was ordered. With five dead and a needed machine that had half of its time, 44% was.

In the simulator's `step-fits`, a needed machine is slow in fits. Of 17,000 bundles it had asked for 6,200 and checked 2,800 on its links, as means of five seeds. With single wants waiting for the doors, and for their sockets too, those were 2,700 and 1,200.

## What failed

| Tried | Result |
|---|---|
| Single wants wait for the doors' sockets too, as requests in bulk do. | When all doors are late, one surge of 16 carried 983 calls a second, where the worst had carried 1,421. So they wait only for what the doors have read. The figures above were not taken again. |
| The meter ignores the backlog always. | When all doors are late, sockets stayed 1.7 to 2.9 s deep, under the old governor and the window alike. The budget stays near what is read. |
| The backlog shrinks the allowance, and not the offer. | It spares a door only under a budget far above the offer, and with five dead the budget was not. |
| Doors never shed for lateness. | In the simulator's `third`, 48.6% was ordered against 47.9%, which is noise. |

## Wrong guesses

- **That a slow machine drowns in copies of segments.** In the simulator it read 1.00 to 1.05 entries for each that it stored, and on real machines it asked for under 50 segments a second. So the requests for segments are as they were.
- **That it spent its cores on trouble.** It did most of its usual work. Only the last step, on the voter, was starved.

## What stands in the way

- **The whole shortfall lands on the ledger.** Doors and links have many threads, and take what they need. So a machine that is 15% short orders about half of each second, and is 2 s behind after 4 s. To hold them back would make its lane late in place of its receipts.
- **A join need not help.** One operator landed 3 s behind, and ordered nothing until it joined again 5 s later. Its voter was full, and it fetched 40,000 bundles a second. The same happened at 98420b31, to a machine that had half of its time. It was not reproduced on one machine. One lead is that a joiner skips segments by time, and so skips some that it needs of other late lanes. In a later run, one that had just landed ordered 2 blocks a second with its stages mostly idle, and made 83 requests a second for segments.
- **A late door still refuses much when the budget falls,** probably since it judges old frames by the new allowance. When the budget fell from 720,000 to 200,000, one still refused 392,000 calls in a second, and prompt doors 73,000. How much of that came before it heard that it trailed is not known.
- **The replica cannot see its doors' sockets.** It fetches what lies there, and the door then checks that again. Any client can make its own socket late, so that must not delay a fetch.
- **In the simulator, a machine with one core and half the speed that it needs still makes passes of seconds.**
