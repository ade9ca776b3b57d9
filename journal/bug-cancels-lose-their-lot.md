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
| A flag by which a client marks a cancel | It would keep new orders from spending the count. It needs a new wire format in three clients and the followers, and is the next to try. |

## On another connection

The count was the connection's, so a trader who reconnected lost it. So did an account once 64 others had won on its connection, as behind a follower.

A door now keeps a second count for all its connections, with room for about 65,000 accounts in 2.3 MiB. A cancel needs either count, and spends both. The door's alone would not do: it counts before it checks a signature, so a rival could spend it with a forgery.
An account that uses two connections can so get two calls through for each that wins. That was not measured in a real overload.
The tests are `TestAServedOrderCanBeCancelledOnANewConnection` and `TestNoOtherConnectionSpendsATradersCancel`.

## Left open

A cancel still draws its own lot, anew at each try, if:

- a new chain of its account has spent the count (`TestAServedOrderCanBeCancelledAfterAnotherOrder`, expected to fail);
- it comes to another door than its order did. A follower tries one operator after another, and a model tester saw 4 to 30% of such cancels end as never, before the second count;
- it names an order that the door has forgotten;
- its order came before the overload.

It also loses if its connection's purse is empty, or if it names an order whose lot the level has fallen below. No design serves every cancel at once, since more orders can rest than the network orders in a second.
