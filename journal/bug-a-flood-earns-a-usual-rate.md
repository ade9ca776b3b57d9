# One account's large payloads got a light trader refused

**Found by** outside tests, by a model. It is what [an earlier fix](bug-v2-floods.md) left.

**How it showed.** Five operators shared one core, and one account sent several times its limit. A trader of 50 calls a second lost up to 253 of 1,000. Side by side, 5e0f9c8c did about the same.

**Cause.** Traces showed two.

- The account's limit was admitted in calm moments, and so became its usual rate. When the lane's window filled, all usual rates shrank alike, to as little as 6%.
- Each door stops reading a stream that wastes bytes. So the flood came in lumps, and its measured rate swung between 100 and 300,000. The level is a share of that rate, so it opened fully before each lump.

**Fix.** An account that has been a quarter over its limit has no usual rate, and is held to 200 a second whenever work waits 100 ms longer than usual. That needs no estimate of its rate. It lasts until the account has kept within its limit for 6 s. Nobody else can bring it about, since repeats are not charged.

| Alternating runs | Calls lost | p99, in ms |
|---|---|---|
| 5e0f9c8c | 38; 0 | 1,134; 800 |
| With the fix | 0; 0 | 579; 403 |

On another machine three runs lost 1, 0 and 0, against 68, 0 and 0 without the fix. The flood was half as large again in the run that lost 68.

**Cost.** A maker that overshoots so far gets little in an overload. Accounts with reserved rates are exempt.

At first such an account got nothing. A model tester then saw it lose cancels in a stall of an idle network, seconds after its burst. Another then used up its light rate by replaying one of its bundles, so repeats have a ration of their own. Only a call that the door still remembers counts as one: counting all that might be repeats gave a flood both rations.

**Tests.** `TestReplaysCostAnAccountThatHasFloodedNoCancel`, `TestAnAccountThatHasFloodedCanStillCancelInAStall`, `TestAnAccountFarOverItsLimitCostsALightTraderNothingAfterItsFirstLump` and `TestOnlyAnAccountFarOverItsLimitGetsNothingWhileWorkQueues`.

**Left.** The first 5 MB still get in, and so does an account that keeps just within its limit. On a network that carries less, others then wait or are refused: `TestOneAccountsLargePayloadsHoldNobodyUpOnStarvedMachines`.
