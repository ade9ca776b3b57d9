# The Go client tripled a slow operator's load as it caught up

We found it in the traces of `panic-five-dead`. In 4 s, one slow operator read 1.1 million frames where a prompt one read 0.5 million, and over 500,000 in one second. Each wave came just after it had answered `behind`. The copies used up the clients' allowances there, so it refused new calls too, and had to fetch those.

[An earlier fix](bug-a-late-node-got-every-bundle-again.md) let a bundle cause a replay only if f+1 nodes had refused it. But several doors are late at once, and one such bundle still had every open call sent again. In format 1 one refusal was enough.

A replay to a node that was behind now carries only what it refused, and of bundles only those that f+1 nodes refused. It gets the rest from its peers. That leans on promise 4, and on the chains and lines that keep an account's order. A copy of a call that a node has admitted never changed its stamp. A new connection still carries all that is open.

In `TestANodeThatWasBehindGetsAgainOnlyWhatOthersRefusedToo` the node had got 1,380 copies more than the others, for 30 bundles. `TestANodeThatIsLateIsNotSentEveryOpenTransactionAgain` was an expected failure. The fix is 06f5fe75, and has no known cost.
