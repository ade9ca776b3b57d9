# Timing what users call

This is the first release, up to [the comparison with it](#again-beside-the-first-release). The current figures are in [the manual](figures-of-merged-traffic.md#interfaces).

Five real operators ran on one 32-core AMD EPYC virtual machine, with no delay on their links:

    tidewater localnet -n 5 --dir five --port 0 --tick 10ms
    go build ./test/timings      # below, every command also takes -g five/genesis.json

The machine was **shared, and saturated throughout**, so tails are mostly other people's work. "Load" is the one-minute
load average. Figures are from one run unless two are given. Transactions have 211 bytes, and receipts are verified.
The long log had 5.0 to 6.4 million positions (1.1 to 1.5 GB an operator), from `timings fill --rate 50000`. Nothing
larger was tried. "Cold" means dropped from this machine's page cache; its host may still have had the data.

## Figures

| Case | Command | Small log (10,000) | Long log | Load |
|---|---|---|---|---|
| One HTTP submit | `timings post --count 100` | p50 23 ms, p99 47 | p50 25 ms, p99 40 | 40, 59 |
| With a 4 KiB payload | `timings post --count 100 --payload 4096` | p50 23 ms, p99 38 | | 40 |
| One submit, whole process | `tidewater submit hi` | 38 ms | | 35 |
| Receipt lookup | `timings lookup` | p50 0.43 ms, p99 1.2 | p50 1.1 ms, p99 2.7 | 35, 59 |
| Of an absent ID | The same | p50 0.72 ms, p99 1.7 | p50 1.2 ms, p99 3.1 | 35, 59 |
| By 16 callers | `timings lookup --callers 16` | | 5,981 a second, p99 11 ms | 59 |
| Cold, unverified, three IDs | `curl .../v1/receipts/ID` | | 1.4 to 3.4 ms | 88 |
| Replay, client | `timings replay --count 3000000` | 40 ms, before the fix | 1.38 and 1.37 million a second | 35; 70, 58 |
| Replay, CLI | `tidewater feed -n 3000000 >/dev/null` | 56 ms, before the fix | 1.43 and 1.35 million a second | 35; 70, 58 |
| Replay, cold | `timings replay --count 2000000` | | 550,000 a second | 69 |
| Start of all five, to ready | `tidewater localnet --dir five` | | 0.44 s | 52 |
| Cold, after `kill -9` at the end of 20 s at 50,000 tx/s | The same | | 2.4 s | 56 |
| Audit | `tidewater audit`, with `--last 40s` on the long log | 0.46 s | 1.47 million positions in 11.2 s | 35, 56 |
| Explain a pair | `tidewater audit --explain A B` | | 3.8 s | 98 |

**A follower with 200 readers** (`tidewater follow`, `timings fill --rate 10000`, `timings --via URL readers --for 15s`,
load 58): every reader kept up. From a page's agreed time to the reader's verified copy took 19 ms at p50 and 55 ms at
p99, against 12 and 19 ms for one reader. The follower used 0.95 cores and 255 MB.

## The worst gap: 10,000 clients

Four processes each ran `GOMAXPROCS=4 timings crowd`: 10,000 clients in all, each connected to all five operators and
sending one transaction a second for 10 s. The first run got 6,900 receipts a second at p50 1.1 s, with refusals.

1. Goroutine dumps showed thousands queued on single locks: the admission level, the table of sources, then the clock.
   Every heartbeat took the first and the last. Those locks, and the archive's for its head, are now off that path. My
   guess that this would be the cure was wrong: the queue moved, and the figures stayed as bad.
2. Heartbeats were most of the traffic: four a second on each of 50,000 sockets, against one transaction. A trial at one
   every 2 s carried the whole load at p50 25 ms. But a slow beat for everyone would slow every client's change of
   operator, and a beat that depends only on the crowd would let idle sockets do that. So a node with over 1,024 streams
   beats once a second on the quiet ones only, and says so in the Head.

The three builds ran in turn, twice. The p50 and p99 are the worst of the four processes.

| Build | Receipts a second | Failed | p50, ms | p99, ms | Operator 0 | Load |
|---|---|---|---|---|---|---|
| Quick beat for all | 5,416; 3,460 | 25,919; 5,777 | 688; 2,038 | 6,103; 7,277 | 2.3; 1.7 GB | 70; 76 |
| **Slow beat for quiet streams** | 10,000; 10,000 | 0; 0 | 20; 39 | 98; 893 | 0.8; 0.9 GB | 58; 71 |
| And at most 64 frames in intake at once | 10,000; 5,545 | 0; 12,520 | 34; 1,317 | 370; 4,391 | 0.9; 2.0 GB | 55; 92 |

The third, a semaphore around `intake.handle`, showed no gain and was never committed. Its second run shows that the
crowd still collapses when the machine cannot give it enough cores.

An operator used 1.7 to 2.0 cores for this crowd, or nearly 200 us a transaction. A frame for each transaction costs system
calls, and every operator checks each connection's first eight signatures singly, which was 18% of the first profile.
Short runs are nearly all such transactions. The price of the slow beat is that a quiet client of a crowded network
notices a withheld receipt up to 0.75 s later, and a silent operator after 3 s, not 0.75 s.

## Replay

Node and client each rebuilt and hashed pages on one core, at about the rate of a 400,000 tx/s burst, so a reader that
fell behind could not have caught up. The node now ends a replay's pages at fixed positions and reads two ahead. The
client verifies several side by side, and the CLI writes its JSON by hand; 100,000 lines came out byte for byte the same.
Run one after the other at load 44 to 48, the client went from 396,000 to 555,000 a second and the CLI from 255,000 to
919,000. The table's higher figures came later, and I did not run the old code again then.

## Audit

An audit is still slower than the network's 150,000 tx/s. Signatures are now checked while further blocks are recomputed:
1.02 million positions (`--from 22400 --to 26588`) took 8.0 and 10.7 s, against 13.2 and 10.9 s before, at load 120 to
150, which is too noisy to prove a gain. With `--skip-signatures` it took 7.0 s at load 88. One goroutine does that
work: about a third of its time checks the chain's signatures, and a fifth keeps the operators' statistics.

## Again, beside the first release

The first release (06ef611) and 0094138 ran in turn, three times each, with their own operators, clients and logs. Everything
was held to eight cores with `taskset`. Other work on the other 24 put the load average between 75 and 340. The long logs had
4.0 million positions, and each of the three kills added half a million.

| Case | 06ef611 | 0094138 |
|---|---|---|
| HTTP submit, p50: small; long | 18 to 26; 27 to 28 ms | 22 to 25; 23 to 29 ms |
| With a 4 KiB payload, small | 17 to 25 ms | 23 to 25 ms |
| `tidewater submit`, median of 21: small; long | 36 to 38; 39 to 49 ms | 37 to 38; 44 to 51 ms |
| Lookup, p50: small; long | 0.41 to 0.60; 1.2 to 1.5 ms | 0.35 to 0.66; 1.1 to 1.4 ms |
| Of an absent ID, long | 1.0 to 1.4 ms | 1.0 to 1.3 ms |
| By 16 callers, a second: small; long | 9,700 to 16,700; 4,400 to 5,900 | 9,200 to 13,400; 4,100 to 5,400 |
| Replay, millions a second: client; CLI | 0.84 to 1.00; 0.86 to 0.95 | 0.83 to 1.17; 0.86 to 1.08 |
| Replay, cold | 0.80 to 1.02 | 0.90 to 0.96 |
| Start, long: warm; cold | 0.40 to 0.67; 0.60 to 2.4 s | 0.34 to 0.39; 0.55 to 1.7 s |
| Cold, after `kill -9` 10 s into 50,000 tx/s | 2.5 to 3.6 s | **1.2 to 1.9 s** |
| Audit of 1.5 million positions | 7.6 to 7.8 s | 7.2 to 8.0 s |
| Explain a pair, long | 1.6 to 1.7 s | 1.4 to 2.0 s |
| 50 readers of a follower, p50 | 22 to 71 ms | 22 to 325 ms |
| 200 readers, p50 | 307 to 475 ms | 77 to 923 ms |
| 2,500 clients: p50; p99 | 26 to 40; 176 to 508 ms | 23; 135 to 296 ms |
| 5,000 clients, receipts a second, by run | 1,350; 2,380; 2,730 | 1,700; 1,400; 2,260 |

Nothing is clearly slower, and starts are quicker. Lookups by 16 callers were behind in four of the six pairs, by up to a fifth,
but the ranges overlap and a run of one build moved by more than that.

- **A crowd still collapses.** Eight cores carry 2,500 clients at 2,500 tx/s, and with twice the clients they mostly deliver less.
  The overload advice did not cure it. The clients share those cores, so this is not the operators' limit alone. [The profile](#why-a-crowd-collapses) came later.
- **The machine's speed drifts whatever its own load.** One audit took 34 s of processor time at load 190, and 42 s at load 30
  a quarter of an hour later. Only runs in turn can be compared.
- **Two audits of one range can print different counts of certificates.** The five operators held 2,998 to 3,000 for the same
  3,000 blocks, since a block may become final through a descendant. The rest of the report was the same.

### The audit's one goroutine

In an audit of 3 million positions that took 15 s, the main goroutine ran for 12.2 s. The operators' conduct took 5.3 s of that, mostly
in map lookups, the chain's checks 2.3 s, and sealing 1.7 s. The conduct now has a goroutine of its own, up to 64 blocks behind.
Old and new ran in turn, three times each, and from one source their reports were the same byte for byte.

| History | Before, s | After, s | With `--skip-signatures`: before | After |
|---|---|---|---|---|
| 5 operators, 1.5 million positions, saved reports | 7.5 to 7.7 | 5.5 to 6.4 | 5.1 to 5.4 | 3.0 to 3.3 |
| The same, fetched, while the machine was slower | 9.1 to 10.4 | 6.9 to 9.0 | 6.1 to 7.2 | 3.7 to 4.4 |
| 21 operators, 299,000, saved | 4.3 to 4.4 | 3.2 to 3.8 | 2.8 to 3.5 | 2.3 to 2.5 |
| 9 operators, 649,000 from an overload, saved, on four cores | 10.4 to 10.8 | 9.5 to 10.0 | 5.7 to 5.9 | 4.3 to 4.7 |

Processor time is about the same, and 70% of it is the transactions' signatures. The segments' and certificates' signatures are still
checked on the main goroutine. They grow with the number of operators, so they are the likely next step.

## Why a crowd collapses

It runs out of processors. Each process of `timings crowd` held at most 2,500 clients, and `taskset` kept operators and clients apart. At 63fc34e, five operators
with eight cores of their own gave 5,000 clients every receipt. They used 6.5 cores and the clients 5.1, which eight shared cores cannot supply.
On four cores the operators ran out at about 2,500 clients.

**Receipts fall, and do not level off, because a client costs something even while it is refused.** Before they sent anything, 5,000 clients kept the operators at 2.7 to 3.1 cores,
against 0.8 for five, with heartbeats and pings. Refusals shed none of that, so each further client leaves less for transactions. Also, a client of `timings crowd` waits for its receipt
before it sends again, so a wait of 2 s halves what is offered.

Operator 0 on the four cores, one profile each:

| Share of its time | 2,000 clients | 4,000 | 5,000 |
|---|---|---|---|
| Signatures at the door | 20% | 25% | 23% |
| Writing heartbeats, receipts and refusals | 14% | 22% | 26% |
| Answering pings, without reading them | 5% | 10% | 9% |
| Growing stacks for a signature check, and shrinking them at a collection (partly within the rows above) | 6% | 8% | 12% |
| New buffers for frames | under 1% | 6% | 8% |
| Heap in use | 106 MB | 350 MB | 347 MB |

The client library made no storm. With 4,000 clients, operator 0 was sent 23,719 transactions for 22,413 receipts and still had its 4,000 streams, and watches and lookups were under 1% of its time.
These clients share a `CertificateCache`; separate programs would each check a certificate for every receipt.

Two wastes are gone:

- **Every frame in hand held 32 KiB**, even for one transaction. An operator that fell behind had thousands in hand, and clearing and collecting them put it further behind. A buffer now starts at 1 KiB.
- **The Go client pinged every node every 2 s**, only to measure the round trip. While a node's heartbeats are slow, the pause now doubles up to 16 s.
  The price is that a quiet client of a crowded network takes longer to see that another operator has become nearer. Failures are found as before, by heartbeats.

Old and new ran in turn, at load 30 to 95. The machine's speed moved by as much as the change does, even within a pair, so every run is given.

| Clients | Cores | Figure | Before | After |
|---|---|---|---|---|
| 5,000 | 8, shared | Receipts a second | 1,060; 5,000; 770; 2,370; 2,380 | 3,240; 4,540; 3,740 (ten minutes after its pair); 4,030; 4,400 |
| 5,000 | 4, and 12 for clients | Receipts a second | 3,700; 490; 580; 3,120; 2,950 | 5,000; 510; 3,290; 4,860; 3,930 |
| 5,000 | 8, and 8 for clients | p99, ms | 1,043; 1,035; 589 | 364; 363; 387 |
| | | Cores while idle: operators; clients | 2.7 to 3.1; 2.8 to 3.2 | 2.1 to 2.4; 2.3 to 2.7 |
| | | Cores while sending | 6.4 to 6.6; 5.0 to 5.2 | 6.3 to 6.4; 4.2 to 4.3 |
| 3,000 | 4, and 12 for clients | p50, ms | 583; 35; 358 | 161; 66; 83 |
| 2,500 | 8, shared | p50, ms | 50; 19; 84 | 35; 21; 53 |

New operators with old clients got 5,000, 500 and 2,740 in the first three rounds of the second row, so the buffer seems to be most of the gain.
Large frames are no slower. `tidelab run workloads/overload.json --rate-scale 0.5 --time-scale 0.3` gave every receipt in three runs of each, at 24.2 to 25.7 us a transaction
before and 23.0 to 25.4 after. The p99 of its heaviest phase was 582, 967 and 911 ms before, and 1,139, 655 and 1,006 ms after.

What is left:

- **The limit is still not a quick refusal.** Past it most failures are `busy`, but receipts take about 1 s. In the second round on four cores all three builds fell to 500 a second, after 5 to 14 s,
  while the operators used only three of the cores. That round was not profiled. The limit on streams does not follow the processors, and a signature is checked before admission can refuse it.
- **A client that sends once a second costs each operator about 160 us a second**: 6.4 cores for 5,000, less 2.4 for five, among five operators. The door checks each of a connection's first 17
  signatures before its sample thins, so these runs of ten transactions are the worst case.
- Checking signatures on a few standing goroutines would save the stacks' share. It would put a queue between a stamp and its lane, so it was not tried.
