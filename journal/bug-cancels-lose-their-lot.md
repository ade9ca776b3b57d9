# In an overload an order was served and its cancel refused

| | |
|---|---|
| Found by | A model reviewer, with a test of the door's lots. |
| How it showed | At a level of one half, 255 of 484 winning Streams had the cancel of an older order refused. After a cancel of the latest order, 240 had their next order refused. With a key that began like a reserved one, 407 of 500 bundles got in at a level of 0.2. |
| Cause | A door forgot a bundle as soon as one followed it, so a second follower drew a lot of its own. The desk favoured every bundle as a winner of the door's lot, even one that the door had spared by four bytes of a key. |
| Fix | The door keeps a served bundle's state, in the room that chains' last bundles leave. A second follower shares its lot. A chain that is sent again from a hole still draws anew. The door flags each bundle that it spared, and the desk does not favour those. A door of an earlier release flags none. |
| Test | The four in `internal/door/admit/lots_test.go`, and `TestTheDeskFavoursNoBundleThatTheDoorSpared`. |
| Cost | No more memory. A reserved account's calls beyond its rate lose that favour too. |

## The cancel of a resting order

That fix missed the commonest cancel. A client names an order only until it has its position, so the cancel of a resting order looks like the start of a chain, and drew its own lot.

Now each call that wins in an overload lets one such call of its account through, on the same connection, at whatever level then holds. Doors that read the same frames count alike. A call that passes so earns nothing, and what follows it goes by its chain's own lot.
`TestAServedOrderLetsOneCancelOfItsAccountThrough` shows it.

It costs a connection up to 2,304 bytes in an overload. An account that sends only single bundles gets up to twice its share. Each of those stands for its likes in the measure of the offer, so the level should fall to make room. The purse still pays for each, so a flood gains nothing in a deep overload.

| Other design | Why not |
|---|---|
| One count for each connection | Built. On a shared connection, other accounts' losing chains spent it on their first bundles, and were served in part. |
| Letting through a bundle whose predecessor the door does not know | Built. That predecessor may have been refused. A simulated surge then ordered 593 bundles where it had ordered 614, and failed its test. |
| A lot for each account and turn | A bundle may have many accounts, and a resting order outlasts its turn. |
| Counting orders from before the overload too | A whole crowd would pass as the overload began. |

## On another connection

The count was the connection's, so a trader who reconnected lost it. So did an account once 64 others had won on its connection, as behind a follower.

A door now keeps a second count for all its connections, with room for about 65,000 accounts in 2.3 MiB. A cancel needs either count, and spends both. The door's alone would not do: it counts before it checks a signature, so a rival could spend it with a forgery.
An account that uses two connections can so get two calls through for each that wins. That was not measured in a real overload.
The tests are `TestAServedOrderCanBeCancelledOnANewConnection` and `TestNoOtherConnectionSpendsATradersCancel`.

## Any cancel that a client marks

Counts cannot serve a cancel whose order this door did not see win: one from before the overload, or one that went through another door or a follower. And a new order spends them.

Clients now mark each `SendAfter` as urgent, in the last four bits of its expiry. A connection's share goes to its urgent bundles first, with no lot. They may run 16 calls ahead of that share, and in a deep overload the connection's other calls repay it.
So a flood that marks its calls gets no higher rate. It can owe 16 more calls for each connection, where it could already owe 16 and a bundle of 1,024. A cancel lives up to 15 ms longer.

A model tester found two faults in the first version. It rounded expiries down, which killed cancels that lived 10 ms. And up to 28 of 120 cancels were lost among connections' first 15, because each resend counted again. A copy of a bundle that has passed no longer counts as urgent, and in one more run all 128 were ordered. After those, only 39 of 224 were, against 147 unmarked ones: the first 16 had also spent the loan of the connection's other calls. With the two loans kept apart, one run ordered all 128 and then 144 of 224, against 48 of 112 and 169 of 224 unmarked.

| Other design | Why not |
|---|---|
| A flag in the frame | It needs a new wire format, and released followers and HTTP would drop it. |
| Passing urgent bundles for as long as credit lasts | Doors would pick different ones from a flood, and all that any admits is ordered. So refused ones count too, and a connection that sends too many is back to its lots. |
| A filter of the accounts in the feed | Two million accounts do not fit the desk's message, and every account of a crowd would pass. |

The tests are in `internal/door/cancel_test.go`. `TestOnlyACancelIsMarkedUrgent` has twins in the other clients.

## Left open

A cancel goes by the counts and its own lot, anew at each try, if:

- its connection sends more urgent calls than its share, as one that sends nothing else does after 16, or a flood through the same follower (`TestAFloodOnItsConnectionCostsARestingOrderNoCancel`, expected to fail);
- its bundle has over 16 calls;
- it has no mark: it is from an earlier client;
- it names an order that the door has refused or forgotten.

A format 1 cancel has only its lot. No design serves every cancel at once, since more orders can rest than the network orders in a second.
