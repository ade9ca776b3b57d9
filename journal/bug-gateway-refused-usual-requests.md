# The gateway refused viem's batches, and a call from null

A model tester compared the gateway with go-ethereum. viem puts up to 1,000 calls in a batch, and the gateway took 100, so all of a longer one failed. A call whose `from` is `null` was malformed, since that field alone was not optional.

A batch may now have 1,000 calls, and `from` is optional. The limits in bytes on a request and its answer are unchanged, so a caller can hold no more memory than before. One request can hold its turn ten times as long.

The tests are `TestABatchMayBeAsLongAsViemMakesIt` and `TestACallMayGiveNullForWhatItLeavesOut`. The test of a batch past the limit now takes its length from the limit.
