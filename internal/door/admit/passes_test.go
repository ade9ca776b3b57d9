package admit

import (
	"math"
	"testing"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/pass"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// trader is one connection, which keeps to its grant.
type trader struct {
	Connection
	accounts []uint64
	wants    float64
	posts    bool // so it gets no grant
	bucket   advice.Bucket
	owed     float64
	admitted float64 // a second, once it has settled
	limit    protocol.Code
}

// playPasses gives each account its quota of calls, and plays 15 s under a budget.
func playPasses(budget float64, quotas map[uint64]uint32, traders ...*trader) {
	const start, settled, end = 1000 * time.Second, 1005 * time.Second, 1015 * time.Second
	book, ample := pass.NewBook(pass.Config{Operators: 21, Memory: 256 << 20}), protocol.Quota{Calls: 1e7, Bytes: 4e9}
	book.SetIssuers(&protocol.Issuers{Free: protocol.Quota{Calls: 2100, Bytes: 1e6}, List: []protocol.Issuer{{Total: ample}}})
	for account, calls := range quotas {
		book.Learn(protocol.Pass{Account: body(account, 200).Account(), Quota: protocol.Quota{Calls: calls, Bytes: ample.Bytes}, Expiry: protocol.SpanOf(2 * end)})
	}
	b := newBench(open)
	b.Controller = New(Config{Seed: 1, Passes: book, Agree: func(w Wish) Wish { return Wish{Budget: budget, Salt: w.Salt} }})
	for i, t := range traders {
		if !t.posts {
			t.Door, t.Stream = b, deskapi.Stream(i)
		}
	}
	for b.now = start; b.now < end; b.now += Interval {
		book.Advance(protocol.SpanOf(b.now))
		for _, t := range traders {
			for t.owed += t.wants * Interval.Seconds(); t.owed >= 10; t.owed -= 10 {
				if !t.bucket.Take(b.now, 10, advice.CallBurst) {
					continue
				}
				codes := make([]protocol.Code, 10)
				b.Judge(b.now, b.frame(10, body(t.accounts[b.random.IntN(len(t.accounts))], 200)), []Frame{{From: &t.Connection, End: 10}}, codes)
				for _, code := range codes {
					if code == 0 && b.now >= settled {
						t.admitted += 1 / (end - settled).Seconds()
					}
				}
			}
		}
		if b.Observe(b.now, Load{}); b.now%protocol.Heartbeat == 0 {
			grants := make([]deskapi.Grant, len(traders))
			for _, grant := range b.Grants(b) {
				grants[grant.Stream] = grant
			}
			for i, t := range traders {
				t.bucket.SetRate(b.now, float64(grants[i].Rate))
				t.limit = grants[i].Limit
			}
		}
	}
}

func (tr *trader) expect(t *testing.T, name string, least, most float64, limit protocol.Code) {
	t.Helper()
	if tr.admitted < least || tr.admitted > most || tr.limit != limit {
		t.Errorf("%s got %.0f a second, and was last told of the limit %v", name, tr.admitted, tr.limit)
	}
}

func TestAConnectionIsGrantedWhatItsPassesCoverWithNoOverload(t *testing.T) {
	t.Parallel()
	within, stranger := &trader{accounts: []uint64{1}, wants: 25_000}, &trader{accounts: []uint64{9}, wants: 5000}
	first, second := &trader{accounts: []uint64{2}, wants: 3000}, &trader{accounts: []uint64{2}, wants: 3000}
	follower := &trader{accounts: []uint64{3, 3, 3, 3, 3, 3, 4, 8}, wants: 400}
	playPasses(math.Inf(1), map[uint64]uint32{1: 26_000, 2: 1000, 3: 320, 4: 5}, within, stranger, first, second, follower)
	within.expect(t, "a holder within its pass", 24_999, 25_001, 0)
	stranger.expect(t, "a stranger", 10, 100, protocol.CodeNoPass)
	follower.expect(t, "a follower with a stranger, and a holder over its pass", 280, 400, 0)
	first.admitted += second.admitted
	first.expect(t, "a holder on two connections", 950, 1100, protocol.CodeOverPass)
}

func TestInAnOverloadAPassIsItsHoldersAllowance(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ budget, part float64 }{"they fit": {10_000, 1}, "they are oversold": {4000, 0.45}} {
		large, small := &trader{accounts: []uint64{1}, wants: 6000}, &trader{accounts: []uint64{2}, wants: 2000}
		playPasses(c.budget, map[uint64]uint32{1: 6000, 2: 2000}, large, small, &trader{accounts: []uint64{9}, wants: 9000})
		large.expect(t, name+": the large holder", 0.99*c.part*6000, 1.25*c.part*6000, 0)
		small.expect(t, name+": the small one", 0.99*c.part*2000, 1.35*c.part*2000, 0)
		if sum := large.admitted + small.admitted; sum > 1.05*c.budget {
			t.Errorf("%s: %.0f a second got through", name, sum)
		}
	}
}

func TestInAnOverloadALightHolderHasAsMuchOfItsPassAsABusyOne(t *testing.T) {
	t.Parallel()
	quotas, traders := map[uint64]uint32{0: 50_000}, []*trader{{accounts: []uint64{0}, wants: 50_000}}
	for account := range uint64(500) {
		quotas[1+account], traders = 50_000, append(traders, &trader{accounts: []uint64{1 + account}, wants: 4, owed: float64(account%50) / 5, posts: true})
	}
	playPasses(5000, quotas, traders...)
	for _, light := range traders[1:] {
		light.expect(t, "a light holder", 3.9, 4.1, 0)
	}
}

func TestAForwardedCallTakesItsPassAlongDuringTheNotice(t *testing.T) {
	carried, quota := 0, protocol.Quota{Calls: 1e6, Bytes: 1e9}
	book := pass.NewBook(pass.Config{Operators: 5, Memory: 256 << 20, Carry: func(protocol.Pass) { carried++ }})
	book.Advance(protocol.Second)
	book.SetIssuers(&protocol.Issuers{Free: protocol.LeastFree, List: []protocol.Issuer{{Total: quota}}})
	book.Learn(protocol.Pass{Account: body(1, 200).Account(), Quota: quota, Expiry: 100 * protocol.Second})
	b := newBench(open)
	b.Controller = New(Config{Seed: 1, Passes: book})
	b.Judge(b.now, b.frame(1, body(1, 200)), []Frame{{From: new(Connection), End: 1, Forwarded: true}}, make([]protocol.Code, 1))
	if book.Enforced() || carried != 1 {
		t.Errorf("its pass was carried %d times, and passes are enforced: %v", carried, book.Enforced())
	}
}
