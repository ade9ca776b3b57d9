# The outside checks, after format 1 lost its holds

The outside checks were written against 0.6.0, and are kept outside this repository. Some of their set-ups rest on what this release changes on purpose. This entry lists those, and says how to make each copy again. Paths are from the checks' own folder. It replaces the row of `ts-shared-signal-expires-batch` in [an earlier list](changed-tests-8.md#copies-of-outside-checks).

The models that changed the product made the first copies. Another model read them, and mended those marked ✎. Nobody else has read the mends.

## Senders that pipeline format 1 on one account

The default client now sends an account's next call once the last has an outcome, and ends the excess as not sent. `Unordered` sends at once, as 0.6.0 did. So it is the right change for a sender that only makes load, or that is judged on receipts and waits. It is wrong for a check of order.

| File | Difference | Unchanged, these fail |
|---|---|---|
| `lib/rough/honest.go` ✎ | `honest` connects with `Unordered: true`. | `byte-flood`, `unread-memory` and `fresh-key-flood` lose half of the honest calls. `backfill-deletes-newest-history`, `missing-oldest-file-called-pruned`, `pruned-history-turns-lost` and `ready-before-retained-history` cannot fill the log. |
| `found/support/goclient/user.go` | `fill` and `steady` dial with `Unordered: true`. | `resend-says-expired` and `follower-quits-before-far-operators-answer` run out of time. `backlog-expires-unsent` holds, but nine calls in ten never leave their line, so run the copy. |
| `found/support/stress/rewatch.go` | `ordered` dials with `Unordered: true`. | `watch-of-final-ids-closes-stream` |
| `found/support/stress/main.go` | `load` dials with `Unordered: true`. | `slow-syncs-shed-for-good`. `forwarded-burst-strands-lane` holds with under half of its burst ordered, so run the copy. |
| `found/overload-collapses-goodput` ✎ | It passes `-unordered`, a new flag of `found/support/trader/trader.go` that sets `Unordered` in the sessions' `Config`. | `overload-collapses-goodput` |
| `ts-bulk-resend-says-expired`, `ts-follow-starves-on-slow-line`, `ts-lookup-never-settles` | The first `Client.connect`, whose client fills the feed, gets `{ unordered: true }`. In the first, the client that resends is still a default one. | Each fails in its set-up. |

The first copies also set `Unordered` in the senders of `disks`, `field`, `operator`, `strain` and `volumes`. Those use Streams or hundreds of accounts, and their checks hold unchanged, so that was undone.

## Checks of order

**`own-order` ✎.** Unchanged, it sends 200 calls a second on one account over a slow line, and most end as not sent. The first copy was `Unordered`, so it left out the client that makes the promise. This one runs `pairs` twice, and demands of both what the original did: three drops, every receipt and no swap.

```diff
 # lib/rough/honest.go: trader.key becomes func(nonce int) *protocol.PrivateKey, and connect gives a constant one
-	t := connect(client.Config{Dial: l.dial})
+	t := connect(client.Config{Dial: l.dial, Unordered: *keys == 1})
+	accounts := make([]*protocol.PrivateKey, *keys)
+	for i := range accounts {
+		accounts[i] = protocol.GenerateKey()
+	}
+	t.key = func(nonce int) *protocol.PrivateKey { return accounts[nonce/2%len(accounts)] }
 # known/own-order
-go = net.result("pairs", net.rough("pairs", "pairs", "-n", GO_PAIRS))
-net.need(go["drops"] == 3, ...)
+runs = [net.result(f"pairs{keys}", net.rough(f"pairs{keys}", "pairs", "-n", GO_PAIRS, "-keys", keys)) for keys in (100, 1)]
+go, GO_PAIRS = {field: sum(run[field] for run in runs) for field in runs[0]}, 2 * GO_PAIRS
+net.need(go["drops"] == 6, ...)
```

**`restart-swaps-own-order` ✎.** Unchanged, it holds with only 381 receipts. With `Unordered`, 16,937 of 92,492 calls swap, as the manual allows. The copy keeps the default client and the rate, and had 55,730 receipts with no swap.

- It passes `-keys 250` in place of `-keys 1`. Each `Send` still has four calls of one account.
- It needs over 20,000 receipts, and fails if any is marked.
- In `trader.go`, `unmarked` becomes a map by `c.account`, since accounts now have no order among themselves. With one account that is the same rule.

## Checks that had come to test nothing

**`full-send-is-split` ✎.** It passes at once unless the manual has a sentence that is gone. The copy needs the new sentence ("256 KiB. Count the payloads, 14 bytes for each call, 96 for each account, and 88 more."), and takes `FITS = ((256 << 10) - 96 - 88) // 64 - 14`. `makers/bulk.go` also prints `refused`, the count of errors that match both `ErrTooLarge` and `ErrNotSent`.

1. On the empty network, `bulk` runs with `FITS + 1`. All 200 must be refused, and the feed's size must stay 0.
2. Beside the other maker, it runs with `FITS`. None may be refused, split or apart, and over 100 must be ordered.

**`frames-with-one-short-name-halt-for-good` ✎.** Its trigger had frames wait behind a refusal on an ordered stream, and nodes no longer hold frames. The copy assembles its genesis with `--tick 100ms`. In `bundles/lasting.go`, `alikeFrames` returns the second frame's two bodies as `pair`, and `lasting` does this:

```go
// frame(flags, count, payload) is a Submit of that many fresh transactions.
trusted, usual, long := dial(*to, nil), frame(0, 100, 0), frame(0, 1100, 0)
trusted.send(usual) // so that its frames go by short names
dial("0,1,2,3,4", nil).send(usual)
start := make(chan bool)
var bulk sync.WaitGroup
for i := range 20 { // 20 MB, half of it forwarded
	stream, large := dial(*to, nil), frame(byte(i%2*2), 240, 4096)
	bulk.Go(func() { <-start; stream.send(large) })
}
time.Sleep(time.Second)
// The last frame's calls have just been listed singly, so it is in the pool, but no segment names it.
trusted.send(submitFrame(0, pair[0]), submitFrame(0, pair[1]), long, first, submitFrame(0, pair...))
close(start)
bulk.Wait()
```

It also fails if the bystander's largest `slowest_ms` reaches 3,000. That was 344 ms. With the [fix for short names](bug-short-names-halt.md) taken out it was 6,394 ms, which the original's limit of 15 s would pass. The copy does not bring back the halt for good, which needed [a segment too large to send](bug-segment-too-large.md), and so the holds. A first try sent both alike frames as fresh calls, and held on the code before the fix. The original held there too, in one run on a busy machine.

**`ts-shared-signal-expires-batch` ✎.** It failed in its set-up on 0.6.0 too. The copy signs 1,000 transactions on 200 keys, and submits them in turn 60,000 times with one signal. The first copy judged only receipts, which so light a load can get despite a long freeze. It now also fails if `frozen` is over 2,000 ms, and such a freeze is never a failed set-up. It froze for 1.3 s, and for 17.7 s with a listener for each call.

**`ts-follow-held-by-one-liar`.** It failed in its set-up on 0.6.0 too. Only the fill differs. It connects with `{ unordered: true, endOnRefusal: true }`, takes a new key and sleeps 150 ms for each page, signs with `lifetimeMs: 25_000`, and submits again after 500 ms whatever fails with `error.retry`.

## Folders from before edition 7

Those [admit no call until new rules are approved](old-editions.md), so the unchanged checks fail at their first new call. Letting that call in would bring back edition 6's bugs. `stored-data-f6eab41c` is unaffected.

**`stored-data` ✎, and so `stored-data-87afc58`.** `CHECK_S` is 480. Its `checks` also demand `old_feed == feed` and `"approve new rules" in refused.stderr`. After the second `network.up()`:

```python
refused = net.cli("submit", "too early")
old_feed = net.must(net.BIN, "feed", "-n", len(receipts))
net.need(net.until(lambda: "cannot begin" not in net.cli("status").stdout, 330), "new rules cannot begin")
for i in range(5):
    (net.TMP / f"{i}.approval").write_text(net.must(net.BIN, "rules", "approve", "--key", f"{i}.key"))
net.must(net.BIN, "rules", "submit", *net.TMP.glob("*.approval"))
net.need(net.until(lambda: all(network.is_ready(i) for i in range(5)), 20), "not ready after the seam")
```

**`stored-data-5e0f9c8c`.** Before the new trader starts:

```python
if not faults and RELEASE == "5e0f9c8c":
    venue.clerk.program = landed
    faults += ["a call is not refused under edition 6"] * ("approve new rules" not in venue.clerk.cli("submit", "too early").stderr)
    venue.clerk.must(*venue.approve_rules())
    faults += kit.unready(nodes, 40)
```

## `handover`

Unchanged, its rule `answered` broke in two runs of three, once on quiet cores. It broke in neither of two runs on 0.6.0, of which one ended early on saturated cores. One record was traced. Four calls went to one operator alone, which read them 78 ms before a pause of 12.6 s, and was killed 36 ms after it woke. They had expired meanwhile. So the connection ended first, and this is [a known false alarm](bug-read-just-before-a-pause.md).

Edition 8 probably makes it more frequent, since [a call that only one lane lists](one-horizon.md#what-it-costs) is no longer ordered long after its expiry. The lanes of that run were not read to confirm it.

The copy ✎ of that entry was made again, in `sound` of `outsider/judge.go`. On the traced record it holds, and judges 130,396 of 130,419 calls. It was not run afresh.

```diff
+	awake := read + grace // a paused operator can tell us nothing
+	for _, out := range j.Outs {
+		if out.Op == op && out.Why == paused && out.meets(read, awake) {
+			awake += out.To - max(out.From, read)
+		}
+	}
 ...
-			if written <= out.From && out.From <= read+grace {
+			if written <= out.From && out.From <= awake {
 ...
-		if c.At > read+grace {
+		if c.At > awake {
```

[A later run of all the checks](all-outside-checks.md#a-false-alarm) needed one more copy, of `taker-escapes-the-books-delay`.

## Results at 50382587

The 209 checks of `known/` and `found/` ran four to eight at a time, on eight cores of a busy machine. Those of `heavy/` did not run.

| Result | Checks |
|---|---|
| Held unchanged, and need no copy | 180 |
| Held as a copy. Six of the originals hold too. | 27 |
| Failed: `handover` | 1 |
| Not run: `small-machine-crashes-start`, which needs QEMU | 1 |

Eight at a time was too many for these. Each then ran once more, on quieter cores, and held.

| Check | On saturated cores |
|---|---|
| `standard-faults` | Its rule `recovery` broke twice with seed 900458182. In the run that was kept, an operator was not ready in 30 s, and was fetching old reports after an empty disk. That step took 29 s on 0.6.0, which broke `progress` instead. The seed was the same in the quiet run. |
| `byte-flood`, the copy | The honest p99 was 2,039 ms, and then 736 ms. |
| `rejoining-overruns-memory`, `long-listing-calls-receipts-pruned`, `one-dead-one-slow-stalls-burst`, `one-operator-holds-follower-behind` | Their set-ups failed. The third is for a known bug of overload, and one run that holds does not show it fixed. |

`handover` also broke `progress` on saturated cores, here and on 0.6.0.

Two new checks held too. One is `rolling-upgrade-from-f6eab41c` followed by the seam to edition 8, under a Stream client of 0.6.0: all 12,335 calls were ordered. In the other, a chain of four followers stays ready for a minute with an operator dead, while strangers ask for signed clocks.

## A false alarm of `streams-under-faults`

On d281c66f the unchanged check failed three runs of eight. Each time one answer broke three rules, among them "answers verify". Two of those records were kept. In both, a Stream had gathered two `Send`s into one bundle, which died in an outage. The second `Send` got the bundle's proof of never, which verified, and its call had no position.

The checker demands that the proof's ID is that of a `Send`'s first call. That holds only for the first `Send` of a bundle. `NeverError` says that the ID is the bundle's, and [0.6.0 gives the same error](changed-tests-13.md#streams-under-faults-the-check-was-wrong).

The copy demands that the proof's bundle has the call. An `Await` must still get the very ID. Another model has read it, and agrees.

```diff
 # found/support/ledgerbook/load.go, in tell
-failure != nil || proof.Proof.ID != w.ID {
+failure != nil || !covers(proof.Proof.ID, w) {
+func covers(proven protocol.ID, w Word) bool {
+	for i := range protocol.MaxBundleCalls {
+		if (i == 0 || w.Via == "own" && proven.InBundle()) && proven.Call(i) == w.ID {
+			return true
+		}
+	}
+	return false
+}
```

## Results at bcafef18, after admission and the pool were replaced

A model ran 46 of the checks, mostly three at a time on three cores, while the host took about 60% of the machine's time. The rest did not run. So a check that held means something, and a failure of timing means little.

These 31 held unchanged: `abandoned-posts-overrun-door-memory`, `accepted-without-its-body`, `bundle-answers-overrun-door-memory`, `clock-jump-kills-lane`, `clock-set-back-drops-silently`, `clock-step-wedges-stream`, `cut-off-operator-drops-admitted`, `expired-quote-holds-back-cancel`, `follower-chain-stale`, `follower-clock-refuses-all`, `follower-denies-after-pause`, `follower-from-now-denies-receipts`, `follower-pair-bounces-transactions`, `follower-restart-fetches-skipped-history`, `full-bundles-starve-feed-readers`, `grant-strands-earlier-orders`, `hung-sync-swallows-unseen`, `in-step-while-cut-off`, `longest-tick-refuses`, `parked-bundles-stall-everyone`, `relaying-swaps-own-order`, `resent-waiting-bundle-fills-disk`, `resigned-copy-loses-its-place`, `slow-uplink-swallows-transactions`, `stalled-disk-overruns-memory`, `stalled-log`, `two-ids-that-end-alike-halt`, `unfinished-frames-keep-large-buffers`, `waiting-bundles-pin-refused-frames`, `watch-unanswered-after-catch-up`, `woken-operator-answers-stale`.

| Check | What happened |
|---|---|
| `idle-stream-refuses-after-recovery`, `follower-proves-never-late` | Each failed. Then each ran once on four cores, beside 799a5473 on four others, and both builds held. |
| `watch-unanswered-after-restart` | An operator was not ready in 25 s, which failed the set-up. With no other check beside it, and the fix for long calls, it held. |
| `survivor-drops-admitted` | It failed, and beside 799a5473 both failed: 1 outage of 4 here, and 3 of 4 there. It rests on [a wait of 1.5 s](bug-n10-survivor.md), and needs a quiet machine. |
| `byte-flood`, the copy, with [the fix for long calls](bug-flood-before-the-budget.md) | It failed twice with five operators on one core, and lost 84 and 122 honest calls of 1,000. A third run, and both on 799a5473, lost calls even before the flood. So it is open, and needs a quiet machine. |
| `resent-bundle-over-http-starves-traders`, `twice-paused-client-signs-expired-calls` | They lacked a fourth core, and Python's packages. |
| `repeats-in-a-frame-pin-memory`, `waiting-bundles-get-bystanders-refused`, `rejoining-overruns-memory`, `restarted-lane-drops-backlog`, `large-relisted-segment-halts`, `closed-expiry-takes-a-position`, `busy-maker-behind-follower-gets-no-outcome`, and the copy of `unread-memory` | Their set-ups failed or ran out of time, and no control ran. They show nothing either way. |
