// Package liar makes a node break the protocol as a workload's faults say. Only tidelab links it.
//
// A liar is the product's own node with its lane, cuts, messages and receipts changed on their way out. Each kind of
// lie is one file that fills in a lie. Liars collude without talking: they share the workload, and so every key.
package liar

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/door"
	"tidewater/internal/node"
	"tidewater/internal/replica"
	"tidewater/lab/link"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// lie is one way of misbehaving for a period. Any of its functions may be nil.
type lie struct {
	workload.Period
	// allies are the operators that tell it together.
	allies []int
	// starves says that the allies keep honest lanes as far out of their cuts as voters accept.
	starves bool
	// stall is how far behind the clock it keeps every lane in its cuts.
	stall protocol.Stamp

	// These run on the replica's goroutine.

	// listed sees each run as the node receives it.
	listed func(run *pool.Run)
	// report returns the stamp to give a unit in place of stamp, or never.
	report func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp
	// frontier returns how far to seal the lane, at most to now.
	frontier func(now protocol.Stamp) protocol.Stamp
	// invent returns runs to list that no client sent.
	invent func() []*pool.Run
	// reveal is called just before the lane is sealed up to frontier. It returns
	// the entries that the lie has held back.
	reveal func(frontier protocol.Stamp) []lane.Entry
	// sealed and proposing see each segment, and the parent of each cut, before it is sent.
	sealed    func(*lane.Segment)
	proposing func(parent []consensus.Tip)
	observe   func(consensus.Status)

	// These run on any goroutine.

	// send passes on a message to a peer, or another, or none, now or later.
	send func(m message, next func(message))
	// hides reports whether to keep a receipt from clients.
	hides func(protocol.ID) bool
	// forge returns what to tell the client of a stream in place of true receipts, or nil.
	forge func(stream uint64, truth *protocol.Proven) *protocol.Proven
	// act runs once, beside the node.
	act func(context.Context) error
}

// kinds makes each kind of lie, and lists the values of "what" that it plays.
var kinds = map[string]struct {
	tell func(*Liar, workload.Fault) *lie
	what []string
}{
	workload.LieReverse:      {tell: reverse},
	workload.LieScatter:      {tell: scatter},
	workload.LieUnlink:       {unlink, []string{successorsFirst, forwardEarly}},
	workload.LieFrontrun:     {tell: frontrun},
	workload.LieDelayCancels: {tell: delayCancels},
	workload.LieTwins:        {tell: chooseTwins},
	workload.Censor:          {tell: censor},
	workload.Equivocate:      {equivocate, []string{reports, proposals, votes, receipts}},
	workload.Withhold:        {withhold, []string{reports, proposals, votes, receipts, receiptShares, bodies, signatures}},
	workload.Flood:           {flood, []string{references, forgeries, headers, forgedBundles, spam}},
}

// The values of a fault's "what".
const (
	reports         = "reports"
	proposals       = "proposals"
	votes           = "votes"
	receipts        = "receipts"
	receiptShares   = "receipt_shares"
	bodies          = "bodies"
	references      = "references"
	forgeries       = "forgeries"
	signatures      = "signatures"
	headers         = "headers"
	forgedBundles   = "forged_bundles"
	spam            = workload.Spam
	successorsFirst = "successors_first"
	forwardEarly    = "forward_early"
)

// Unknown lists the values of a fault's "what" that no liar plays.
func Unknown(fault workload.Fault) []string {
	return slices.DeleteFunc(slices.Clone(fault.What), func(what string) bool { return slices.Contains(kinds[fault.Kind].what, what) })
}

// Config describes one operator.
type Config struct {
	Scene   *scene.Scene
	Network *link.Network
	Self    int
	Folder  string // for the record of its races
}

// Liar is all the lies of one operator.
type Liar struct {
	Config
	w       *workload.Workload
	g       *protocol.Genesis
	lies    []*lie
	shadows []*shadow
	clients []func(context.Context) error // hostile, beside an operator that may be honest
	leader  atomic.Int64
	nonce   atomic.Uint64
	streams atomic.Uint64
}

// New returns the Liar that the workload makes of an operator, or nil if it never lies and no hostile client stands beside it.
func New(config Config) *Liar {
	s := config.Scene
	l := &Liar{Config: config, w: s.Workload, g: s.Genesis}
	l.nonce.Store(uint64(time.Now().UnixNano()))
	for _, fault := range l.w.Faults {
		if kind, lying := kinds[fault.Kind]; lying && fault.Hits(l.Self) {
			told := kind.tell(l, fault)
			told.Period, told.allies = fault.Period, fault.Operators
			l.lies = append(l.lies, told)
		}
		if fault.Shadow {
			s := newShadow(l, fault)
			l.shadows, l.clients = append(l.shadows, s), append(l.clients, s.run)
		}
	}
	for index, fault := range l.w.ClientFaults {
		if slices.Contains(fault.AlliedWith, l.Self) {
			l.lies = append(l.lies, ally(l, index))
		}
		if slices.Contains(fault.PlantedFrom, l.Self) {
			l.clients = append(l.clients, func(ctx context.Context) error { return l.plant(ctx, fault) })
		}
	}
	if len(l.lies)+len(l.clients) == 0 {
		return nil
	}
	return l
}

// Install puts the liar between a node and the world.
func (l *Liar) Install(config *node.Config) {
	if len(l.lies) > 0 {
		config.Author, config.WrapEnv, config.Outbox = &author{Liar: l}, l.wrapEnv, l.newOutbox
	}
	if len(l.shadows) > 0 {
		config.Author = tap{cmp.Or[replica.Author](config.Author, replica.Faithful{}), l.shadows}
	}
}

// InstallAtDoor puts it between one of its doors and the clients.
func (l *Liar) InstallAtDoor(config *node.DoorConfig) {
	if len(l.lies) > 0 {
		config.Outbox = func() door.Outbox { return l.newOutbox() }
	}
}

// Run does what the lies do beside the node, until ctx ends.
func (l *Liar) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, told := range l.lies {
		if told.act != nil {
			group.Go(func() error { return told.act(ctx) })
		}
	}
	for _, run := range l.clients {
		group.Go(func() error { return run(ctx) })
	}
	return group.Wait()
}

// telling returns the lies that are in force.
func (l *Liar) telling() (lies []*lie) {
	now := l.Scene.Clock.Now()
	for _, told := range l.lies {
		if told.Covers(now) {
			lies = append(lies, told)
		}
	}
	return lies
}

// leads reports whether one of the operators is the leader.
func (l *Liar) leads(operators ...int) bool { return slices.Contains(operators, int(l.leader.Load())) }
