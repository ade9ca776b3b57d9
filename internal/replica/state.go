package replica

import (
	"time"

	"tidewater/protocol"
)

// State is how a replica stands to the network. It is set as each pass begins, and
// docs/monitoring.md draws the transitions. Each state has one way to make progress.
type State uint8

// The states.
const (
	// InStep publishes blocks as they become final. It relays whatever another lane lists.
	InStep State = iota
	// Late does so too, but blocks are over maxLag old by then, at every operator. It relays only what f+1 lanes
	// list or absent lanes keep alive, which must be ordered anyway and so adds no load.
	Late
	// Stalled sees no block become final, as when it or a quorum is cut off. It relays nothing.
	Stalled
	// Resuming has just started, and the network is about where it was left. It
	// relays what f+1 lanes list, since the first block may be waiting for that.
	Resuming
	// Trailing has final blocks to order, or blocks that most have voted for. It lists what its clients send in turn, keeps the rest, and relays nothing.
	Trailing
	// Joining is too far behind for that, and takes a peer's checkpoint. It keeps what will come after that, and lists nothing.
	Joining

	States = 6 // how many there are
)

func (s State) String() string {
	return [States]string{"in_step", "late", "stalled", "resuming", "trailing", "joining"}[s]
}

// leftBehind reports whether a quorum has gone on without the replica.
func (s State) leftBehind() bool { return s == Trailing || s == Joining }

// refuses reports whether a replica whose feed is so old is too far behind to take clients' frames.
func (s State) refuses(lag protocol.Stamp) bool { return s == Joining || s == Trailing && lag > maxLag }

// signs are all that the next state depends on.
type signs struct {
	joining bool // a peer's checkpoint is being fetched or restored
	stuck   bool // it cannot order what is final, and has found no checkpoint
	// unmoved says that few blocks have been certified since the start, and rejoined that the peers have vouched for the disk.
	unmoved, rejoined bool
	hearsMost         bool // 2f+1 lanes are up to date here, so a long wait for a block is theirs too

	// These are ages: of the watermarks of the last final block and the last published, and of that publishing.
	final, published, silence time.Duration
	waited                    time.Duration // by the oldest final block that is not published
	outvoted                  time.Duration // see consensus.Machine.Outvoted
}

// next returns the state that follows s.
func (s State) next(now signs) State {
	limit, near := maxLag.Duration(), nearHead
	if s.leftBehind() { // it comes well up to the head first, so that it does not flap
		near /= 2
	}
	switch {
	case now.joining:
		return Joining
	case max(now.waited, now.published-now.final) > near && now.final <= limit:
		return Trailing
	// A network that lags may need its relays. But from so far back they are mostly final, and take the time from its vote.
	case s.leftBehind() && now.published-now.final > limit/2 && !now.stuck:
		return Trailing
	case now.outvoted > near:
		return Trailing
	case now.unmoved && (!now.rejoined || now.published > limit):
		return Resuming
	case now.published <= limit:
		return InStep
	case now.silence <= limit || now.silence <= 2*limit && now.hearsMost:
		return Late
	}
	return Stalled
}

// noteState sets the state for a pass.
func (r *Replica) noteState() {
	age := func(at protocol.Stamp) time.Duration { return (r.now.Clock - at).Duration() }
	if r.resumeUntil > 0 && r.machine.Status().Certified.Height >= r.resumeUntil {
		r.resumeUntil = 0
	}
	r.head = r.machine.Head()
	now := signs{joining: r.execution.hasCheckpoint(), stuck: r.execution.stuck(), unmoved: r.resumeUntil > 0, rejoined: r.listing.rejoined(), hearsMost: r.hearsMost(),
		final: min(r.finalLag().Duration(), age(r.head.Time)), published: age(r.execution.result().Time), silence: age(r.execution.publishedAt()), waited: r.execution.waitingToExecute()}
	now.outvoted = r.outvoted
	r.state = r.state.next(now)
}

// finalLag is the age of the last final block's watermark.
func (c *common) finalLag() protocol.Stamp { return c.now.Clock - c.lanes.Watermark() }

func (c *common) hearsMost() bool {
	heard := 0
	for l := range c.Genesis.N() {
		if c.now.Clock-c.lanes.Frontier(l) <= maxLag/2 {
			heard++
		}
	}
	return heard > 2*c.Genesis.F()
}
