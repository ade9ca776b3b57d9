package replica

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/internal/net/fetch"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Open rebuilds a replica from its log. Give Start to its first Turn.
func Open(config Config) (*Replica, error) {
	n := config.Genesis.N()
	if config.Author == nil {
		config.Author = Faithful{}
	}
	if config.RoundTrip == nil {
		config.RoundTrip = func(int) time.Duration { return 0 }
	}
	r := &Replica{Config: config, pool: pool.New(), recorder: history.NewRecorder(config.Log)}
	r.pool.MaxLingerBytes = config.LingerBytes
	r.checker = pool.NewChecker(r.Genesis, r.Workers)
	r.standing = standing.New(n)
	r.lanes = lane.New(r.Genesis, r.Self, r.pool, r.standing)
	if r.seat.committee = r.Genesis; r.Key.Public() == r.Genesis.Operators[r.Self].Key {
		r.seat.key = r.Key
	}
	r.own = ownLane{writer: lane.NewWriter(r.Genesis, r.Self, r.Key)}
	r.inbox.senders = make([]sender, n)
	r.wants.Fetcher = fetch.New[lack](fetch.Config{Operators: n, Self: r.Self, RoundTrip: r.RoundTrip, Grade: r.standing.Grade})
	r.machine = consensus.New(consensus.Config{Genesis: r.Genesis, Self: r.Self, Key: r.seat.key, Standing: r.standing, Nonce: r.Nonce,
		FirstEdition: r.Rules.Newest()}, host{r})
	r.openJoining()
	// The ledger takes as long to rebuild as the log to read, so do both at once.
	var guess ledgerState
	var guessing sync.WaitGroup
	if r.Workers > 0 {
		guessing.Go(func() { guess = r.rebuildNoted() })
	}
	last, offered, err := r.replay()
	if guessing.Wait(); err == nil {
		err = r.restore(last, guess)
	}
	if err == nil {
		err = r.resumeRetention(last, offered)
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
	// Such a log may end with own segments that were fetched back, and not with the last ones signed.
	r.own.mustRestart = r.machine.Status().WasStale
	r.chain.moved = r.now.Since
	r.machine.Start(r.now.Since, r.chain.base.Block)
	r.started = true
	r.succeed()
	r.askWitness()
	r.resume()
}

// replay reads the log from its mark, and returns the last checkpoint and the last
// that peers can join from, if any.
func (r *Replica) replay() (last, offered *history.Checkpoint, err error) {
	scanner := history.Scanner{Genesis: r.Genesis, Resolve: r.pool.Adopt, Hurry: true, Consensus: r.machine.Restore,
		Segment: r.replaySegment,
		Fork:    r.lanes.Recall,
		Checkpoint: func(c *history.Checkpoint) {
			if last = c; c.Certificate != nil {
				offered = c
			}
			// A power cut may have kept c and lost the move of the log's mark. Every
			// scan still forgets the runs below c.Mark here, so nothing new may name them.
			r.recorder.Raise(c.Mark)
			r.offer(c.Ledger, c.Certificate)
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
		return last, offered, err
	}
}

func (r *Replica) replaySegment(s *lane.Segment) {
	r.lanes.Add(s)
	if s.Lane != r.Self {
		return
	}
	r.own.writer.Resume(&s.Header)
	for _, e := range s.Entries {
		markListed(e.Run, true)
	}
}

// restore brings the ledger back to the last checkpoint. The blocks above it are
// then ordered again. It uses state if that is of the same checkpoint.
func (r *Replica) restore(last *history.Checkpoint, state ledgerState) error {
	checkpoint := ledger.GenesisCheckpoint(r.Genesis)
	if last != nil {
		var err error
		if checkpoint, err = ledger.DecodeCheckpoint(last.Ledger); err != nil {
			return fmt.Errorf("cannot read the last checkpoint: %w", err)
		}
		for _, h := range last.Latest {
			if r.lanes.Remember(h); h.Lane == r.Self {
				r.own.writer.Resume(h)
			}
		}
		for _, f := range last.Forks {
			r.lanes.Recall(f)
		}
	}
	var err error
	if state.orderer == nil || state.checkpoint.Block.Height != checkpoint.Block.Height {
		state, err = r.rebuildHeld(checkpoint)
	}
	if protocol.CodeOf(err) != 0 {
		// The node had joined, and stopped before it had the feed's recent past.
		// Starting from nothing, it finds itself behind and joins again.
		state, err = r.rebuild(ledger.GenesisCheckpoint(r.Genesis), nil)
	}
	if err != nil {
		return fmt.Errorf("cannot restore the last checkpoint: %w", err)
	}
	r.install(state)
	// The blocks above the checkpoint are ordered again, but need no signature checked twice.
	for i := range state.later {
		tx := r.pool.Tx(state.later[i].Ref)
		tx.Check.Settle(pool.Valid)
		tx.Done = true
	}
	r.retain(state.checkpoint, false, state.pending)
	// Nothing that was read may be forgotten before a newer checkpoint is final.
	r.chain.retained[0].logEnd = max(r.Log.Mark(wal.OwnerReplica), r.Log.First())
	r.chain.retained[0].window = checkpoint.Window
	return nil
}

// resumeRetention prunes, sparing what a peer needs to join from the checkpoint offered.
func (r *Replica) resumeRetention(last, offered *history.Checkpoint) error {
	if offered != nil && offered != last {
		older, err := ledger.DecodeCheckpoint(offered.Ledger)
		if err != nil {
			return fmt.Errorf("cannot read the last certified checkpoint: %w", err)
		}
		// Whoever joins from it needs what was pending then.
		pending, err := ledger.PendingAt(ledger.Config{Genesis: r.Genesis}, older, detached)
		if err != nil {
			return fmt.Errorf("cannot read the last certified checkpoint: %w", err)
		}
		r.pin(pending)
		kept := &r.chain.retained[0]
		kept.window, kept.pending = older.Window, append(kept.pending, pending...)
	}
	// Retention may have to free a full disk before anything can be written.
	r.Archive.SetFloor(r.chain.retained[0].logEnd, r.chain.retained[0].window)
	return r.Archive.MakeRoom()
}
