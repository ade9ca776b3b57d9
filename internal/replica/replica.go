// Package replica is one operator's logic, with no goroutine, clock or socket of
// its own. It joins the pool, the lanes, agreement, the ledger and the log:
//
//	client frames -> own lane --+
//	peers' segments -> lanes ---+-> block -> order -> bodies -> seal -> vote -> archive
//
// Everything comes in through Pass, on one goroutine, and goes out through an
// Env. A node supplies goroutines and sockets as that Env; a simulator supplies
// a seeded schedule.
//
// Three parts do the work, each with its own state and the files that bear its name:
//
//	listing    what the own lane lists: arrivals, relays, the sweep and restarts (see listing.go)
//	exchange   segments and runs, to and from peers
//	execution  certified blocks through the ledger to the archive, and checkpoints
//
// They stand on common.go, and know of each other only what is in contracts.go.
package replica

import (
	"log/slog"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/rules"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Everyone addresses a message to all the other operators.
const Everyone = -1

// Stage names a queue of work that runs in order, apart from the replica's own
// goroutine.
type Stage int

// The stages.
const (
	Order Stage = iota
	Seal
	Store
	Check // of signatures that came from peers
	Serve // of answers to peers, and long requests
	Find  // of the runs that came after their segments or were fetched, and of what catch-up lacks; its work may run in any order, and side by side

	Stages = 6 // how many there are
)

// Event is something for the replica to do on its own goroutine: see Pass.
type Event func()

// Env is the world around a replica. Its methods never block or call back, and
// are safe from any goroutine.
type Env interface {
	// Send may lose the message, but then Connected follows.
	Send(to int, class peer.Class, message []byte)
	// Synced calls f, on any goroutine, once all that is now in the log is
	// durable. Calls are made in the order in which they were asked for.
	Synced(f func())
	// Go runs work after all earlier work of its stage, and gives the Event that
	// it returns, unless that is nil, to Pass.
	Go(stage Stage, work func() Event)
	// Fail stops the node: going on could give a wrong answer.
	Fail(err error)
}

// Config is what a Replica is made from.
type Config struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	Self    int
	Log     *wal.Log
	Archive *archive.Archive
	Env     Env
	Logger  *slog.Logger
	// FindKey returns the private half of this seat's key in a later committee, or nil. It may be nil.
	FindKey func(protocol.PublicKey) *protocol.PrivateKey
	// KeyNote may be nil.
	KeyNote KeyNote
	// Workers is how many goroutines may check signatures. With zero the
	// replica starts none.
	Workers int
	// LingerBytes is for pool.Pool.MaxLingerBytes.
	LingerBytes int
	// Units is how many the pool makes room for at the start. It grows past that as needed.
	Units int
	// HeldBytes, unless zero, lowers the limit on bundles that wait for their predecessors.
	HeldBytes int
	// UnsyncedBytes, unless zero, is how much of the log may wait for the disk before the node stops following the others.
	UnsyncedBytes int
	// RetainTxs, unless zero, is the pool.Pool.Load past which less is kept for slow peers.
	RetainTxs int
	// UnprovenCalls, unless zero, is how many final calls may await a later block's certificate before the node takes a checkpoint instead.
	UnprovenCalls int
	// NamesBytes is ledger.Config's.
	NamesBytes int
	// BusyCalls, unless zero, replaces the rate of calls from which a join is quicker than ordering a few seconds of them.
	BusyCalls int
	// Shrink is catchup.Config's.
	Shrink uint64
	// ShrinkBlocks is consensus.Config.Shrink.
	ShrinkBlocks int
	// RoundTrip gives the least time in which a peer answers: see fetch.Config. It may be nil in tests.
	RoundTrip func(peer int) time.Duration
	// Current is catchup.Config's.
	Current func(peer int) bool
	// AwaitFrames, if set, is called by Decode for a segment that has outrun its frames. It may wait
	// until Pass has taken those that the peer had by frontier, so that Pass need not look them up.
	AwaitFrames func(peer int, frontier protocol.Stamp)
	// Passes may be nil, if calls never need any.
	Passes Passes
	// Nonce must differ at every start. Zero draws a random one.
	Nonce uint64
	// Observe, if set, is told of each block that has been published, on the Store stage.
	Observe func(Trace)
	// Published, if set, is told what the ledger made of each block, as that is published. It may only read.
	Published func(*ledger.Ordered)
	// MarkFolder, if set, durably raises the data folder's version.
	MarkFolder func(version int) error
	// Rules is nil outside tests.
	Rules rules.Book
	// Author is nil outside tests.
	Author Author
	// SharesKey is false outside tests. It keeps a replica signing although another process uses its key.
	SharesKey bool
}

// Moment is when a pass happens.
type Moment struct {
	// Since counts from the start of the process. No client frame that arrived at
	// or before Clock comes in a later pass.
	lane.Time
	// Trail is how far a slow door holds Clock behind the true time.
	Trail protocol.Stamp
	// DoorWait is how long frames have lately waited, in the doors' sockets too. Checked counts the units that they have handed over.
	DoorWait time.Duration
	Checked  uint64
	// Ample says that the processors could do all their present work twice.
	Ample bool
	// InStep says that Clock agrees with the peers', and will never fall again.
	InStep bool
	// OpenFor is how long the doors have taken cancels without a break.
	OpenFor time.Duration
	// CalmFor is how long no cancel has come too late, and no client has lost its connection.
	CalmFor time.Duration
	// RoomFor is how long no cancel has been turned away for want of room.
	RoomFor time.Duration
}

func (m Moment) trueClock() protocol.Stamp { return m.Clock + m.Trail }

// Replica is one operator's state. It drives the three parts and agreement, and moves them to each new committee.
type Replica struct {
	common
	listing   listing
	exchange  exchange
	execution execution
	machine   *consensus.Machine

	// down says which links to each peer have ended, and not come back.
	down [protocol.MaxOperators][peer.Classes]bool

	pastDamage  wal.Loc // a restart that reads the log from below here finds it damaged
	started     bool
	resumeUntil uint64 // the certified height up to which it can be Resuming, or zero
	lead        lead
	legs        legs
	restUntil   time.Duration
	polled      time.Duration
	view        uint64        // as of the last tick
	outvoted    time.Duration // likewise
	halt        halt
}

// Pass takes in what has happened since the last one: the client frames in order
// of arrival, then the other events.
func (r *Replica) Pass(now Moment, arrivals []Arrival, events []Event) {
	r.exchange.beginPass(now.Since - r.now.Since)
	r.now, r.rations = now, Rations(now.Since-r.now.Since)
	r.noteState()
	r.lanes.SetTime(now.Time)
	if r.started {
		r.succeed()
	}
	r.listing.arrive(arrivals)
	r.listing.noteRefusing()
	for _, event := range events {
		event()
	}
	r.listing.noteRival()
	r.exchange.retryWaiting()
	r.listing.moveSweep()
	r.listing.moveLines()
	r.head = r.machine.Head() // the events that let a lane restart also tell how far the network has gone
	if r.started {
		r.unpark()
		r.listing.sealLane()
	}
	if r.grown {
		r.grown = false
		r.machine.Retry(now.Since)
	}
	r.execution.execute()
	r.listing.endPass()
	r.flushAhead()
	r.listing.startChecks()
	if r.started {
		r.noteLegs()
	}
}

// Tick is the Event of time passing: see NextTick.
func (r *Replica) Tick() {
	r.pool.Tick(r.now.Since)
	r.pool.Trails((r.now.trueClock() - r.execution.result().Time).Duration())
	r.execution.letGo()
	r.lanes.Tick()
	r.exchange.chaseWaiting()
	r.listing.chaseRelays()
	r.exchange.ask()
	r.exchange.compareDoors()
	r.exchange.supplyAll()
	if !r.noteClogged() {
		r.exchange.chaseSegments()
	}
	r.machine.SetPace(r.tick().Duration(), r.rest())
	r.machine.Tick(r.now.Since)
	r.poll()
	r.execution.tickJoining()
	r.listing.answer()
	r.listing.confirmListed()
	status := r.machine.Status()
	r.view, r.outvoted = status.View, r.machine.Outvoted().Duration()
	r.exchange.noteLeader(status)
	r.listing.noteStale(status.Stale)
	r.noteHalt(status)
	r.forecast.behind.Store(r.state.leftBehind() || r.state == InStep && r.behind() != "")
	r.Author.Observe(status)
	r.failOn(status.Err)
}

// Connected returns the Event of a link to a peer coming up.
func (r *Replica) Connected(operator int, class peer.Class) Event {
	return func() {
		r.down[operator][class] = false
		switch class {
		case peer.Urgent:
			r.sendHandover(operator, r.seat.committee.Term())
			r.machine.Connected(operator)
			r.exchange.reconnectDoors(operator)
		case peer.Bulk:
			r.Env.Go(Find, func() Event { r.Catchup().Connected(operator); return nil })
		case peer.Lane:
			r.exchange.connected(operator)
			if r.state == Resuming {
				r.exchange.resendOpen(operator)
			}
		}
	}
}

// Disconnected returns the Event of a link to a peer going down.
func (r *Replica) Disconnected(operator int, class peer.Class) Event {
	return func() {
		// One connection alone is lost for many reasons, and is soon dialled again.
		down := &r.down[operator]
		if down[class] = true; class != peer.Bulk && down[peer.Urgent] && down[peer.Lane] {
			r.machine.Disconnected(r.now.Since, operator)
		}
	}
}

// Positions is ledger.Sealer.Positions, and like it safe from any goroutine.
func (r *Replica) Positions(positions []uint64, ids []protocol.ID) []uint64 {
	return r.execution.positions(positions, ids)
}

// Draft is AppendDraft for several frames.
func (*Replica) Draft(frames []Frame) []Arrival {
	arrivals := make([]Arrival, 0, len(frames))
	for i := range frames {
		arrivals = AppendDraft(arrivals, &frames[i])
	}
	return arrivals
}

// Room returns how many entries may wait to be final before clients are refused, if
// none is lonely. It is safe from any goroutine.
func (r *Replica) Room() int { return r.listing.fullRoom() }

// Catchup is what fills the archive's holes. Any goroutine may use it.
func (r *Replica) Catchup() *catchup.Service { return r.execution.catchup() }
