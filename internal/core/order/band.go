package order

import (
	"iter"
	"math/bits"
)

// A report only sets a code and a bit. All else that follows from it is worked out for a band of
// slots at once, with a bit for each, when the block ends or the counts are asked for.

const (
	bandSlots = 64
	bandTiles = bandSlots / fan
)

// A band has a bit for each of its slots in each word.
type band struct {
	counts  [7]uint64 // the binary digits of how many lanes list each
	pending uint64
	// Those that f+1 lanes list are one or the other.
	waiting, entered uint64
	owed             uint64 // of the waiting
}

// A mark is a lane's part of a band.
type mark struct{ listed, counted uint64 }

// A touch names a mark that has bits to be counted, with the lowest of their codes.
type touch struct{ lane, band, code int32 }

func bitOf(s Slot) uint64 { return 1 << (s & (bandSlots - 1)) }

func (s *store) bandOf(slot Slot) *band { return &s.bands[slot>>6] }

// tileOf returns a tile's columns in one of its band's words.
func tileOf(word uint64, tile int) uint16 { return uint16(word >> (tile % bandTiles * fan & 63)) }

// slotsOf yields those of a band's bits.
func slotsOf(band int, word uint64) iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for word != 0 && yield(Slot(band*bandSlots+bits.TrailingZeros64(word))) {
			word &= word - 1
		}
	}
}

// add counts one more lane for some slots.
func (b *band) add(slots uint64) {
	for digit, ones := range &b.counts {
		b.counts[digit], slots = ones^slots, ones&slots
	}
}

// withCount returns the slots that so many lanes list.
func (b *band) withCount(count int) uint64 {
	slots := ^uint64(0)
	for digit, ones := range &b.counts {
		slots &= ones ^ (uint64(count)>>digit&1 - 1)
	}
	return slots
}

func (b *band) countOf(s Slot) int {
	c, at := &b.counts, s&(bandSlots-1)
	count := c[0]>>at&1 | c[1]>>at&1<<1 | c[2]>>at&1<<2 | c[3]>>at&1<<3 | c[4]>>at&1<<4
	if c[5]|c[6] != 0 {
		count |= c[5]>>at&1<<5 | c[6]>>at&1<<6
	}
	return int(count)
}

// catchUp brings the counts, the nursery and the entries up to date with every report so far.
func (o *Order) catchUp() {
	for _, t := range o.touched {
		lane, number := int(t.lane), int(t.band)
		m, b := &o.marks[lane][number], &o.bands[number]
		news := m.listed &^ m.counted
		m.counted = m.listed
		b.add(news)
		if lonely := news &^ (b.waiting | b.entered); lonely != 0 {
			o.lonely[lane] += bits.OnesCount64(lonely)
			if crossed := lonely & b.withCount(o.f+1); crossed != 0 { // with fewer it could block nothing that has a key
				o.endLoneliness(number, crossed)
				b.waiting |= crossed
			}
		}
		o.nursery.lower(number, news&b.waiting, t.code)
		if news&b.entered != 0 {
			o.late = append(o.late, lateMark{t.lane, t.band, news & b.entered})
		}
	}
	if o.touched = o.touched[:0]; len(o.late) > 0 {
		o.updateEntries()
	}
}

func (o *Order) endLoneliness(band int, slots uint64) {
	for lane, marks := range o.marks {
		o.lonely[lane] -= bits.OnesCount64(marks[band].counted & slots)
	}
}

// clearBand readies some free slots for transactions that no lane lists yet.
func (o *Order) clearBand(number int, slots uint64) {
	b := &o.bands[number]
	for digit := range b.counts {
		b.counts[digit] &^= slots
	}
	for _, marks := range o.marks {
		marks[number].listed &^= slots
		marks[number].counted &^= slots
	}
	for tile := number * bandTiles; tile < (number+1)*bandTiles; tile++ {
		columns, codes := tileOf(slots, tile), o.grid.tile(tile)
		if columns == 1<<fan-1 {
			copy(codes, o.blankTile)
			continue
		}
		for ; columns != 0; columns &= columns - 1 {
			erase(codes[bits.TrailingZeros16(columns):])
		}
	}
}
