# A gateway that read from followers was behind for ever

A genesis file may name followers as its client URLs, and a gateway of 0.6.0 served on one. With signed clocks it refused every send, and every read of the latest block. It took each node for an operator, and asked only for that node's own clock. A follower signs none.

| Option | Verdict |
|---|---|
| A `--via` flag for gateways | A file that worked would still stop working. |
| Always let the nodes pass the nonce on | Every operator would gather all clocks for each check, and would need to reach the others' client URLs. |
| Ask again, with hops, if too few clocks came | Chosen, and the only one built. It also serves a reader that reaches only one operator. |

The second round has its own nonce and start, so the first one's wait does not age it. `TestAReaderWhoseNodesSignTooFewClocksHasThemPassTheNonceOn` covers it.
