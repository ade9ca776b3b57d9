# Room for cancels

This settles the first row of "Left open" in [cancels lose their lot](bug-cancels-lose-their-lot.md).

## The problem

Anyone can mark a bundle urgent. So a flood through a follower used up the one allowance that the follower's makers needed, their cancels were refused, and no taker waited. An expected failure showed it at a door. With a real follower in front of stand-ins for operators, 8 of 8 cancels got `busy`.

## The rule

Only one thing tells a maker from a flood: it has something to cancel. So each ordered call earns its account two **places**, for a cancel and a replacement. An urgent bundle that would be refused for load spends places and is admitted.

- No flood can take another account's places.
- In an overload, urgent calls earn none. So a flood gains at most two calls for each that it got in the ordinary way, and no reprieve pays for the next.
- A copy gets no second reprieve, or anyone who saw a cancel could drain its account.

The same table serves at each point that refuses:

| Where | It learns from | Why |
|---|---|---|
| A desk's lots, a follower's ration, and the lane's bound on what is forwarded | The feed | The order may have gone another way. |
| A door's meter | The bundles that this stream has forwarded | A door refuses before it checks, and does not see the feed. A forgery can spend only its own stream's places. |

A follower also keeps its other urgent bundles within its allowance, however light their senders. The operators' loan of 256 calls is then left for cancels whose orders came by another way.

**Where no room can be kept, takers wait.** A door that has no time or credit cannot tell whose cancel it turns away, so it now tells its desk, which counts a break. A node that is shut is not ready, as before. If hoarded places ever overload the network, it shuts, and so holds takers.

| Other design (all only argued) | Why not |
|---|---|
| Any refused cancel holds takers | A stranger could hold them through every overload. |
| Any refused cancel of an account in the feed holds them | That costs the stranger one call. |
| Every ordered call earns, urgent or not | A flood could then live on its own reprieves for ever. |
| Send doors the feed's accounts | It needs a new message and a snapshot for each new link, and forgeries could spend the places. |
| Check every urgent bundle that is past its allowance | A flood would then cost a door its signatures. |

An earlier count of this kind, since removed, knew no orders from before the overload, from other doors or from followers. This one reads the feed at all times, and is spent only in place of a refusal.

## Tests

`TestAFloodOnItsConnectionCostsARestingOrderNoCancel` is no longer expected to fail. Its old form had no resting order, so no rule could have told its cancel from the flood. It now has 20 orders and 6,000 calls of flood where it had 300, and also bounds what the flood gets and checks that takers go on. `TestAnUrgentFloodThroughAFollowerCostsItsMakersNoCancel` has the real follower. Both fail without the places. No overload of real processes was run.

## Cost

Each ordered unit costs a node about 230 ns, on a busy machine with a cold table, and each forwarded bundle costs a door the same. Each table takes 4 MiB. A flood that mixes orders and urgent calls can get three times its share.

## What is left

- A maker that only replaces its quotes through a flooded follower spent its places, and earned none. It [now earns its cancels](bug-replaced-quote-had-no-room.md).
- An account with one order can be pushed out of the table once a million others have ordered since. A node that starts knows only the last 262,144 positions.
- Format 1 cancels, and calls of over 256 bytes, have no room.
- A cancel that is refused for its pass is not reprieved.
