package sim

import (
	"hash/crc32"
	"time"

	"tidewater/internal/net/peer"
)

// network is the mesh as package peer promises it: each link keeps its order,
// and whatever it loses is followed by Connected at both ends.
type network struct {
	pairs [][]*pair // by both operators, in either order
	// loses, if set, sees every message and picks those that never arrive.
	loses func(from, to int, message []byte) bool
	// perByte, if set, is how long each link takes to send a byte.
	perByte time.Duration
}

// pair is all between two operators. Its ends are the lower and the higher.
type pair struct {
	operators [2]int
	// reached is which machine answers at each end, where there are twins.
	reached      [2]*machine
	delay        time.Duration
	blockedUntil [2]time.Duration // for what each end sends
	links        [peer.Classes]link
}

type link struct {
	ends       [2]*process // nil while it is down
	connection int
	arrival    [2]time.Duration // of the last message that each end sent
	downUntil  time.Duration
}

func (p *pair) end(operator int) int {
	if operator == p.operators[0] {
		return 0
	}
	return 1
}

func (w *world) openNetwork() {
	w.network.pairs = make([][]*pair, w.Operators)
	for high := range w.Operators {
		w.network.pairs[high] = make([]*pair, w.Operators)
		for low := range high {
			p := &pair{operators: [2]int{low, high}, reached: [2]*machine{w.machines[low], w.machines[high]}, delay: w.upTo(w.Delay)}
			w.network.pairs[low][high], w.network.pairs[high][low] = p, p
		}
	}
	for _, twin := range w.machines[w.Operators:] {
		w.shuffle(twin)
	}
}

func (w *world) pairsOf(operator int) (pairs []*pair) {
	for _, p := range w.network.pairs[operator] {
		if p != nil {
			pairs = append(pairs, p)
		}
	}
	return pairs
}

// shuffle divides the other operators between two twins, again and again during the storm.
func (w *world) shuffle(twin *machine) {
	for _, p := range w.pairsOf(twin.operator) {
		if p.reached[p.end(twin.operator)] = twin; w.oneIn(2) {
			p.reached[p.end(twin.operator)] = w.machines[twin.operator]
		}
	}
	w.redial(twin.operator)
	if next := w.upTo(5 * time.Second); w.now+next < w.Storm {
		w.after(next, func() { w.shuffle(twin) })
	}
}

// redial mends those of an operator's links that no longer join the right processes.
func (w *world) redial(operator int) {
	for _, p := range w.pairsOf(operator) {
		for class := range peer.Class(peer.Classes) {
			if p.links[class].ends != [2]*process{p.reached[0].process, p.reached[1].process} {
				w.drop(p, class)
			}
		}
	}
}

// drop closes a link and dials it again. What it carries may or may not arrive.
func (w *world) drop(p *pair, class peer.Class) {
	l := &p.links[class]
	// After a power cut or a lost route, an end may not hear that the connection is gone.
	for i, end := range l.ends {
		if end != nil && w.oneIn(2) {
			end.after(p.delay, func() {
				if l.ends[i] == nil {
					end.post(end.replica.Disconnected(p.operators[1-i], class))
				}
			})
		}
	}
	if l.ends = [2]*process{}; w.oneIn(2) {
		l.connection++
	}
	w.after(3*p.delay+w.upTo(100*time.Millisecond), func() {
		ends := [2]*process{p.reached[0].process, p.reached[1].process}
		if l.ends[0] != nil || ends[0] == nil || ends[1] == nil || !trust(ends) || w.now < max(p.blockedUntil[0], p.blockedUntil[1], l.downUntil) {
			return // whatever ends this dials again
		}
		l.ends, l.arrival = ends, [2]time.Duration{}
		l.connection++
		for i, end := range ends {
			end.after(0, func() { end.connected(p.operators[1-i], class) })
		}
	})
}

// block loses all that one operator sends to another for a while.
func (w *world) block(from, to int, length time.Duration) {
	p := w.network.pairs[from][to]
	p.blockedUntil[p.end(from)] = max(p.blockedUntil[p.end(from)], w.now+length)
	w.after(length, func() {
		for class := range peer.Class(peer.Classes) {
			w.drop(p, class)
		}
	})
}

// transmit reports whether the message left the machine.
func (w *world) transmit(from *process, to int, class peer.Class, message []byte) bool {
	p := w.network.pairs[from.operator][to]
	l, end := &p.links[class], p.end(from.operator)
	if l.ends[end] != from {
		return false
	}
	w.outcome.History = w.outcome.History*1099511628211 + uint64(crc32.ChecksumIEEE(message)) + uint64(w.now)
	if w.now < p.blockedUntil[end] || w.network.loses != nil && w.network.loses(from.operator, to, message) {
		return true
	}
	target, connection := l.ends[1-end], l.connection
	l.arrival[end] = max(l.arrival[end], w.now+p.delay+w.upTo(p.delay/8)+w.extra(from.slowLinks)) + w.network.perByte*time.Duration(len(message))
	target.after(l.arrival[end]-w.now, func() {
		if l.connection == connection {
			target.receive(from, class, message)
		}
	})
	return true
}
