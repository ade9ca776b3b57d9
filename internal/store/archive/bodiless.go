package archive

import (
	"slices"
	"sort"

	"tidewater/internal/core/pool"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// unit stands for a body that a page has left to the log. It holds no pointer, so the collector passes over it.
type unit struct {
	loc              wal.Loc
	length, checksum uint32
	entry            uint32 // the first that it has in the page
	call             uint16 // that entry's index in its bundle
	calls            uint16 // of the whole bundle, or 0 in format 1
}

// unitBytes is a unit's size in memory.
const unitBytes = 24

// describe appends the units of the entries [low, high), by their bodies and addresses.
func (p *Page) describe(units []unit, low, high int) []unit {
	bodies := p.bodies()
	for i := low; i < high; i++ {
		if pool.WarmUnitAhead(bodies, i); i > low && bodies.Continues(i) {
			continue
		}
		body, call := bodies.Unit(i), bodies.Call(i)
		u := unit{loc: p.Locs[i], length: uint32(len(body)), checksum: checksumOf(body), entry: uint32(i), call: uint16(call.Index)}
		if call.Bundle != nil {
			u.calls = uint16(body.Calls())
		}
		units = append(units, u)
	}
	return units
}

// withoutBodies returns p with units in place of its bodies and their addresses.
func (p *Page) withoutBodies() Page {
	bodies, count := p.bodies(), 0
	for i := range p.Txs {
		if !bodies.Continues(i) {
			count++
		}
	}
	return Page{Certificate: p.Certificate, Entries: p.Entries, Span: p.Span, units: p.describe(make([]unit, 0, count), 0, len(p.Txs))}
}

// unitsOf returns the units of the entries [low, high). The first may begin before them.
func (p *Page) unitsOf(low, high int) []unit {
	if p.units == nil {
		return p.describe(nil, low, high)
	}
	return p.units[p.unitOf(low) : p.unitOf(high-1)+1]
}

// unitOf returns the number of the unit that has an entry.
func (p *Page) unitOf(entry int) int {
	return sort.Search(len(p.units), func(i int) bool { return int(p.units[i].entry) > entry }) - 1
}

// entriesOf returns those of a unit's entries that lie in [low, high).
func (p *Page) entriesOf(unit, low, high int) (from, to int) {
	if unit+1 < len(p.units) {
		high = min(high, int(p.units[unit+1].entry))
	}
	return max(low, int(p.units[unit].entry)), high
}

// Unit returns all positions of the unit at a position, in a page from Around or Recent.
// A bundle may begin before the page, and end after it.
func (p *Page) Unit(position uint64) Range {
	start := p.Entries[0].Position
	u := &p.units[p.unitOf(int(position-start))]
	from := start + uint64(u.entry) - uint64(u.call)
	return Range{from, from + uint64(max(u.calls, 1))}
}

// portion returns a unit's part of the entries [low, high). begun says that the answer has the entry before.
func (p *Page) portion(unit, low, high int, begun bool) portion {
	u := &p.units[unit]
	from, to := p.entriesOf(unit, low, high)
	call := int(u.call) + from - int(u.entry)
	return portion{positions: to - from, bodyBytes: int(u.length), resumed: begun && call > 0,
		unfinished: to == len(p.Entries) && call+to-from < int(u.calls)}
}

// readUnits reads the units of the entries [low, high) into room, which grows to fit them, and visits each.
// The newest log is in memory, so that mostly needs no disk.
func (a *Archive) readUnits(p *Page, low, high int, room *[]byte, visit func(number int, body protocol.Unit)) error {
	first, units, size := p.unitOf(low), p.unitsOf(low, high), 0
	for i := range units {
		size += int(units[i].length)
	}
	if len(*room) < size {
		*room = make([]byte, size)
	}
	rest := *room
	var spans [64]wal.Span // that stay in the cache
	for i, u := range units {
		if i%len(spans) == 0 {
			next := units[i:min(i+len(spans), len(units))]
			for k, u := range next {
				spans[k] = wal.Span{From: u.loc, To: u.loc + wal.Loc(u.length)}
			}
			if err := a.log.Gather(rest, spans[:len(next)]); err != nil {
				return err
			}
		}
		body := rest[:u.length:u.length]
		if checksumOf(body) != u.checksum {
			return damagef("the body at log address %d has a wrong checksum", u.loc)
		}
		visit(first+i, body)
		rest = rest[u.length:]
	}
	return nil
}

// addBodies adds those of the entries [low, high). It puts them in room, which grows to fit them.
func (a *Archive) addBodies(bodies *protocol.Bodies, p *Page, low, high int, room *[]byte) error {
	bodies.Txs = slices.Grow(bodies.Txs, high-low)
	return a.readUnits(p, low, high, room, func(number int, body protocol.Unit) {
		u := &p.units[number]
		if u.calls == 0 {
			bodies.AddTx(protocol.Tx(body))
			return
		}
		for entry, to := p.entriesOf(number, low, high); entry < to; entry++ {
			bodies.AddCall(protocol.Bundle(body), int(u.call)+entry-int(u.entry))
		}
	})
}

// unitsBytes bounds the bodies that Units visits at a time, though one may be longer. They stay in the cache.
const unitsBytes = 256 << 10

// Units visits the bodies of the units that begin in a page from Recent, from a position on, a few at a time. visit must not keep them.
func (a *Archive) Units(p *Page, from uint64, visit func([]protocol.Unit)) error {
	room := rooms.Get().(*[]byte)
	defer rooms.Put(room)
	var bodies []protocol.Unit
	start := int(from - p.Entries[0].Position)
	for low, next := start, p.unitOf(start); next < len(p.units); bodies = bodies[:0] {
		high := low
		for size := 0; size < unitsBytes && next < len(p.units); next++ {
			size += int(p.units[next].length)
			_, high = p.entriesOf(next, low, len(p.Entries))
		}
		err := a.readUnits(p, low, high, room, func(number int, body protocol.Unit) {
			if u := &p.units[number]; u.call == 0 && int(u.entry) >= start {
				bodies = append(bodies, body)
			}
		})
		if err != nil {
			return err
		}
		visit(bodies)
		low = high
	}
	return nil
}
