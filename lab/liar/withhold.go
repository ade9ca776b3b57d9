package liar

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	// baitPerS is how many transactions a liar lists that it alone holds, while it withholds bodies.
	baitPerS = 200
	// maxStalled bounds the messages that are held back. Past it they are lost.
	maxStalled = 1 << 14
)

// withhold sends the chosen kinds of message on time only to the operators in
// serve_only. The others get them late if the fault has a delay, and otherwise
// never. If it withholds signatures, the others get badly signed copies of the
// bundles that they ask for.
func withhold(l *Liar, fault workload.Fault) *lie {
	withholds := func(what ...string) bool {
		return slices.ContainsFunc(what, func(one string) bool { return slices.Contains(fault.What, one) })
	}
	withheld := func(m message) bool {
		switch m.agreement().(type) {
		case *consensus.Proposal, *consensus.Blocks:
			return withholds(proposals)
		case *consensus.Prepare:
			return withholds(votes)
		case *consensus.Commit, *consensus.Finalized:
			return withholds(votes, receiptShares)
		}
		return m.is(replica.TagSegment) && withholds(reports) || m.is(replica.TagSupply) && withholds(bodies)
	}
	s := &staller{Liar: l, fraction: fault.DelayFractionOfTimeout, queue: make(chan stalled, maxStalled)}
	told := &lie{observe: s.observe, act: s.run, send: func(m message, next func(message)) {
		served := slices.Contains(fault.ServeOnly, m.to)
		if !served && m.is(replica.TagSupply) && withholds(signatures) {
			m = l.editSupply(m, spoilBundle)
		}
		switch {
		case served || !withheld(m):
			next(m)
		case s.fraction > 0:
			s.stall(func() { next(m) })
		}
	}}
	if withholds(bodies, signatures) {
		told.listed = func(run *pool.Run) { run.Form = min(run.Form, pool.Stubs) }
		told.invent = inventor(baitPerS, pool.Stubs, func() pool.Item {
			if l.w.Bundles() {
				return l.bundle(filler)
			}
			return l.trade(filler, 1)
		})
	}
	if withholds(receipts, receiptShares) {
		told.hides = func(protocol.ID) bool { return true }
	}
	return told
}

func spoilBundle(units []protocol.Unit, mention []byte) []byte {
	if len(units) == 1 && units[0].Bundle() != nil {
		spoil(mention)
	}
	return mention
}

// staller holds messages back for a fraction of what a leader is allowed. The network's own delay counts against that
// allowance too, so a leader holds back only what brings its lag up to the fraction, and keeps its seat below 1.
type staller struct {
	*Liar
	fraction float64
	delay    atomic.Int64
	queue    chan stalled
}

type stalled struct {
	due  time.Duration
	send func()
}

// observe moves the delay a little at a time, because a jump would be heard as silence.
func (s *staller) observe(status consensus.Status) {
	const step = time.Millisecond
	most, delay := time.Duration(s.fraction*float64(status.Allowance)), time.Duration(s.delay.Load())
	if status.Leader == s.Self {
		delay += max(min((most-status.Lag)/200, step), -step)
	} else {
		delay += step
	}
	s.delay.Store(int64(max(min(delay, most), 0)))
}

func (s *staller) stall(send func()) {
	select {
	case s.queue <- stalled{s.Scene.Clock.Now() + time.Duration(s.delay.Load()), send}:
	default:
	}
}

func (s *staller) run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case next := <-s.queue:
			if s.Scene.Clock.SleepUntil(ctx, next.due) {
				next.send()
			}
		}
	}
}
