# Warnings that hid a loss, and a shorter manual

Every warning in the logs and commands, and every caveat in the manual, was read with one question: what happens to someone who keeps the defaults and does not read this?

## Defaults that changed

Each has a test that failed before the change.

| The warning | What it hid | Chosen | Not chosen |
|---|---|---|---|
| "The door keys cannot be read, so the last good ones stay in force" | Marking a stolen key's line `STOLEN`, any slip on another line, or deleting the file left the thief linked. | The good lines take effect, and a missing file has none. | Dropping every key on any error. A passing shortage of files would then drop all the operator's clients. So a failed read still keeps the old list. |
| "Give orders rising nonces" | The TypeScript client's were random. The order book counts all below an account's 128 highest as spent, so it ignored most orders after the first 128. | Milliseconds, then 22 random bits. | The command's microseconds. Two processes on one account would often sign the same transaction, and one order would vanish. The price is that the two scales do not mix on one account. |
| "The retired key is still on disk" | Under our own unit that was always so, and a quorum of retired keys can forge a handover. | A writable folder for the key alone. It was not run under systemd. | The data folder, where a lost disk would take the key with it. |

## Warnings that stay

| Warning | Why |
|---|---|
| An empty `data_dir` counts as a lost disk | The stale-disk rules keep it safe, and the released runbook replaces a disk that way. A folder beneath a volume that is not mounted is refused (a4b5e4d). |
| A client URL is plain `http` | There is no default URL. |
| A plain `POST` is forwarded, so its position is not fair | Otherwise a client that reaches one node would get no position. |
| A long `max_expiry_ms` makes checkpoints large | The default is short. A bound would be a new agreed rule. |

## The manual

It had 19,200 words in 18 pages, and has about 14,800 in 16. `wc -w` says 21,800 and 16,800, since it counts the bars of tables.
Most of the cut was text that a program already prints: `--help`, the descriptions in `/metrics`, the alerts, and the constants in `limits.go`. The two specifications lost little, since nearly every sentence there is a rule.
The recipe for many machines and the witness's faults moved to the lab's reference, which gave up its tables of flags.

## Repeated code

A search for six equal lines found 155 pairs. Nearly all are imports, declarations, unrolled assembly, the openings of tests, or the checkers' own copies. None was worth joining.
The true repeats were shorter, and a search for functions of one name found them: the rule that an IPv6 /64 is one source, three times, and a send that must not block, six times.
`deadcode` finds nothing that neither a program nor a test reaches, but for a marker method and an example. What mentions the first release is there to open its data.
