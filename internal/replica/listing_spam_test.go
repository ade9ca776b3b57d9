package replica

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
)

// spammedBy has each lane list a call that nothing covers, where there is no free part.
func (b *bench) spammedBy(passes *covering, lanes ...int) {
	b.Passes = passes
	for _, l := range lanes {
		b.hear(l, pool.Bodies, pool.Draft(signedItem(b.t, b.Genesis, uint64(1000+l))))
	}
}

func TestALaneIsSpammingOnlyPastTwiceItsFreePart(t *testing.T) {
	const free = 10
	b, nonce := newBench(t).ready(), uint64(1)
	b.Passes = &covering{free: free}
	list := func(calls int, lanes ...int) {
		for range calls {
			nonce++
			for _, l := range lanes {
				b.hear(l, pool.Bodies, pool.Draft(signedItem(t, b.Genesis, nonce)))
			}
		}
	}
	list(2*free, 1, 2) // what was saved up
	for range 5 {
		list(free, 1, 2)
		list(4*free, 3)
		b.pass(time.Second)
	}
	if b.listing.spamming(1) || b.listing.spamming(2) || !b.listing.spamming(3) {
		t.Errorf("the lanes' spam is %+v", b.listing.spam[1:4])
	}
	if b.pass(spamMemory); b.listing.spamming(3) {
		t.Error("a lane that has stopped is not forgiven")
	}
}

func TestADeclinedCallIsJudgedOnceForEachListerWhoMayBringItsPass(t *testing.T) {
	b, passes := benchOf(t, 13).ready(), new(covering)
	b.Passes = passes
	b.hear(1, pool.Bodies, pool.Draft(b.frame))
	b.hear(2, pool.Bodies, pool.Draft(b.frame))
	if b.pass(relayTries * relayRetry); len(passes.asked) != 2 {
		t.Errorf("the passes were asked %d times", len(passes.asked))
	}
	passes.refs = []protocol.Ref{b.frame.Ref}
	if b.hear(3, pool.Bodies, pool.Draft(b.frame)); !slices.Equal(b.listed(), passes.refs) {
		t.Error("it is not relayed once its pass has come")
	}
}

func TestSpamThatIsNotFetchedHoldsUpNothingAndIsWantedAtOnceIfFPlusOneListIt(t *testing.T) {
	b := newBench(t).ready()
	b.spammedBy(&covering{refs: []protocol.Ref{b.frame.Ref}}, 1, 2)
	spam := pool.Draft(signedItem(t, b.Genesis, 2))
	for l := 1; l <= 2; l++ {
		b.listing.spam[l].fetches.Fine(spamFetches, b.now.Since, spamFetches.Burst)
		b.listing.spam[l].fetches.Fine(spamFetches, b.now.Since, spamFetches.Burst)
		b.hear(l, pool.Stubs, spam)
	}
	b.hear(1, pool.Bodies, pool.Draft(b.frame))
	if b.pass(2 * grace); b.counts.Relayed != 1 || b.exchange.wants.Len() > 0 {
		t.Errorf("%d calls are relayed behind the spam, and %d runs wanted", b.counts.Relayed, b.exchange.wants.Len())
	}
	if b.hear(3, pool.Stubs, spam); b.exchange.wants.Len() != 1 {
		t.Fatal("it is not wanted")
	}
	b.pass(grace)
	b.take(1, spam.Append([]byte{TagSupply}, pool.Bodies))
	if !slices.Contains(b.listed(), spam.Txs[0].Ref) {
		t.Error("it is not relayed")
	}
}

func TestFetchedSpamIsChargedForItsBytes(t *testing.T) {
	b := newBench(t).ready()
	b.spammedBy(new(covering), 1)
	const payload, seconds, tick = 8 * relayBytes, 2, 10 * time.Millisecond
	held, before := map[pool.Key]*pool.Run{}, b.pool.Bodies()
	for nonce := range uint64(seconds * time.Second / tick) {
		tx, err := protocol.SignTx(b.Genesis.Network(), keyOf(0), nonce, b.now.Clock+8*protocol.Second, make([]byte, payload))
		must(t, err)
		id, ref := protocol.Unit(tx).Names(b.Genesis.Network())
		run := pool.Draft(pool.Item{Body: protocol.Unit(tx), ID: id, Ref: ref})
		held[run.Key()] = run
		b.hear(1, pool.Stubs, run)
		b.pass(tick)
		messages := b.sent.all
		b.sent.all, b.sent.to = nil, nil
		for _, message := range messages {
			if message[0] == tagWant {
				b.take(1, b.supplyFor(message, held))
			}
		}
	}
	fetched, most := int(b.pool.Bodies()-before), (2*spamFetches.Burst+seconds*spamFetches.PerSecond)*relayBytes/payload
	if fetched == 0 || fetched > most {
		t.Errorf("%d bodies were fetched, and the lane could pay for %d", fetched, most)
	}
}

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
