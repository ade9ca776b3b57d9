# Full size, after the fixes to joins, cancels and forwarded calls

**The question:** do these fixes cost the burst anything beside 0.7.0, when all are healthy, when five die in it, and when half of it is retail? One machine cannot answer that, since 21 operators need 168 cores.

21 operators and 12 generators had 8 virtual EPYC cores each, with the lab's links and `--sessions 2`. Each run had a fresh network, and the builds alternated. No machine was chosen or replaced. The step from 150,000 to 400,000 lasts 14 s. "Stolen" is the share of time that hosts took from the median operator and from the worst, over the whole run.

Set A had no AVX-512, and played 6a654cc3, which lacks the later fixes to admission, passes and the join. Set B had AVX-512, and played the product code of b8c1a9b0.

| Case | Set | 0.7.0: ordered, p99, stolen | With the fixes |
|---|---|---|---|
| Healthy, `step-short.json` | A | All, 899 ms; 4, 14% | All, 872 ms; 6, 27% |
| | B | 99.5%, 2,540 ms; 15, 39% | All, 1,245 ms; 10, 30% |
| Five die in it, `step-five-die.json` | A | All, 1,143 ms; 5, 13% | All, 1,139 ms; 3, 12% |
| | B | 77%; 13, 39% | **60%**; 10, 36% |
| | B, no verdict | 85%; 9, 26% | All, 1,352 ms; 8, 35% |
| | B, no verdict | 62%; 16, 28% | All, 1,583 ms at the median generator; 12, 39% |
| Half from retail, `retail.json` | A | 57%; 3, 32% | **47%**; 4, 22% |
| | B | 70%; 7, 34% | 81%; 7, 31% |

The checker found every promise kept in the twelve runs that have a verdict. Runs of one build differ by more than the builds do, so **no gain or loss is shown.** Operators still join with nobody faulty: 2 and 4 times in the healthy step, against 0 and 2 under 0.7.0, and 7 and 12 times with retail, against 8 and 10.

## The four runs with no verdict

They were added after the 60%, and scheduled 88 s apart, which was a mistake. Each run's operators were killed for the next while the checker still read them. It then read the next network, which has the same keys and addresses, and reported broken promises 1, 2, 3, 6 and 7 for the runs of the new build. Its log shows refused connections, and then operators whose last block is 2 or 4. Those verdicts say nothing, and were not repeated.

The figures are the generators' own, and were complete before the kill. In those two runs of 0.7.0, the generator that also checks was missing, and the checker was reading from the operators. Leave 100 s between runs.
