package replica

import (
	"slices"
	"unsafe"

	"tidewater/internal/core/order/simd"
	"tidewater/internal/core/pool"
	"tidewater/internal/fifo"
	"tidewater/protocol"
)

// A listed transaction can still come to nothing: its lane may be cut off until it has
// expired, restart without it, or lose to another process. So the replica follows all
// that the door admitted until it has a position, and tells the client if it never can.

const (
	// A frame is overdue once the feed is this far past its arrival.
	overdueAfter = protocol.Second
	// maxAwaited bounds the transactions followed. Further ones are refused before they are listed.
	maxAwaited = 1 << 21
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
	overdue []overdue
	txs     int    // in both
	judged  uint64 // the height of the checkpoint that overdue was last held against
	// These sum overdue, and the part of it that was forwarded.
	late, lateForwards lateSum
}

type lateSum struct {
	ids    int
	weight float64
}

func (s *lateSum) add(late overdue) {
	s.ids, s.weight = s.ids+len(late.ids), s.weight+late.each*float64(len(late.ids))
}

type admission struct {
	stamp   protocol.Stamp
	txs     []*pool.Tx
	refused []bool // or nil
	forward bool
	client  Client
}

// overdue holds no body, since it may wait for as long as an expiry.
type overdue struct {
	ids     []protocol.ID
	each    float64 // their mean weight
	forward bool
	client  Client
}

func (w *awaited) keep(late overdue) {
	w.overdue = append(w.overdue, late)
	if w.late.add(late); late.forward {
		w.lateForwards.add(late)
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

// warmAhead starts to load what answer will soon look at: a frame's list of transactions, and later the first few of them.
func (w *awaited) warmAhead() {
	if a := w.recent.At(2 * warmAhead); a != nil {
		simd.Touch(&a.txs[0])
	}
	if a := w.recent.At(warmAhead); a != nil {
		simd.TouchPointed(a.txs[:min(len(a.txs), warmAhead)], 0, unsafe.Offsetof(pool.Tx{}.Reached))
	}
}

func (oc *outcomes) await(a *Arrival, frame *pool.Run) {
	if a.client == nil || a.refused != nil && !slices.Contains(a.refused, false) {
		return
	}
	if w := &oc.awaited; w.fits(a) {
		w.recent.Push(admission{a.Stamp, frame.Txs, a.refused, a.forward, a.client})
		w.txs += len(frame.Txs)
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
	w, now := &oc.awaited, oc.execution.result().Time
	for w.recent.First() != nil && w.recent.First().stamp+overdueAfter < now {
		a := w.recent.Pop()
		w.warmAhead()
		late := overdue{forward: a.forward, client: a.client}
		for i, tx := range a.txs {
			if (a.refused == nil || !a.refused[i]) && tx.Reached != pool.Output {
				late.ids = append(late.ids, tx.ID)
				late.each += (costOfUnit(tx) - late.each) / float64(len(late.ids))
			}
		}
		if w.txs += len(late.ids) - len(a.txs); oc.settle(&late, func(protocol.ID) bool { return false }) {
			w.keep(late)
		}
	}
	if height := oc.execution.checkpointHeight(); height != w.judged && len(w.overdue) > 0 {
		dead, all := oc.execution.dead(), w.overdue
		w.overdue, w.late, w.lateForwards, w.judged = all[:0], lateSum{}, lateSum{}, height
		for _, late := range all {
			if oc.settle(&late, dead) {
				w.keep(late)
			}
		}
		clear(all[len(w.overdue):])
	}
}

// settle drops what has a final position, refuses what is dead, and reports whether any is left.
func (oc *outcomes) settle(late *overdue, dead func(protocol.ID) bool) bool {
	if len(late.ids) == 0 {
		return false
	}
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
