# Bugs by subject

Each entry is one bug: who found it, how it showed, its cause, fix, test and cost. The testers are models. A fix is that of its time, and later designs have removed some, above all in admission. Those that are open are the [known issues](../docs/known-issues.md).

## Order, lanes and agreement

- [The flat order could fork when a frame straddled the floor](bug-a-frame-straddles-the-floor.md)
- [A join after a blackout dropped the last copies of a certified block's segments](bug-a-join-drops-what-it-voted-for.md)
- [A lost body pins the ledger](bug-a-lost-body-pins-the-ledger.md)
- [A stall of a door or a core let a later transaction pass](bug-a-stall-lists-out-of-turn.md)
- [An honest operator could sign twice at one rank](bug-an-honest-operator-signs-twice.md)
- [An unpaid call held the horizon beside a dead operator](bug-unpaid-call-holds-the-horizon.md)
- [Backups of the ceremony's folder began a second history](bug-backups-hold-the-marker.md)
- [An operator that forked its lane by accident was not ready for a minute](bug-fork-by-accident.md)
- [Further signatures filled disks and closed doors](bug-further-signatures.md)
- [One block of a lying leader disabled its seat for good](bug-future-frontier-kills-a-seat.md)
- [The gate evicted what the order needed](bug-gate-evicts-what-the-order-needs.md)
- [One liar could freeze or fill the other operators](bug-h2-unasked-supplies.md)
- [After a long outage the network waited for a leader that was away](bug-h3-leaderless-halt.md)
- [A join dropped blocks that the operator had voted for](bug-join-dropped-sealed-blocks.md)
- [One lying leader could make every honest cut wait](bug-leader-proposes-the-future.md)
- [A lying leader beside a laggard hid an honest lane](bug-liar-beside-a-laggard.md)
- [One liar stalled relays, and so more than doubled its tilt](bug-liar-stalls-relays.md)
- [One liar stretched an honest operator's start](bug-liar-stretches-a-start.md)
- [What one operator admitted died when the watermark passed its lane](bug-n10-survivor.md)
- [A burst of large payloads stranded a lane](bug-n11-unfetchable-segment.md)
- [Patience with leaders outlasted its cause](bug-n12-patience.md)
- [One operator, or one cut link, deposed a healthy leader](bug-n13-deposing-a-healthy-leader.md)
- [Repeats in a frame pinned gigabytes](bug-n15-repeats-pin-memory.md)
- [Relaying swapped what every operator got in one order](bug-n19-relaying-order.md)
- [A restarted lane dropped its backlog](bug-n9-relisted-backlog.md)
- [One relay of two could say that an ordered call had expired](bug-one-relay-said-expired.md)
- [One seed of the simulator gave two histories](bug-one-seed-two-histories.md)
- [A liar that led after a halt stalled receipts for 16 s](bug-patience-outlasts-a-halt.md)
- [Clients dropped what they had accepted in an outage](bug-r3-backlog-dropped.md)
- [Under faults, very many transactions share a batch](bug-r5-long-batches.md)
- [A relay's clock switched off the marks on swapped calls](bug-relay-clock-hid-swaps.md)
- [Honest lanes relayed an expired format 1 call, and it was never ordered](bug-relayed-after-its-expiry.md) *(partly replaced)*
- [Repeated answers kept slow links full long after a burst](bug-repeated-segments-fill-slow-links.md)
- [A segment too large to send kept the network halted through restarts](bug-segment-too-large.md)
- [Two IDs that ended alike stopped all ordering](bug-short-names-halt.md)
- [Slow relays lift the valve's floor](bug-slow-relays-lift-the-floor.md)
- [Five lying leaders in a row took 7.8 s](bug-t2-lying-leaders.md)
- [Two processes with one key raised no alert](bug-twin-raises-no-alert.md)
- [An operator that woke did not find out that a stand-in had used its key](bug-unnoticed-stand-in.md)
- [A stolen key could not be replaced](bug-v6-stolen-key.md)
- [Suspected levers for one operator or one client](bug-v7-suspicions.md)
- [A resend put an order behind its own cancel](bug-w1-resent-out-of-turn.md) *(replaced)*
- [Liars who plant cycles win close races (open: no rule can end it)](bug-w6-r9-tilt.md)
- [A process that woke could vote where its stand-in did](bug-waking-beside-a-stand-in.md)
- [Two cut links halted nine operators of which two were dead](bug-two-cut-links-halt-nine.md)
- [One slow lane let every forker back](bug-one-slow-lane-let-the-forkers-back.md)
- [A joiner asked for segments that it had dropped, and for some that it had no use for](bug-a-joiner-asked-for-what-it-had-dropped.md)
- [With long lifetimes a joiner never came back, since each join fetched the whole window again](bug-a-second-join-fetched-the-window-again.md)
- [A voter jumped over the last copy of blocks with receipts, because its peers had holes there](bug-a-voter-gave-up-the-last-copy.md)
- [Joiners fetched old data while the quorum waited for their votes](bug-joiners-fetched-old-data-in-a-halt.md)
- [Liars could halt the network for good by keeping a needed operator behind](bug-a-needed-laggard-could-not-catch-up.md)
- [Operators that restored their own checkpoints left a needed laggard behind for good](bug-a-restored-checkpoint-stranded-a-laggard.md)
- [A liar could draw out a halt for minutes by letting out old certificates one by one](bug-a-trickle-of-certificates-hid-a-halt.md)
- [A liar could halt the network for good if keys were rotated while an operator was away](bug-retired-keys-left-a-laggard-no-checkpoint.md)

## Clients and their outcomes

- [A 202 from an operator that was cut off came to nothing](bug-accepted-then-cut-off.md)
- [A client gave up on calls that a relay had admitted](bug-admitted-call-given-up.md)
- [An ID that began like an ordered one got no proof of never](bug-alike-id-gets-no-proof.md)
- [Another account's call passed one that waited](bug-another-account-passes-a-waiting-call.md) *(replaced)*
- [One liar halted the network with bare references](bug-bare-answers.md)
- [The first call after a trader's wall clock stepped was refused](bug-client-clock-step.md)
- [A bundle took a position in a closed period](bug-closed-expiry-took-a-position.md)
- [An expired call held back another account's cancel](bug-expired-call-held-back-a-cancel.md)
- [Every operator said `expired`, and the transaction was ordered afterwards](bug-expired-then-ordered.md)
- [A transaction that had just been ordered was refused as `expired`](bug-expired-though-ordered.md)
- [`expired` waited behind later expiries](bug-expired-waited-in-line.md)
- ["Not sent" could be false, and a Send at the documented limit was split](bug-false-not-sent.md)
- [Other clients' bursts let a later transaction pass an earlier one](bug-first-frame-overtaken.md)
- [A format 1 call ended as refused, and was then ordered](bug-format-1-ends-on-a-refusal.md)
- [After a sleep, a client called every fresh ID too far](bug-fresh-id-too-far-after-a-sleep.md)
- [A full bundle was sent for each of its positions](bug-full-bundle-for-each-position.md)
- [An idle client was stranded if all operators move at once](bug-idle-client-stranded.md)
- [A late frame of a closed stream was passed by the next](bug-late-frame-of-a-closed-stream.md) *(replaced)*
- [`submit` signed by a wrong clock](bug-m3-submit-clock.md)
- [The API description and the module gave no client that compiles](bug-m4-generated-clients.md)
- [Clients called an ordered transaction expired](bug-n18-clients-say-expired.md)
- [A node called an ordered transaction expired](bug-n18-node-says-expired.md)
- [A receipt from a backfilled node named a later block](bug-n20-receipt-names-later-block.md)
- [The two verifiers disagreed on the text of a receipt](bug-n21-receipt-verdicts.md)
- [`verify` passed an empty or forged transaction](bug-n21-verify.md)
- [TypeScript let a batch expire behind one signal, and missed a relay's receipt](bug-n26-clients-miss-what-exists.md)
- [One operator or a slow line held, starved or ended a reader](bug-n27-readers.md)
- [Watches went unanswered, or closed the stream](bug-n28-unanswered-watches.md)
- [One node could strand, fill or throttle a Python client](bug-one-node-holds-a-python-client.md)
- [One operator's URL stopped all clients from starting](bug-one-url-stops-all-clients.md)
- [A call that arrived at its expiry was passed](bug-passed-at-its-expiry.md) *(replaced)*
- [A client that was paused took the operators' clocks to be behind](bug-paused-client-clock.md)
- [Two callers could never get a proof of never](bug-proofs-that-never-came.md)
- [An entry from the feed did not equal its receipt's](bug-entries-unequal-after-an-outage.md)
- [A lane that the leader lacked delayed proofs of never](bug-ignored-liar-delays-proofs.md)
- [A false alarm, and two faults of the simulator's judge](bug-three-false-verdicts.md)
- [A cancel passed an order that only some operators admitted](bug-r2-own-order-slips.md) *(replaced)*
- [A call that was read just before a pause got no answer](bug-read-just-before-a-pause.md)
- [After a slow spell, one hung operator stalled a Go reader for as long](bug-reader-stalled-after-a-slow-spell.md)
- [A refusal with no verdict held a whole client](bug-refusal-with-no-verdict.md)
- [A filter lost the events of an answer that was refused](bug-refused-answer-loses-events.md)
- [A client could swell the log of an operator that was behind](bug-refused-calls-swell-the-log.md)
- [A call that ended as refused is ordered behind later ones (open)](bug-refused-then-ordered-late.md)
- [After a restart, a client released a call that one operator had admitted](bug-released-while-an-operator-had-it.md)
- [An operator that slept while its peers moved and rotated never returned](bug-sleeper-never-called-back.md)
- [Six small wrong answers to readers and traders](bug-small-wrong-answers-to-readers.md)
- [Small wrong answers, and some with no cure](bug-small-wrong-answers.md)
- [A split swapped one client's format 1 calls](bug-swapped-after-a-split.md)
- [A third copy at a follower missed a later refusal](bug-third-copy-misses-a-refusal.md)
- [A turn that ended too soon, or never](bug-turn-ends-without-a-proof.md)
- [A format 1 call that expired unanswered never got its proof](bug-unanswered-call-ends-unknown.md)
- [Passwords in errors, hidden causes, wrong clocks and slow pages](bug-v5-m2-m3-client-causes.md)
- [Transactions got neither receipt nor refusal](bug-w3-w4-unanswered.md)
- [An operator that woke from a pause called valid expiries too far](bug-woken-says-expiry-too-far.md)
- [The mark of reaching too few was wrong both ways](bug-wrong-marks-of-too-few.md) *(replaced)*
- [A follower could leave calls out of FollowAccount, unnoticed](bug-account-feed-omits-calls.md)
- [The C library aborted a correct program](bug-c-result-aborted-the-program.md)
- [The cancel of a longer-lived order was not urgent](bug-cancel-of-a-longer-order-lost-its-mark.md)
- [One broken connection ended Go's FollowAccount](bug-cut-answer.md)
- [A forwarded call learnt of never 5 s late](bug-forwarded-call-learns-never-late.md)
- [One relay's Heads starved readers, ended them as pruned, and stopped Streams](bug-one-relays-head.md)
- [Polling `tw_await` never gave an outcome](bug-polling-tw-await.md)
- [Retired keys could forge receipts and pages for a reader that knew the handover](bug-retired-keys-online.md)
- [A signal corrupted a Rust program, or killed a C maker](bug-signals-in-the-c-library.md)
- [Five small faults of the clients](bug-small-faults-of-the-clients.md)
- [Three tabs of one page starved each other](bug-tabs-starve-each-other.md)
- [Readers of a retired epoch hung on a slow line, and at an archive with a gap](bug-path-to-the-seam-hung-readers.md)
- [A cancel cut its maker's healthy connections on a thin line](bug-cancel-cuts-a-thin-line.md)
- [A static link undid the signal mask that a program's constructor had set](bug-static-link-undid-a-programs-mask.md)
- [A call that was sent again held all later receipts for a round trip](bug-a-resent-call-held-later-receipts.md)
- [`tw_await` gave an old "unknown" once](bug-tw-await-gave-an-old-unknown.md)
- [A call that was sent again could lose its `ReachedTooFew` mark](bug-a-repeat-hid-a-mark.md)
- [A late repeat lifted the mark of a call that refusals had ended](bug-a-late-repeat-lent-its-reach.md)
- [The Go client tripled a slow operator's load as it caught up](bug-a-replay-tripled-a-slow-nodes-load.md)
- [After a short cut on a busy network, receipts trickled in for half a minute](bug-old-receipts-trickled-in.md)

## Overload and admission

- [One account's large payloads got a light trader refused](bug-a-flood-earns-a-usual-rate.md)
- [A flood of long calls filled the heap before a budget held](bug-flood-before-the-budget.md)
- [A burst on slow links keeps others waiting](bug-burst-delays-bystanders.md)
- [In an overload an order was served and its cancel refused](bug-cancels-lose-their-lot.md)
- [The usual load stayed shed after a surge](bug-capacity-below-the-feed.md)
- [A reconnecting crowd took the files that the log needs](bug-crowd-takes-all-files.md)
- [Doors refused a Stream that heeded advice, 5 s into a surge](bug-cutback-leaves-a-queue.md)
- [A collapse outlasted its load](bug-h8-congestion-collapse.md)
- [Clients that ignored advice cut the network to a tenth](bug-ignored-advice-holes-every-chain.md)
- [A light load was shed on a starved machine](bug-light-load-shed.md)
- [One dead operator and one slow one stalled a burst](bug-one-dead-one-slow.md)
- [A replay took an account over its limit](bug-replay-over-the-limit.md)
- [21 operators on two cores did not recover](bug-slow-recovery-on-two-cores.md)
- [With slow disks, a light load stayed refused](bug-slow-syncs-shed-for-good.md)
- [Strangers' frames kept a trader's from the desk](bug-strangers-keep-traders-from-the-desk.md)
- [Headers that were still arriving, and trailers, were not counted](bug-unfinished-headers.md)
- [A stranger could get a rival refused](bug-v1-forgeries-charged-to-a-rival.md)
- [A flood cost honest traders their place](bug-v2-floods.md)
- [A few clients took all watches and exports](bug-v4-unshared-places.md)
- [Forwarded calls had no bound](bug-forwarded-calls-had-no-bound.md)
- [A node charged the feed to whichever pass it knew](bug-feed-charged-to-the-wrong-pass.md)
- [Eight addresses shut the free part, by sending only what won its lot](bug-flood-of-winners-shut-the-free-part.md)
- [A follower dropped its clients' passes, in three ways](bug-follower-lost-passes.md)
- [A holder's forwarded calls expired after a cut link or a restart](bug-forwarded-pass-was-lost.md)
- [A stranger with no pass made a holder's forwarded cancels expire](bug-stranger-starved-forwarded-cancels.md)
- [The Go client sent a late node every open bundle again](bug-a-late-node-got-every-bundle-again.md)
- [A declined run counted twice against an honest lane](bug-declined-run-was-counted-twice.md)
- [One lying upstream node could make a follower refuse every call](bug-one-upstream-shut-a-follower.md)
- [A restarted follower made its own followers forget the reserved rates](bug-restarted-follower-voided-reserved-rates.md)
- [A flood to one operator crowded out the calls that it forwards](bug-a-flood-crowded-out-forwarded-calls.md)
- [A quote that replaced another had no room for its cancel](bug-replaced-quote-had-no-room.md)
- [Lonely calls pinned the horizon, and chains stayed in the gate](bug-chains-stayed-in-the-gate.md)
- [A standing lag of 2.15 s cut admission to 1,000 calls a second](bug-a-standing-lag-limited-a-load-that-fits.md)
- [After an outage, chains went on at their full rate behind dead bundles](bug-chains-filled-the-gate-behind-dead-bundles.md)
- [The gate held a quote and refused its cancel](bug-a-held-quote-lost-its-cancel.md)
- [After a stall that left a longer wait, a load that fitted stayed limited](bug-a-limit-outlasted-a-stall.md)
- [An issuers file that stayed cut shut the later issuers' holders out](bug-a-cut-issuers-file-shut-holders-out.md)
- [After a slow spell at an almost idle load, calls were still refused](bug-a-slow-spell-with-nothing-to-do-left-a-limit.md)
- [The window did worse than the governor in seven cases](bug-the-window-did-worse-than-the-governor.md)
- [An issuer that was removed as the manual says stayed in force](bug-a-renamed-issuers-file-removed-nobody.md)
- [A limit began just as two paused operators came back](bug-a-limit-began-as-paused-operators-came-back.md)
- [A stranger made a door look busy, and its operator fetched 2 s late](bug-a-stranger-put-off-fetches.md)

## Doors

- [A door's clock stepped back](bug-a-doors-clock-steps-back.md)
- [A door that had been frozen with its clocks stamped early](bug-a-frozen-door-stamps-early.md)
- [A hung door let old marks out](bug-a-hung-door-lets-marks-out.md)
- [An expired issuer went unnoticed, and a one-day certificate always paged](bug-certificate-alerts.md)
- [Two checks passed doors that traders could not use](bug-checks-pass-unusable-doors.md)
- [Clients stayed at a hung door, failed on a healthy network, or blamed an honest follower](bug-clients-stay-at-hung-doors.md)
- [Under a small limit, idle clients took an operator's last files](bug-clients-take-the-last-files.md)
- [A door that was cut off kept its clients](bug-cut-off-door-keeps-clients.md)
- [A dead door's readers stayed in the core](bug-dead-door-leaks-readers.md)
- [Separate doors kept the first committee's tick](bug-door-keeps-first-tick.md)
- [A door overwrote refusals that it was holding](bug-door-overwrites-held-refusals.md)
- [HTTP connections took a door past its memory](bug-door-passes-its-memory.md)
- [A door's stamps stayed early](bug-door-stamps-drift.md)
- [A transaction that was read in time expired on its way to the core](bug-expired-between-door-and-core.md)
- [A full door kept new clients from its operator's other doors](bug-full-door-hides-the-others.md)
- [A waiting bundle kept its whole batch alive](bug-held-bundle-pins-its-batch.md)
- [Long posts stalled a door, and short headers filled its memory](bug-long-posts-stall-a-door.md)
- [An expired certificate locked clients out with no sign](bug-m1-certificates.md)
- [A valid POST got a final refusal](bug-n22-final-refusal-of-a-valid-post.md)
- [Paused streams took kernel memory, and a split PROXY line ended its connection](bug-paused-streams-and-split-prefaces.md)
- [The gateway's ping cut a long answer](bug-ping-cuts-a-slow-answer.md)
- [The gateway's ping held up answers on a WebSocket](bug-ping-holds-up-answers.md)
- [HTTP posts took a door past its memory and its processors](bug-posts-overrun-a-door.md)
- [A transaction that was relayed while its door stalled lost its place, unrefused](bug-relayed-while-its-door-stalls.md)
- [One stray transaction shut a maker out of its reserved door](bug-reserved-door-blocks-own-account.md)
- [Slow readers at one address failed a door's health check](bug-slow-readers-fail-door-health.md)
- [After a follower's pause, proofs of never came up to 48 s late](bug-statements-sent-for-each-call.md)
- [Idle and unread streams locked out or swelled an operator](bug-v3-idle-and-unread-streams.md)
- [A client held calls back while it left hung doors](bug-window-closes-at-hung-doors.md)
- [Idle requests filled a separate door](bug-idle-requests-filled-a-door.md)
- [After one pause, an operator's receipts fell behind for good](bug-receipts-fell-behind-for-good.md)

## Followers

- [Slow readers of one account's calls ended a follower](bug-account-pages-end-a-follower.md)
- [A follower that was behind said `not_found` of final calls](bug-behind-follower-denies-calls.md)
- [A follower exited when its upstream began at the same position](bug-chained-from-exits.md)
- [One damaged object kept a rebuilt follower from ever serving](bug-damaged-object-holds-a-follower.md)
- [A follower with the only copy of old history could not start](bug-follower-cannot-start-after-an-outage.md)
- [A follower's clock ran ahead when its upstream woke](bug-follower-clock-runs-ahead.md)
- [A follower could not prune a full disk](bug-follower-could-not-prune-a-full-disk.md)
- [One hole kept a follower from mending the rest](bug-follower-hole-blocks-others.md)
- [A follower ignored its limit on memory](bug-follower-ignores-its-memory-limit.md)
- [A follower could pass over a watch that began in the middle of a block](bug-follower-misses-watch.md)
- [A follower on a line that slowly filled denied old receipts](bug-follower-on-a-filling-line.md)
- [Followers passed on no advice](bug-followers-pass-on-no-advice.md)
- [An idle follower missed a change of committee](bug-idle-follower-misses-handover.md)
- [A follower that keeps reports never pruned on an idle network](bug-idle-follower-never-prunes.md)
- [One lying upstream made a follower deny receipts](bug-lying-upstream.md) *(partly replaced)*
- [Followers said `ready` and `not_found` for receipted transactions](bug-n24-stale-followers.md)
- [`follow --from` was not stored](bug-n25-from.md)
- [Two followers bounced each transaction](bug-n27-bouncing.md)
- [Behind a follower, outcomes came late or never](bug-outcomes-behind-a-follower.md)
- [A resend of what lies before a follower's start timed out](bug-resend-below-from.md)
- [A follower in a ring refused what it got ordered](bug-ring-refuses-what-it-forwards.md)
- [A step of the operators' clocks hid a trailing upstream](bug-step-hides-a-trailing-upstream.md)
- [A follower that was behind gave an empty selection](bug-behind-follower-looked-idle.md)
- [A follower answered `timeout` for ever about an expired bundle](bug-follower-never-called-a-bundle-expired.md)
- [One upstream set a follower's clock, and made it call fresh calls expired](bug-one-upstreams-word.md)
- [Readers that waited for a topic killed a follower](bug-waiting-readers-killed-a-follower.md)
- [A follower closed its door and spun, a minute after a badly signed bundle](bug-follower-spun-on-a-bad-signature.md)
- [A follower believed one liar though an honest follower said otherwise](bug-liar-beside-a-chained-follower.md)
- [A follower took its upstreams' word that a call had expired](bug-follower-took-a-word-for-expired.md)
- [A faulty upstream delayed a follower's reports by a minute at each of its turns](bug-slow-upstream-held-reports.md)
- [A follower that was frozen with its stopwatch ignored the time that it then heard (partly open)](bug-woken-follower-ignored-the-time.md)
- [Followers of one operator used up its searches for proofs of never](bug-followers-used-up-the-searches.md)
- [A follower with too few addresses died without a reason](bug-cramped-follower-died-without-a-reason.md)
- [Hung dials stopped a follower's sections for good](bug-hung-dials-stopped-sections.md)
- [An honest clock that trailed let a liar close an expiry early](bug-a-trailing-clock-closed-an-expiry.md)

## Disks, history and buckets

- [Six wrong answers or waits, mostly at followers](bug-answers-past-pruning.md)
- [Catching up took the room that pruning needed](bug-catch-up-ate-the-reserve.md)
- [A copy of a folder wrote over its original's volumes](bug-clone-writes-over-a-volume.md)
- [An earlier release called the history in volumes lost](bug-earlier-release-passes-over-volumes.md)
- [Positions that 87afc58 forgot after a read error came back only from peers](bug-empty-catalog-of-the-release.md)
- [A disk that filled without a reserve could not be pruned](bug-full-disk-without-a-reserve.md)
- [Lowering `retain` on full disks deleted positions that it must keep](bug-full-disks-dropped-the-window.md)
- [One client could fill a checkpoint](bug-h1-r4-checkpoint-size.md)
- [Accidents that counted as lost disks, and a halt that named too few](bug-h5-stale-disks.md)
- [A full disk could not always be freed by setting `retain`](bug-h6-full-disk-could-not-prune.md)
- [A failed read of the scrub’s or the reports’ index was taken for damage](bug-index-read-errors-swallowed.md)
- [An operator whose folder was deleted went on signing](bug-l4-deleted-folder.md)
- [An operator that was to keep everything was ready without what its peers had pruned](bug-l5-ready-without-what-peers-pruned.md)
- [An old disk that no peer exposed signed conflicts](bug-l6-old-disk.md)
- [A large `retain` left a silent gap in an operator's bucket](bug-large-retain-leaves-a-gap.md)
- [The only holder of old history could leave](bug-leaver-takes-the-only-history.md)
- [One liar kept a new disk from being `ready` for a minute](bug-liar-holds-new-disk-unready.md)
- [An ID with no body switched off retention everywhere](bug-lonely-ids-stop-retention.md)
- [A disk with many mended spots slowed every start](bug-mended-disk-slows-every-start.md)
- [A missing volume was called pruned](bug-missing-volume-called-pruned.md)
- [A sound folder was called damaged after a move](bug-moved-folder-lacks-a-handover.md)
- [Empty disks began a second history](bug-n1-second-history.md)
- [A limit on data crashed the start](bug-n15-data-limit.md)
- [Backfill guessed its size from the latest payloads](bug-n2-backfill-guessed-its-size.md)
- [Retention deleted the newest history after a backfill](bug-n3-retention-deleted-the-newest.md)
- [Raising `retain` fetched nothing back](bug-n4-raised-retention-fetched-nothing.md)
- [A read error that passed was written down as damage](bug-n5-read-error-taken-for-damage.md)
- ["Pruned" was guessed and not recorded](bug-n6-pruned-was-a-guess.md)
- [Damage in the older half of what was retained was never mended](bug-n7-old-damage-never-mended.md)
- [An operator took over another network's archive](bug-n8-foreign-folder.md)
- [An ID in an old hole could be answered `not_found`](bug-never-fetched-id-denied.md)
- [One bad sector stopped a node for good](bug-one-bad-sector-stops-a-node.md)
- [A node said `pruned`, or nothing, of what it or its bucket had](bug-pruned-though-the-bucket-has-it.md)
- [A node deleted the only copy after its bucket had lost it](bug-pruning-trusts-a-lost-object.md)
- [Raising `retain` together with the upgrade leaves every operator `lost` (no fix possible)](bug-raised-retain-at-the-upgrade.md)
- [A read error at the upgrade ended the search for forgotten positions](bug-read-error-ended-the-heal.md)
- [The manual said that a read error never stops a running operator](bug-read-error-stops-a-running-operator.md)
- [Resending a waiting bundle filled the disk](bug-resent-bundle-fills-disk.md)
- [A restart forgot which of a bucket's objects were rotten](bug-restart-forgets-rotten-objects.md)
- [The bucket's scrub called sound objects damaged](bug-scrub-calls-failed-reads-damage.md)
- [The scrub read more slowly than the target load writes](bug-scrub-falls-behind.md)
- [The search for forgotten positions failed on a full disk](bug-search-synced-a-full-disk.md)
- [A short or missing log file went unnoticed until the scrub reached it](bug-short-file-unnoticed-at-start.md)
- [A leaver that was down escaped the guard on history](bug-silent-leaver-history.md)
- [A small `retain` freed nothing in a log that was written with `all`](bug-small-retain-freed-nothing.md)
- [A stalled disk or a join took an operator past its memory](bug-stalled-disk-and-join-overrun-memory.md)
- [All could be ready before the only copy of some reports was fetched](bug-surveying-holder-passed-over.md)
- [An unreadable `owner` file stopped every start](bug-unreadable-owner-stops-a-start.md)
- [An upgrade could not start on a wholly full disk](bug-upgrade-on-a-full-disk.md)
- [A watch at a new disk waited until its ID lapsed](bug-watch-of-an-unfetched-position.md)
- [A join waited for ever for a checkpoint that nobody could serve](bug-a-join-halted-the-network.md)
- [A join after a crash lost calls that had receipts](bug-a-join-lost-calls-with-receipts.md)
- [A join rested its honest peers for short answers, and ordering stopped for minutes](bug-a-join-rested-its-honest-peers.md)
- [One pass of a joiner's voter took seconds, and the network waited for its lane](bug-a-joiners-pass-took-seconds.md)
- [A jump stored its checkpoint before the blocks that it passed over](bug-a-jump-stored-its-checkpoint-first.md)
- [A restart of the lane dropped segments that a rewind needed, and a join then passed over committed blocks](bug-a-lanes-restart-starved-a-replay.md)
- [An answer to an operator's last process got an honest peer banned](bug-a-late-answer-got-a-peer-banned.md)
- [Three ways to lose the only copy of old history](bug-bucket-and-ceremony-could-lose-history.md)
- [On sectors over 4 KiB an operator was never ready](bug-large-sectors-never-ready.md)
- [After a new disk, a bucket's lost oldest object passed for pruned](bug-new-disk-forgets-the-oldest-loss.md)
- [A refill took nearly twice `memory`](bug-refill-overruns-memory.md)
- [Three faults of buckets, refills and alerts](bug-small-faults-of-buckets-and-refills.md)
- [A volume's address was used again, and a sound disk reported damage](bug-volume-address-used-again.md)
- [A joiner dropped the segments that a rewind needed, and then passed over blocks that it had committed](bug-a-joiners-rewind-found-no-segments.md)
- [Voters gave up blocks with receipts, one after another, on each other's word](bug-voters-gave-up-blocks-on-each-others-word.md)
- [A file with no readable sector stopped every start](bug-a-dead-file-stopped-every-start.md)
- [An operator stayed `fetching` for ever if the reports between two certificates filled its memory](bug-reports-without-certificates-never-fit.md)

## Committees, editions and upgrades

- [The runbook's way to move did not work for an address from a handover](bug-address-edit-ignored.md)
- [The ceremony failed in an outage, and checked too little](bug-ceremony-gaps.md)
- [`committee submit` claimed to know that a change had failed](bug-change-called-failed.md)
- [`committee submit` timed out though the change had taken effect](bug-change-waited-for-a-hung-operator.md)
- [A client that reached only leavers never found the network](bug-client-stuck-with-leavers.md)
- [9cd0952 would have started on newer data](bug-downgrade-not-refused.md)
- [The Solidity verifier could not follow a large committee](bug-large-committee-cannot-hand-over.md)
- [A key that came after the change of committee was never taken](bug-late-next-key.md)
- [A lying leader put off counting by ID](bug-leader-defers-the-naming.md)
- [A leaver could not start again to pass on the handover](bug-leaver-cannot-restart.md)
- [A Go client's link stayed at an address that its seat had left](bug-link-opens-at-a-left-address.md)
- [Mixed releases depose healthy leaders](bug-mixed-releases-depose-leaders.md)
- [Restarts among older peers deposed healthy leaders](bug-mixed-restarts-depose-leaders.md)
- [An operator that had moved came back on its old ports](bug-moved-operator-old-ports.md)
- [Under `ulimit -v`, operators died of their next thread](bug-no-addresses-for-threads.md)
- [A healthy leader was replaced 2 s after all keys changed](bug-r7-leader-lost-after-rotation.md)
- [A refusal that never counted kept its account waiting](bug-refusal-never-released.md) *(replaced)*
- [A release's checksums depended on the builder's umask](bug-release-depends-on-umask.md)
- [Retired keys forged receipts and proofs of never (partly open)](bug-retired-keys-forge.md)
- [The note beside the key was ignored just after a rotation](bug-retired-keys-note-ignored.md)
- [A crash at a rotation dropped a backlog](bug-rotation-drops-backlog.md)
- [One operator held a new reader 4.5 s for each past change of committee](bug-slow-handovers-held-a-reader.md)
- [A client was stranded at the addresses of a past epoch](bug-stranded-at-a-past-address.md)
- [A stream that was still opening survived its seat's move](bug-stream-opened-at-a-left-address.md)
- [Receipts paused when f returned just as f others died](bug-t3-handover.md)
- [A flood could break promise 6 during an upgrade from the first release](bug-w7-first-edition.md)
- [Every epoch pinned the tables of all its keys](bug-epochs-pinned-their-keys-tables.md)
- [A node took pages that retired keys forged, from a peer or its bucket](bug-nodes-took-pages-of-retired-keys.md)
- [One staying operator's false word let the only copy of old history leave](bug-one-stayers-word-let-history-leave.md)
- [A page that failed its check vouched for forged ones before it](bug-failed-page-vouched-for-forged-ones.md)

## Audits and reports

- [`audit --last` failed after the tick was raised](bug-audit-last-after-a-new-tick.md)
- [An audit named the wrong block as lost](bug-audit-named-the-wrong-block.md)
- [An audit called good reports in a pipe malformed](bug-audit-of-a-pipe.md)
- [An audit said `complete` of blocks that it had not checked](bug-audit-passes-unchecked-blocks.md)
- [An audit that skipped checks exited with 0](bug-audit-passes-what-it-skipped.md)
- [A follower behind another lacked reports for a minute](bug-chained-follower-lacks-reports.md)
- [Rot, lost reports and empty backups](bug-l1-l3-rot-and-reports.md)
- [An audit passed without checking its range, or never ended](bug-n20-audit-range.md)
- [On data of 9cd0952, pruning asked for far more room than it moved](bug-old-index-overweighed-reports.md)
- [After an outage an operator fetched too few reports](bug-outage-shortened-the-window-of-reports.md)
- [A lane's restart before a join reordered its reports](bug-restart-before-a-join-reorders-reports.md)
- [An audit of saved reports passed without checking their start](bug-saved-reports-skip-their-start.md)
- [A liar stripped the checkpoints from the reports that a new disk stored](bug-stripped-reports-spread.md)
- [An audit passed though a quorum had called a valid transaction forged](bug-w5-audit-of-filtered.md)
- [An archive lost reports at a kill, and said that all was well](bug-archive-loses-reports-at-a-kill.md)
- [An asker of reports could stay `fetching` for ever](bug-asker-of-reports-fetches-for-ever.md)
- [One liar made a new archive skip reports for good](bug-liar-cuts-an-archives-reports.md)
- [One liar kept every restarted operator unready for a minute](bug-liar-keeps-a-restart-unready.md)
- [One paused operator made every archive unready](bug-paused-operator-unreadies-archives.md)
- [The audit counted a dead call as load more than once](bug-audit-counted-dead-calls-twice.md)

## Venues, takers and the support page

- [Three faults in the book's cancels](bug-book-cancels-of-other-keys.md)
- [The example book traded a cancelled order, and an upgraded copy disagreed with a new one](bug-book-strands-and-disagrees.md)
- [The example book trusted a lost or damaged state](bug-book-trusts-its-state.md)
- [Free keys closed a venue for good](bug-free-keys-close-a-venue.md)
- [The support page hung, gave false causes, and showed one search above another's result](bug-support-page-misleads.md)
- [The support page showed another account's call for a ref, and judged by the browser's clock](bug-support-page-shows-another-call.md)
- [Any trader could back out of a taker that the example book held](bug-taker-backs-out.md)
- [Default nonces had two scales](bug-two-scales-of-nonces.md)
- [The example order book filled a nonce twice](bug-w2-order-book.md) *(partly replaced)*
- [A cancel removed another desk's order](bug-cancel-removes-another-desks-order.md)
- [Three kinds of door counted as open while they took no cancels](bug-closed-doors-count-as-open.md)
- [A conversion behind a follower skipped its check](bug-conversion-skips-its-check.md)
- [A converted book shut out new desks](bug-converted-book-shuts-out-new-desks.md)
- [One flipped bit let revoked keys trade](bug-flipped-bit-lets-revoked-keys-trade.md)
- [One trader could evict everyone's orders](bug-flood-evicts-the-book.md)
- [A full disk kept trades from the output](bug-full-disk-drops-trades-from-output.md)
- [A venue never recovered from full grants](bug-full-grants-stay-full.md)
- [A venue that began with Import erased its log](bug-late-venue-erases-its-log.md)
- [A later order beat the cancel of a held quote](bug-later-order-beats-cancel-of-held-quote.md)
- [A long stall tripped the switch of a maker that kept sending](bug-long-stall-trips-a-switch.md)
- [Lowering Keys crashed every copy](bug-lowered-keys-crash-every-copy.md)
- [Old or mixed nonces dropped receipted orders](bug-old-or-mixed-nonces-drop-orders.md)
- [A counter that had been pushed out could be spent twice](bug-pushed-out-counter-spent-twice.md)
- [Readers stopped the book, or delayed live ones](bug-readers-stop-or-delay-the-book.md)
- [Orders behind a refused grant rested for the bare key](bug-refused-grant-strands-orders.md)
- [A lane that listed its entries again marked them too early](bug-relisted-segments-marked-early.md)
- [A restarted book told old fills as new](bug-restarted-book-tells-old-fills-as-new.md)
- [Six small faults of the executor and the book](bug-small-faults-of-the-executor.md)
- [In an outage the support page said that a dead call may yet be ordered](bug-support-page-in-an-outage.md)
- [A taker beat the cancel of a held quote](bug-taker-beats-cancel-of-held-quote.md)
- [Copies disagreed when the new rules began at the next position](bug-upgrade-at-the-next-position.md)
- [Operators did not see an idle maker lose its connection](bug-idle-makers-loss-goes-unseen.md)
- [Short stalls that recur hold takers for good](bug-short-stalls-hold-takers-for-good.md)
- [A taker passed a cancel that was still on its way as a short stall ended](bug-taker-passes-a-cancel-on-its-way.md)
- [A key's new calls got the replacement of an older one rejected](bug-fresh-calls-shut-out-an-old-nonce.md)
- [Takers passed a maker that each stall caught on its way back](bug-stalls-cut-a-makers-way-back.md)
- [A venue could take its last addresses, and crash before it said so](bug-a-venue-took-its-last-addresses.md)
- [A hung connection kept a cancel waiting while a large bundle was open](bug-large-bundle-kept-a-cancel-waiting.md)
- [A later key's old nonce was refused once another old one had passed it](bug-later-keys-forgot-their-nonces.md)
- [A flood that had left could come back and evict an older order](bug-spare-orders-stayed-spare.md)
- [Idle callers kept a venue's new readers waiting, with no refusal](bug-idle-callers-fill-a-venues-listener.md)
- [Lowering a venue's KeepBytes deleted events that it had to keep](bug-lower-keep-deleted-new-events.md)
- [Under passes, a stranger held every taker with one refused bundle every two seconds](bug-a-stranger-held-takers-with-one-bundle.md)
- [A flood of forwarded replacements at two operators held every taker, with no overload](bug-forwarded-replacements-held-takers.md)

## The rollup

- [A gateway that was behind ended ethers programs, and cost viem events](bug-behind-gateway-breaks-wallets.md)
- [An ethers program on a WebSocket died in `wait`](bug-ethers-dies-on-a-websocket.md)
- [ethers' `wait` failed for a payment that then executed](bug-ethers-wait-fails-for-a-payment.md)
- [An executor on a full disk spun in silence](bug-executor-spins-on-a-full-disk.md)
- [Five faults at the edges of the gateway's fixes](bug-gateway-behind-edges.md)
- [A gateway that read from followers was behind for ever](bug-gateway-behind-followers.md)
- [The gateway ended an ethers program, and served its batches one send at a time](bug-gateway-breaks-ethers.md) *(partly replaced)*
- [The gateway differed from go-ethereum, and passed probes while behind](bug-gateway-differs-from-go-ethereum.md)
- [The gateway said "no" and "latest" when it did not know](bug-gateway-false-answers.md)
- [A gateway simulated calls by its wall clock](bug-gateway-simulates-by-its-wall-clock.md)
- [Amid junk, the gateway dropped the middle of a wallet's batch](bug-junk-breaks-a-wallets-batch.md)
- [An executor that went back to 0.6.0 forked at `keylessFrom`](bug-keyless-from-forks-after-a-rollback.md)
- [Naming `rationFrom` one executor at a time split them](bug-naming-a-ration-splits-executors.md)
- [One caller could crowd out a gateway](bug-one-caller-crowds-a-gateway.md)
- [The rollup took a failed read for "not found"](bug-rollup-failed-reads.md)
- [Slips in the rollup file started a wrong chain, and salted deployments could never work](bug-rollup-file-misread.md)
- [The rollup showed blocks that were not durable](bug-rollup-never-synced.md)
- [Unpaid junk stalled the rollup](bug-unpaid-junk-stalls-the-rollup.md)
- [Requests for a future block's reports stopped audits and the rollup](bug-waiting-exports-stall-the-rollup.md)
- [The gateway kept an overdraft, and stranded the payments behind it](bug-gateway-kept-an-overdraft.md)
- [The gateway sent bundles that its pass could never cover](bug-gateway-outgrew-its-pass.md)
- [The gateway refused viem's batches, and a call from null](bug-gateway-refused-usual-requests.md)
- [The gateway gave a hash for a transaction that it had not kept](bug-hash-for-an-unkept-transaction.md)
- [The gateway gave a hash under a pass that had lapsed](bug-gateway-trusted-a-lapsed-pass.md)
- [A made-up `rationOnlyFrom` gave another chain, with no error](bug-made-up-ration-position.md)
- [A transaction that no pass covered held its nonce for as long as the pass had lapsed](bug-lapsed-pass-held-a-nonce.md)
- [An executor waited for reports to learn what its certificates say](bug-replay-waited-for-reports.md)
- [Sudden junk got a first transaction skipped (partly open)](bug-sudden-junk-skipped-a-first-transaction.md)
- [Small requests with long answers took the rollup's gateway to 15 GB](bug-gateway-answers-took-no-room.md)
- [Requests for a block's receipts killed the gateway](bug-gateway-receipts-took-no-room.md)
- [Copies that no pass covered got all of a gateway's wallets held back](bug-uncovered-copies-held-back-every-wallet.md)

## Running a node

- [Clients signed wrong expiries after a step of the clock, a pause or an outage](bug-clock-steps-and-pauses.md)
- [A crash loop raised no alert](bug-crash-loop-raised-no-alert.md)
- [An operator that was cut off never logged that it was not ready](bug-cut-off-operator-logs-nothing.md)
- [The guards of the disk were off in a container, and with a read-only key](bug-guards-off-in-a-container.md)
- [A hangup or its log could stop an operator](bug-h4-signals-and-logs.md)
- [A suspended operator with a wrong wall clock stayed out of step](bug-h7-suspended-with-wrong-wall-clock.md)
- [The image could verify no `https` server](bug-image-has-no-roots.md)
- [Defaults that misled in silence](bug-m5-silent-defaults.md)
- [Sleep or a jump of the clock halted the network or killed a lane](bug-n14-sleep-and-jumps.md)
- [A legal tick, or slow syncs, refused a light load](bug-n16-long-tick-and-slow-syncs.md)
- [A link to a peer stayed down](bug-n17-links-stay-down.md)
- [The command line signed what it was not given](bug-n23-arguments.md)
- [The metrics called a cut-off operator well](bug-n29-in-step-while-cut-off.md)
- [`status` took one operator for another](bug-n29-status-identity.md)
- [Printing a private key showed its secret](bug-n30-printed-key.md)
- [`HTTPS://` was served without TLS](bug-n30-upper-case-https.md)
- [A config file that named two data folders, or two sizes](bug-n8-config.md)
- [At a long tick, an operator that was behind stayed ready](bug-ready-at-a-long-tick.md)
- [A node was ready with a feed over 2 s late](bug-ready-though-late.md)
- [Restarts under a bad time server pushed the network's clock ahead](bug-restarts-stepped-the-clock.md)
- [An operator never set its clock while round trips took over a second](bug-slow-probes-set-no-clock.md)
- [A start froze for a minute](bug-start-froze-for-a-minute.md)
- [A lost issuers file opened a network, and a shared group could read a key](bug-issuers-file-and-shared-group.md)
- [An operator with less memory than its peers passed it, because of the unexpired IDs](bug-unexpired-ids-overran-memory.md)
- [A crowd at the admin port stopped an operator](bug-admin-callers-stopped-a-node.md)
- [Readers of sections used up an operator's open files](bug-sections-used-up-open-files.md)
- [A flood at the admin port cut health checks, and profiles had no limit](bug-admin-floods-cut-health-checks.md)

## Tests and the lab

- [A door link's test failed one run in ten](bug-door-link-test-ran-backwards.md)
- [The simulator's judge called a documented halt a breach](bug-judge-hurries-an-empty-disk.md)
- [The lab timed a frame by the wrong connection](bug-lab-marked-the-wrong-connection.md)
- [The stand-ins waited for a listing that had come](bug-stand-ins-waited-for-a-past-listing.md)
- [A follower that was behind listed old calls as the latest](bug-old-calls-listed-as-the-latest.md)
- [The test of hung doors on starved cores](bug-r1-doors-test-on-starved-cores.md)
- [A test that edited a random key](bug-r1-slips-test.md)
- [The test of released data could fail by chance](bug-released-data-test-raced.md)
- [Six simulated surges recovered late (partly open)](bug-six-seeds-recover-late.md)
- [Promise 4 on machines that are short of CPU](bug-t1-t4-r6-r8-short-of-cpu.md)
- [A test of the door failed once in 40 runs](bug-test-drew-too-few-lots.md)
- [A test network could get a port that Node refuses](bug-test-port-that-fetch-refuses.md)
- [A test stepped the operators' clock, and not their feed](bug-test-steps-the-clock-alone.md)
- [Tests failed by chance](bug-tests-that-failed-by-chance.md)
- [The witness misjudged an upgrade](bug-witness-misjudges-an-upgrade.md)
- [Doors stayed shut too long after a blackout](bug-witness-refusals-after-a-blackout.md)
- [The order book's race failed by chance](bug-y1-race-test-by-chance.md)
- [Tests that were loosened after they failed](bug-y2-loosened-tests.md)
- [The test of full disks never ran in CI](bug-y3-full-disk-test.md)
- [In solo, calls that 20 lanes listed got no position and no answer](bug-solo-calls-with-no-answer.md)
- [BenchmarkLanes failed in about half of its runs](bug-benchmark-of-lanes-failed-by-chance.md)
- [Stand-ins confused two held frames, and solo called a chain lost](bug-stand-ins-confused-short-names.md)
- [The simulator's judge called a current disk stale](bug-judge-asked-twice-about-a-disk.md)
- [The simulator's judge blamed a lane for a report that it had signed in time](bug-judge-missed-a-chain-that-never-left.md)
