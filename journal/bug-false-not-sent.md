# "Not sent" could be false, and a Send at the documented limit was split

A model reviewer found the first at 5e0f9c8c by reading, and a model tester the second.

## A twin had left

Two Streams with explicit nonces can make the very same bundle. If one copy was written and the client then closed, Go called the other "not sent", though its ID could be ordered. Each flight looked only at its own writes. TypeScript had the same mistake for a twin that was still being signed. Python was right.

In Go, the first write now marks every open twin, and a new twin inherits the mark. In TypeScript a later twin is not signed, and takes the first one's outcome. A first fix there looked only for twins that were already sent, and a model tester broke it with a signer that failed at once.

`TestABundleThatAnotherChainSentIsNotCalledUnsent` shows it, and so does the test of twins in `stream.test.js`.

## 88 bytes

The manual's limit left out the bundle's header, so Go split 64 calls of 3,986 bytes and the others refused them. Those calls did fit: the clients charged every call for an account of its own. All three now count each account once in a Send, and the manual gives the exact sum. Changing only the manual would have gone on splitting what fits.

`TestCallsThatFitInABundleAreNotSplit` shows it, with a like test in each other client. Go counts accounts only if the rough sum is over the limit, so usual Sends cost the same.
