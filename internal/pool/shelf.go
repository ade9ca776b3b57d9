package pool

import (
	"slices"
	"sort"
	"time"
)

// Under overload most of what arrives is never listed, and to enter a transaction in
// the pool's table and take it out again costs several cache misses. So such a frame is
// shelved: known by its own name, while its transactions enter only as lanes name them.
// Until all have, no other goroutine may see the frame, since entering changes its Txs.

const (
	// A rack indexes rackSize shelved transactions in a table that fits a processor's
	// cache. Only the last maxRacks are kept, and one that the racks miss is fetched.
	rackBits  = 16
	rackSize  = 1 << rackBits
	maxRacks  = 8
	maxProbes = 32
)

// shelf holds the frames that were shelved while they linger. It numbers their
// transactions in one sequence.
type shelf struct {
	frames []shelved // oldest first
	racks  []*rack   // the last is being filled
	next   uint64
}

type shelved struct {
	aging
	first uint64
}

// A rack's slot is zero, or 16 bits of a key's hash above the low bits of a number.
type rack [2 * rackSize]uint32

// entered is the part of a shelved frame that is in the pool's table.
type entered struct {
	places []bool // nil if none
	txs    []*Tx
}

// seek returns the slot that holds key or would, and the tag that marks it.
func (r *rack) seek(key Key) (slot *uint32, tag uint32) {
	hash := uint64(key) * 0x9e3779b97f4a7c15
	at, tag := hash>>(64-rackBits-1), uint32(hash>>24)<<rackBits|1<<rackBits
	for end := at + maxProbes; at < end; at++ {
		if slot = &r[at%uint64(len(r))]; *slot == 0 || *slot&^(rackSize-1) == tag {
			break
		}
	}
	return slot, tag
}

func (s *shelf) len() int {
	if len(s.frames) == 0 {
		return 0
	}
	return int(s.next - s.frames[0].first)
}

func (s *shelf) add(frame *Run, now time.Duration) {
	s.frames = append(s.frames, shelved{aging{frame, now}, s.next})
	for _, tx := range frame.Txs {
		if s.next%rackSize == 0 {
			s.addRack()
		}
		slot, tag := s.racks[len(s.racks)-1].seek(keyOf(1, tx.name()))
		*slot = tag | uint32(s.next%rackSize)
		s.next++
	}
}

func (s *shelf) addRack() {
	if len(s.racks) < maxRacks {
		s.racks = append(s.racks, new(rack))
		return
	}
	oldest := s.racks[0]
	clear(oldest[:])
	s.racks = append(s.racks[1:], oldest)
}

// find returns the place of a transaction with key in a frame that is still shelved, or a nil frame.
func (s *shelf) find(key Key) (frame *Run, place int) {
	for age := range len(s.racks) {
		slot, _ := s.racks[len(s.racks)-1-age].seek(key)
		number := ((s.next-1)/rackSize-uint64(age))*rackSize + uint64(*slot%rackSize)
		if *slot == 0 || number < s.frames[0].first {
			continue
		}
		at := s.frames[sort.Search(len(s.frames), func(i int) bool { return s.frames[i].first > number })-1]
		if place = int(number - at.first); at.run.Shelved() && keyOf(1, at.run.Txs[place].name()) == key {
			return at.run, place
		}
	}
	return nil, 0
}

// Shelved reports whether r must not be listed or held as it is: see Pool.Take.
func (r *Run) Shelved() bool { return r.shelved != nil }

// Shelve is Resolve for a mention with bodies, most of which no lane is likely to list.
// The run that it returns may be Shelved.
func (p *Pool) Shelve(m Mention) *Run {
	if m.Key.Count() == 1 {
		return p.Resolve(m)
	}
	switch known := p.Peek(m); {
	case known == nil:
	case known.Shelved():
		return known
	default:
		return p.Resolve(m)
	}
	frame := m.Long.run()
	frame.shelved = new(entered)
	p.runs.add(m.Key, frame)
	p.shelf.add(frame, p.now)
	p.changes++
	return frame
}

// Take enters those transactions of a frame for which keep holds, and returns
// their run, or nil if there are none.
func (p *Pool) Take(frame *Run, keep func(i int) bool) *Run {
	mask := frame.maskOf(keep)
	if mask.count() == 0 {
		return nil
	}
	return p.take(frame, mask)
}

func (p *Pool) take(frame *Run, mask Mask) *Run {
	if part := frame.knownPart(mask); part != nil {
		return part
	}
	p.unshelve(frame, mask.Has)
	return frame.part(mask)
}

func (p *Pool) unshelve(frame *Run, keep func(i int) bool) {
	in := frame.shelved
	if in == nil {
		return
	}
	if in.places == nil {
		in.places = make([]bool, len(frame.Txs))
	}
	var room [MaxRun]uint16
	due := room[:0]
	for i, has := range in.places {
		if !has && keep(i) {
			due = append(due, uint16(i))
		}
	}
	for _, i := range due {
		p.txs.first.warm(keyOf(1, frame.Txs[i].name()))
	}
	in.txs = slices.Grow(in.txs, len(due))
	for _, i := range due {
		p.enter(frame, int(i))
		in.places[i], in.txs = true, append(in.txs, frame.Txs[i])
	}
	if len(in.txs) == len(frame.Txs) {
		frame.shelved = nil
	}
}

// fromShelf enters the transaction that a mention of one names, and returns it or nil.
func (p *Pool) fromShelf(m Mention) *Tx {
	frame, place := p.shelf.find(m.Key)
	if frame == nil || m.Long != nil && *frame.Txs[place].name() != m.Long.Digest {
		return nil
	}
	p.unshelve(frame, func(i int) bool { return i == place })
	return frame.Txs[place]
}

// restock gives tx its body if that is on the shelf, and reports whether it has one.
func (p *Pool) restock(tx *Tx) bool {
	if tx.Body == nil {
		if frame, place := p.shelf.find(keyOf(1, tx.name())); frame != nil && frame.Txs[place].Ref == tx.Ref {
			p.merge(tx, frame.Txs[place])
		}
	}
	return tx.Body != nil
}

// Complete is Run.Whole, but first looks on the shelf for what r lacks.
func (p *Pool) Complete(r *Run) bool {
	return !slices.ContainsFunc(r.Txs, func(tx *Tx) bool { return !p.restock(tx) })
}

func (p *Pool) clearShelf() {
	s := &p.shelf
	for len(s.frames) > 0 && p.now-s.frames[0].since > linger {
		if frame := s.frames[0].run; frame.Shelved() {
			p.runs.remove(frame.Key(), frame)
			p.Unpin(frame.shelved.txs)
		} else {
			p.Release(frame)
		}
		s.frames[0], s.frames = shelved{}, s.frames[1:]
	}
	if len(s.frames) == 0 {
		*s = shelf{}
	}
}
