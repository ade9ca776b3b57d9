package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/pool"
)

// The desk holds a stream's later frames behind a refused one. Meanwhile a liar
// could list one of their transactions alone, or send it here on another
// stream, to put it ahead of the rest. So before the own lane lists a waiting
// transaction for any reason, it lists the earlier waiting ones of the same
// accounts.

const (
	// turnLife outlasts the desk's longest wait.
	turnLife = 3 * time.Second
	// maxTurns take about 32 MiB. Past them a frame has only the desk to keep its turn.
	maxTurns = 1 << 18
)

// turns holds the frames that wait at the desk, and those that it has refused behind them.
type turns struct {
	all    []*turn // oldest first
	first  int     // the number of all[0]
	newest map[*pool.Source]*turn
}

type turn struct {
	run      *pool.Run
	waiting  []bool // or nil, if all of it is refused
	next     int    // its transactions before this one have had their turn
	accounts uint64
	source   *pool.Source
	previous *turn
	since    time.Duration
	recalled *atomic.Bool
}

func (t *turn) waits() bool { return t != nil && t.next < len(t.run.Txs) && !t.recalled.Load() }

// before returns the last of its stream's earlier frames that still waits, or nil.
func (t *turn) before() *turn {
	for t.previous != nil && !t.previous.waits() {
		t.previous = t.previous.previous
	}
	return t.previous
}

// of returns the turn that tx was last given, if that has not ended.
func (ts *turns) of(tx *pool.Tx) *turn {
	if at := tx.Turn.Since(ts.first); at < len(ts.all) && ts.all[at].waits() {
		return ts.all[at]
	}
	return nil
}

// note takes an arrival from an ordered stream. run is the pool's, with the Source of its last copy.
func (ts *turns) note(a *Arrival, source *pool.Source, run *pool.Run, now time.Duration) {
	if a.refused == nil || run.Listed() || len(ts.all) == maxTurns {
		return
	}
	t := &turn{run: run, waiting: a.waiting, accounts: a.accounts, source: source, previous: ts.newest[source], since: now, recalled: cmp.Or(a.withdrawn, a.recalled)}
	// Nothing goes ahead of a copy that is sent again. The desk knows one by its mark, and gives it no
	// accounts. It still needs a turn while it waits, or yet another copy would be given one behind later calls.
	resent := a.accounts == 0 || run != a.run && run.Source == source
	if resent {
		t.accounts, t.waiting, t.recalled = 0, nil, new(atomic.Bool)
	} else if a.waiting == nil && t.before() == nil {
		return
	}
	if ts.newest == nil {
		ts.newest = map[*pool.Source]*turn{}
	}
	if t.waiting != nil {
		ts.newest[source] = t
	}
	number := pool.TurnOf(ts.first + len(ts.all))
	for _, tx := range run.Txs {
		if resent || ts.of(tx) == nil {
			tx.Turn = number
		}
	}
	ts.all = append(ts.all, t)
}

// end notes that a transaction has been refused after all, and so has the rest of its frame.
func (ts *turns) end(tx *pool.Tx) {
	if t := ts.of(tx); t != nil {
		t.next = len(t.run.Txs)
	}
}

func (ls *listing) forgetOldTurns() { ls.turns.forgetOld(ls.now.Since) }

func (ts *turns) forgetOld(now time.Duration) {
	for len(ts.all) > 0 && (!ts.all[0].waits() || now-ts.all[0].since > turnLife) {
		t := ts.all[0]
		ts.all[0], ts.all, ts.first = nil, ts.all[1:], ts.first+1
		t.next, t.previous = len(t.run.Txs), nil
		if ts.newest[t.source] == t {
			delete(ts.newest, t.source)
		}
	}
	if len(ts.all) == 0 {
		ts.all, ts.newest = nil, nil
	}
}

// part is some transactions of a run, in its order.
type part struct {
	run *pool.Run
	txs []*pool.Tx
}

// ahead returns what must be listed before tx, oldest first, as far as there is room. It marks that as listed.
// It passes over what fails lives, which the desk would refuse as expired.
func (ts *turns) ahead(tx *pool.Tx, room int, lives func(*pool.Tx, *pool.Run) bool) (parts []part) {
	own := ts.of(tx)
	if own == nil {
		return nil
	}
	passed := slices.Index(own.run.Txs[own.next:], tx)
	if passed < 0 || passed > room {
		return nil
	}
	var earlier []*turn
	accounts, room := own.accounts, room-passed
	for t := own.before(); own.next == 0 && t != nil && len(t.run.Txs) <= room; t = t.before() {
		if t.accounts&accounts != 0 {
			earlier, accounts, room = append(earlier, t), accounts|t.accounts, room-len(t.run.Txs)
		}
	}
	for _, t := range slices.Backward(earlier) {
		parts = t.take(parts, len(t.run.Txs), lives)
	}
	parts = own.take(parts, own.next+passed, lives)
	own.next++
	return parts
}

// take appends what still waits of t's transactions before end, and marks that as listed.
func (t *turn) take(parts []part, end int, lives func(*pool.Tx, *pool.Run) bool) []part {
	p := part{run: t.run}
	for ; t.next < end; t.next++ {
		if tx := t.run.Txs[t.next]; t.waiting != nil && t.waiting[t.next] && unlisted(tx) && lives(tx, t.run) {
			tx.Listed, p.txs = true, append(p.txs, tx)
		}
	}
	if len(p.txs) == 0 {
		return parts
	}
	return append(parts, p)
}
