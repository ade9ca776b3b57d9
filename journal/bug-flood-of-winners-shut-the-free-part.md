# Eight addresses shut the free part, by sending only what won its lot

A model tester found it. A stranger at its own address, far under its share, got 8 of 100 calls ordered.

**Cause.** A lot is the same at every operator. The flood tried bundles at one, and sent the winners to all, so it won several times its share. Its class may run furthest ahead on the shared meter, which it so held beyond the other classes' limits.

**Fix.** The free part counts what each class, address and connection has won. One that draws lots wins nothing while it is a tenth past its share. It may also run only 1 s ahead, whatever its class. Without that, cancels of two seconds' worth each would shut out strangers for half of the time. A sender under its share is judged as before.

Lots that differ between operators would end the trick. But a call that is sent to all would then be taken by few.

**Cost.** 320 kB for each Book. A cancel of over one second's share, 48 kB among 21 by default, now needs a pass, as other bundles do.

**Tests.** `TestAFloodOfWinnersStarvesNoLightTrader` needs the limit of 1 s, and `TestAFloodOfWinnersLeavesAHeavyTraderItsShare` the counts.
