package standin

import (
	"slices"
	"sort"
	"sync"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// A cut stops taking a lane's segments once it has this much of them.
const (
	maxCutUnits    = 2 * maxSegmentTxs
	maxCutCalls    = 8 * maxSegmentTxs
	maxCutSegments = 256
)

// segment is a signed header, and when it left its author.
type segment struct {
	lane.Header
	hash  protocol.Hash
	sent  protocol.Stamp
	txs   int // it counts a bundle's calls
	units int
	// entries are nil for the subject's segments, and once the subject has acknowledged this one.
	entries []entry
}

// chain is the latest segments of a lane, lowest first.
type chain []*segment

func (c chain) above(height uint64) chain {
	return c[sort.Search(len(c), func(i int) bool { return c[i].Height > height }):]
}

func (c chain) sentBy(time protocol.Stamp) chain {
	return c[:sort.Search(len(c), func(i int) bool { return c[i].sent > time })]
}

func (c chain) height() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Height
}

// chains is every lane, of which each operator holds what has had the time to reach it. It is safe for concurrent use.
type chains struct {
	genesis *protocol.Genesis
	delays  [][]protocol.Stamp

	hearing sync.Mutex // so that only one of the links that bring a segment of the subject's reads it

	mu    sync.RWMutex
	lanes []chain
	acked []uint64 // by the subject
}

func newChains(n *Network) *chains {
	return &chains{genesis: n.genesis, delays: n.delays, lanes: make([]chain, n.genesis.N()), acked: make([]uint64, n.genesis.N())}
}

func (c *chains) add(s *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lanes[s.Lane] = append(c.lanes[s.Lane], s); s.Lane != subject {
		return
	}
	for number, ack := range s.Acks {
		for _, held := range c.lanes[number].above(c.acked[number]) {
			if held.Height <= ack {
				held.entries, c.acked[number] = nil, held.Height
			}
		}
	}
}

func (n *Network) hearSegment(body []byte) error {
	c, in := n.chains, protocol.NewReader(body)
	s := &segment{Header: lane.ReadHeader(in, n.genesis), sent: n.clock.Now()}
	c.hearing.Lock()
	defer c.hearing.Unlock()
	c.mu.RLock()
	known := s.Height <= c.lanes[subject].height()
	c.mu.RUnlock()
	if in.Err() != nil || s.Lane != subject || known {
		return in.Err()
	}
	n.traffic.mu.Lock()
	err := readEntries(in, n.genesis.Network(), func(stamp protocol.Stamp, m mention) {
		// Cuts count calls, which a bundle's name does not show.
		s.units, s.txs = s.units+m.count, s.txs+n.traffic.listed(stamp, m)
	})
	n.traffic.mu.Unlock()
	s.hash = s.Sum()
	c.add(s)
	return err
}

// forget keeps each lane's last segment, however old.
func (c *chains) forget(horizon protocol.Stamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for number, held := range c.lanes {
		c.lanes[number] = held[max(len(held.sentBy(horizon))-1, 0):]
	}
}

// acks returns the height to which an operator holds each lane.
func (c *chains) acks(operator int, now protocol.Stamp) []uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	acks := make([]uint64, len(c.lanes))
	for number, held := range c.lanes {
		acks[number] = held.sentBy(now - c.delays[number][operator]).height()
	}
	for _, number := range c.putOut() {
		acks[number] = min(acks[number], c.acked[number])
	}
	return acks
}

// subjectBegan reports whether the subject has sealed a segment, which it does only once it has started.
func (c *chains) subjectBegan() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lanes[subject].height() > 0
}

// outAfter is how much longer than the others a lane waits for the subject's ack if it is out.
const outAfter = 300 * protocol.Millisecond

// putOut returns the lanes, at most f, that the subject has stopped acknowledging. Real operators would
// be as strained as it is and put them out too, so stand-ins follow it.
func (c *chains) putOut() (lanes []int) {
	waiting := make([]protocol.Stamp, len(c.lanes))
	for number, held := range c.lanes {
		waiting[number] = protocol.MaxStamp
		if unacked := held.above(c.acked[number]); len(unacked) > 0 && number != subject {
			waiting[number] = unacked[0].sent + c.delays[number][subject]
		}
	}
	usual := slices.Sorted(slices.Values(waiting))[c.genesis.F()]
	for number, since := range waiting {
		if usual < protocol.MaxStamp && since < usual-outAfter {
			lanes = append(lanes, number)
		}
	}
	return lanes
}

// serve returns copies of the segments in a range that were sent by a time, and that the subject still lacks.
func (c *chains) serve(number int, from, to uint64, sentBy protocol.Stamp) (served []segment) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	txs := 0
	for _, s := range c.lanes[number].sentBy(sentBy).above(max(from-1, c.acked[number])) {
		if s.Height > to || len(served) == maxCutSegments || txs > maxServedTxs {
			break
		}
		served, txs = append(served, *s), txs+s.txs
	}
	return served
}

// sent returns when each tip of a cut left its author, or 0 if that is not known.
func (c *chains) sent(cut []consensus.Tip) []protocol.Stamp {
	c.mu.RLock()
	defer c.mu.RUnlock()
	times := make([]protocol.Stamp, len(c.lanes))
	for number, tip := range cut {
		if held := c.lanes[number].above(tip.Height - 1); len(held) > 0 && held[0].Height == tip.Height {
			times[number] = held[0].sent
		}
	}
	return times
}

// stretch is what one cut takes of one lane.
type stretch struct {
	tip                  consensus.Tip
	acks                 []uint64 // of the tip
	segments, units, txs int
}

// extend takes a lane up to a height, as far as a cut may, and reports whether it took any.
func (t *stretch) extend(held chain, height uint64) (grown bool) {
	for _, s := range held.above(t.tip.Height) {
		if s.Height > height || t.units >= maxCutUnits || t.txs >= maxCutCalls || t.segments >= maxCutSegments {
			break
		}
		t.tip, t.acks = consensus.Tip{Height: s.Height, Hash: s.hash, Frontier: max(t.tip.Frontier, s.Frontier)}, s.Acks
		t.segments, t.units, t.txs, grown = t.segments+1, t.units+s.units, t.txs+s.txs, true
	}
	return grown
}

// cut moves the leader's last cut on to all that it holds, and to whatever f+1 of the tips acknowledge.
func (c *chains) cut(stretches []stretch, leader int, now protocol.Stamp) []consensus.Tip {
	heights := c.acks(leader, now)
	c.mu.RLock()
	defer c.mu.RUnlock()
	for number := range stretches {
		t := &stretches[number]
		t.segments, t.units, t.txs = 0, 0, 0
		t.extend(c.lanes[number], heights[number])
	}
	for grown := true; grown; {
		grown = false
		for number := range stretches {
			for by, t := range stretches {
				if heights[by] = 0; t.acks != nil {
					heights[by] = t.acks[number]
				}
			}
			slices.Sort(heights)
			grown = stretches[number].extend(c.lanes[number], heights[len(heights)-1-c.genesis.F()]) || grown
		}
	}
	cut := make([]consensus.Tip, len(stretches))
	for number, t := range stretches {
		cut[number] = t.tip
	}
	return cut
}
