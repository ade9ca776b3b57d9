package book

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/executor"
	"tidewater/protocol"
)

// traffic is a feed of a million calls a second, in 200 markets. It begins with one resting order of each account. Then
// 500 makers send half of the calls, and replace quotes. Of the other accounts' calls, a fifth are takers.
type traffic struct {
	calls []trafficCall
	text  []byte
}

type trafficCall struct {
	account    uint32
	start, end uint32 // of its payload in text
	nonce      uint64
}

func timeOfCall(i int) protocol.Stamp { return today + protocol.Stamp(i)*protocol.Microsecond }

// positions is the length of the traffic. It ends just before a snapshot, so a restart after a kill repeats the most.
const positions = 3 << 22

func newTraffic(accounts int, even bool) *traffic {
	const makers, marketCount = 500, 200
	t, random := new(traffic), rand.New(rand.NewPCG(uint64(accounts), 1))
	zipf := func(count int) func() uint64 { return rand.NewZipf(random, 1.1, 4, uint64(count-1)).Uint64 }
	busyMaker, busyMarket, busyAccount := zipf(makers), zipf(marketCount), zipf(accounts-makers)
	add := func(account uint64, payload []byte) uint64 {
		nonce := nonceAt(timeOfCall(len(t.calls))) + uint64(len(t.calls)%1000)
		t.calls = append(t.calls, trafficCall{uint32(account), uint32(len(t.text)), uint32(len(t.text) + len(payload)), nonce})
		t.text = append(t.text, payload...)
		return nonce
	}
	order := func(account, market uint64, away int) uint64 {
		side := random.IntN(2)
		return add(account, fmt.Appendf(Market(1+market).append(nil), " %s %d at %d", []string{"buy", "sell"}[side], 1+random.IntN(20), 50_000+(2*side-1)*away))
	}
	last, quotes := make([]uint64, accounts), make([][40]uint64, makers)
	for account := range uint64(accounts) {
		last[account] = order(account, account%marketCount, 20+random.IntN(500))
	}
	for len(t.calls) < positions {
		account := makers + busyAccount()
		if even {
			account = makers + random.Uint64N(uint64(accounts-makers))
		}
		switch kind := random.IntN(3000); {
		case kind < 1:
			add(busyMaker(), []byte("cancel all"))
		case kind < 10:
			add(busyMaker(), []byte("cancel all after 30000"))
		case kind < 1000:
			account = busyMaker()
			quote := &quotes[account][random.IntN(len(quotes[0]))]
			add(account, fmt.Append(nil, "cancel ", *quote))
			*quote = order(account, busyMarket(), 1+random.IntN(20))
		case kind < 1400:
			order(account, busyMarket(), -random.IntN(25))
		case last[account] == 0:
			last[account] = order(account, busyMarket(), 1+random.IntN(500))
		default:
			add(account, fmt.Append(nil, "cancel ", last[account]))
			last[account] = 0
		}
	}
	t.calls = t.calls[:positions]
	return t
}

// play executes the calls up to end, in pages of 1,000. The settled time trails by 700 ms.
func (t *traffic) play(b *Book, end int) {
	for first := int(b.Next()); first < end; first += 1000 {
		now := timeOfCall(first)
		entry := protocol.Entry{Time: protocol.EntryTime(now, now-700*protocol.Millisecond), ID: expiring(now + 2*protocol.Second)}
		must(0, b.Apply(func(yield func(protocol.Entry, protocol.Call) bool) {
			for i, c := range t.calls[first:min(first+1000, end)] {
				call := protocol.Call{Nonce: c.nonce, Payload: t.text[c.start:c.end]}
				binary.LittleEndian.PutUint64(call.Account[:], uint64(1+c.account)*0xd6e8feb86659fd93)
				if entry.Position = uint64(first + i); !yield(entry, call) {
					return
				}
			}
		}))
	}
	must(0, b.Sync())
}

// BenchmarkBook times execution with its log, the owners' events and snapshots, and then opening the folder. It reads no feed.
func BenchmarkBook(b *testing.B) {
	for _, c := range []struct {
		name     string
		accounts int
		even     bool
	}{{"small", 2000, false}, {"large", 2_000_000, false}, {"even", 2_000_000, true}} {
		b.Run(c.name, func(b *testing.B) {
			t, calls := newTraffic(c.accounts, c.even), positions-c.accounts
			for b.Loop() {
				b.StopTimer()
				var saved executor.Snapshot
				r := newRig(b, func(r *rig) { r.config.Output, r.config.Saved = io.Discard, func(s executor.Snapshot) { saved = s } })
				t.play(r.Book, c.accounts)
				b.StartTimer()
				t.play(r.Book, len(t.calls))
				b.StopTimer()
				must(0, r.Close())
				began := time.Now()
				r.restart()
				b.ReportMetric(time.Since(began).Seconds(), "open-s")
				b.Logf("%d orders are open, and %v", r.orders.Len(), saved)
				b.StartTimer()
			}
			b.ReportMetric(float64(b.N*calls)/b.Elapsed().Seconds(), "calls/s")
		})
	}
}
