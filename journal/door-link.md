# The link between a door and its core, and the memory setting

## The problem

One machine takes only so many packets and open files, and clients used up the ones that votes need. A process here may open 20,000 files, so a crowd of 100,000 could not even connect.
The door and the desk already talk by values. They needed a wire, a trust, and a way to share 4 GiB.

All figures are single runs on a 32-core AMD EPYC virtual machine with a load average of 45 to 150. Processor times mean something. Waits mean little.

## Trust

| Option | Adding a door | Revoking one | |
|---|---|---|---|
| A shared secret | Copy it | Change it everywhere | The core would hold a secret that lets one be a door. |
| Door keys certified by the voting key | No step at the core | Needs a list anyway | The voting key is taken out for each new door. |
| **A file of public keys, read four times a second** | `tidewater keygen door.key >> doors.txt` | Delete the line | Chosen. |

The door names its operator and pins that key from the genesis. Accepting any operator's key would have spared a setting, and let a rival operator on the path take a door's clients.

## Packets

A test machine carries 38,000 packets a second. Sixteen doors that each wrote twice a millisecond would use them all. So each end queues, and writes at a pace that the core sets from its number of doors.
Every write begins with the writer's stopwatch and an echo of the other's, as TCP's timestamps do. That gives the least round trip with no pings, and without the time spent in our own queue.
On loopback it read 0.10 ms.

HTTP calls have a second connection, as HTTP/2. On the link they would have needed priorities and windows of our own. With HTTP/1.1 a door would hold a connection at the core for each slow reader.

## Cost

The roofline for a transaction of 211 bytes and 64 of names is one pass of AES-GCM and a few copies on each side: about 0.2 us.
Sending the names costs 30% more bytes, and spares the core two hashes.

| Transactions in a write (`BenchmarkLink`, 2 threads) | Both ends together, for each |
|---|---|
| 60 | 3.4 us |
| 390 | 1.06 us |
| 3,000 | 0.49 us |

That is 0.2 us a side for each transaction, and about 180 us for each write, the benchmark's own sleep included. We had guessed that bytes would be the cost. It is wake-ups.
In `solo`, with 8 doors at 100,000 tx/s, a write carried about 25 transactions, and the link took 1.2 us a transaction at the core and at most 1.7 at the doors.

An idle door first took 0.14 cores. Its writer slept after each write and then again until the next pulse. With one sleep, and a pulse of a fifth of the tick in place of a tenth, it takes 0.07.

## Readers could end a door's link

The desk waited for room on the link before it read a page. Two hundred readers all found room, and then queued 50 MB together, which ended the link and dropped every client of that door.
They now queue in turn. Both ends also remember the last 32 pages, so a page crosses once for all who are at the same place.

## Memory

The flood test sends transactions of 4 kB as fast as they are taken, to operators with `memory = "256MiB"`.

| Step | The core's peak |
|---|---|
| The collector's limit, and the door's and desk's tables sized from the setting | 539 to 600 MiB |
| Lingering runs bounded too, and the backlog bounded in bytes | 463 to 524 |
| That bound shrinking as the live heap grows | 312 to 568 |
| **A bound on the rate of admission**, shrinking in the same way, in place of the one on the backlog | 213 to 219 |

The backlog was the wrong thing to bound. Bodies stay for seconds after they are final, so memory follows the rate. And the governor steers the backlog softly, around the capacity that it has seen.

This bounds what clients bring through an operator's own doors. What its peers admit still comes, so an operator with much less memory than the others can pass its limit, and the collector then takes half of its processors.
In `solo`, whose stand-ins never refuse, a core that had fallen behind stayed at its limit and did not recover.

## Left open

- A door that is cut off from its core keeps its clients for 5 s, and tells them after 2 s that it is not ready. Dropping them sooner would turn a short stall of the core into a storm of handshakes.
- The lab's crowd moves only when its connection fails. In `workloads/doors.json` at 4,000 tx/s its p99 was 1.5 s in the kill, 2.4 s in a pause of 2 s and 5.2 s in the partition, with nothing lost or reordered.
