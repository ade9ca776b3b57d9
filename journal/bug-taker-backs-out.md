# Any trader could back out of a taker that the example book held

**Found by** a model tester, on five honest operators (`taker-escapes-the-books-delay`, 60 of 60 rounds).

**How it showed.** While its buy was held, the trader offered inside the spread from a second key. That offer rested at once, and its own taker took it.

**Cause.** A held taker matched the best maker at its release, however late that had come.

**Fix.** A taker matches first the makers that came before it. **Cost:** it can pay more than an offer that came during its wait.

## What is open

The trader can rest its own offer first, and cancel it when it wants the maker behind it. The book cannot tell that from a decoy in front of a rival's taker. So when a taker's maker cancels, it has three choices:

| The taker | Then any trader can |
|---|---|
| Goes on to the next maker at once | Choose late whether its own taker trades. Each unused choice is a trade with itself, which fees would make costly. |
| Waits again | Overtake a rival with a decoy. If later takers wait too, it can stall them all, and never trades. |
| Is dropped | Kill every taker with a decoy, and never trades. |

1fc75288 built the second, with claims on makers. A second model tester then overtook a higher, earlier bid in 8 of 8 rounds, and made a buyer pay 150 while 101 rested. Plain cancels swapped takers too. So the book takes the first choice.

Holding every order that crosses a held taker fails too. One absurd taker then makes each new quote wait, and with it that quote's cancel.

## Why no rule of the book cures it

Take a feed in which k offers from k keys rest ahead of a maker's. A taker crosses them all, and each is cancelled at the last moment at which that still counts. Two stories give this same feed. In one, the taker's owner holds the offers and steers. In the other, a rival holds them and stalls the taker.

After each cancel, the book must give the next offer a full delay to withdraw, or never match it. Otherwise the first story beats that offer's cancel. But then the second story holds the taker for k delays, or kills it, at no cost. Refusing the cancels would refuse honest makers' too. Skipping a taker's own offers helps nothing, since keys are free. Only a price on self-trades or on cancels separates the stories, and the example has no money.

**Tests.** `TestNoLaterOrderKeepsAHeldTakerFromItsMaker` fails on both earlier designs. `TestATraderSteersItsTakerWithAnOfferThatRestedBeforeIt` is expected to fail.
