package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

const (
	floodOperators = 21
	floodFrame     = 200 // transactions
	floodFrames    = 40  // a tick, which makes 800,000 tx/s
	floodTick      = 10 * time.Millisecond
)

// flood is operator 0 of 21 under a heavy offer. It times only what the replica's goroutine does.
type flood struct {
	*Replica
	b       *testing.B
	writers []*lane.Writer
	peers   *pool.Pool // what the other operators hold
	body    protocol.Tx
	made    uint64
	spent   time.Duration
}

type discard struct{ Env }

func (discard) Send(int, peer.Class, []byte) {}

func newFlood(b *testing.B) *flood {
	config := emptyDiskOf(b, operators(b, floodOperators).Config)
	config.Env = discard{}
	r, err := Open(config)
	must(b, err)
	r.own.rejoined, r.now.InStep = true, true
	f := &flood{Replica: r, b: b, peers: pool.New(), body: signedItem(b, r.Genesis, 1).Body}
	for author := range floodOperators {
		f.writers = append(f.writers, lane.NewWriter(r.Genesis, author, keyOf(author)))
	}
	return f
}

func (f *flood) timed(work func()) {
	began := time.Now()
	work()
	f.spent += time.Since(began)
}

func (f *flood) items() []pool.Item {
	items := make([]pool.Item, floodFrame)
	for i := range items {
		f.made++
		items[i].Body = append(protocol.Tx(nil), f.body...)
		binary.BigEndian.PutUint64(items[i].Body[len(f.body)-8:], f.made)
		items[i].ID, items[i].Ref = items[i].Body.Names(f.Genesis.Network())
	}
	return items
}

func (f *flood) arrive(items []pool.Item, admitted func(int) bool) {
	a := Arrival{Stamp: f.now.Clock, Source: &pool.Source{Credit: maxCredit}, Refused: make([]bool, len(items)), Verified: make([]bool, len(items))}
	a.Run = pool.Draft(len(items), func(i int) pool.Item { return items[i] })
	for i := range items {
		a.Refused[i] = !admitted(i)
	}
	f.timed(func() { f.admit(&a) })
}

func (f *flood) hear(from int, message []byte) {
	event, err := f.Decode(from, message)
	must(f.b, err)
	f.timed(func() { event(); f.retryWaiting() })
}

// run calls frame for each frame, and has the peers send what it made them list.
func (f *flood) run(frame func(items []pool.Item)) {
	for f.b.Loop() {
		f.now.Since, f.now.Clock = f.now.Since+floodTick, f.now.Clock+protocol.SpanOf(floodTick)
		f.chain.result.Time, f.own.room = f.now.Clock-protocol.Second, 1<<20
		f.own.writer.Restart()
		f.lanes.SetTime(f.now.Time)
		f.peers.Tick(f.now.Since)
		for range floodFrames {
			frame(f.items())
		}
		for author, writer := range f.writers {
			if writer.Unsealed() > 0 {
				s := writer.Seal(f.now.Clock, make([]uint64, floodOperators))
				f.hear(author, s.Pack([]byte{TagSegment}, func(int) pool.Form { return pool.Short }))
			}
		}
		f.timed(func() {
			f.pool.Tick(f.now.Since)
			f.lanes.Tick()
			f.chaseWaiting()
			if f.now.Since%time.Second == 0 {
				f.lanes.PruneArrivals(f.now.Clock - 2*protocol.Second)
			}
		})
	}
	f.b.ReportMetric(float64(f.spent)/float64(f.made), "replica-ns/tx")
}

// others has every other lane list what keep picks of a frame.
func (f *flood) others(items []pool.Item, keep func(int) bool) *pool.Run {
	frame := f.peers.Resolve(pool.MentionOf(items))
	for _, writer := range f.writers[1:] {
		writer.List(frame.Pick(keep), f.now.Clock)
	}
	return frame
}

// BenchmarkFlood needs about 400 ticks, so that frames also leave the pool: -benchtime 400x.
func BenchmarkFlood(b *testing.B) {
	all, none, light := func(int) bool { return true }, func(int) bool { return false }, func(i int) bool { return i%20 == 0 }
	for name, frame := range map[string]func(*flood, []pool.Item){
		"admitted": func(f *flood, items []pool.Item) { f.arrive(items, all); f.others(items, all) },
		"refused":  func(f *flood, items []pool.Item) { f.arrive(items, none) },
		"light":    func(f *flood, items []pool.Item) { f.arrive(items, light); f.others(items, light) },
		"served": func(f *flood, items []pool.Item) {
			f.arrive(items, none)
			f.hear(1+int(f.made/floodFrame)%20, encodeWant([]pool.Mention{{Key: pool.MentionOf(items).Key}}, true))
		},
		"fetched": func(f *flood, items []pool.Item) {
			frame := f.others(items, light)
			f.hear(1, frame.Append([]byte{TagSupply}, pool.Bodies))
			if f.made == floodFrame || f.now.Since%time.Second == 0 { // an answer counts only if its sender has a segment waiting
				f.inbox.hold(1, &waiting{Packed: stuck(f), since: f.now.Since, asks: allAsks})
			}
		},
		"lost": func(f *flood, items []pool.Item) {
			f.arrive(items, none)
			f.others(f.items(), all)
			f.timed(f.retryWaiting)
		},
	} {
		b.Run(name, func(b *testing.B) {
			f := newFlood(b)
			f.run(func(items []pool.Item) { frame(f, items) })
		})
	}
}

// stuck returns a segment whose run never comes.
func stuck(f *flood) *lane.Packed {
	writer := lane.NewWriter(f.Genesis, 1, keyOf(1))
	writer.List(pool.New().Resolve(pool.MentionOf([]pool.Item{{Ref: protocol.Ref{31: 1}}})), 1)
	message := writer.Seal(protocol.Second, make([]uint64, floodOperators)).Pack(nil, func(int) pool.Form { return pool.Short })
	return lane.ReadPacked(protocol.NewReader(message), f.Genesis)
}
