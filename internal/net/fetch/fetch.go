// Package fetch decides whom to ask for what a node lacks, and when to ask again.
//
// There is one table of wants. A want goes first to the holder that is expected to answer
// soonest, by measured round trips. A holder that comes to light later is asked too if it
// would answer before the want is overdue. When it is, the want is hedged to f+1 holders,
// of whom one is honest. In a flood answers are late because links are full, and hedges would
// make them later. So lateness lengthens the expected round trips, and hedges have a budget,
// past which a want goes to one holder at a time, slowly.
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
	// MaxWants bounds the wants that stand on one operator's word, at about 200 bytes each.
	// Past it a new one is not taken, and its caller states it again later.
	MaxWants = 1 << 15
	// slack is how late an answer may be on a link with no delay.
	slack = 20 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// hedging bounds the cost, to each peer, of all but the first request of each round.
var hedging = budget.Rate{PerSecond: 1 << 11, Burst: 1 << 12}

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
	counts []int           // of wants, by the operator on whose word they stand
	late   []time.Duration // by peer: how much longer than its round trip it takes lately
	hedges []budget.Meter  // by peer; those of wants with no known holder count as the node's own
	ticked time.Duration
	made   uint64 // how many wants there have been
}

type want[Name comparable] struct {
	name                Name
	number              uint64
	cost                int
	word                int
	holders             set.Set
	anybody             bool    // may have it, whoever else says so
	asked               set.Set // in this pass over the holders
	requests            []request
	first               [1]request // room for requests, since one is nearly always enough
	askedAt, due, until time.Duration
	// At overdue it goes to further holders. If awaited, that is when the best request of this round is late.
	overdue time.Duration
	awaited bool
}

type request struct {
	peer     int
	at       time.Duration // of the first to that peer
	answered bool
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

// Want states that something is lacking, on an operator's word, and that holders say they
// have it. With no holders, any peer may. Its cost is in transactions. It reports whether
// there was room.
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

// Offer states a want again, with more holders, if it stands.
func (f *Fetcher[Name]) Offer(now time.Duration, name Name, holders set.Set) {
	if w := f.wants[name]; w != nil {
		f.state(now, w, holders)
	}
}

func (f *Fetcher[Name]) state(now time.Duration, w *want[Name], holders set.Set) {
	for peer := range holders.Without(w.holders).All() {
		if w.due > now && (!w.awaited || f.sooner(now, w, peer)) {
			f.queue.put(w, now)
		}
	}
	w.anybody = w.anybody || holders == set.Set{}
	w.holders, w.until = w.holders.Or(holders).Without(set.Of(f.Self)), now+Patience
}

// sooner reports whether a peer would answer before those who have been asked are given up. When they
// should answer is no guide: a liar chooses that, and could time it to keep an honest holder from being asked.
func (f *Fetcher[Name]) sooner(now time.Duration, w *want[Name], peer int) bool {
	return now+f.Delay(peer)+slack < w.overdue
}

// Answered reports whether a peer owed an answer for a name, which it then no longer does.
// If that satisfies the want, the want ends and the peer's delay is measured.
func (f *Fetcher[Name]) Answered(now time.Duration, name Name, peer int, satisfied bool) bool {
	w := f.wants[name]
	if w == nil {
		return false
	}
	i := slices.IndexFunc(w.requests, func(q request) bool { return q.peer == peer && !q.answered })
	if i < 0 {
		return false
	}
	if w.requests[i].answered = true; satisfied {
		f.late[peer] += (f.lateness(now, w.requests[i]) - f.late[peer]) / 8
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

// Tick returns, for each peer, the names to ask it for now. lacks says whether one is still wanted.
func (f *Fetcher[Name]) Tick(now time.Duration, lacks func(Name) bool) [][]Name {
	for peer := range f.late { // a peer that is not asked must get another chance
		f.late[peer] -= time.Duration(float64(f.late[peer]) * min((now-f.ticked).Seconds()/Patience.Seconds(), 1))
	}
	f.ticked = now
	due := f.queue.take(now)
	if due == nil {
		return nil
	}
	asks, peers := make([][]Name, f.Operators), f.Nearest()
	var picked []int
	for _, w := range due {
		if now > w.until || !lacks(w.name) {
			f.remove(w)
			continue
		}
		picked = f.pick(picked[:0], now, w, peers)
		for _, peer := range picked {
			f.ask(now, w, peer)
			asks[peer] = append(asks[peer], w.name)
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

// pick adds to picked, which is empty, whom to ask for a want that is due.
func (f *Fetcher[Name]) pick(picked []int, now time.Duration, w *want[Name], peers []int) []int {
	untried := func(peer int) bool { return !w.asked.Has(peer) && (w.holders.Has(peer) || w.anybody) }
	if now < w.overdue && w.awaited {
		if i := slices.IndexFunc(peers, untried); i >= 0 && f.sooner(now, w, peers[i]) && f.mayHedge(now, w, peers[i]) {
			picked = append(picked, peers[i])
		}
		return picked
	}
	// Past the budget, a want goes on to one more holder, and not at once.
	most, free := 1, len(w.requests) == 0 || w.anybody || now >= w.askedAt+Patience/4
	if w.awaited = false; len(w.requests) > 0 {
		most = (f.Operators-1)/4 + 1
		f.noteOverdue(now, w)
	}
	if !slices.ContainsFunc(peers, untried) {
		w.asked = set.Set{}
	}
	for _, peer := range peers {
		if len(picked) < most && untried(peer) && (len(picked) == 0 && free || f.mayHedge(now, w, peer)) {
			picked = append(picked, peer)
		}
	}
	if len(picked) == 0 {
		w.overdue = w.askedAt + Patience/4
	}
	return picked
}

// mayHedge charges a hedge. What liars name and keep back thus uses up no honest holder's budget.
func (f *Fetcher[Name]) mayHedge(now time.Duration, w *want[Name], peer int) bool {
	if !w.holders.Has(peer) {
		peer = f.Self
	}
	return f.hedges[peer].Take(hedging, now, w.cost)
}

// noteOverdue expects less of the holders that have let a want down.
func (f *Fetcher[Name]) noteOverdue(now time.Duration, w *want[Name]) {
	for _, q := range w.requests {
		if w.holders.Has(q.peer) {
			f.late[q.peer] = max(f.late[q.peer], f.lateness(now, q))
		}
	}
}

func (f *Fetcher[Name]) ask(now time.Duration, w *want[Name], peer int) {
	delay := f.Delay(peer)
	if i := slices.IndexFunc(w.requests, func(q request) bool { return q.peer == peer }); i >= 0 {
		// The link is reliable, so a repeat is seldom of use. It waits as long again as the want has.
		w.requests[i].answered, delay = false, max(delay, min(now-w.requests[i].at, Patience/4))
	} else {
		w.requests = append(w.requests, request{peer: peer, at: now})
	}
	w.askedAt = now
	w.asked.Add(peer)
	if overdue := now + delay + delay/4 + slack; !w.awaited || overdue < w.overdue {
		w.overdue, w.awaited = overdue, true
	}
}
