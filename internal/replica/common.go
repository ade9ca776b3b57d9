package replica

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/rules"
	"tidewater/internal/core/standing"
	"tidewater/internal/net/peer"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// common is the state that listing, exchange and execution share: the settings,
// the time and the stores. It refers to none of those three, nor to agreement.
type common struct {
	Config
	// Only the Replica sets these.
	now   Moment
	seat  seat
	state State
	head  protocol.Result // the highest that is known to be final
	// rations is this pass's: see Rations.
	rations int
	// parked says that the relays in the log wait until it is known whether a join will pass over them: see unpark.
	parked bool

	pool     *pool.Pool
	checker  *pool.Checker
	lanes    *lane.Lanes
	standing *standing.Table
	recorder *history.Recorder
	forecast *forecast
	ahead    []*pool.Run   // see logAhead
	unstored *atomic.Int32 // the calls of storeAfter that wait for the disk

	edition    editionState
	counts     Counts
	grown      bool          // the lanes have changed since agreement last looked
	finalRules rules.Rules   // of the last final block, as far as it names them
	lastWork   time.Duration // when any lane last listed something
}

// seat is this operator's place in the committee that the replica has moved to.
type seat struct {
	committee *protocol.Genesis
	key       *protocol.PrivateKey // nil if the committee has none of its keys
}

func newCommon(config Config) common {
	c := common{Config: config, seat: seat{committee: config.Genesis}, pool: pool.New(), recorder: history.NewRecorder(config.Log), unstored: new(atomic.Int32)}
	if c.Author == nil {
		c.Author = Faithful{}
	}
	if c.Nonce == 0 {
		c.Nonce = rand.Uint64()
	}
	if c.RoundTrip == nil {
		c.RoundTrip = func(int) time.Duration { return 0 }
	}
	if c.Key.Public() == c.Genesis.Operators[c.Self].Key {
		c.seat.key = c.Key
	}
	c.forecast = &forecast{log: c.Log}
	c.pool.MaxLingerBytes = c.LingerBytes
	c.checker = pool.NewChecker(c.Genesis, c.Workers)
	c.standing = standing.New(c.Genesis.N())
	c.lanes = lane.New(c.Genesis, c.Self, c.pool, c.standing)
	return c
}

// maxLag is how far the final watermark may trail the clock before the node
// stops listing what it does not have to.
const maxLag = protocol.MaxLag

// sendSynced sends something signed, which must not be forgotten once it is out.
func (c *common) sendSynced(to int, class peer.Class, message []byte) {
	if !c.edition.outdated {
		c.Env.Synced(func() { c.Env.Send(to, class, message) })
	}
}

// store runs f on the Store stage once the log is durable as it now stands. A
// certificate may hold this operator's vote, which must not get out before that.
func (c *common) store(f func()) {
	c.storeAfter(c.Log.End(), f)
}

// storeAfter is like store, but waits only until the log is durable up to end.
// It never overtakes an earlier call.
func (c *common) storeAfter(end wal.Loc, f func()) {
	start := func() {
		c.Env.Go(Store, func() Event { f(); return nil })
		c.unstored.Add(-1)
	}
	if c.unstored.Add(1) == 1 && c.Log.Synced() >= end {
		start()
	} else {
		c.Env.Synced(start)
	}
}

func (c *common) failOn(err error) Event {
	if err != nil {
		c.Env.Fail(err)
	}
	return nil
}

// leastHeight is where the own lane's heights begin under the current key.
func (c *common) leastHeight() uint64 { return lane.LeastHeight(c.seat.committee, c.Self) }

// keep logs a segment and adds it to its lane. See history.Recorder.Segment for bodies.
// It returns how many of its runs it has had to load.
func (c *common) keep(s *lane.Segment, bodies bool) (loaded int) {
	if !s.Triage.Stands(c.pool, c.recorder.Floor()) {
		s.Triage = nil
	}
	loaded = s.Revive(c.pool)
	c.counts.Loaded += uint64(loaded)
	c.recorder.Segment(s, bodies)
	c.lanes.Add(s)
	c.grown = true
	c.forecast.earn(s.Txs, c.Genesis.N())
	c.forecast.earnBytes(s, c.Genesis.N())
	return loaded
}

func (c *common) out(lane int) bool { return c.standing.Grade(lane) == standing.Out }

func (c *common) putOut(lane int, offence standing.Offence, reason string) {
	if c.standing.Charge(lane, offence) {
		c.Logger.Warn("ignoring an operator's lane for a while", "operator", lane, "reason", reason)
	}
}
