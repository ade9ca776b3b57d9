package audit

import (
	"math/bits"
	"slices"

	"tidewater/protocol"
)

// members is a set of places in a window's sample.
type members [maxSample / 64]uint64

func (m *members) add(i int)      { m[i/64] |= 1 << (i % 64) }
func (m *members) has(i int) bool { return m[i/64]>>(i%64)&1 == 1 }

// graph holds, for each transaction, those that it blocks.
type graph []members

// girth is the length of the shortest cycle through a transaction and some members, or 0 if there is none.
func (g graph) girth(start int, unseen members) int {
	for length, reached := 1, g[start]; reached != (members{}); length++ {
		if reached.has(start) {
			return length
		}
		var next members
		for word := range reached {
			for fresh := reached[word] & unseen[word]; fresh != 0; fresh &= fresh - 1 {
				for i, led := range &g[word*64+bits.TrailingZeros64(fresh)] {
					next[i] |= led
				}
			}
			unseen[word] &^= reached[word]
		}
		reached = next
	}
	return 0
}

// findCycles credits accounts with the cycles in the sample. Planted cycles draw in bystanders, so to be on one is not
// enough: a transaction must be staggered too, or the cycle as short as any that has neither those nor a known planter's.
func (q *inquiry) findCycles() {
	sample := slices.Concat(q.stretch, q.bent.kept, q.staggered.kept)
	g, own := make(graph, len(sample)), map[protocol.PublicKey]*members{}
	var all, stretch members
	for i, a := range sample {
		for j, b := range sample {
			if i != j && q.leads(a, b, 1) {
				g[i].add(j)
			}
		}
		if own[a.account] == nil {
			own[a.account] = new(members)
		}
		own[a.account].add(i)
		if all.add(i); i < len(q.stretch) && !q.planting(a.account) {
			stretch.add(i)
		}
	}
	girths, shortest := make([]int, len(q.stretch)), len(sample)
	for i := range girths {
		if !stretch.has(i) {
			continue
		}
		if girths[i] = g.girth(i, stretch); girths[i] > 0 {
			shortest = min(shortest, girths[i])
		}
	}
	for i, s := range sample {
		near, alone := i < len(girths) && girths[i] == shortest, g.girth(i, *own[s.account]) > 0
		if near || alone || s.shape == staggered && g.girth(i, all) > 0 {
			known := &q.senders.add(s.account).more
			q.OnCycles, known.OnCycles, known.Example = q.OnCycles+1, known.OnCycles+1, s.id
			known.Sent, known.OwnCycles, known.near = max(known.Sent, 1), known.OwnCycles+one(alone), known.near+one(near)
		}
		if known := q.senders[s.account]; known != nil && i < len(girths) {
			known.more.sampled++
		}
	}
}

func (q *inquiry) planting(account protocol.PublicKey) bool {
	known := q.senders[account]
	return known != nil && known.more.sure()
}

func one(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
