# The cure, on one machine

Release 5c5849b collapsed under a surge, deaths or liars. Each cure was measured by itself as it was made. This entry measures them together, at 99d8330, and asks whether they cost any of the peak.
[The page of earlier figures](figures-of-earlier-commits.md#overload) has the method, the targets, and the new commit's refusals and waits. The two commits ran in turn, with the same seeds. Rates are in thousands of tx/s, one figure for each run.

## The peak

A ladder of 4 s steps, at 5ecc238: 30, 40, 46, 52, 58, 64 and 72 at five operators, and 25, 33, 39, 44, 49, 54 and 60 at nine. The peak is the last step with nothing refused. All twelve runs passed the checker.

| Operators | | 5c5849b | 5ecc238 |
|---|---|---|---|
| 5 | Peak | Under 30, 40, 46 | 46, 52, 52 |
| 5 | µs of CPU for each transaction, at 40 | 51.7, 21.9, 20.8 | 21.8, 21.8, 21.2 |
| 5 | p99 at 40, ms | ∞, 864, 741 | 682, 688, 594 |
| 5 | p99 at 30, ms | ∞, 539, 535 | 557, 670, 616 |
| 9 | Peak | 25, 39, 44 | 44, 44, 44 |
| 9 | µs of CPU for each transaction, at 33 | 38.1, 25.7, 24.2 | 25.4, 25.4, 25.2 |
| 9 | p99 at 33, ms | ∞, 752, 551 | 614, 569, 545 |

The peak did not fall, and the cost is level. The first step at five operators waited longer. The release ran first on each fresh machine, and that run was always its worst, so part of that may be the machine's.

## Trouble

"During" is the trouble's last 6 s. "After" begins 3 s after it, when 20.8 are offered at five operators and 17.6 at nine. From then on 99d8330 refused nothing in any run.

| Operators | Trouble, and the offer | During: 5c5849b | During: 99d8330 | After: 5c5849b |
|---|---|---|---|---|
| 5 | Surge, 104 | 7.3, 26.7, 19.4 | 44.1, 50.2, 53.1 | 10.1, all, all |
| 5 | No window, 104 | 8.8, 25.7, 19.9 | 37.4, 45.5, 46.7 | 10.2, all, all |
| 5 | No window, 260 | 3.3, 5.2, 6.2 | 37.7, 39.4, 37.0 | 2.3, 3.8, 3.2 |
| 5 | One dead, 52 | 12.4, 17.5, 15.2, 3.1, 16.1 | 46.7, 43.6, 42.7, 43.6, all | 14.4, 18.3, 16.2, 7.9, 17.3 |
| 5 | One liar, 20.8 | 14.0, all, all | All, all, all | 14.5, all, all |
| 9 | Surge, 88 | 5.6 | 43.9 | 16.0 |
| 9 | No window, 88 | 21.2, 23.2, 23.0 | 45.7, 46.6, 41.1 | All, all, all |
| 9 | No window, 220 | 4.7 | 39.1 | 5.2 |
| 9 | Two dead, 44 | 7.6 | All | 7.9 |
| 9 | Two liars, 17.6 | 9.8 | All | 11.7 |

The checker found no broken promise on either commit. At five times the peak it failed all four runs of the release, for 153,000 to 581,000 calls with no answer 3 s after the last was sent.
In the release's worst phase the generator was 291 ms late at p99, and in 99d8330's, 18 ms.

## What went wrong, and what is open

- **A mistake in the method.** The first three runs with one dead, on both commits, had `--drain 3s`. That also limits the wait for the operator that restarts as the run ends, and all six failed because it was not ready.
  They stay in the table. The other runs with deaths had the default of 30 s, and passed. The fourth and fifth have the seeds of the first and third.
- **The peak is rough.** The ladder ran on one machine and the table on two others of its kind. At five operators, 3 of the 14 runs that pass through 52 refused some calls there, before any trouble. Against 46, every share would be 13% higher.
- **A client's own order.** In 99d8330's surges, 1,807 to 55,986 transactions a run were placed ahead of an earlier one of their client, but never with receipts for both.
  With one dead, the four runs that refused calls had 303,000 to 361,000 with both receipts, and the fifth had none. The lab sends refused calls again, which may explain it.
  Two liars among nine gave 32,883 with both receipts and nothing refused, and one liar among five gave none. Neither case was traced.
  The release's report does not tell the two kinds apart. It had 84,000 to 256,000 with deaths, and 11,000 to 40,000 with liars.
