# Slips in the rollup file started a wrong chain, and salted deployments could never work

**Found by** a model tester, on real processes.

## Slips

Code under `bytecode`, an address given twice, an empty balance, `from` beside `From`, and a second object were all read in silence. go-ethereum's account decoder takes any key, and Go's takes the last of two.

One walk over the file's tokens now checks every key and value, and names the line. The values still come from the decoder that 0.6.0 used, so no file changes its block 0.

A chain that ran on a slip must still open. A warning for every old folder would be too kind: a `rationFrom` added in a second object would then fork the executor. So the folder records the file's digest (b230f04a), and a slip passes only in a folder of 0.6.0, or in the text that it last ran on.

Of 23 ways to save the example again, 13 gave the same chain, and 10 were refused with their cause. The file and the genesis are now read by the code that `tidewater` uses, so a byte order mark and UTF-16 work.

## The CREATE2 factory

It is deployed by a transaction with no chain ID, which the chain ignored. The example's block 0 now has the factory, whose 69 bytes are a constant of EIP-7997.

That helps no running chain. Taking such transactions from edition 8 would make executors look up the edition for them too, and wait where its reports are pruned. So the file names a position, `keylessFrom`, and the folder refuses a value that would change its past. Only a creation with nonce 0 counts, so no transfer from another chain can be replayed. The same rule lets anyone deploy Multicall3, whose code is not ours to ship.

**Tests.** `evm/rollup/file_test.go` and `evm/run_test.go`.
