package replica

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
)

// BenchmarkSpam times the voter while five lanes of 21 list 8,000 bundles a second that no pass covers. They push an
// eighth of those, and name the rest. One iteration is a tick, so give it -benchtime 300x.
func BenchmarkSpam(b *testing.B) {
	const tick, pushed, named, apart = 20 * time.Millisecond, 20, 100, 40
	r, book := benchOf(b, 21).ready(), pass.NewBook(pass.Config{Operators: 21})
	r.listing.enabled, r.Passes = true, book
	book.SetIssuers(&protocol.Issuers{Free: protocol.Quota{Calls: 2000, Bytes: 1 << 20}, List: []protocol.Issuer{{Key: keyOf(1).Public()}}})
	spammer, held := makers{key: keyOf(0)}, map[pool.Key]*pool.Run{}
	invent := func(count int, form pool.Form) (runs []*pool.Run) {
		for range count {
			run := pool.Draft(spammer.sign(r, r.now.Clock+8*protocol.Second, protocol.ID{}, 2))
			run.Form, held[run.Key()], runs = form, run, append(runs, run)
		}
		return runs
	}
	var voter time.Duration
	timed := func(work func()) {
		began := time.Now()
		work()
		voter += time.Since(began)
	}
	deliver := func(from int, message []byte) {
		event, err := r.Decode(from, message)
		must(b, err)
		timed(func() { event(); r.settleDown() })
	}
	for range b.N {
		r.listing.own.room = 1 << 20
		r.lanes.SetTime(r.now.Time)
		book.Advance(protocol.Second + protocol.SpanOf(r.now.Since)) // past the notice. The replica's clock stands still, since no block comes.
		shared := append(invent(pushed, pool.Bodies), invent(named, pool.Short)...)
		for liar := 1; liar <= r.Genesis.F(); liar++ {
			runs := append(invent(apart, pool.Short), shared...)
			deliver(liar, r.sealedAs(liar, func(i int) pool.Form { return runs[i].Form }, runs...))
		}
		messages, peers := r.sent.all, r.sent.to
		r.sent.all, r.sent.to = nil, nil
		for i, message := range messages {
			if message[0] == tagWant {
				deliver(peers[i], r.supplyFor(message, held))
			}
		}
		timed(func() { r.pass(tick) })
	}
	b.ReportMetric(100*voter.Seconds()/(time.Duration(b.N)*tick).Seconds(), "voter-%")
	b.ReportMetric(float64(r.counts.Wanted)/float64(b.N), "wanted/tick")
	b.ReportMetric(float64(r.pool.Bodies())/float64(b.N), "bodies/tick")
}

// supplyFor answers a want in full.
func (b *bench) supplyFor(want []byte, held map[pool.Key]*pool.Run) []byte {
	supply, form := []byte{TagSupply}, pool.Bodies
	if need(want[1]) == needRefs {
		form = pool.Stubs
	}
	for _, name := range b.exchange.readWanted(protocol.NewReader(want[2:])) {
		supply = held[name.Key].Append(supply, form)
	}
	return supply
}
