# Bundles at full size

## The first question

Bundles are the default, and 21 real operators have never carried them under load. On 32 cores, `tidelab solo` has one real operator, and its stand-ins never stall, refuse or fetch.
It collapsed in the crowd's burst once that operator's doors ran late. It cannot show whether real operators, of which one is always late, do that to each other.

So: with bundles on merged sessions, do 21 operators hold 400,000 tx/s, five deaths and five liars, and which stage fills first above that?
It needs 21 operators of 8 cores. The 16 generators of [the last such runs](the-cure-at-full-size.md) are kept, since a bundle costs its generator more than format 1 did.
