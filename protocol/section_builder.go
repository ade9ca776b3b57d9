package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewater/protocol/internal/hashes"
)

// SectionBuilder makes one section after another in the same memory. The zero value begins at position 0.
type SectionBuilder struct {
	// RootOnly keeps no call, which is faster. Index may then not be called.
	RootOnly bool

	index  SectionIndex
	bytes  int // of all its calls
	spare  []sortItem
	leaves []Hash
	warmed byte // keeps the compiler from dropping warm's reads
}

// Reset begins a section.
func (b *SectionBuilder) Reset(from uint64) {
	x := &b.index
	b.bytes = 0
	*x = SectionIndex{Section: Section{From: from, To: from},
		calls: x.calls[:0], ends: x.ends[:0], rows: x.rows[:0], byAccount: x.byAccount[:0], byTopic: x.byTopic[:0]}
}

// End returns the position that it needs next.
func (b *SectionBuilder) End() uint64 { return b.index.To }

// Full reports whether the section can take no more.
func (b *SectionBuilder) Full() bool {
	return len(b.index.rows) == MaxSectionCalls || b.bytes >= MaxSectionBytes
}

// Add takes the positions from End up to to, unless the section fills first.
// The page must have them all, with their bodies, and be of the final feed.
func (b *SectionBuilder) Add(page *Proven, to uint64) {
	x, bodies := &b.index, page.Bodies()
	low, high, first := int(x.To-page.Start()), int(to-page.Start()), len(x.rows)
	if b.RootOnly {
		x.calls, x.ends = x.calls[:0], x.ends[:0]
	}
	kept := len(x.ends)
	var packed []byte // the calls that follow the last one
	for i := low; i < high && !b.Full(); i++ {
		var call Call
		index, offset := ownID, len(x.rows)
		if in := bodies.Call(i); in.Bundle == nil {
			call = page.Txs[i].Call()
		} else {
			if index = in.Index; i == low || !bodies.Continues(i) {
				packed = in.Bundle.callsFrom(index)
			}
			call, packed = in.Bundle.cutCall(packed)
		}
		before := len(x.calls)
		x.calls = appendSelected(x.calls, offset, &page.Entries[i], index, &call)
		b.bytes += len(x.calls) - before
		x.ends, x.rows = append(x.ends, uint32(len(x.calls))), append(x.rows, row{account: call.Account})
		x.byAccount = append(x.byAccount, newSortItem(binary.BigEndian.Uint32(call.Account[:]), offset))
		if topic, has := TopicOf(call.Payload); has {
			x.byTopic = append(x.byTopic, newSortItem(uint32(topic), offset))
		}
		x.To, x.Time = x.To+1, page.Entries[i].Time
	}
	hashes.Sum(len(x.rows)-first, func(input []byte, i int) []byte {
		return append(append(input, selectedPrefix), x.call(kept+i)...)
	}, func(i int, sum [32]byte) { x.rows[first+i].hash = sum })
}

// Finish ends the section, which must have a call.
func (b *SectionBuilder) Finish() Section {
	x := &b.index
	b.spare = slices.Grow(b.spare[:0], len(x.rows))
	b.sortAccounts(x.byAccount, 0)
	sortItems(x.byTopic, b.spare)
	b.leaves = appendSums(b.leaves[:0], (x.records()+leafRecords-1)/leafRecords, func(input []byte, i int) []byte {
		if first := i * leafRecords; first%warmRows == 0 {
			b.warm(x.byAccount, first)
			b.warm(x.byTopic, first-len(x.byAccount))
		}
		return x.appendRecords(append(input, recordsPrefix), i*leafRecords, min((i+1)*leafRecords, x.records()))
	})
	x.tree = NewSpan(Edge{}, b.leaves)
	x.Leaves, x.Root = uint32(len(b.leaves)), x.tree.Root()
	return x.Section
}

// Index returns a copy of the finished section's index.
func (b *SectionBuilder) Index() *SectionIndex {
	x := &b.index
	return &SectionIndex{x.Section, bytes.Clone(x.calls), slices.Clone(x.ends), slices.Clone(x.rows), slices.Clone(x.byAccount), slices.Clone(x.byTopic), x.tree}
}

// sortAccounts sorts items that hold their accounts' four bytes from depth on, and whose earlier bytes agree.
// Keys that were chosen to share a prefix cost one more pass for each four bytes of it.
func (b *SectionBuilder) sortAccounts(items []sortItem, depth int) {
	sortItems(items, b.spare)
	for rows, warmed := b.index.rows, 0; len(items) > 1; {
		if warmed <= 0 {
			b.warm(items, 0)
			warmed = warmRows
		}
		end, same := 1, true
		for ; end < len(items) && items[end].key() == items[0].key(); end++ {
			same = same && rows[items[end].offset()].account == rows[items[0].offset()].account
		}
		if !same {
			for i, item := range items[:end] {
				items[i] = newSortItem(binary.BigEndian.Uint32(rows[item.offset()].account[depth+4:]), item.offset())
			}
			b.sortAccounts(items[:end], depth+4)
		}
		items, warmed = items[end:], warmed-end
	}
}

// warmRows is how many rows warm fetches.
const warmRows = 256

// warm brings the rows of some items into the cache. Those lie anywhere, and a loop that does nothing else waits for many at once.
func (b *SectionBuilder) warm(items []sortItem, first int) {
	var sum byte
	for _, item := range items[min(max(first, 0), len(items)):min(max(first+warmRows, 0), len(items))] {
		sum += b.index.rows[item.offset()].account[0]
	}
	b.warmed = sum
}

// sortItem is a key of 32 bits, and then an offset of 16.
type sortItem uint64

func newSortItem(key uint32, offset int) sortItem { return sortItem(key)<<16 | sortItem(offset) }

func (s sortItem) key() uint32 { return uint32(s >> 16) }
func (s sortItem) offset() int { return int(uint16(s)) }

// sortItems sorts items whose offsets rise, in time that no choice of keys changes. spare must have room for them.
func sortItems(items, spare []sortItem) {
	const few = 64
	if len(items) < few {
		slices.Sort(items)
		return
	}
	var counts [4][256]uint32
	for _, item := range items {
		counts[0][byte(item>>16)]++
		counts[1][byte(item>>24)]++
		counts[2][byte(item>>32)]++
		counts[3][byte(item>>40)]++
	}
	from, to := items, spare[:len(items)]
	for digit := range counts {
		places, shift := &counts[digit], 16+8*digit
		if int(places[byte(from[0]>>shift)]) == len(items) {
			continue
		}
		sum := uint32(0)
		for i, count := range places {
			places[i], sum = sum, sum+count
		}
		for _, item := range from {
			place := &places[byte(item>>shift)]
			to[*place] = item
			*place++
		}
		from, to = to, from
	}
	copy(items, from)
}
