package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

func example(t testing.TB, name string, rate, stretch float64) *scene.Scene {
	t.Helper()
	w, err := workload.Load("../../workloads/" + name + ".json")
	if err == nil {
		w, err = w.Scale(rate, stretch)
	}
	if err != nil {
		t.Fatal(err)
	}
	addresses := make([]scene.Address, w.Operators)
	for i := range addresses {
		addresses[i] = scene.Address{Host: "127.0.0.1", Port: 1 + i*scene.Ports}
	}
	s, err := scene.New(w, addresses, true)
	if err != nil {
		t.Fatal(err)
	}
	s.Clock.SetStart(time.Now())
	return s
}

func schedule(s *scene.Scene, part workload.Part, step time.Duration) (p *Plan, txs []*Tx) {
	p = NewPlan(s, Options{Part: part, Lifetime: 10 * time.Second})
	for until, more := step, true; more; until += step {
		txs, more = p.Take(until, txs)
	}
	return p, txs
}

func near(t *testing.T, name string, got, want, slack float64) {
	t.Helper()
	if math.Abs(got-want) > slack {
		t.Errorf("%s is %.4f, want %.4f", name, got, want)
	}
}

func TestTheFlowHasTheShapeThatTheFileGives(t *testing.T) {
	s := example(t, "world", 1, 1)
	w := s.Workload
	_, txs := schedule(s, workload.Whole, 5*time.Millisecond)
	var total, pulse, relayed, busiest, makers, orders, cancels, probes float64
	makerSites, orderSites := make([]float64, len(w.Sites)), make([]float64, len(w.Sites))
	seats := map[int][2]int{}
	for i, tx := range txs {
		if i > 0 && tx.Scheduled < txs[i-1].Scheduled {
			t.Fatal("out of order")
		}
		if w.PhaseAt(tx.Scheduled) != 1 {
			continue
		}
		switch tx.Kind {
		case record.ProbeFirst, record.ProbeSecond:
			probes++
			continue
		case record.Order:
			orders++
			orderSites[tx.Site]++
		default:
			makers++
			makerSites[tx.Site]++
			if seat, seen := seats[tx.Maker]; seen && seat != [2]int{tx.Site, tx.Client} {
				t.Fatalf("maker %d changed its session", tx.Maker)
			}
			seats[tx.Maker] = [2]int{tx.Site, tx.Client}
		}
		total++
		for counter, counts := range map[*float64]bool{
			&pulse: tx.Scheduled%(250*time.Millisecond) < 25*time.Millisecond, &relayed: tx.Relayed,
			&busiest: tx.Maker == 0, &cancels: tx.Kind == record.Cancel,
		} {
			if counts {
				*counter++
			}
		}
	}
	near(t, "the rate", total/20, 20_000, 150)
	near(t, "probes a second", probes/20, 400, 20)
	near(t, "the makers' share", makers/total, 0.8, 0.005)
	near(t, "the share in pulses", pulse/total, 0.15+0.85*0.1, 0.005)
	near(t, "the relayed share", relayed/total, 0.05, 0.003)
	near(t, "cancels a quote", cancels/(makers-cancels), 0.95, 0.02)
	near(t, "maker 0's share", busiest/makers, 1/newPicker(zipfWeights(200, 1.1)).total(), 0.02)
	for i, site := range w.Sites {
		near(t, "makers at "+site.Name, makerSites[i]/makers, w.Makers.Sites[site.Name], 0.02)
		near(t, "orders at "+site.Name, orderSites[i]/orders, w.ClientSites[site.Name], 0.01)
	}
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	s := example(t, "mishaps", 1, 0.5)
	type key struct {
		record.Tx
		content
		variant
	}
	count := map[key]int{}
	_, whole := schedule(s, workload.Whole, time.Second)
	for _, tx := range whole {
		count[key{tx.Tx, tx.content, tx.variant}]++
	}
	for _, part := range []workload.Part{{Sites: []int{1}, Count: 1}, {Sites: []int{0}, Count: 2}, {Sites: []int{0}, Index: 1, Count: 2}} {
		_, txs := schedule(s, part, 3*time.Millisecond)
		if len(txs) < len(whole)/6 {
			t.Errorf("part %v has only %d of %d", part, len(txs), len(whole))
		}
		for _, tx := range txs {
			count[key{tx.Tx, tx.content, tx.variant}]--
		}
	}
	for tx, surplus := range count {
		if surplus != 0 {
			t.Fatalf("%+v is played %d times too few", tx, surplus)
		}
	}
}

func TestEachKindIsWhatItClaims(t *testing.T) {
	s := example(t, "mishaps", 1, 0.3)
	s.Workload.Format = 1
	p, txs := schedule(s, workload.Whole, time.Second)
	if err := p.Sign(txs); err != nil {
		t.Fatal(err)
	}
	valid, kinds, cold := map[[32]byte]*Tx{}, map[record.Kind]int{}, map[uint64]bool{}
	for _, tx := range txs {
		kinds[tx.Kind]++
		if !tx.Kind.Valid() {
			continue
		}
		if valid[tx.ID] != nil {
			t.Fatalf("two transactions have ID %x", tx.ID)
		}
		valid[tx.ID] = tx
		if tx.Kind == record.Order && tx.Account >= uint64(p.warmAccounts()) {
			cold[tx.Account] = true
		}
		if tx.Maker >= 0 && s.Workload.Phases[s.Workload.PhaseAt(tx.Scheduled)].CancelOnly && scene.TradeOf(tx.Body.Tx().Payload()) != scene.Cancel {
			t.Fatal("a maker quoted while it may only cancel")
		}
	}
	if len(kinds) != int(record.Malformed)+1 || len(cold) != s.Workload.Phases[0].ColdAccounts {
		t.Fatalf("kinds %v, %d cold accounts", kinds, len(cold))
	}
	var resigned, claimed float64
	for _, tx := range txs {
		sent := protocol.StampOf(s.Clock.Wall(tx.Scheduled))
		wellFormed := s.Genesis.ValidateTx(protocol.Tx(tx.Body)) == nil && (tx.Kind == record.Replay ||
			tx.Body.Tx().Expiry() > sent && tx.Body.Tx().Expiry() < sent+s.Genesis.Params.MaxExpiry)
		if wellFormed != (tx.Kind != record.Malformed) {
			t.Fatalf("kind %d, form %d: well formed is %v", tx.Kind, tx.variant.form, wellFormed)
		}
		if wellFormed && tx.Body.Tx().Verify(s.Genesis.Network(), tx.ID) != (tx.Kind != record.BadSignature) {
			t.Fatalf("kind %d, form %d: wrong verdict on the signature", tx.Kind, tx.variant.form)
		}
		switch original := valid[tx.ID]; {
		case tx.Kind == record.Replay && (original == nil || original.Scheduled > tx.Scheduled):
			t.Fatal("a replay of nothing")
		case tx.Kind == record.Replay && original.Ref != tx.Ref:
			resigned++
		case tx.Kind == record.BadSignature && original != nil && original.Maker >= 0 && tx.Scheduled < original.Scheduled:
			claimed++
		}
	}
	near(t, "the resigned share", resigned/float64(kinds[record.Replay]), 0.3, 0.07)
	near(t, "the share that claims a maker", claimed/float64(kinds[record.BadSignature]), 0.5, 0.1)
}

func TestEachGroupGetsAnotherRotationOfACraftedSet(t *testing.T) {
	_, txs := schedule(example(t, "mishaps", 1, 0.2), workload.Whole, time.Second)
	set := slices.DeleteFunc(txs, func(tx *Tx) bool { return tx.Kind != record.Crafted })[:5]
	for operator := range 5 {
		for step := range 5 {
			leg := set[(operator+step)%5].Legs[step]
			if leg.After != time.Duration(step)*20*time.Millisecond || !slices.Equal(leg.Operators, []int{operator}) {
				t.Fatalf("operator %d, step %d: %+v", operator, step, leg)
			}
		}
	}
}

func TestZipfMatchesItsSumInHeadAndTail(t *testing.T) {
	const count, draws = 200_000, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range []float64{0, 0.7, 1, 1.05, 2} {
		z, exact := newZipf(count, s), newPicker(zipfWeights(count, s))
		for range draws {
			u := random.Float64()
			if got, want := z.pick(u), exact.pick(u); got < want-1 || got > want+1 {
				t.Fatalf("s = %g, u = %g: rank %d, want %d", s, u, got, want)
			}
		}
	}
}

// BenchmarkForeignTraffic is what a generator pays for each transaction that is another's to send.
func BenchmarkForeignTraffic(b *testing.B) {
	s, planned := example(b, "world", 20, 0.1), 0.0
	for b.Loop() {
		schedule(s, workload.Part{Sites: []int{-1}, Count: 1}, 5*time.Millisecond)
		for _, phase := range s.Workload.Phases {
			planned += phase.TxPerS * float64(phase.Seconds)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/planned, "ns/tx")
}

func TestAFramerSendsLateToTheSameOperatorsFromFewAccounts(t *testing.T) {
	s := example(t, "framing", 0.1, 0.1)
	_, txs := schedule(s, workload.Part{Count: 1}, time.Second)
	fault, accounts := s.Workload.ClientFaults[1], map[uint64]bool{}
	for _, tx := range txs {
		if tx.Fault != 1 {
			continue
		}
		if accounts[tx.Account] = true; len(tx.Legs[0].Operators) != 16 || !slices.Equal(tx.Legs[1].Operators, fault.LateTo) || tx.Legs[1].After == 0 {
			t.Fatalf("its legs are %v", tx.Legs)
		}
	}
	if len(accounts) != fault.Accounts {
		t.Errorf("%d accounts sent", len(accounts))
	}
}

func TestAFloodMayHaveItsOwnPayloads(t *testing.T) {
	s := example(t, "fresh-keys", 0.001, 1)
	s.Workload.ClientFaults[0].Payload = 4096
	p, txs := schedule(s, workload.Whole, time.Second)
	if err := p.Sign(txs); err != nil {
		t.Fatal(err)
	}
	for _, tx := range txs {
		if (tx.Kind == record.Flood) != (len(tx.Body) == protocol.TxOverhead+4096 || len(tx.Call.Payload) == 4096) {
			t.Fatalf("a transaction of kind %v has %d bytes", tx.Kind, len(tx.Body))
		}
	}
}
