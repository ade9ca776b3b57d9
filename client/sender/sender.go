// Package sender is all that a client decides about its transactions: what to write to which node, whom to ask
// for receipts, what to hold back, and when a call has its outcome. Programs use package client, which gives a
// Sender its connections.
//
// A flight is a frame of format 1 transactions (Prepare, Start), a bundle (Admit, PrepareBundle, Link, Sign, Signed),
// or IDs whose outcomes are awaited (PrepareAwait, Start). All share one queue, allowance and budget. A format 1 call
// first waits in its account's line.
//
// A Sender does no I/O, starts no goroutine and reads no clock. Its owner tells it what happens, writes what Take
// returns, calls Sweep while calls are open, and delivers what Ended returns. Unless a method says otherwise,
// only one goroutine may use a Sender at a time.
package sender

import (
	"cmp"
	"slices"
	"time"

	"tidewater/protocol"
)

// Config describes a Sender. Those fields that client.Config has too mean the same.
type Config struct {
	Genesis *protocol.Genesis
	// Nodes is how many nodes it sends to. They are operators, or relays if Relayed.
	Nodes   int
	Relayed bool

	Forward      bool
	Patience     time.Duration
	MaxPending   int
	IgnoreAdvice bool
	ForStrangers bool
	EndOnRefusal bool
	Unordered    bool
}

const (
	defaultPatience   = 10 * time.Second
	defaultMaxPending = 1_000_000
)

// StreamQuery has the options with which a Sender's streams must be opened.
const StreamQuery = protocol.QuietParameter + "=1&" + protocol.NeverParameter + "=1"

// Transport is what a Sender asks of its connections, each by its node's number. No method may block or change the Sender.
type Transport interface {
	// Wake says that Take has something for the node. It is not repeated before that call.
	Wake(node int)
	// Redial ends the pause before the next dial of a node that is down.
	Redial(node int)
	// Cut gives up a connection that is not being read.
	Cut(node int)
	// Expect gives up a connection, as Silent, unless the node speaks by the deadline. The zero time lifts that.
	Expect(node int, deadline time.Time)
	// HasOtherDoor reports whether there is another way to the node than the one in use.
	HasOtherDoor(node int) bool
	// Deserted says that more than f nodes are down or not ready. They may have moved.
	Deserted(now time.Time)
}

// Sender is one client's open calls, and what it knows of each node.
type Sender struct {
	config     Config
	genesis    *protocol.Genesis
	transport  Transport
	began      time.Time
	beganStamp protocol.Stamp

	links     []*link
	up        set   // the links that have a connection
	watching  set   // those whose watches wait for their allowance
	gathering set   // the links whose watches wait to share a frame
	source    *link // where receipts are asked for; nil with no link up
	view      view

	queue      queue
	pending    map[protocol.ID]*item // the newest open item of each ID
	awaited    map[protocol.ID]*item // likewise, of those that only await an outcome; nil until the first
	open       int                   // calls without an outcome
	callerless int                   // those of them that nobody waits for
	lines      lines
	backlog    backlog
	unmarked   waitingMarks              // MaxPending counts them
	marking    map[protocol.ID]*unmarked // the newest of each ID whose mark was unknown
	ended      Reports
	heldBack   int       // how many outcomes in ended are of calls that Start held back
	upset      time.Time // when something last happened that any open flight may have to act on
	holedAt    time.Time // when a chain last got a hole
	answered   time.Time // when the newest flight with a receipt was made
	pressing   bool      // the last sweep met a cancel that is held up
	rushed     uint64    // the calls up to this are replayed with no pause

	sequels      []*Flight // oldest first
	sequelsSwept time.Time

	placed []placing // calls and their positions, sorted by both; of those older than every open flight, only the last is kept

	clock clock

	regrouped bool      // all but f have been up since writes were last held
	heldUntil time.Time // no link writes before then

	restraint restraint
}

// New returns a Sender whose nodes are all down.
func New(config Config, transport Transport, now time.Time) *Sender {
	config.Patience = cmp.Or(config.Patience, defaultPatience)
	config.MaxPending = cmp.Or(config.MaxPending, defaultMaxPending)
	config.EndOnRefusal = config.EndOnRefusal || config.ForStrangers
	config.Unordered = config.Unordered || config.ForStrangers
	config.Forward = config.Forward || config.Relayed
	s := &Sender{
		config: config, genesis: config.Genesis, transport: transport, began: now, beganStamp: protocol.StampOf(now), restraint: restraint{began: now, moved: now},
		links:   make([]*link, config.Nodes),
		pending: map[protocol.ID]*item{},
		marking: map[protocol.ID]*unmarked{},
		lines:   lines{byAccount: map[protocol.PublicKey]*line{}},
	}
	links := make([]link, config.Nodes)
	for number := range links {
		links[number] = link{sender: s, number: number}
		s.links[number] = &links[number]
	}
	return s
}

// Pending returns how many transactions await an outcome. Transactions that
// were held back count until the next call of Ended.
func (s *Sender) Pending() int { return s.open - s.callerless + s.unmarked.count() + s.heldBack }

// Ended hands over the outcomes that have come about since it was last called.
func (s *Sender) Ended() Reports {
	ended := s.ended
	s.ended, s.heldBack = Reports{}, 0
	return ended
}

// Abandon ends every open transaction with err. For a bundle or an awaited ID, that is the cause of an UnknownError, or of ErrNotSent.
func (s *Sender) Abandon(err error) {
	for _, u := range slices.Concat(s.unmarked.fresh, s.unmarked.repeats) {
		s.ended.add(u.item, u.outcome)
	}
	s.unmarked = waitingMarks{}
	clear(s.marking)
	s.abandonLines(err)
	for s.queue.oldest != nil {
		s.Forget(s.queue.oldest, err)
	}
	for _, f := range s.sequels {
		s.Forget(f, err)
	}
}

// Forget is Abandon for one flight.
func (s *Sender) Forget(f *Flight, err error) {
	switch {
	case f.unsent():
		err = NotSent(err)
	case f.needsProof():
		err = &UnknownError{Cause: err}
	}
	s.failAll(f, err)
}
