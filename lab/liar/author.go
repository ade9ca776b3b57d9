package liar

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/lab/agenda"
	"tidewater/protocol"
)

const (
	// earliest stands for the lowest stamp that the lane still allows, and never for leaving a transaction out.
	earliest protocol.Stamp = 0
	never                   = protocol.MaxStamp
	// tooLate is a delay after which a report can no longer count. Until it
	// reports a transaction, a lane counts as having everything that it lists
	// ahead of that transaction, by an infinite lead.
	tooLate = protocol.Second
)

// author writes the lane and the cuts: see replica.Author.
type author struct {
	*Liar
	held agenda.Agenda[lane.Entry]
}

func (a *author) List(_ *lane.Writer, run *pool.Run, stamp protocol.Stamp) {
	lies := a.telling()
	for _, told := range lies {
		if told.listed != nil {
			told.listed(run)
		}
	}
	stamps, whole := make([]protocol.Stamp, len(run.Txs)), true
	for i, tx := range run.Txs {
		stamps[i] = stamp + protocol.Stamp(i)
		for _, told := range lies {
			if told.report != nil && stamps[i] != never && stamps[i] != earliest {
				stamps[i] = told.report(tx, stamps[i])
			}
		}
		whole = whole && stamps[i] == stamps[0]+protocol.Stamp(i)
	}
	if whole {
		a.hold(run, stamps[0])
		return
	}
	for i, tx := range run.Txs {
		single := pool.NewRun([]*pool.Tx{tx})
		single.Form = run.Form
		a.hold(single, stamps[i])
	}
}

func (a *author) hold(run *pool.Run, stamp protocol.Stamp) {
	if stamp != never {
		a.held.Add(time.Duration(stamp), lane.Entry{Stamp: stamp, Run: run})
	}
}

func (a *author) Seal(w *lane.Writer, now protocol.Stamp, acks []uint64) *lane.Segment {
	lies, frontier := a.telling(), now
	for _, told := range lies {
		if told.frontier != nil {
			frontier = min(frontier, told.frontier(now))
		}
		if told.invent != nil {
			for _, run := range told.invent() {
				a.hold(run, now)
			}
		}
		if told.reveal != nil {
			for _, entry := range told.reveal(frontier) {
				a.hold(entry.Run, entry.Stamp)
			}
		}
		if told.starves && a.leads(told.allies...) {
			withholdAcks(acks, told.allies)
		}
	}
	for e, due := a.held.Take(time.Duration(frontier)); due; e, due = a.held.Take(time.Duration(frontier)) {
		w.List(e.Run, e.Stamp)
	}
	s := w.Seal(frontier, acks)
	for _, told := range lies {
		if told.sealed != nil {
			told.sealed(s)
		}
	}
	return s
}

func (a *author) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	lies := a.telling()
	for _, told := range lies {
		if told.proposing != nil {
			told.proposing(parent)
		}
	}
	if i := slices.IndexFunc(lies, func(told *lie) bool { return told.starves }); i >= 0 {
		return a.starve(lanes, parent, lies[i].allies)
	}
	if i := slices.IndexFunc(lies, func(told *lie) bool { return told.stall > 0 }); i >= 0 {
		upTo := protocol.StampOf(time.Now()) - lies[i].stall
		return lanes.ProposeUpTo(parent, func(int) protocol.Stamp { return upTo })
	}
	return lanes.Propose(parent)
}

func (a *author) Observe(status consensus.Status) {
	a.leader.Store(int64(status.Leader))
	for _, told := range a.telling() {
		if told.observe != nil {
			told.observe(status)
		}
	}
}
