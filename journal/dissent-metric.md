# Measuring dissent in a running node

## The problem

An operator wants to see a lying peer without running an audit. The audit keeps every lane's stamp for every transaction in a map, which a node cannot afford.

| Option | Cost | Verdict |
|---|---|---|
| Run the audit's count on final blocks | n map lookups a transaction | Not built |
| Sample references, and search the segments for them | A scan of all lanes for each sample | Not built |
| Sample neighbours inside the order, where a transaction's stamps are one row | One comparison an output, and two rows for each of about 64 pairs a block at most | Chosen |

The first two rows are reasoning. I did not time the third either: the machine was at a load of 60 to 120, which would hide it.

A pair never spans two blocks. A far lane may not have listed the first transaction when it was output, and would seem to dissent once it listed the second.

## Which number to alert on

I ran the order's lane simulator for 1 s with 21 lanes on the world map, at 2,000 and at 150,000 single transactions a second, with 340 to 630 sampled pairs a run.
These are the ranges over lanes and both rates.

| Scenario | Dissent, honest | Dissent, liars | In a minority, honest | In a minority, liars |
|---|---|---|---|---|
| `healthy` | 30–54% | | 0–7% | |
| `skew` | 40–54% | | 1–6% | |
| `reverse5` | 25–39% | 51–67% | 1–5% | 27–45% |
| `scramble5` | 27–37% | 41–48% | 3–9% | 28–30% |
| `target5` | 31–37% | 32–41% | 1–7% | 3–20% |

Plain dissent is useless for an alert, since an honest far operator reaches 54%. Dissent that at most f share separates them. I first guessed a line at 40%, which
would have missed most of these liars; it is 20%. Liars that aim at a few victims are invisible at a high rate. Frames dilute everything, because neighbours in a frame
never differ: with 10 to a frame, honest dissent fell to 5–11%, and liars that keep frames whole would fall under the line too.

On five real operators at 2,000 a second, read through a real Prometheus, one that reversed each 50 ms showed 86% and the others 1% or less.
