# A quote that replaced another had no room for its cancel

| | |
|---|---|
| Found by | What [room for cancels](room-for-cancels.md) left open. |
| Cause | In an overload urgent bundles earned no places, so that no flood could live on its reprieves. But a replacement is urgent, and leaves a quote. |
| Fix | Such a bundle earns one place for each two calls of an account. So each quote that it places can be cancelled. That is half of what it may have spent, so reprieves still run out. |
| Test | `TestAMakerThatOnlyReplacesItsQuoteKeepsItsRoom` and `TestOnlyWhatMayRestEarnsPlaces` |
| Cost | A flood that mixes orders and urgent bundles can get five times its share, where it got three. |

A maker that replaces its quotes for ever looks just like a flood that does, so a further *replacement* can still be refused, with its cancel. The cancel alone then gets in. To earn all places back (only argued) would let a million free accounts send millions of calls a second through any overload.
