package replica

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// A listed transaction can still come to nothing: its lane may be cut off until it has
// expired, restart without it, or lose to another process. So the replica follows all
// that the door admitted until it has a position, and tells the client if it never can.

const (
	// A frame is overdue once the feed is this far past its arrival.
	overdueAfter = protocol.Second
	// maxAwaited bounds the transactions followed. Further ones are refused before they are listed.
	maxAwaited = 1 << 21
	// A tick looks at up to maxReviewed of them, and looks up about maxJudged in the ledger. Each takes a few milliseconds.
	maxReviewed, maxJudged = 1 << 16, 1 << 13
)

// outcomes tells clients what has become of the frames that were admitted.
type outcomes struct {
	*common
	execution executionForListing

	awaited       awaited
	confirmations []confirmation
}

// awaited is the admitted transactions whose fate is not known.
type awaited struct {
	recent  fifo.Queue[admission]
	overdue fifo.Queue[overdue]
	txs     int    // in both
	judged  uint64 // the height of the checkpoint at which the last round over overdue began
	// unjudged is how many of the first in overdue that round has yet to reach, and dead is its test.
	unjudged int
	dead     func(protocol.ID) bool
	// These sum overdue, and the part of it that was forwarded.
	late, lateForwards lateSum
}

type lateSum struct {
	ids    int
	weight float64
}

// add takes a negative count for IDs that leave.
func (s *lateSum) add(ids int, each float64) {
	if s.ids, s.weight = s.ids+ids, s.weight+each*float64(ids); s.ids == 0 {
		s.weight = 0 // whatever rounding has left
	}
}

// admission is one admitted transaction. Those of a frame are neighbours.
type admission struct {
	stamp  protocol.Stamp
	tx     *pool.Tx
	client Client
	// continued says that the next is of the same frame.
	forward, continued bool
}

// overdue holds no body, since it may wait for as long as an expiry.
type overdue struct {
	ids     []protocol.ID
	each    float64 // their mean weight
	forward bool
	client  Client
}

func (w *awaited) keep(late overdue) {
	w.overdue.Push(late)
	w.sum(late, len(late.ids))
}

// next removes the oldest of the recent, and starts to load a later one.
func (w *awaited) next() admission {
	if ahead := w.recent.At(warmAhead); ahead != nil {
		prefetch.FarLine(&ahead.tx.Reached)
	}
	return w.recent.Pop()
}

func (w *awaited) take() overdue {
	late := w.overdue.Pop()
	w.sum(late, -len(late.ids))
	return late
}

func (w *awaited) sum(late overdue, ids int) {
	if w.late.add(ids, late.each); late.forward {
		w.lateForwards.add(ids, late.each)
	}
}

// lonelyWeight returns about the weight that is overdue for want of relays, given the own lane's count of lonely IDs.
// A count alone would not bound their memory, since a long bundle is one ID.
//
// Against a forwarded frame only forwarded ones count. They keep to allowances, and the rest could crowd them out.
func (oc *outcomes) lonelyWeight(lonely int, forward bool) float64 {
	sum := oc.awaited.late
	if forward {
		sum = oc.awaited.lateForwards
	}
	return sum.weight * float64(min(lonely, sum.ids)) / float64(max(sum.ids, 1))
}

// fits reports whether there is room to follow an arrival.
func (w *awaited) fits(a *Arrival) bool { return a.client == nil || w.txs+a.Len() <= maxAwaited }

func (oc *outcomes) await(a *Arrival, frame *pool.Run) {
	if a.client == nil || a.refused != nil && !slices.Contains(a.refused, false) {
		return
	}
	if w := &oc.awaited; w.fits(a) {
		last := len(frame.Txs) - 1
		for !a.admitted(last) {
			last--
		}
		for i, tx := range frame.Txs {
			if a.admitted(i) {
				w.recent.Push(admission{a.Stamp, tx, a.client, a.forward, i < last})
				w.txs++
			}
		}
		return
	}
	// The lane had these already, so it is only the watch that is refused.
	var refusals []protocol.Refusal
	for i, tx := range frame.Txs {
		if a.admitted(i) {
			refusals = append(refusals, protocol.Refusal{ID: tx.ID, Code: protocol.CodeLimit})
		}
	}
	a.client.Refuse(refusals)
}

// answer lets go of what has a final position, and refuses what can have none.
func (oc *outcomes) answer() {
	oc.reviewOverdue(maxJudged - oc.reviewRecent())
}

// reviewRecent lets go of the oldest admissions that have been output, while they may still be in a cache,
// and looks at the frames that have just become overdue. It returns how many IDs it has looked up.
func (oc *outcomes) reviewRecent() (judged int) {
	w, before := &oc.awaited, oc.execution.result().Time-overdueAfter
	for end := w.recent.Len() - maxReviewed; w.recent.Len() > max(end, 0) && judged < maxJudged; {
		first := w.recent.First()
		if first.tx.Reached == pool.Output {
			w.next()
			w.txs--
			continue
		}
		if first.stamp >= before {
			break
		}
		late := overdue{forward: first.forward, client: first.client}
		for more := true; more; {
			a := w.next()
			if more = a.continued; a.tx.Reached == pool.Output {
				w.txs--
				continue
			}
			late.ids = append(late.ids, a.tx.ID)
			late.each += (costOfUnit(a.tx) - late.each) / float64(len(late.ids))
		}
		if judged += len(late.ids); oc.settle(&late, func(protocol.ID) bool { return false }) {
			w.keep(late)
		}
	}
	return judged
}

// reviewOverdue holds about so many overdue IDs against a checkpoint. A round over them all begins with each, or once the last round has ended.
func (oc *outcomes) reviewOverdue(ids int) {
	w := &oc.awaited
	if height := oc.execution.checkpointHeight(); w.unjudged == 0 && height != w.judged && w.overdue.Len() > 0 {
		w.unjudged, w.judged, w.dead = w.overdue.Len(), height, oc.execution.dead()
	}
	for ids = max(ids, maxJudged/4); w.unjudged > 0 && ids > 0; w.unjudged-- {
		late := w.take()
		if ids -= len(late.ids); oc.settle(&late, w.dead) {
			w.keep(late)
		}
	}
	if w.unjudged == 0 {
		w.dead = nil
	}
}

// settle drops what has a final position, refuses what is dead, and reports whether any is left.
func (oc *outcomes) settle(late *overdue, dead func(protocol.ID) bool) bool {
	var refusals []protocol.Refusal
	kept, final := 0, oc.execution.result().Size
	for i, position := range oc.execution.positions(nil, late.ids) {
		switch {
		case position < final:
		case dead(late.ids[i]):
			refusals = append(refusals, protocol.Refusal{ID: late.ids[i], Code: protocol.CodeExpired})
		default:
			late.ids[kept] = late.ids[i]
			kept++
		}
	}
	if client := late.client; len(refusals) > 0 {
		// The ledger may forget an ID in the very block that orders it. The client then
		// looks in the archive, so that must first have all that is published.
		oc.store(func() { client.Refuse(refusals) })
	}
	oc.awaited.txs -= len(late.ids) - kept
	late.ids = late.ids[:kept]
	return kept > 0
}
