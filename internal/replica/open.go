package replica

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewater/internal/consensus"
	"tidewater/internal/history"
	"tidewater/internal/lane"
	"tidewater/internal/ledger"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/internal/sigcheck"
	"tidewater/internal/wal"
	"tidewater/protocol"
)

// Open rebuilds a replica from its log. Give Start to its first Turn.
func Open(config Config) (*Replica, error) {
	n := config.Genesis.N()
	if config.Author == nil {
		config.Author = faithful{}
	}
	r := &Replica{Config: config, pool: pool.New(), recorder: history.NewRecorder(config.Log), served: make([]bucket, n)}
	r.lanes = lane.New(r.Genesis, r.Self, r.pool)
	r.own = ownLane{writer: lane.NewWriter(r.Genesis, r.Self, r.Key), namedUntil: make([]time.Duration, n)}
	r.inbox = inbox{waiting: make([][]*waiting, n+1), bytes: make([]int, n+1)}
	r.asks = newAsks(n)
	r.relay = relay{queued: make([]int, n), allowed: make([]bucket, n)}
	r.junk = newJunk(n, r.Nonce)
	r.machine = consensus.New(consensus.Config{Genesis: r.Genesis, Self: r.Self, Key: r.Key, Nonce: r.Nonce}, host{r})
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
	if err != nil {
		return nil, err
	}
	r.checker = sigcheck.New(sigcheck.Config{Genesis: r.Genesis, Self: r.Self, Workers: r.Workers, Bad: dropSource,
		Send: func(vouch []byte) { r.Env.Send(Everyone, peer.Lane, append([]byte{TagVouch}, vouch...)) }})
	return r, nil
}

// Start is the Event with which a replica begins.
func (r *Replica) Start() {
	// Such a log may end with own segments that were fetched back, and not with the last ones signed.
	r.own.mustRestart = r.machine.Status().WasStale
	r.chain.moved = r.now.Since
	r.machine.Start(r.now.Since, r.chain.base.Block)
	r.resume()
}

// replay reads the log from its mark, and returns the last checkpoint and the last
// that peers can join from, if any.
func (r *Replica) replay() (last, offered *history.Checkpoint, err error) {
	scanner := history.Scanner{Genesis: r.Genesis, Resolve: r.pool.Resolve, Hurry: true, Consensus: r.machine.Restore,
		Segment: r.replaySegment,
		Fork:    func(f *lane.Fork) { r.lanes.Accuse(f) },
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
		e.Run.Listed = true
		for _, tx := range e.Run.Txs {
			tx.Listed = true
		}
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
			r.lanes.Accuse(f)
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
	return r.Archive.Maintain()
}

// dropSource closes the connection that sent a badly signed transaction.
func dropSource(tx *pool.Tx) {
	if source := tx.Source.Load(); source != nil && source.Drop != nil {
		source.Drop()
	}
}
