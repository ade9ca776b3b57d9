# A check of takers, nonces and patient edges

The tester was a model that wrote none of this code. It used five operators as real processes, on four cores of a busy machine.

## Takers after a stall

Makers in Go, TypeScript and Python kept sending cancels through stalls of 0.9 to 45 s. The causes were kills, pauses, splits, hung syncs and separate doors that were paused, killed or deaf. Some stalls came twice, or during a change of committee. Readers in all three languages ran seven delays from 50 ms to 15 s: live, replaying, from midway, and restoring a saved `Delay` every 1.3 s.

It found [two faults in doors](bug-a-hung-door-lets-marks-out.md). With those mended, takers won none of 2,760 races, and no two readers differed. A network of 0.6.0 lost races until it crossed to edition 8, as documented, and its readers agreed across the seam. A lying leader's twins beat no delayed cancel through a pause of 3 s.

The judge first took a late receipt to mean that a taker was not final. A stalled door also holds receipts, so it flagged 21 races after the fixes. It now asks the cores how long their feeds are, just after the cancels leave. That judge still flags 63 of 303 races on the old code.

Floods of 240 kB bundles at two operators held the settled time back by 3.8 to 8 s in three runs, against 4.1 s in one run of 0.6.0. None held it for good. A flood that keeps more than f operators unready would.

## Patient edges

Clients sent to subsets, planted rings, parked chains and flooded single lanes, with links of 0 and 100 ms. The slowest bystander's receipt took 970 ms, against 968 ms in 0.6.0, and the slowest proof of never 761 ms. The valve stayed shut. A liar that withheld bodies and planted cycles gave a p99 of 1,335 ms, against 1,364 ms. None of these made relays slow enough for an edge to wait.

`lab/races` with relays of 500 ms and 1 s stayed within the published tilt: one liar overturned 11 and 24 ms. Its hostile clients open the valve as far as in 0.6.0.

## The book, the support page and buckets

The book had [three faults](bug-book-cancels-of-other-keys.md). A copy that was killed 40 times under random orders and cancels agreed with a live one and a replay.

The support page's six fixes held in Chromium. In an outage, a search for an expired ID takes 15 s to say "Not known yet". An operator names its bucket's true region, against a stand-in for S3.
