# A counter that had been pushed out could be spent twice

**Found by** a model tester, by reading.

**How it showed.** Only in a test. A key spent a counter and then 128 default nonces, while the venue had no place for a second window. Once `Keys` had risen, the counter was taken again. The same held for a window that came with `Import`.

**Cause.** [A window of only default nonces](bug-old-or-mixed-nonces-drop-orders.md) counted as never having had a counter, unless its key came under the rules of 0.7.0.

**Fix.** The keys from before an `Import`, or before a rise of a `Keys` that was reached, count as such old keys too.

**Cost.** Those keys cannot begin to count once their window is full of default nonces, as under 0.7.0.

**Test.** `TestACounterThatHadNoWindowOfItsOwnStaysSpent`.
