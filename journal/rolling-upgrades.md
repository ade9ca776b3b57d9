# Rolling upgrades, and doors that come back

> **Partly replaced** by [Old editions admit nothing, and old peers get no code](old-editions.md). What served peers before 0.6.0 is gone.

## The problem

In an operator's trial of 5c5849b, two of five upgrading early halted the network, since links demanded equal versions.
Restarting three doors in turn left them with 17, 13 and 0 clients, and behind HAProxy 5 of 146 calls got 502.

## Versions

| Option | Verdict |
|---|---|
| Choose from the ranges in the greetings | The dialler sends its TLS hello before it reads the answer, so this costs a round trip. The greeting is also in the clear. |
| Offer one ALPN name for each version | Taken. TLS chooses and vouches, and both kinds of link already used one such name. The greeting's range only gives a clear error. |
| Skip every unknown message | It would hide bugs and liars. Only first bytes from 128 are skipped. |

The greeting grew by a byte. Read whole, that of 5c5849b would end in a timeout with no cause, so its first five bytes are judged first.

`test/later` has one more version of both links and of the folder, and one more edition. Its links differ only in their number, and it sends no optional message; tests of the packages cover those.
The test replaces every core and both its doors, takes a core and a door back, upgrades them again and approves the edition.

```sh
go test ./test -run UpgradeOneByOne -v -operators 21
```

| Operators | Calls on Streams, at 200 a second | p50, p99, most | Calls of format 1 | Failed |
|---|---|---|---|---|
| 5 | 554 | 20, 69, 79 ms | 1,430 | 0 |
| 21 | 4,760 | 66, 136, 191 ms | 10,475 | 0 |

Each is one run, on 16 cores of one machine, with no added delay. It has not been run at peak traffic.

## Coming back

| Option | Verdict |
|---|---|
| A full door closes some streams | It would move old clients too. But it cannot tell whose lot fell on it, and each victim has a gap. Not built. |
| Move when a door reappears in the list | The first idea. An idle stream gets no list, nor does any with one door left, and a short stall changes no list. |
| Try the own door at a random time, and back off | Taken. One rule covers all those, and a reserved door. A new list only resets the backoff. |

The new stream opens before the old one closes, and then gets the open calls again, as after any reconnection.
A door of 512 MiB holds 32,768 streams, so 20 s means about 1,600 handshakes a second. That is arithmetic; no crowd was run.

A core's restart fails every door in turn, which used to leave clients at any door. They would now all move a second time, so a client forgets its failures once all doors have failed.

## Draining

A stopping door closed every connection at once, so even its 503 raced the close. It now closes its port, finishes its calls, and sends its streams away in turn.
Failing the health check for a while first would need the balancer's interval as a setting. The examples retry a refused connection instead, which is safe since a transaction is ordered once.
