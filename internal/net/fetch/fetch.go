// Package fetch decides whom to ask for what a node lacks, and when to ask again.
//
// A want is something that the node lacks, and a holder is a peer that says it
// has it. The node at once asks a pair: the two holders that should answer
// soonest, by measured round trips. So no single peer can delay a want. When
// the answer is overdue, the node hedges: it asks f+1 holders, of whom one is
// honest. In a flood, answers are late because links are full, and more
// requests would make them later. So lateness raises the expected round trips,
// and pairs and hedges have budgets. Past those, the node asks one holder at a
// time, slowly.
//
// What is lacking in bulk gets no want: see Bulk.
//
// A Fetcher is pure, and belongs to one goroutine.
package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewater/internal/core/standing"
	"tidewater/internal/net/budget"
	"tidewater/internal/set"
)

const (
	// Patience is how long a want stands after it was last stated.
	Patience = 2 * time.Second
	// Remembered is how long a holder keeps a request that it has had no room to answer.
	Remembered = Patience / 2
	// MaxWants bounds the wants that one operator can cause, at about 200 bytes
	// each. Past it, Want refuses, and the caller tries again later.
	MaxWants = 1 << 15
	// slack is how late an answer may be on a link with no delay.
	slack = 20 * time.Millisecond
	// pace is the time between a want's requests when there is no budget for more.
	pace = Patience / 4

	never = time.Duration(math.MaxInt64)
)

var (
	// pairing is the budget for extra requests before a want is overdue.
	pairing = budget.Rate{PerSecond: 1 << 10, Burst: 1 << 11}
	// hedging is the budget, for each peer, for requests after a want is overdue.
	// One request in each pace is free.
	hedging = budget.Rate{PerSecond: 1 << 11, Burst: 1 << 12}
)

// Config describes the network.
type Config struct {
	Operators, Self int
	// RoundTrip gives the least time in which a peer can answer. It must be quick.
	RoundTrip func(peer int) time.Duration
	// Grade gives a peer's standing. One in worse standing is asked later, however near it is.
	Grade func(peer int) standing.Grade
}

// Fetcher is the table of wants, by name.
type Fetcher[Name comparable] struct {
	Config
	wants  map[Name]*want[Name]
	queue  queue[Name]
	counts []int           // the number of wants that each operator caused
	late   []time.Duration // by peer: how much longer than its round trip it takes lately
	pairs  budget.Ration
	hedges []budget.Meter // by peer; those of wants with no known holder count as the node's own
	ticked time.Duration
	made   uint64 // how many wants there have been
}

type want[Name comparable] struct {
	name       Name
	number     uint64
	cost       int
	word       int
	holders    set.Set
	anybody    bool    // any peer may have it, not only the holders
	asked      set.Set // in this pass over the holders
	requests   []request
	first      [1]request // room for requests, since one is nearly always enough
	due, until time.Duration
	// At overdue, more holders are asked. From freeAt on, one such request needs
	// no budget.
	overdue, freeAt time.Duration
}

type request struct {
	peer     int
	at       time.Duration // when the peer was first asked, or when it later became a holder
	answered bool
	blind    bool // repeated to a peer that is no known holder, so the answer gives no measure of its delay
}

func (w *want[Name]) requestTo(peer int) *request {
	if i := slices.IndexFunc(w.requests, func(q request) bool { return q.peer == peer }); i >= 0 {
		return &w.requests[i]
	}
	return nil
}

// New returns a Fetcher that wants nothing.
func New[Name comparable](config Config) *Fetcher[Name] {
	return &Fetcher[Name]{Config: config, wants: map[Name]*want[Name]{},
		counts: make([]int, config.Operators), late: make([]time.Duration, config.Operators), hedges: make([]budget.Meter, config.Operators)}
}

// Len counts the wants.
func (f *Fetcher[Name]) Len() int { return len(f.wants) }

// Stands reports whether a name is wanted.
func (f *Fetcher[Name]) Stands(name Name) bool { return f.wants[name] != nil }

// Delay returns how long a peer is expected to take.
func (f *Fetcher[Name]) Delay(peer int) time.Duration { return f.RoundTrip(peer) + f.late[peer] }

// Want records that name is lacking, and that holders say they have it. With no
// holders, any peer may have it. word is the operator that caused the want, and
// cost is its size in transactions. Want reports whether there was room.
func (f *Fetcher[Name]) Want(now time.Duration, name Name, cost, word int, holders set.Set) bool {
	w := f.wants[name]
	if w == nil {
		if f.counts[word] == MaxWants {
			return false
		}
		f.made++
		w = &want[Name]{name: name, number: f.made, cost: cost, word: word}
		f.wants[name], f.counts[word], w.requests = w, f.counts[word]+1, w.first[:0]
		f.queue.put(w, now)
	}
	f.state(now, w, holders)
	return true
}

func (f *Fetcher[Name]) state(now time.Duration, w *want[Name], holders set.Set) {
	for peer := range holders.Without(w.holders).Without(set.Of(f.Self)).All() {
		if q := w.requestTo(peer); q != nil { // the peer was asked before it became a holder
			q.at, q.blind, w.asked = now, false, w.asked.Without(set.Of(peer))
		}
		// The peers already asked can fake their own delays, so wait no longer than
		// the new holder would take.
		w.overdue = min(w.overdue, overdueAt(now, f.Delay(peer)))
		due := w.overdue
		if !f.paired(w, peer) {
			due = now
		}
		if due < w.due {
			f.queue.put(w, due)
		}
		w.holders.Add(peer)
	}
	w.anybody, w.until = w.anybody || holders == set.Set{}, now+Patience
}

func overdueAt(now, delay time.Duration) time.Duration { return now + delay + delay/4 + slack }

// paired reports whether two holders have been asked that are no worse than a peer.
func (f *Fetcher[Name]) paired(w *want[Name], peer int) bool {
	count := 0
	for other := range w.asked.All() {
		if w.holders.Has(other) && f.Grade(other) <= f.Grade(peer) && f.Delay(other) <= f.Delay(peer) {
			count++
		}
	}
	return count >= 2
}

// Answered records a peer's answer for a name, and reports whether the peer
// owed one. If so, and satisfied is set, it ends the want and measures the
// peer's delay.
func (f *Fetcher[Name]) Answered(now time.Duration, name Name, peer int, satisfied bool) bool {
	w := f.wants[name]
	if w == nil {
		return false
	}
	q := w.requestTo(peer)
	if q == nil || q.answered {
		return false
	}
	if q.answered = true; satisfied {
		if !q.blind {
			f.late[peer] += (f.lateness(now, *q) - f.late[peer]) / 8
		}
		f.remove(w)
	}
	return true
}

// lateness stops at Remembered, since it is no use to wait longer for an answer.
func (f *Fetcher[Name]) lateness(now time.Duration, q request) time.Duration {
	return max(min(now-q.at, Remembered)-f.RoundTrip(q.peer), 0)
}

// AskedBefore returns the peers that were first asked for a name before a time, in vain.
func (f *Fetcher[Name]) AskedBefore(name Name, limit time.Duration) (peers set.Set) {
	if w := f.wants[name]; w != nil {
		for _, q := range w.requests {
			if q.at < limit {
				peers.Add(q.peer)
			}
		}
	}
	return peers
}

func (f *Fetcher[Name]) remove(w *want[Name]) {
	w.due = never
	delete(f.wants, w.name)
	f.counts[w.word]--
}

// Tick returns, for each peer, the names to request now. lacks reports whether
// a name is still wanted. unread is how far the node is behind in reading its
// peers, and is added to each answer's deadline.
func (f *Fetcher[Name]) Tick(now, unread time.Duration, lacks func(Name) bool) [][]Name {
	for peer := range f.late { // a peer that is not asked must get another chance
		f.late[peer] -= time.Duration(float64(f.late[peer]) * min((now-f.ticked).Seconds()/Patience.Seconds(), 1))
	}
	f.ticked = now
	due := f.queue.take(now)
	if due == nil {
		return nil
	}
	asks, peers := make([][]Name, f.Operators), f.Nearest()
	for _, w := range due {
		if now > w.until || !lacks(w.name) {
			f.remove(w)
			continue
		}
		if len(w.requests) > 0 && now >= w.overdue && now-unread < w.overdue {
			f.queue.put(w, w.overdue+unread)
			continue
		}
		ask := func(peer int) {
			f.ask(now, w, peer)
			asks[peer] = append(asks[peer], w.name)
		}
		early := now < w.overdue || len(w.requests) == 0
		if now >= w.overdue {
			f.round(now, w, peers, ask)
		}
		if early {
			f.pair(now, w, peers, ask)
		}
		f.queue.put(w, w.overdue)
	}
	return asks
}

// Nearest returns the peers by their standing, and then soonest first.
func (f *Fetcher[Name]) Nearest() (peers []int) {
	delays := make([]time.Duration, f.Operators)
	for peer := range delays {
		if peer != f.Self {
			peers, delays[peer] = append(peers, peer), f.Delay(peer)
		}
	}
	slices.SortStableFunc(peers, func(a, b int) int {
		return cmp.Or(cmp.Compare(f.Grade(a), f.Grade(b)), cmp.Compare(delays[a], delays[b]))
	})
	return peers
}

// round asks for a want that is new or overdue.
func (f *Fetcher[Name]) round(now time.Duration, w *want[Name], peers []int, ask func(peer int)) {
	untried := func(peer int) bool { return !w.asked.Has(peer) && (w.holders.Has(peer) || w.anybody) }
	most, free := 1, len(w.requests) == 0 || w.anybody || now >= w.freeAt
	if len(w.requests) > 0 {
		most = (f.Operators-1)/4 + 1
		f.noteOverdue(now, w)
	}
	if !slices.ContainsFunc(peers, untried) {
		w.asked = set.Set{}
	}
	w.overdue = never
	for _, peer := range peers {
		switch {
		case most == 0 || !untried(peer):
			continue
		case free || f.mayHedge(now, w, peer):
		case len(w.requests) == 1 && w.requests[0].peer != peer && f.late[peer] <= slack:
			// A liar can use up the budgets. So ask a second holder for free if it
			// has been prompt, which shows that links are not full.
			w.freeAt += pace
		default:
			continue
		}
		ask(peer)
		most, free = most-1, false
	}
	if w.overdue == never {
		w.overdue = w.freeAt
	}
}

// pair asks the two best holders, if they have not been asked.
func (f *Fetcher[Name]) pair(now time.Duration, w *want[Name], peers []int, ask func(peer int)) {
	for _, peer := range peers {
		switch {
		case !w.holders.Has(peer) || w.asked.Has(peer):
		case f.paired(w, peer) || !f.pairs.Take(pairing, now, w.cost):
			return
		default:
			ask(peer)
		}
	}
}

// mayHedge charges a hedge to the peer's budget if the peer is a holder, and
// otherwise to this node's. So a liar that names things and withholds them
// cannot use up an honest holder's budget.
func (f *Fetcher[Name]) mayHedge(now time.Duration, w *want[Name], peer int) bool {
	if !w.holders.Has(peer) {
		peer = f.Self
	}
	return f.hedges[peer].Take(hedging, now, w.cost)
}

// noteOverdue raises the expected delay of the holders that have not answered
// w.
func (f *Fetcher[Name]) noteOverdue(now time.Duration, w *want[Name]) {
	for _, q := range w.requests {
		if w.holders.Has(q.peer) {
			f.late[q.peer] = max(f.late[q.peer], f.lateness(now, q))
		}
	}
}

func (f *Fetcher[Name]) ask(now time.Duration, w *want[Name], peer int) {
	delay := f.Delay(peer)
	if q := w.requestTo(peer); q != nil {
		// The link is reliable, so a repeat seldom helps. Back off by the time
		// since the first request.
		q.answered, q.blind, delay = false, !w.holders.Has(peer), max(delay, min(now-q.at, pace))
	} else {
		w.requests = append(w.requests, request{peer: peer, at: now})
	}
	w.asked.Add(peer)
	w.overdue, w.freeAt = min(w.overdue, overdueAt(now, delay)), max(w.freeAt, now+pace)
}
