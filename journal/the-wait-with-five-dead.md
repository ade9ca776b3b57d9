# The wait with five dead

With five of 21 dead the p99 was 250 ms over the map's limit at 150,000 tx/s. This entry divides that. The one cut that needs no change of the rules lost, so the wait stands.

## Where it goes

One checked run of `five-dead` on 21 quiet Zen 4 machines, at ccc4b751. The stages are from `report.json`, and the legs are mean lags from `tidelab trace --match leg_lag`. All are in ms.

| | Limit | 150,000 | 400,000 |
|---|---|---|---|
| The wait, p50 and p99 | 520, 551 | 606, 805 | 696, 879 |
| From the send to the key | | 98, 127 | 101, 155 |
| From the key to the block's watermark | 10, 20 | 47, **203** | 46, **202** |
| From there to the receipt | | 453, 553 | 532, 662 |
| The own lane is signed | 10 | 16 | 20 |
| At the leader, n-f lanes are heard and not yet stored | 0 | 15 | 18 |
| From the proposal to the prepare, at most voters | 0 | 3 to 10 | 16 to 29 |
| The same at Sydney and São Paulo | 0 | 27, 43 | 66, 67 |

- **The largest part, about 180 ms at the p99, is the order's own wait.** It ends at `hold`, which is 200 ms. 2.5% of calls shared a batch, so cycles are common. A cycle waits for every live lane's report of its members, and all with later keys wait behind it.
- **We think that lost packets make those reports late.** One holds up a client's connection for a round trip, and the spread of a call's stamps had a p99 of 317 ms. Sydney and São Paulo have no near peer, so they relay it 100 ms later at best. We did not trace single cycles.
- **About 80 ms more in the burst is votes and the leader waiting for frames** that a segment names.

Only a shorter `hold`, or quicker relays, would cut the first. Both bear on tilt, so neither was tried.

## Leaving the newest segments lost (3e43085a)

The leader takes all that it holds. With five dead, the lanes near it are then about 110 ms past the watermark. Their last segments reach a far voter together with the proposal, so it has no time for its door, a client's detour or a fetch. A slow door counts twice: once in the watermark, and once in the vote.

The order needs few of those reports yet, since a ready call's key is under the watermark. So we had a leader take each lane only to a quarter of `hold` past the watermark, or to `hold` before its clock if that was later. The second limit kept blocks taking lanes while the watermark stood still.

It leaned on this: any cut that meets its debts is valid, and the promises hold for whichever a lying leader picks. A cycle that lacks a report waited for it as before.

    go test ./lab/sim -run TestStudyOfTheCrowdsWait -study -v

That plays 1,000 tx/s round the world, with detours and lost packets, and gives the p50 and p99 until a first operator has the position. Each cell is two seeds.

| Past the watermark | Healthy, detours to 20 ms | To 60 ms | Five dead, to 20 ms | To 60 ms |
|---|---|---|---|---|
| **All, as today** | 410, 439 | 443, 479 | 509, 568 | 536, 592 |
| 90 ms | 410, 439 | 443, 479 | 509, 568 | 536, 590 |
| 50 ms | 410, 438 | 440, 476 | 508, 564 | 530, 581 |
| 10 ms | 410, 439 | 440, 475 | 507, 560 | 529, 581 |

The gain there is 1 to 11 ms. The study has no late doors and few cycles, so it shows neither the burst's waits for frames nor the tail at `hold`. We chose 50 ms because a prompt call's last stamp is within about 60 ms of its key, and under load a cycle would wait for what a tighter cut left out.

**At full size no gain is shown.** Two runs of `panic-five-dead` at 150,000 tx/s, on different hosts, were before and after it. The median voter prepared 11 and then 8 ms after the proposal, and blocks were certified after 357 and 360. The wait from the key to the block went from 50 and 196 ms to 43 and 188. With none dead its p99 went from 56 to 68, in a run whose keys were 11 ms later too. The makers' burst with five dead was not played again.

**So it was removed.** It changed which reports the order sees in time, and its effect on tilt was not measured. The study stays, and now gives the first row.

## Not built

| Option | Why not |
|---|---|
| The leader proposes lanes that it has heard and not yet stored | It would save 15 ms. A liar's segment that names nothing real would then cost the leader its seat. |
