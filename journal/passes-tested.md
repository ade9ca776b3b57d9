# Passes, tested

A model that wrote none of [passes](passes.md) read the code, and then tried the likeliest breaks on five real operators. Each find repeated there and passed with its trigger left out. A checker of its own read the feed, and bounded the calls and bytes with no pass in every window.

## Found and mended

| Find | Cause | Cure | Before, after |
|---|---|---|---|
| A stranger stopped a desk or gateway by showing a small pass for a key that its pass covers. | An account with any pass had to pay for itself. | What one pass has no room for falls to another in the bundle. | 0, then 3,015 of 3,015 calls |
| The thief of a small issuer's key stopped another issuer's holder, by showing a larger pass for it. | One pass was chosen ahead, though the bundle exceeded its issuer's total. | The same | 0, then 3,000 of 3,000 |
| That thief did so through a follower too. | A client carried one pass for each account. | All clients carry one for each account and issuer. | 400, then 1,000 of 1,000 |
| A pass of 2 calls a second used the free part for 5 s, and was raised to 10,000. It was then refused. | The feed charged it for the free part's calls, and it inherited that debt in seconds: about four minutes. | What the free part took is no debt, and a larger pass repays at its own rate. | 500, then 8,000 of 8,000 |
| After a stall of 14 s, a holder at 90% of its rate got `over_pass` for over 10 s. | The feed could give only 5 s at once. | It may also give the last minute's longest lag. | 600, then 4,500 of 4,500 |
| With three files among five and one of those operators dead, restarting the other two opened the network. | An operator took a silent peer to agree with its own empty list. | Once all but f have spoken, a silent one names what over f do. | 21 s, then 0.2 s of the free part at once, where the bound is 2 |
| A restart of all opened it for a second. | Operators with no file gave clients notice, as of a first issuer. | Only one that had heard all but f gives notice. | 76 s, then none |
| A former holder's cancels at a follower drew lots with strangers' at the operators. | Only live passes were passed on. | Expired ones are too. | 19, then 30 cancels in a row in 12 s, against 35 for a holder |

Passes from different issuers now add up, where only the best counted. To pick one needs a rule that no thief can steer, and the sum is what the issuers granted. In the feed, what no pass has room for is the debt of the one that can repay it soonest. A fixed debtor would let a small pass run at n times its rate behind a large one.

A cap on debts was rejected, since a holder can park 30 s of bundles at each operator behind a missing predecessor. So was a constant 35 s for the feed's lumps, which every cheat would get at all times.

`BenchmarkUnit` took 1.3 to 1.9 µs before and 1.2 to 1.8 µs after, in three alternate runs on a busy machine.

## What held

| Tried | Result |
|---|---|
| Forged, expired and borrowed passes, at separate doors; format 1 frames with one paid call among 30 unpaid, sent to all, to two, forwarded and through a follower; unpaid bundles before and after paid ones. An operator and a door were killed meanwhile. | The feed was at most 0.23 s of the free part ahead. |
| A holder of 100 calls a second that sent 1,000, each pair of operators other calls | 1,920 and 2,780 calls in 14 s, with the rest still owed |
| Renewal every 2 s: direct, through a follower and through a separate door | No refusal for a pass. Some calls were held back as `busy`, on three cores for everything. |
| Replacing an issuer one operator at a time, in a flood, with the fifth dead or from before passes | Holders lost none of 48,000 calls, by any of the three routes. |
| One operator of 0.6.0 among five with issuers, in a flood; that release's commands and follower | Holders lost none of 20,000, the bound held, and the old commands worked. |
| TypeScript and Python, renewing every 2 s, with one pass and with 4,096, while an operator was killed | Each lost none of 24,000 calls. |
| A maker at 88% of its pass, and takers delayed by 200 ms, in a flood of cancels. Two, three or all five were killed for 3 to 6 s. | Cancels won all 228 races. |
| Six large holders that offered six times what one core could order | A steady holder lost nothing, and one that began in the overload lost 50 of 6,000. |
| Cancels in a flood from eight addresses, half of it urgent | Holders, former holders and a stranger with its own address lost none. Strangers at the flood's address or its follower lost 2 or 3 of about 12. |
| 24 issuers files, with a byte order mark, UTF-16, CRLF and common slips | Each worked or was explained. Curly quotes and `1e6` got obscure messages, so the file now shares the settings' parser. |
| The tests that the builder changed, for private keys and light accounts | As strict as before, but for the group-readable key that the design accepts |

The manual promised more than holds in three places, and now says so. Bundles that wait for a predecessor reach the feed together: 2.4 s of the free part did. Liars can remove an issuer that only a bare majority names. A file that is gone is noticed only until the operator restarts, unless `issuers` names it.

## With a liar

`workloads/spam.json` ran among five on a busy machine, and every promise and the bound held each time. Holders' waits varied widely.

| Code | Calls a second | Holders' p99 in the flood, in ms, or their calls held back in the run |
|---|---|---|
| bf376539, before these fixes and others | 9,000; 2,250 | 1,573, 1,724; 625, 1,778 |
| fded4056, or the same code | 9,000; 2,250 | **4,456 held back**, **3,192 held back**, 612, 545; 895, **264 held back**, 598, 741 |
| That, without the fixes to the Book | 9,000; 2,250 | 629, 618; 659, 700 |

In the first and third of those losses the generator ran 0.5 and 1.2 s late, so the machine was starved. The second is unexplained. The last runs of the second row alternated with the third row, at a quieter time, and show no difference.

## Disk faults

Another model that wrote none of passes added these, on five real operators. A holder renews its pass for each bundle, and a stranger sends bundles that are too large for the free part. The feed must hold exactly the holder's calls. Nothing broke. Both network tests fail if an unreadable file is made to count as an empty list.

| Test | Faults while an issuer is replaced |
|---|---|
| `TestAnIssuerIsReplacedThroughBrokenFilesAndKills` | All five files at once: empty, cut in a key, ending in zeros, gone, and a folder. Each operator is killed, and refuses to start until its file is mended. One returns with no file, one with a number cut short, and then all are killed together. |
| `TestAnIssuerIsReplacedThroughFullDisks` | A real full disk under all five files and one operator's data, with kills. `keygen` and `pass issue` fail on it, and leave nothing that passes for whole. |
| `TestHalfWrittenIssuersOpenNothing…` | Every cut of an issuers file and of a pass, with and without zeros after it |

A file that is cut at the end of a line or inside a number can still parse. It then names fewer issuers or smaller totals, and counts as one dissenting operator. Nothing can tell it from a file that was meant so.

## Not tried

- Lying operators, beyond `workloads/spam.json`. A liar's forged passes cost 60 µs each on its own link, with no limit, as its other bad signatures do.
- More than five operators, table eviction, and a disk that hangs or gives EIO under the issuers' file.
- The rollup's gateway, beyond its own test. C and Rust.
- The cost with no issuer was only read: an atomic load for each unit, a lock for each tick, and a short message to each peer every second.
- An operator that has not yet heard the issuers keeps what it refuses as behind, for a later bundle to pick up. Two tries got no spam in that way.
