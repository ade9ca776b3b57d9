# A converted book shut out new desks

**Found by** a model tester (`converted-book-shuts-out-new-desks`).

**How it showed.** A wallet had used 130 default nonces under 0.6.0. A key that it granted after the conversion counted from 1, and had 20 of 20 orders rejected.

**Cause.** The wallet's frozen window applied to all its keys, for good.

**Fix.** A table notes the keys that such a wallet grants later, and the window does not apply to them.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). A key that was granted under 0.7.0 stays under the window, so its owner must grant a fresh one. The table holds `Keys` keys.

**Test.** `TestAKeyThatIsGrantedAfterAConversionSharesNoNonces`.
