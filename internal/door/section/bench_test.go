package section

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/spare"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// BenchmarkSection times what an operator does for one section, from the archive to the root.
// Calls have 89 bytes, in bundles of about three. It times the present unless the name says past.
func BenchmarkSection(b *testing.B) {
	const calls = protocol.MaxSectionCalls
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, 2_000_000)
	uneven := func(account, _ []byte) { binary.BigEndian.PutUint64(account, (zipf.Uint64()+1)*0x9e3779b97f4a7c15) }
	for _, c := range []struct {
		name    string
		recent  int
		rewrite func(account, payload []byte)
	}{
		{"uneven", 0, uneven},
		{"all-new", 0, func(account, payload []byte) {
			binary.BigEndian.PutUint64(account, random.Uint64())
			binary.BigEndian.PutUint16(payload, uint16(random.Uint32()))
		}},
		{"shared-prefixes", 0, func(account, _ []byte) { binary.BigEndian.PutUint64(account[8:], random.Uint64()) }},
		{"past", 1, nil},
	} {
		b.Run(c.name, func(b *testing.B) {
			feed := feedtest.New(21, 1)
			feed.PayloadBytes, feed.Bundles = 89, feedtest.Crowd(random, 3)
			log := must(wal.Open(disk.NewMemory(1), "data", wal.Options{MemoryBytes: 64 << 20}))
			defer log.Close()
			a := must(archive.Open(log, feed.Genesis, archive.Options{RecentBytes: c.recent}))
			for range 4 {
				page := feed.Next(calls / 4).Proven()
				for i, call := range page.Calls {
					if c.rewrite != nil && call.Index == 0 { // The present is not hashed again, so it need not be signed.
						account := call.Bundle[protocol.BundleHeaderSize:][:32]
						clear(account)
						for _, each := range page.Calls[i].Bundle.Calls() {
							c.rewrite(account, each.Payload)
						}
					}
				}
				if err := a.ImportVerified(page); err != nil {
					b.Fatal(err)
				}
			}
			builder, peeker := protocol.SectionBuilder{RootOnly: true}, archive.Peeker{Archive: a}
			b.ReportAllocs()
			for b.Loop() {
				for builder.Reset(0); builder.End() < calls; {
					page := must(peeker.Peek(builder.End()))
					builder.Add(page, page.End())
				}
				builder.Finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls), "ns/call")
		})
	}
}

// BenchmarkTrail plays 1,000,000 calls a second to the Keepers of 21 operators and a follower, and reports how far three readers' calls
// trail their blocks. Operators may sort on one core, or on half of one as when they are crowded. Give it -benchtime 1x, and 24 cores.
func BenchmarkTrail(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	keys, busy := make([]*protocol.PrivateKey, 1<<14), rand.NewZipf(random, 1.1, 1, 1<<14-1)
	for i := range keys {
		keys[i] = protocol.GenerateKey()
	}
	feed := feedtest.New(21, 1)
	feed.PayloadBytes, feed.Step = 89, protocol.SpanOf(trailStep)
	feed.Bundles = func() (*protocol.PrivateKey, int) { return keys[busy.Uint64()], 1 + random.IntN(5) }
	pages, counts := make([]*protocol.Proven, trailBlocks), map[protocol.PublicKey]int{}
	for i := range pages {
		pages[i] = feed.Next(trailCalls).Proven()
		for _, call := range pages[i].All() {
			counts[call.Account]++
		}
	}
	for _, cores := range []float64{0.5, 0.5, 1} { // the first also pays for touching new memory
		b.Run(fmt.Sprint("cores=", cores), func(b *testing.B) {
			n := &network{Feed: feed, t: b, archive: newArchive(b, feed.Genesis)}
			b.Cleanup(n.running.Wait)
			for seat := range n.Genesis.N() {
				o := new(operator)
				o.Keeper = n.start(Config{Archive: n.archive, Turns: spare.NewTurns(1, 1, func(float64) float64 { return cores }),
					Sign: func(s *protocol.Section) (protocol.SectionVote, error) {
						return n.Genesis.Latest().SignSection(seat, n.Keys[seat], s), nil
					}}, &o.past)
				n.operators = append(n.operators, o)
			}
			follower := n.follower(n.seats(-1))
			follower.favourites.set([]string{"0", "1", "2", "3", "4", "5"}) // as after its first section
			var trails []time.Duration
			for b.Loop() {
				var readers sync.WaitGroup
				began := time.Now().Add(trailStep)
				for _, rank := range []int{3, 100, 3000} {
					readers.Go(func() {
						own := n.timeReader(follower, protocol.ByAccount(keys[rank].Public()), began)
						if n.locked(func() { trails = append(trails, own...) }); len(own) != counts[keys[rank].Public()] {
							b.Errorf("account %d gave %d calls of %d", rank, len(own), counts[keys[rank].Public()])
						}
					})
				}
				for i, page := range pages {
					time.Sleep(time.Until(began.Add(time.Duration(i) * trailStep)))
					must(0, n.archive.ImportVerified(page))
				}
				b.ReportMetric(float64((time.Since(began) - (trailBlocks-1)*trailStep).Milliseconds()), "feed-late-ms")
				readers.Wait()
			}
			slices.Sort(trails)
			for unit, rank := range map[string]int{"p50-ms": len(trails) / 2, "p99-ms": len(trails) * 99 / 100, "max-ms": len(trails) - 1} {
				b.ReportMetric(float64(trails[rank].Milliseconds()), unit)
			}
			asked, past := n.work()
			b.ReportMetric(float64(asked), "operators")
			b.ReportMetric(float64(past), "past-calls")
		})
	}
}

const trailStep, trailCalls, trailBlocks = 20 * time.Millisecond, 20_000, 300

// timeReader returns how long after its block was due each selected call was read.
func (n *network) timeReader(follower *Keeper, selector protocol.Selector, began time.Time) (trails []time.Duration) {
	for next := uint64(0); next < trailBlocks*trailCalls && time.Since(began) < 15*time.Second; {
		body, err := follower.Select(request(n.t.Context(), 1, fmt.Sprintf("%v&from=%d&wait=true", selector, next)))
		if err != nil {
			n.t.Log(err)
			continue
		}
		got := must(protocol.OpenSelection(n.Genesis, body.(answer.Binary), selector, next))
		since := time.Since(began)
		for _, call := range got.Calls {
			trails = append(trails, since-time.Duration(call.Entry.Position/trailCalls)*trailStep)
		}
		next = got.Next
	}
	return trails
}
