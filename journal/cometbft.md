# Beside CometBFT

The aim was ten times CometBFT's rate at half its p99, with 21 validators on the same machine, map and transaction size.
**On one machine that was missed.** Tidewater held 2.7 times CometBFT's best rate at a third of that run's p99, or 6.8
times its best rate under a second at 0.58 of that p99. Both ran out of the machine's cores, so this compares their CPU
cost and says little about 21 machines. CometBFT was not run on those.

The machine, a 32-core AMD EPYC virtual machine, was **shared and never quiet**. Other work took 4 to 9 cores during these
runs. Each figure is from one run.

## CometBFT v1.0.1

A small program, which is not in this repository, ran 21 processes of its `node` package with the application built in.

| Part | Setting |
|---|---|
| Links | A full mesh through a loopback proxy, with the delays of `workloads/world.json` and up to 2 ms of jitter each way. No loss. |
| Load | Open loop and even: 211 bytes, 1,600 Ed25519 accounts, that file's client sites. 4 s of warm-up, then 20 s scored. |
| Application | Checks each signature once, in `CheckTx` or else `ProcessProposal`. It stores nothing. |
| Wait | From the scheduled send to `FinalizeBlock` at a validator in the client's site, plus 1 ms. |
| Consensus | `timeout_commit` 0, `skip_timeout_commit`, blocks up to 4 MiB. Gossip sleep as in the table (default 100 ms). |
| Mempool | 200,000 transactions, a cache of 400,000, no recheck. |
| Peers | 200 MiB/s each way, 16 KiB packets, no PEX. Flush throttle as in the table. |
| Storage | Defaults, syncs included, but no indexer and ABCI responses discarded. |
| Runtime | `GOMAXPROCS=4`, `GOGC=400`. |

As with our clients, each transaction went straight to every validator, after the map's delay, and mempool gossip was
off. One run used gossip in its place. Three things favour CometBFT: transactions entered the mempool in process, with no
RPC; no client fetched or verified a proof; and the proxy's 1 to 3 cores are not charged to it. It also has no fair order to compute.

| Offered, tx/s | Sleep / flush, ms | Committed, tx/s | p50, ms | p99, ms | Validators' cores | Others' cores | tx per CPU-second | Load average |
|---|---|---|---|---|---|---|---|---|
| 1,000 | 10 / 2 | 996 | 611 | 879 | 11.7 | 6.1 | 85 | 25 to 38 |
| 2,000, gossip to 3 + 3 peers | 10 / 2 | 2,008 | 681 | 955 | 15.8 | 9.0 | 127 | 76 to 75 |
| **3,000** | 20 / 5 | 3,002 | 658 | **984** | 15.6 | 6.2 | 192 | 64 to 64 |
| 5,000 | 10 / 2 | 4,903 | 807 | 1,275 | 18.1 | 9.0 | 271 | 37 to 60 |
| **7,500** | 30 / 10 | **7,621** | 1,069 | 1,692 | 20.4 | 4.5 | 373 | 62 to 73 |
| 10,000 | 30 / 10 | 8,762 | 2,141 | 5,251 | 22.7 | 4.3 | 386 | 71 to 85 |
| 10,000 | 10 / 2 | 6,966 | 5,158 | over 5,000 | 20.7 | 9.0 | 336 | 55 to 80 |
| 15,000, 10 MB blocks | 30 / 10 | 3,863 | over 5,000 | over 5,000 | 21.6 | 6.7 | 179 | 79 to 85 |

The load average counts the run's own threads. A first run at 1,000 tx/s, while others took 21 cores, gave 716 and
1,023 ms on 6.7 cores. So much of its CPU at low rates is polling, which shrinks when cores are scarce.

## Tidewater, straight after

`tidelab run workloads/world.json` at commit 9a66682, with `--rate-scale` and `--drain 5s` for the last two rows. It has
the same map, with loss and pulses. The wait ends at a receipt that the client has verified, and an operator's CPU
includes delaying its own links. The generator shares the machine.

| Offered, tx/s | Receipts, tx/s | p50, ms | p99, ms | CPU per operator and tx | tx per CPU-second | Load average |
|---|---|---|---|---|---|---|
| **20,000** | **20,381** | 468 | **575** | 48.6 us | 980 | 58 to 58 |
| 50,000 | 33,308, the rest refused | 1,958 | none | 29.1 us | 1,640 | 53 to 73 |
| 80,000 | 28,080, the rest refused | none | none | 28.4 us | 1,680 | 73 to 90 |

Transactions per CPU-second are over all 21 nodes; the figure to beat was Phalanx's 416. No rate between 20,000 and 50,000 was tried.
The run at 80,000 failed the checker, and so did a repeat, in which 2,501 transactions broke promise 4: the
first of them took over 6 s to be final, with the generator itself 5 s late. No other promise was broken in the repeat.

## Wrong guess

I began with a short gossip sleep and flush, expecting them to help. Near its limit the longer ones did better, though
the machine was also a little quieter then.
