package replica

import (
	"errors"
	"sync"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
)

// Open rebuilds a replica from its log. Give Start to its first Pass.
func Open(config Config) (*Replica, error) {
	r := &Replica{common: newCommon(config)}
	r.machine = consensus.New(consensus.Config{Genesis: r.Genesis, Self: r.Self, Key: r.seat.key, Standing: r.standing, Nonce: r.Nonce, Shrink: r.ShrinkBlocks,
		FirstEdition: r.Rules.Newest()}, host{r})
	r.listing.open(&r.common, &r.exchange, &r.execution, r.machine)
	r.exchange.open(&r.common, &r.listing, &r.execution)
	r.execution.open(&r.common, &r.listing, &r.exchange, r.machine, r.handOver)
	// The ledger takes as long to rebuild as the log to read, so do both at once.
	var guess ledgerState
	var guessing sync.WaitGroup
	if r.Workers > 0 {
		guessing.Go(func() { guess = r.execution.rebuildNoted() })
	}
	r.pool.Reserve(r.Units)
	found, err := r.replay()
	last := found.last
	if guessing.Wait(); err == nil {
		r.recallLanes(last)
		err = r.execution.restore(last, guess)
	}
	if err == nil {
		r.execution.standFor(found.offered, found.uncertified)
		err = r.execution.resumeRetention(last, found.offered)
	}
	// Only the blocks above the checkpoint become final again, and a crash may have kept it and not its handover.
	if err == nil && last != nil {
		err = r.learnSeam(last.Block, last.Certificate)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// Start is the Event with which a replica begins.
func (r *Replica) Start() {
	r.listing.leaveChain(!r.machine.Status().WasStale)
	base := r.execution.start()
	r.machine.Start(r.now.Since, base)
	r.started = true
	r.succeed()
	r.askKeyNote()
	r.resumeUntil = r.machine.Status().Certified.Height + uint64(maxLag/r.tick())
	r.noteState()
	r.listing.recoverLane(base)
	if r.parked = r.execution.worthParking(); !r.parked {
		r.listing.resume(r.execution.restored())
	}
}

// unpark takes up the relays that the log had under way, unless a join passes over them.
// They are seconds of work under load, so they wait until the peers have said where the network is, or had the time to.
func (r *Replica) unpark() {
	switch {
	case !r.parked:
	case r.counts.Joins > 0:
		r.parked = false
	case (r.listing.rejoined() || r.now.Since > nearHead) && !r.execution.mayJump():
		r.parked = false
		r.listing.resume(r.execution.restored())
	}
}

// logged is the checkpoints in the log.
type logged struct {
	// offered is the last that peers can join from. Either may be nil.
	last, offered *history.Checkpoint
	// uncertified counts those after it.
	uncertified int
}

func (l *logged) add(c *history.Checkpoint) {
	switch {
	case c.Certificate != nil:
		l.offered, l.uncertified = c, 0
	case l.last == nil || c.Block.Height > l.last.Block.Height:
		l.uncertified++
	}
	l.last = c
}

// replay reads the log from its mark.
func (r *Replica) replay() (found logged, err error) {
	reach := make([]consensus.Tip, r.Genesis.N()) // of all the blocks that it may have voted for
	scanner := history.Scanner{Genesis: r.Genesis, Resolve: r.pool.Adopt, Hurry: true,
		Consensus: func(record []byte) error {
			err := r.machine.Restore(record)
			if b := consensus.StoredBlock(record); b != nil && err == nil {
				for l, tip := range b.Cut {
					reach[l] = consensus.Tip{Height: max(reach[l].Height, tip.Height), Frontier: max(reach[l].Frontier, tip.Frontier)}
				}
			}
			return err
		},
		Segment: r.replaySegment,
		Fork:    r.lanes.Recall,
		Checkpoint: func(c *history.Checkpoint) {
			found.add(c)
			// A power cut may have kept c and lost the move of the log's mark. Every
			// scan still forgets the runs below c.Mark here, so nothing new may name them.
			r.recorder.Raise(c.Mark)
			r.execution.offer(c.Ledger, c.Certificate)
		}}
	for from, damaged := r.Log.Mark(wal.OwnerReplica), false; ; damaged = true {
		var damage *wal.DamageError
		if err = scanner.Scan(r.Log, from); errors.As(err, &damage) {
			r.Logger.Error("the log is damaged; what it lacks will be fetched from peers", "error", err)
			from, r.pastDamage = damage.Resume, damage.Resume
			continue
		}
		if damaged {
			r.machine.MarkStale()
		}
		r.lanes.KeepUpTo(reach)
		return found, err
	}
}

func (r *Replica) replaySegment(s *lane.Segment) {
	r.lanes.Add(s)
	if s.Lane == r.Self {
		r.listing.replayOwn(s)
	}
}

// recallLanes takes the headers and forks that a checkpoint kept from the log before it.
func (r *Replica) recallLanes(last *history.Checkpoint) {
	if last == nil {
		return
	}
	for _, h := range last.Latest {
		r.lanes.Remember(h)
		if h.Lane == r.Self {
			r.listing.noteSigned(h)
		}
	}
	for _, f := range last.Forks {
		r.lanes.Recall(f)
	}
}
