package sender

import (
	"sync"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Flight is a Call, a Bundle or some awaited IDs, until each has its outcome.
type Flight struct {
	bundle     *bundle // nil unless it is one, and then it has one item
	awaiting   bool    // it has IDs only, and sends nothing but Watches
	sequel     *sequel // nil unless it is one
	lastSequel *Flight // the last that took over some of its items
	quest      *quest  // nil until a proof of never is sought
	// The flight was last swept at swept. It needs no sweep before due, unless
	// Sender.upset is later than swept.
	swept, due time.Time

	done      func([]Outcome)
	base      int32 // added to the index of each outcome
	written   func(operator int)
	targets   []*link
	addressed set  // the targets' numbers
	named     bool // the caller chose them
	forward   bool
	unasked   bool
	// carrier is the node that is asked for the receipts with the frame. A
	// roaming flight goes to only its carrier, and tried has its carriers so far.
	roaming bool
	carrier *link
	tried   set

	call         uint64 // its number in the queue; zero until it has joined
	place        int64  // queue.total as it joined
	older, newer *Flight
	bytes        int
	heaviest     advice.Share // zero until a replay needs it

	frame       submitFrame // empty once an item has failed
	items       []item
	open        int
	firstExpiry protocol.Stamp
	lastExpiry  protocol.Stamp
	created     time.Time
	awaited     time.Time      // since when its receipts are expected: created, or its last try as a hole
	born        protocol.Stamp // created, by the operators' clocks
	late        bool           // this attempt has had every node probed
	sent        time.Time      // the latest attempt
	reached     set            // the targets that it has been written to since the last retry
	carried     set            // the targets whose present connection has carried it
	verifying   sync.Once
	valid       []bool // for each signature, once verified here
	checked     bool   // the items with bad ones have ended
	// refusals has a row for each item and a column for each link. It is nil
	// until the first refusal.
	refusals []protocol.Code
	// A node may answer "expired" without looking for a receipt, unless it is
	// asked for one. asking has the nodes that must be asked, and looked has
	// those that were asked with their last copy.
	asking, looked set
	// wrote has, for each link, the number of the frame that carried its last copy. It is nil until the first.
	wrote    []uint64
	inquired time.Time // when all were last asked for the receipts

	// watcher was the last of watchers to be asked for the receipts.
	watcher   *link
	watchers  set
	toWatch   set // the links whose Watch is yet to be written
	asked     time.Time
	charged   bool // a watch was paid for from the budget
	rewatched bool // since it lapsed
	// Once a receipt is overdue, suspect is the node that should have sent it,
	// and doubted is the network's agreed time at that moment.
	doubts  int
	suspect *link
	doubted protocol.Stamp
	skipped bool // the suspect had answered for a later flight
}

// item is one transaction of a flight, or all of a bundle.
type item struct {
	flight *Flight
	twin   *item // an older open item with the same ID
	turn   *turn // nil unless it has had one
	tx     protocol.Tx
	id     protocol.ID
	index  int32
	newest bool // no newer open item has its ID
	ranked bool // its position is compared with those of the other calls
	// callerless means that no outcome is owed: the caller has had one, or the client made this copy.
	callerless bool
	// answers are the nodes with a code in its row of flight.refusals. It is valid while that is not nil.
	answers set
	// taken means that an earlier attempt was probably admitted, so refusals of a
	// later attempt prove little. takers are the nodes that had not refused their
	// copy when their connections ended.
	taken  bool
	takers set
	ended  bool
	// unsure is the last answer of a node that could not tell whether it is ordered.
	unsure protocol.Code
	// shedders are the nodes whose last answer was busy.
	shedders set
	// hearers are the nodes that an earlier copy reached.
	hearers set
	// refusers are the nodes that refused their last copy. missers also has those that found it expired.
	refusers, missers set
}

// place is its index among its caller's transactions.
func (it *item) place() int32 { return it.flight.base + it.index }

func (f *Flight) watchAt(l *link, now time.Time) {
	f.watcher, f.asked = l, now
	f.watchers.add(l.number)
}

// ask asks l for the receipts that are still missing.
func (f *Flight) ask(l *link, now time.Time) {
	if f.bundle != nil && (f.refusals != nil || f.lapsed(l.sender.Clock(now))) {
		l.watchSoon(f, now)
	} else {
		l.watch(f)
	}
	f.watchAt(l, now)
}

// width is how many calls each item stands for.
func (f *Flight) width() int {
	if f.bundle != nil {
		return f.bundle.calls
	}
	return 1
}

// calls is how many of its calls are open.
func (f *Flight) calls() int { return f.open * f.width() }

// needsProof reports whether only a receipt or a NeverProof ends it, and no refusal.
func (f *Flight) needsProof() bool { return f.bundle != nil || f.awaiting }

// submitFrame returns f's frame, without the items that have failed.
// Receipts alone do not change the frame, because operators save work
// when they all get the same frame.
func (f *Flight) submitFrame() submitFrame {
	if f.frame.plain == nil {
		txs := make([]protocol.Tx, 0, f.open)
		for i := range f.items {
			if it := &f.items[i]; !it.ended {
				txs = append(txs, it.tx)
			}
		}
		f.frame = encodeSubmit(txs, f.forward)
	}
	return f.frame
}

// lapsed reports whether all of f has expired while it waited. A flight that
// had expired from the start does not lapse: it is sent, to ask what became of
// its transactions.
func (f *Flight) lapsed(clock protocol.Stamp) bool {
	return f.lastExpiry < clock && f.lastExpiry >= f.born
}

// count adds to the number of open items.
func (s *Sender) count(f *Flight, change int) { s.open += change * f.width() }

// table has the newest open item of each ID, among flights like f.
func (s *Sender) table(f *Flight) map[protocol.ID]*item {
	if !f.awaiting {
		return s.pending
	}
	if s.awaited == nil {
		s.awaited = map[protocol.ID]*item{}
	}
	return s.awaited
}

// await makes an item the newest open item of its ID.
func (s *Sender) await(it *item) {
	table := s.table(it.flight)
	it.twin, it.newest = table[it.id], true
	if it.twin != nil {
		it.twin.newest = false
		if b := it.flight.bundle; b != nil {
			b.left = it.twin.flight.bundle.left
		}
	}
	table[it.id] = it
}

// find returns the newest open item of an ID, or nil. Answers mostly come in the
// order of their frame, so it first tries the item after last, which may be nil.
func (s *Sender) find(id *protocol.ID, last *item) *item {
	if last != nil && int(last.index)+1 < len(last.flight.items) {
		if next := &last.flight.items[last.index+1]; next.newest && next.id == *id {
			return next
		}
	}
	return s.pending[*id]
}

// end ends an item that has no receipt. A sequel takes over if its caller or its line still needs its true outcome.
func (s *Sender) end(it *item, outcome Outcome) {
	keepsTurn := s.noteFailure(it, outcome.Err)
	owed := !it.callerless && s.undecided(it, outcome.Err)
	if owed {
		s.awaitInSequel(it, outcome.Err)
	} else if keepsTurn {
		s.dropCaller(s.awaitInSequel(it, outcome.Err))
	}
	s.retire(it, outcome.Err)
	if !owed && !it.callerless {
		s.ended.add(it, outcome)
	}
}

// dropCaller notes that nobody waits for an open item.
func (s *Sender) dropCaller(it *item) {
	it.callerless = true
	s.callerless++
}

// retire ends the sending of an item, which has a receipt if err is nil.
func (s *Sender) retire(it *item, err error) {
	f := it.flight
	it.ended, it.newest = true, false
	s.count(f, -1)
	if it.callerless {
		s.callerless--
	}
	if s.open == 0 {
		s.placed = nil
	}
	s.leaveTurn(it)
	if err != nil {
		f.frame = submitFrame{}
	}
	if f.open--; f.open == 0 && f.call != 0 {
		s.leave(f)
	}
	if f.bundle != nil && f.bundle.chained {
		s.noteGates(it)
		f.bundle.chain.end(f, err)
	} else if f.bundle != nil && f.bundle.alone {
		f.bundle.waited, f.bundle.before = f.gated(), nil
	}
}

func (s *Sender) failAll(f *Flight, err error) {
	for i := range f.items {
		s.fail(&f.items[i], err)
	}
}

// fail ends an open item with err. Other items with its ID stay open.
func (s *Sender) fail(it *item, err error) {
	if it.ended {
		return
	}
	switch table := s.table(it.flight); {
	case !it.newest:
		newer := table[it.id]
		for newer.twin != it {
			newer = newer.twin
		}
		newer.twin = it.twin
	case it.twin != nil:
		table[it.id], it.twin.newest = it.twin, true
	default:
		delete(table, it.id)
	}
	s.end(it, Outcome{Err: err})
}
