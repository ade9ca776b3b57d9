package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// The desk keeps a stream's transactions waiting behind one that it has refused. A liar could meanwhile
// list one of those alone, or send it here on another stream, and so put it ahead of the rest.
// So whatever has the own lane list one, the lane first lists those of its account that waited before it.

const (
	// turnLife outlasts the desk's longest wait.
	turnLife = 3 * time.Second
	// maxTurns take about 64 MiB. Past them a transaction has only the desk to keep its turn.
	maxTurns = 1 << 18
)

// turns holds the transactions that wait at the desk, and those that it has refused behind them.
type turns struct {
	byID   map[protocol.ID]*turn
	newest map[caller]*turn
	all    fifo.Queue[*turn] // oldest first
	count  int
}

// caller is one account on one stream.
type caller struct {
	source  *pool.Source
	account protocol.PublicKey
}

type turn struct {
	caller
	tx       *pool.Tx
	previous *turn
	since    time.Duration
	recalled *atomic.Bool
	over     bool // it has been listed or refused
}

func (t *turn) waits() bool { return t != nil && !t.over && !t.recalled.Load() }

// note takes an arrival from an ordered stream. run is the pool's.
func (ts *turns) note(a *Arrival, source *pool.Source, run *pool.Run, now time.Duration) {
	if ts.byID == nil && a.waiting != nil {
		ts.byID, ts.newest = map[protocol.ID]*turn{}, map[caller]*turn{}
	}
	if ts.byID == nil || a.refused == nil {
		return
	}
	for i, tx := range run.Txs {
		who, waiting := caller{source, tx.Body.Account()}, a.waiting != nil && a.waiting[i]
		if a.admitted(i) || tx.Listed || ts.byID[tx.ID].waits() || !waiting && !ts.newest[who].waits() || ts.count == maxTurns {
			continue
		}
		t := &turn{caller: who, tx: tx, previous: ts.newest[who], since: now, recalled: a.recalled}
		if ts.byID[tx.ID] = t; waiting {
			ts.newest[who] = t
		}
		ts.all.Push(t)
		ts.count++
	}
}

// end notes that a transaction waits no more, and returns its turn if it did.
func (ts *turns) end(id protocol.ID) *turn {
	t := ts.byID[id]
	if !t.waits() {
		return nil
	}
	t.over = true
	return t
}

func (ts *turns) forgetOld(now time.Duration) {
	for first := ts.all.First(); first != nil && now-(*first).since > turnLife; first = ts.all.First() {
		t := ts.all.Pop()
		ts.count--
		if t.over, t.previous = true, nil; ts.byID[t.tx.ID] == t {
			delete(ts.byID, t.tx.ID)
		}
		if ts.newest[t.caller] == t {
			delete(ts.newest, t.caller)
		}
	}
	if ts.count == 0 {
		ts.byID, ts.newest = nil, nil
	}
}

// listAhead marks as listed what must go before tx, as far as the lane has room, and appends it to fresh.
func (r *Replica) listAhead(fresh []*pool.Tx, tx *pool.Tx) []*pool.Tx {
	own, from := r.turns.end(tx.ID), len(fresh)
	if own == nil {
		return fresh
	}
	for t := own.previous; t.waits() && len(fresh) < r.own.room-r.reserve(); t = t.previous {
		t.over = true
		if ahead := r.pool.Single(t.tx).Txs[0]; !ahead.Listed && !ahead.Done {
			ahead.Listed, fresh = true, append(fresh, ahead)
		}
	}
	slices.Reverse(fresh[from:])
	return fresh
}
