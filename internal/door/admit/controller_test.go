package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// bench is one controller with a fixed level.
type bench struct {
	*Controller
	random *rand.Rand
	now    time.Duration
}

func newBench(level Level) *bench {
	b := &bench{Controller: New(Config{}), random: rand.New(rand.NewPCG(5, 6))}
	b.level, b.salt = level, 0
	return b
}

func (b *bench) frame(length int, tx protocol.Tx) (items []deskapi.Item) {
	for range length {
		items = append(items, item(b.random, b.now, tx))
	}
	return items
}

// admits judges a frame of a new connection, and returns how many of it were admitted.
func (b *bench) admits(items []deskapi.Item) int {
	codes := make([]protocol.Code, len(items))
	b.Judge(b.now, items, []Frame{{From: new(Connection), End: len(items)}}, codes)
	return len(slices.DeleteFunc(codes, func(code protocol.Code) bool { return code != 0 }))
}

// rate sends a frame at each step for 25 s, and measures the last 20.
func (b *bench) rate(next func() []deskapi.Item) (admitted float64) {
	for b.now = 0; b.now < 25*second; b.now += step {
		if count := b.admits(next()); b.now >= 5*second {
			admitted += float64(count) / 20
		}
	}
	return admitted
}

// lucky gives a frame a first ID with a low lot, as a sender could who knew the salt.
func (b *bench) lucky(salt uint64, items []deskapi.Item) []deskapi.Item {
	for draw(salt, &items[0].ID) > 0.05 {
		items[0] = item(b.random, b.now, items[0].Body.Tx())
	}
	return items
}

func TestAccountLimit(t *testing.T) {
	t.Parallel()
	small, large := body(1, 200), body(1, 16*advice.UnitBytes)
	replayed := newBench(open).frame(500, small)
	for name, c := range map[string]struct {
		next        func(*bench) []deskapi.Item
		least, most float64
	}{
		"a busy maker":      {func(b *bench) []deskapi.Item { return b.frame(190, small) }, 19_000, 19_000},
		"a flood":           {func(b *bench) []deskapi.Item { return b.frame(500, small) }, 0.95 * AccountLimit, 1.05 * AccountLimit},
		"large payloads":    {func(b *bench) []deskapi.Item { return b.frame(50, large) }, 0.9 * AccountLimit / 16, 1.1 * AccountLimit / 16},
		"a salt that leaks": {func(b *bench) []deskapi.Item { return b.lucky(0, b.frame(500, small)) }, 0, 1.03 * hardLimit * AccountLimit},
		"replays":           {func(*bench) []deskapi.Item { return replayed }, 50_000, 50_000},
	} {
		b := newBench(open)
		if got := b.rate(func() []deskapi.Item { return c.next(b) }); got < c.least || got > c.most {
			t.Errorf("%s got %v a second", name, got)
		}
	}
}

func TestAReservedRateRaisesTheAccountLimit(t *testing.T) {
	b, tx := newBench(open), body(1, 200)
	b.config.Reserved = map[protocol.PublicKey]float32{tx.Account(): 31_000}
	if got := b.rate(func() []deskapi.Item { return b.frame(300, tx) }); got != 30_000 {
		t.Errorf("it got %v of 30,000 a second", got)
	}
}

// A stranger has seen an account's transactions, and sends them round and round.
func TestRepeatsAreNeverChargedHoweverMuchComesBetween(t *testing.T) {
	b, tx := newBench(open), body(1, 200)
	signed := b.frame(AccountLimit/2, tx)
	for range 200 {
		b.admits(signed)
	}
	for range 100 {
		if b.admits(b.frame(1, tx)) == 0 {
			t.Fatal("the account's next transaction was refused")
		}
	}
}

func TestChosenFirstIDsDoNotEscapeShedding(t *testing.T) {
	b, tx := newBench(Level{Usual: 1, Share: 4}), body(1, 200)
	b.salt = 77
	if got := b.rate(func() []deskapi.Item { return b.lucky(0, b.frame(40, tx)) }); got < 320 || got > 480 {
		t.Errorf("a tenth of 4,000 a second came to %v", got)
	}
}

func TestTrapAMakersTransactionsCarryNoFloodIn(t *testing.T) {
	b, maker := newBench(Level{Usual: 1, Share: 4}), body(1, 200)
	b.config.Reserved = map[protocol.PublicKey]float32{maker.Account(): 10_000}
	carried := 0
	for ; b.now < 10*second; b.now += step {
		own := b.frame(40, maker)
		if b.admits(own) != len(own) {
			t.Fatal("the maker was refused")
		}
		padded := append(b.frame(4, body(b.random.Uint64(), 200)), own...)
		carried += min(b.admits(padded), 1) + min(b.admits(padded[1:]), 1)
	}
	if carried > 250 {
		t.Errorf("%d of 2,000 padded frames were admitted, where a tenth is fair", carried)
	}
}

func TestSheddingKeepsFramesWholeAndOtherCodesAsTheyAre(t *testing.T) {
	b := newBench(Level{Usual: 1, Share: lightRate / 2})
	seen := map[protocol.Code]int{}
	for range 1000 {
		items := slices.Concat(b.frame(3, body(1, 200)), b.frame(3, body(2, 200)))
		codes := []protocol.Code{protocol.CodeExpired, 0, 0, 0, 0, 0}
		b.Judge(0, items, []Frame{{End: 0}, {From: new(Connection), End: 6}}, codes)
		if seen[codes[1]]++; codes[0] != protocol.CodeExpired || len(slices.Compact(codes[1:])) != 1 {
			t.Fatalf("the codes are %v", codes)
		}
	}
	if seen[0] < 450 || seen[protocol.CodeBusy] < 450 {
		t.Errorf("the frames got %v", seen)
	}
}

// crowd returns a million transactions, of which a share is 1,920 makers' and the rest of 2 million others.
func crowd(makers float64) (items []deskapi.Item, txs []protocol.Unit) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 1 << 20 {
		account := 2000 + random.Uint64N(2_000_000)
		if random.Float64() < makers {
			account = random.Uint64N(1920)
		}
		txs = append(txs, protocol.Unit(body(account, 180)))
		items = append(items, item(random, time.Duration(i)*2*time.Microsecond, txs[i].Tx()))
	}
	return items, txs
}

func TestJudgingAllocatesNothing(t *testing.T) {
	b := newBench(Level{Usual: 1, Share: lightRate / 2})
	items, codes, txs := b.frame(64, body(1, 200)), make([]protocol.Code, 64), []protocol.Unit{protocol.Unit(body(1, 200))}
	frames := []Frame{{From: new(Connection), End: 3}, {From: new(Connection), End: 64}}
	if count := testing.AllocsPerRun(100, func() { clear(codes); b.Judge(0, items, frames, codes); b.Ordered(0, txs) }); count > 0 {
		t.Errorf("a batch makes %v allocations", count)
	}
}

func BenchmarkJudge(b *testing.B) {
	for _, c := range []struct {
		name   string
		makers float64
		level  Level
	}{{"crowd", 0.86, open}, {"flat", 0, open}, {"flood", 0.3, Level{Usual: 1, Share: 2}}} {
		b.Run(c.name, func(b *testing.B) {
			const batch = 192 // in frames of three
			all, _ := crowd(c.makers)
			controller, codes := newBench(c.level), make([]protocol.Code, batch)
			var ends []Frame
			for end := 3; end <= batch; end += 3 {
				ends = append(ends, Frame{From: new(Connection), End: end})
			}
			for i := 0; b.Loop(); i += batch {
				clear(codes)
				items := all[i%(len(all)-batch):][:batch]
				for k := range items {
					items[k].Ref[9]++ // so that the next round is no repeat
				}
				controller.Judge(time.Duration(i)*2*time.Microsecond, items, ends, codes)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batch), "ns/tx")
		})
	}
}

func BenchmarkOrdered(b *testing.B) {
	_, txs := crowd(0.86)
	controller := New(Config{})
	for b.Loop() {
		controller.Ordered(0, txs)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(txs)), "ns/tx")
}

func TestAFrameIsSteadyWhileItsConnectionIsLightOrKeepsToItsRates(t *testing.T) {
	b, maker := newBench(open), body(1, 200)
	b.config.Reserved = map[protocol.PublicKey]float32{maker.Account(): 100}
	for _, c := range []struct {
		tx     protocol.Tx
		calls  int
		steady bool
	}{{body(2, 200), lightRate, true}, {body(3, 200), 50, false}, {maker, 50, true}, {maker, 500, false}} {
		frames := []Frame{{From: new(Connection), End: c.calls}}
		if b.Judge(0, b.frame(c.calls, c.tx), frames, make([]protocol.Code, c.calls)); frames[0].Steady != c.steady {
			t.Errorf("%d calls at once count as steady: %v", c.calls, frames[0].Steady)
		}
	}
}
