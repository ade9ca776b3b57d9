# What the manual promised of doors and epochs at 42c9e56

Two model testers drew up these lists from the documents, before they tried to break them. Brackets give the page and heading.

## D. Doors

- **D1** A door has no disk and no voting key; losing it loses nothing that has a receipt. It refuses an operator's key. [doors: opening]
- **D2** A core takes up to 64 doors; one key may serve all. Adding, removing or revoking a door needs no restart of the core. A revoked door leaves `/status`. [doors: Adding a door, Running them]
- **D3** New clients spread over all live, unreserved doors, and remember the list. Listed doors that are less secure or more private than `client_url` are ignored. An unlisted `client_url` is always tried first. [doors; client/README: Idle clients and doors]
- **D4** When a door stops or crashes, its clients move and send what they await again, in order. [doors: Running them]
- **D5** A hung or cut-off door holds its lane 100 ms at most, answers no probe, so trading clients move (300 ms and round trips), and leaves the list after 1 s. What the operator relays passes nothing read earlier. [same; wire-format: Heads]
- **D6** When the core restarts, every door drops its clients and links again by itself. An unlinked door says why in its log and `/status`. [doors: Running them]
- **D7** Your place in the order comes from when each operator reads the frame, at whichever door: the desk merges all doors' frames by age. Only a door that holds a frame over 100 ms counts among the f, and `tidewater_late_frames_total` counts the frames whose reports are untrue. Promises 3, 6 and 7 hold across doors. [wire-format: Submitting; architecture; promises; monitoring]
- **D8** What a door reads is ordered or refused, unless the stream ends first. A refused transaction gets a refusal whatever the flags (within 250 ms under load), and the rest of its frame is unaffected. [promises: What else; wire-format: Submitting]
- **D9** A stream's transactions keep their order if all but f operators admit both, none admits only the later and none lies. Both clients keep call order through reconnections and changes of door, and end each call once. [promises; clients: The order of your own transactions]
- **D10** A reserved door refuses all other accounts' transactions, and its URL is not given out. [doors: Settings]
- **D11** A door keeps to `memory` (512 MiB; a client takes 16 KiB), and a core with two doors to 4 GiB. Clients get at most three quarters of its files; a full door says `limit` and still answers health checks. [doors: Settings; operators: Sizing; errors: Limits; deploy]
- **D12** A door serves the same stream and HTTP calls as an operator, with the same codes and frames; every client and admin port serves the health checks, for load balancers. An HTTP wait ends at `timeout_ms`. [operators: Watching; openapi; wire-format]
- **D13** Watches, lookups, replays and exports are shared out by connection and address; a slow client costs fixed memory and holds nobody else up. [CHANGELOG; internal/door/README: Budgets; desk package doc]
- **D14** A quiet idle stream is sent nothing. A probe is answered with a Head, which shows that all before it was read. [wire-format: The stream, Heads]
- **D15** A door never refuses a trickle (under 1,000 tx/s) for being late. [internal/door/README: A door that is late]
- **D16** A renewed certificate is served with no restart. A stopping node closes streams with 1001. [operators: Certificates; CHANGELOG]
- **D17** `Follow`/`follow` give each position once, in order, through the failure of doors. Lookups work round dead and slow nodes. [clients]

## E. Changing the committee

- **E1** A quorum's approved committee takes over while the network runs. The network ID, the feed and every old receipt stay. Up to 1,000 times. [epochs: opening]
- **E2** One change can give any number of operators new keys or addresses, replace up to f, and change `leaders`, `tick_ms`, `hold_ms`, `deadline_ms`. It cannot change n, `max_expiry_ms` or `max_payload`, or bring back a retired key. [same]
- **E3** All promises hold however many keys rotate. For what is pending at the seam, seats faulty before, faulty after or newly given are at most f together. [protocol: Changes of committee]
- **E4** A running operator signs again what the seam did not take, with the same stamps and order. One that was down lists its tail again in order, as after any outage. No later cut takes a retired key's segment. [same; journal/epochs.md]
- **E5** A running node picks up `operator.key.next`. After the change its operator does nothing: the node moves it over `operator.key`. If it cannot write there it logs an error and runs on. [epochs: The ceremony]
- **E6** The same cards and flags give the same proposal. `committee show --card` fails unless the card is in it unchanged. [`committee propose --help`, `show --help`]
- **E7** Anyone with a quorum of approvals can submit. `submit` refuses if more than f seats would be empty (new, down, or lacking the next key), and waits until the change takes effect. [epochs: The ceremony; `committee submit --help`]
- **E8** Of two approved proposals the first that a final block names takes effect; the other is void. If all stop before a block names it, submitting again works. [epochs: The ceremony]
- **E9** An operator with a new address only restarts. A newcomer runs `committee fetch --await proposal.json && start` on an empty folder, and counts among the f until ready. [same]
- **E10** A leaver runs until `status` shows the others ready in the new epoch, and serves the handover meanwhile. [same]
- **E11** Doors, followers and clients need do nothing. They start from the genesis file, and fetch and verify each handover when they need it. [same; What a reader trusts]
- **E12** A stolen key is mended by rotating it. A lost one is rotated without its approval, and the operator starts as a newcomer does, on its old folder. [epochs: The ceremony]
- **E13** `committee fetch`, or saving a client's Genesis, adds the verified handovers. The file then checks receipts of all epochs offline, and no retired key can mislead its reader about a later one. [epochs: What a reader trusts; `committee fetch --help`]
- **E14** Operators and followers pin by themselves. A holder of a handover refuses any other for that term, and any certificate of the old term past its height or size. [same; wire-format: Committees]
- **E15** A node serves each handover at `GET /v1/committees/EPOCH`. Audits follow them, and give each holder of a seat its own row. [wire-format: Committees; CHANGELOG: Added; journal/epochs.md]
- **E16** An operator that missed seams, or starts near one on an old or empty disk, returns unaided and signs no conflict. With a rotated key it starts from the first genesis file and an empty disk. [protocol: Changes of committee, Stale disks; journal/epochs.md]

## U. The upgrade from 87afc58

- **U1** All operators stop, upgrade and start; peer protocols 1 and 2 refuse each other. No receipts appear meanwhile, and none is lost or moved. [CHANGELOG: step 1; operators: Upgrading]
- **U2** Stored data opens as it is. Transactions, receipts and the network ID are unchanged. Stored blocks keep their results. [CHANGELOG: Unreleased, step 8]
- **U3** 87afc58 refuses an operator's folder once this release has started on it. [CHANGELOG: step 1]
- **U4** The last release's clients, commands and followers work until the committee changes. [CHANGELOG; promises]
- **U5** The first start indexes the log; the operator votes and serves meanwhile, and then is `ready`. [CHANGELOG: step 7]
- **U6** Each operator restarts its lane once; at n-f the third edition applies. The new `audit` checks all editions. [CHANGELOG: step 8; protocol: Earlier editions]
- **U7** A transaction reported before its expiry outlasts any outage (C9), with no exception for an upgrade or a seam. [clients: What an error proves]

## R. Backup and restore

- **R1** Backing up `operator.key` and `genesis.json` suffices. Feed and reports come back from peers while one holds them; an operator is not `ready` until it has them. [operators: Runbook; CHANGELOG: Added]
- **R2** An operator starts on an empty folder or an old copy, and counts among the f until `ready`. A copy of a stopped operator's whole folder is not stale. [operators: Runbook, Stale disks]
- **R3** With too many stale disks nothing wrong is ordered, every status says `the network is halted`, and putting the current disks back resumes it. [operators: Stale disks]
- **R4** To move, everyone edits the address in `genesis.json`; the mover restarts first and calls the others. [operators: Runbook, New address]
- **R5** An export of reports has every block of its range or fails, and can be audited later. [audit: Saving reports]

## Gaps

- Whoever gathers a quorum of retired keys can forge anything for a reader without the handover, and receipts below the epoch's end for one with it. [epochs]
- A client that never verifies a receipt or page does not learn that a seat has moved. Receipts do not carry handovers. [journal/epochs.md: Not done]
- The upgrade is not rolling, and has no way back. [CHANGELOG]
