# Figures of release 0.5.0

[The manual](../docs/performance.md) has today's figures, and defines a wait. These stood there until the burst was [played again](why-the-burst-fails.md).

Each is one run of 5e0f9c8c, under edition 6, and the checker found every promise kept except where this page says otherwise. The machines were virtual, on shared AMD EPYC hosts. All clients at a site shared their routes.

## Twenty-one operators

The operators are at eight sites round the world. Each has a machine of 8 Zen 5 cores with AVX-512 IFMA, and a `memory` of 8 GiB. The lab delays the links, and the MTU is 60,000. [The lab's reference](../lab/README.md#on-many-machines) has the commands.

### The crowd

The crowd is 240 makers and 100,000 retail clients, each with its own TLS connection to every operator (`workloads/crowd.json` with `--client-scale 5`). Each operator also had eight doors, on machines of 4 cores. In the burst, an operator and its doors used 7.8 cores in all.

| Case | Offered | Ordered | p99, ms | Target |
|---|---|---|---|---|
| Healthy, two runs | 150,000 | All | 598 and 680 | 600 |
| Healthy, for two minutes | 400,000 | 99.7% | 920 | 750: missed |
| Five lead, front-run and plant cycles | 400,000 | 392,000 | | 1,000: missed |
| Five reverse their reports | 400,000 | 312,000 | | 1,000: missed |
| Five die as the burst begins | 400,000 | 70,000 | | 1,000: missed |

In the two-minute burst, one of the 141 generators ran up to 1.3 s late. Its clients held back all but one of the missing calls.

One operator's machine was too slow for every burst, so the faults left only 15. **With five dead, promise 4 broke for 73,806 bundles.** The network ordered nearly everything again about 5 s after they restarted.

### Merged sessions

Here the traders share 32 connections to each operator (`--sessions 2`), and operators have no separate doors. The files are `workloads/full-surge.json`, `full-outage.json` and, with `--liars-lead`, `full-cartel.json`.

| Case | Offered | Ordered | p99, ms |
|---|---|---|---|
| Healthy | 150,000 | All | 555 |
| Healthy | 400,000 | All | 702 |
| A surge of 12 s | 700,000 | All | 893 |
| Five dead for 20 s of 30 | 400,000 | All | 985 |
| Five lie, in seven ways | 150,000 | All but 62 calls | 608 to 1,061 |
| Five front-run and plant cycles | 400,000 | All | 1,507 |

A second, shorter run with five dead ordered 389,000 of 400,000. After a split with no quorum, and after all operators restarted, refusals lasted 3 to 5 s. The target is 3 s.

**The target of 1,000,000 is missed.** With 400 makers, whose bundles are smaller, the network ordered all of 550,000. It then ordered 617,000 of 700,000, 425,000 of 850,000, and 594,000 of 1,000,000. The limit is the goroutine that lists transactions and votes, which filled on the six slowest machines.

On Zen 3 machines, which lack IFMA, the network ordered 336,000 of 400,000, and 337,000 of 700,000. It was back to normal 2 s after that surge.

When all operators lost power at 150,000, dropping their unsynced writes, no receipt was lost or moved.

### An MTU of 1,500

In this run, delay, jitter and 0.01% loss were set outside the machines. Merged sessions from 44 generators got all of 75,000 at a p99 of 553 ms, and all of 150,000 at 1,090 ms. Higher offers got 128,000 to 154,000.

The links were the limit, since the median operator used only 2 cores. The test network gives a machine a few hundred Mbit/s of such packets, and the busiest generator sent 600. The run cannot separate that from TCP's response to loss. Clients also held back about a third of their first 2 s of calls.

## Beside earlier versions

Five operators and their generator shared ten cores without IFMA. They played the traffic of `workloads/collapse-surge.json` with `--tick 8ms --sessions 2`, in steps of 3 s, and then a separate surge of 10 s. Each earlier version ran alternately with this one, and sent format 1. The rates are in thousands.

| Version | Highest step with nothing refused | Ordered of 300 |
|---|---|---|
| This one | 100, 140, 140 | 99, 131, 154 |
| Release 5c5849b | 40, 40 | 39, 35 |
| This one | 180, 180, 180 | 124, 152, 171 |
| The first version | 70, 70, 70 | 71, 87, 75 |

A third run of 5c5849b did not finish in time, and the first version broke promise 4 once. At 140,000 our p99 was 700 to 741 ms, against the first version's 598 to 1,655 at 70,000. Ours recovered within 3 s of five surges in six. The others never did.

Five operators with one core each played the three `collapse` files twice. Of 100,000, they ordered all when healthy, all and 86,000 with one dead, and 98,000 and 91,000 under a liar. In a surge to 200,000 they ordered 83,000 and 62,000 for 4 s, and then 159,000 and 146,000. Nothing was refused from 3 s after each trouble.

## One machine

[`tidelab solo`](../lab/README.md#solo) runs one operator and its doors on 8 cores, with 8 GiB, among 20 stand-ins. It played the crowd's 400,000 for 15 s.

| Case | Result | Target |
|---|---|---|
| Solo, healthy | p99 635 and 647 ms. A third run held back 3.7%. | 665 ms |
| Solo, with five dead, reversing or scattering | p99 879, 864 and 846 ms | 1,000 ms |
| Solo, 3 s after its start | 128,000 and 397,000 ordered | All: missed |
| Five operators in one region, at 20,000 with a 5 ms tick | p50 18 ms, p99 29 ms | 15 and 25: missed |
| An idle `localnet` of 21 | 1.09 cores, 0.93 GB | 1 core: missed |
