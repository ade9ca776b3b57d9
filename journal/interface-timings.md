# Timing what users call

This is the first release, but for [the last section](#again-beside-the-first-release). The current figures are in [the manual](../docs/performance.md#interfaces).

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
  The overload advice did not cure it. The clients share those cores, so this is not the operators' limit alone. It was not profiled.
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
