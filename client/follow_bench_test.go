package client_test

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/committeetest"
	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doortest"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

var (
	burstRate   = flag.Int("burst", 400_000, "calls a second in BenchmarkLiveFeed's burst")
	retiredKeys = flag.Bool("retired", false, "the keys that signed BenchmarkReplay's pages have retired")
	warm        = flag.Bool("warm", false, "BenchmarkReplay's node keeps its pages encoded, and so leaves its cores to the reader")
)

// mill adds blocks to a network's archive faster than they could be signed, by using bundles many times.
type mill struct {
	*doortest.Sequencer
	bundles []protocol.Bundle
	ids     [][]protocol.ID // of each one's calls
	random  *rand.Rand
	edge    protocol.Edge
	height  uint64
	ago     time.Duration // how old the next block is
}

func keepPages(_ *door.Config, c *desk.Config) {
	if *warm {
		credit := deskapi.Credit{Items: 1 << 15, Bytes: 16 << 20}
		c.Limits = desk.Limits{FirstWindow: credit, Window: credit, Watches: 1 << 10, MailBytes: 1 << 20, PageBytes: 1 << 30}
	}
}

func newMill(t testing.TB, bundles int, shape func() (*protocol.PrivateKey, int)) *mill {
	return newMillOf(t, bundles, 89, shape)
}

func newMillOf(t testing.TB, bundles, payload int, shape func() (*protocol.PrivateKey, int)) *mill {
	m := &mill{Sequencer: doortest.Start(t, keepPages), random: rand.New(rand.NewPCG(3, 4))}
	for range bundles {
		account, count := shape()
		calls := slices.Repeat([]protocol.UnsignedCall{{Key: account, Payload: make([]byte, payload)}}, count)
		calls[0].Nonce = m.random.Uint64()
		bundle, err := protocol.SignBundle(m.Genesis.Network(), feedtest.Start, protocol.ID{}, calls)
		if err != nil {
			t.Fatal(err)
		}
		id := []protocol.ID{bundle.Header().ID()}
		m.bundles, m.ids = append(m.bundles, bundle), append(m.ids, protocol.AppendLaterCalls(id, id, []int{count}))
	}
	return m
}

// add makes a block of at least so many calls.
func (m *mill) add(t testing.TB, calls int) {
	now, start := protocol.StampOf(time.Now().Add(-m.ago)), m.edge.Size()
	entries, bodies := make([]protocol.Entry, 0, calls+8), protocol.Bodies{Txs: make([]protocol.Tx, 0, calls+8)}
	for len(entries) < calls {
		drawn := m.random.IntN(len(m.bundles))
		for call, id := range m.ids[drawn] {
			entries = append(entries, protocol.Entry{Position: start + uint64(len(entries)), Time: now, ID: id, Ref: protocol.Ref(m.ids[drawn][0])})
			bodies.AddCall(m.bundles[drawn], call)
		}
	}
	m.height++
	span := m.edge.Extend(protocol.Leaves(entries))
	result := protocol.Result{Height: m.height, Size: m.edge.Size(), Root: m.edge.Root(), Time: now}
	if err := m.Import(&protocol.Proven{Certificate: committeetest.Certify(m.Genesis, m.Keys(), protocol.Commit{Result: result}),
		Entries: entries, Txs: bodies.Txs, Calls: bodies.Calls, Proof: span.ProveRange(start, result.Size)}); err != nil {
		t.Error(err)
	}
}

func (m *mill) dial(t testing.TB, config client.Config) *client.Client {
	config.Genesis = m.Genesis
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

// BenchmarkReplay reads old pages in bundles of about three. The node shares the reader's cores.
func BenchmarkReplay(b *testing.B) {
	m := newMill(b, 1<<15, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), 3))
	for range 1000 {
		m.add(b, 3000)
	}
	if *retiredKeys {
		m.Rotate()
	}
	c := m.dial(b, client.Config{Relays: []string{m.URL()}})
	replay := func() {
		err := c.Follow(b.Context(), 0, func(page *protocol.Proven) error {
			if page.End() == m.edge.Size() {
				return errDone
			}
			return nil
		})
		if !errors.Is(err, errDone) {
			b.Fatal(err)
		}
	}
	replay()
	b.ReportAllocs()
	for b.Loop() {
		replay()
	}
	b.ReportMetric(float64(b.N)*float64(m.edge.Size())/b.Elapsed().Seconds(), "calls/s")
}

// BenchmarkLiveFeed measures how old pages are when a reader gets them, over 15 s of a burst that
// follows 15 s at 150,000 calls a second. The node is 250 ms away, and one packet in 10,000 is lost.
func BenchmarkLiveFeed(b *testing.B) {
	const tick, phase = 20 * time.Millisecond, 15 * time.Second
	m := newMill(b, 1<<15, feedtest.Crowd(rand.New(rand.NewPCG(1, 2)), 3))
	ctx, cancel := context.WithCancel(b.Context())
	began := time.Now()
	go func() {
		defer cancel()
		for at := time.Duration(0); at < 2*phase; at += tick {
			time.Sleep(at - time.Since(began))
			m.add(b, []int{150_000, *burstRate}[at/phase]/int(time.Second/tick))
		}
	}()
	var ages []time.Duration
	var worst [2 * phase / time.Second]time.Duration
	_ = m.dial(b, client.Config{ByBlock: true, Dial: farLink{250 * time.Millisecond, 0.0001}.dial}).Follow(ctx, 0, func(page *protocol.Proven) error { // it ends with ctx
		age, second := (protocol.StampOf(time.Now()) - page.Entries[0].Time).Duration(), min(int(time.Since(began)/time.Second), len(worst)-1)
		if worst[second] = max(worst[second], age.Round(10*time.Millisecond)); time.Since(began) > phase {
			ages = append(ages, age)
		}
		return nil
	})
	if slices.Sort(ages); len(ages) == 0 {
		b.Fatal("no page came")
	}
	if worst[len(worst)-1] == 0 {
		b.Error("no page came in the last second")
	}
	b.Log("the oldest page of each second:", worst)
	b.ReportMetric(float64(*burstRate)*phase.Seconds()/(time.Since(began)-phase).Seconds(), "calls/s") // less than asked if the blocks came late
	b.ReportMetric(ages[len(ages)/2].Seconds(), "p50-s")
	b.ReportMetric(ages[len(ages)-1].Seconds(), "worst-s")
}
