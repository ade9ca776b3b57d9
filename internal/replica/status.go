package replica

import (
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/ledger"
	"tidewater/internal/core/order"
	"tidewater/internal/core/standing"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Counts are running totals since the replica started.
type Counts struct {
	Listed  uint64 // units entered in the own lane
	Relayed uint64 // those of them that another lane listed first
	// OutOfTurn counts the bundles that have had to wait for a predecessor.
	OutOfTurn uint64

	Loaded    uint64 // entries, of any lane, that were stored by loading their runs
	Missed    uint64 // segments that had to wait for a run
	Misled    uint64 // segments in which a short name led to the wrong run
	Wanted    uint64 // runs asked for
	Requested uint64 // requests for segments

	// Checked counts the signatures that no door checked, and Forged the bad ones among them.
	Checked, Forged uint64

	Rewinds, Joins, LaneRestarts uint64
}

// Counts returns the counts of Status.
func (r *Replica) Counts() Counts {
	counts := r.counts
	counts.Checked, counts.Forged = r.checker.Checked.Load(), r.checker.Forged.Load()
	return counts
}

// Status is a snapshot for monitoring and for the door.
type Status struct {
	State State
	// Behind says why the node cannot serve clients, or is empty. Some causes are no matter of State.
	Behind string
	// NeedlessUntil is the time until which a join has no use for clients' frames, or zero.
	NeedlessUntil protocol.Stamp
	// PeersAdmit says that other operators are likely to admit whatever this one's doors would refuse for being late.
	PeersAdmit bool
	// Result is that of the last block published.
	Result protocol.Result
	Excuse Excuse
	// Lingering is never nil. Its Time is zero until a checkpoint has been stored since the start.
	Lingering *Lingering
	// Bundles says that a final block's rules take them.
	Bundles bool
	// Horizon and Crossover are those of the last block that the archive has been given since the start, or zero.
	Horizon   protocol.Stamp
	Crossover ledger.Crossover
	Notary    Notary
	Consensus consensus.Status
	Counts    Counts
	Lags      Lags
	// Window is the own lane's.
	Window backlog.State
	// Held is the number of units in memory, and Load what they weigh: see pool.Pool.Load.
	Held, Load int
	// Frontiers says how far each lane is held, and Forked which have forked.
	Frontiers []protocol.Stamp
	Forked    []int
}

// Status returns a snapshot. Call it between passes.
func (r *Replica) Status() Status {
	s := Status{Behind: r.behind(), Result: r.execution.result(), Excuse: r.excuse(), State: r.state, NeedlessUntil: r.execution.needlessUntil(),
		Consensus: r.machine.Status(), Lingering: r.execution.lastLingering(), Crossover: r.execution.storedCrossover(),
		Counts: r.Counts(), Lags: r.legs.Lags, Held: r.pool.Len(), Load: r.pool.Load(), Frontiers: make([]protocol.Stamp, r.Genesis.N())}
	own := r.listing.status()
	s.Bundles, s.Horizon = own.bundles, r.execution.storedHorizon()
	s.PeersAdmit = r.exchange.peersAdmit()
	s.Notary, s.Window = r.notary(), own.window
	for l := range s.Frontiers {
		s.Frontiers[l] = r.lanes.Frontier(l)
	}
	for _, f := range r.lanes.Forks() {
		s.Forked = append(s.Forked, f.Low.Lane)
	}
	return s
}

func (r *Replica) behind() string {
	own := r.listing.status()
	switch {
	case r.seat.key == nil:
		return "out of the committee, since it lacks the key that its seat has now"
	case r.halt.reason != "":
		return r.halt.reason
	case own.displaced:
		return "waiting because another process has used its key: that one must stop, and a quorum of other operators answer"
	case !own.rejoined:
		return "waiting to hear from a quorum of operators"
	case !r.now.InStep:
		return "setting its clock by the other operators'"
	case r.state == Joining || r.machine.Status().Behind:
		return "fetching a checkpoint"
	case r.machine.Status().Stale || own.stale:
		return "waiting for a view in which it may vote again"
	case r.Log.Mark(wal.OwnerReplica) < r.pastDamage:
		// Until then another restart would leave it stale again.
		return "waiting for a checkpoint that does not need the damaged part of its log"
	case r.standing.Earned(r.Self) == standing.Out:
		return "waiting out a term for which its peers ignore its reports, since it signed two versions of them"
	case r.lanes.Full() || r.lanes.Watermark()-r.lanes.Taken().Frontier > maxLag:
		return "waiting for a block to take its reports"
	case own.noRoom:
		return "waiting for IDs that only its seat's lane lists to be ordered or abandoned"
	case r.execution.waitingToExecute() > maxLag.Duration() || r.state.refuses(r.now.Clock-r.execution.result().Time):
		return "ordering blocks that are final already"
	}
	return ""
}

// Trace is the life of one block here. Each length runs from the block's
// watermark, on the node's clock.
type Trace struct {
	Certified, Executed, Published time.Duration
	Entries                        []protocol.Entry
	Survey                         order.Survey
	ValveOpen                      bool
}

// Backlog returns how long ago the oldest block that is now being ordered or
// sealed was certified, or zero if there is none. A block that waits for a peer
// does not count. Call it from an Event.
func (r *Replica) Backlog() time.Duration { return r.execution.backlog() }
