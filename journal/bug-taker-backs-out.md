# Any trader could back out of a taker that the example book held

**Found by** a model tester, on five honest operators (`taker-escapes-the-books-delay`, 60 of 60 rounds).

**How it showed.** While its buy was held, the trader offered inside the spread from a second key. That offer rested at once, and its own taker took it.

**Cause.** A held taker matched whatever the book held at its release.

**Fix.** A taker claims its makers as its wait begins, after the claims of those before it. At its release it trades with those that still rest. What is left counts as a new order, and waits again if it would take from anybody else.

**What failed, on paper.**

- Holding any order that crosses a held taker. One absurd taker then makes every new quote wait, and with it that quote's cancel.
- Preferring the makers that rested on arrival. The trader rests its own offer first, and cancels it when it wants the maker behind it.

**Cost.** A taker whose maker cancels waits 200 ms more for the next one. At most 10,000 wait at once.

**Tests.** `examples/orderbook/takers_test.go`. Three cases of `TestATakerCannotChooseItsTradeWhileItIsHeld` fail without the fix.
