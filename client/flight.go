package client

import (
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// flight is a Batch that awaits outcomes. All of it is guarded by Client.mu.
type flight struct {
	done      func([]Outcome)
	written   func(operator int)
	targets   []*link
	addressed set // the targets' numbers
	forward   bool
	// A roaming flight goes to one target at a time: now carrier, so far tried.
	// Any flight's frame asks its carrier for the receipts.
	roaming bool
	carrier *link
	tried   set

	call         uint64 // its number in the queue; zero until it has joined
	older, newer *flight
	bytes        int

	frame       submitFrame // empty once an item has failed
	items       []item
	open        int
	firstExpiry protocol.Stamp
	lastExpiry  protocol.Stamp
	created     time.Time
	born        protocol.Stamp // created, by the operators' clocks
	late        bool           // this attempt has had every node probed
	sent        time.Time      // the latest attempt
	left        bool           // some connection has carried it
	reached     set            // the targets that it has been written to since the last retry
	carried     set            // the targets whose present connection has carried it
	weeding     sync.Once
	checked     bool // whether the signatures have been verified here
	// refusals has a row for each item and a column for each link. It is nil
	// until the first refusal.
	refusals []protocol.Code

	// watcher was the last of watchers to be asked for the receipts.
	watcher  *link
	watchers set
	asked    time.Time
	// After a doubt, suspect is the node that should have answered before, and
	// doubted how far the network had come by then.
	doubts  int
	suspect *link
	doubted protocol.Stamp
	skipped bool // the suspect had answered for a later flight
}

// item is one transaction of a flight.
type item struct {
	flight  *flight
	twin    *item // an older open item with the same ID
	tx      protocol.Tx
	id      protocol.ID
	index   int32
	refused uint8 // valid while flight.refusals is not nil
	// taken means that an earlier attempt was probably admitted, so that the
	// refusal of a later one says nothing.
	taken bool
	ended bool
}

func (f *flight) watchAt(l *link, now time.Time) {
	f.watcher, f.asked = l, now
	f.watchers.add(l.number)
}

// ask asks l for the receipts that are still missing.
func (f *flight) ask(l *link, now time.Time) {
	l.send(errand{flight: f, watch: true})
	f.watchAt(l, now)
}

func (f *flight) watchFrame() []byte {
	watch := protocol.Watch{IDs: make([]protocol.ID, 0, f.open)}
	for i := range f.items {
		if !f.items[i].ended {
			watch.IDs = append(watch.IDs, f.items[i].id)
		}
	}
	return watch.AppendFrame(nil)
}

// submitFrame leaves out what has failed. Receipts alone do not change it, because
// operators save work on a frame that they all got alike.
func (f *flight) submitFrame() submitFrame {
	if f.frame.plain == nil {
		txs := make([]protocol.Tx, 0, f.open)
		for i := range f.items {
			if !f.items[i].ended {
				txs = append(txs, f.items[i].tx)
			}
		}
		f.frame = encodeSubmit(txs, f.forward)
	}
	return f.frame
}

// lapsed reports whether all of f has expired while it waited. A flight that was
// made of expired transactions is a question about them, and is sent.
func (f *flight) lapsed(clock protocol.Stamp) bool {
	return f.lastExpiry < clock && f.lastExpiry >= f.born
}

// proof is a verified frame of receipts, from which single ones are cut on demand.
type proof struct {
	proven   *protocol.Proven
	once     sync.Once
	receipts []protocol.Receipt
	err      error
}

func (p *proof) receipt(i int) (*protocol.Receipt, error) {
	p.once.Do(func() { p.receipts, p.err = p.proven.Receipts() })
	if p.err != nil {
		return nil, p.err
	}
	receipt := p.receipts[i]
	return &receipt, nil
}

// reports gathers outcomes under Client.mu, to be delivered outside it.
type reports struct {
	outcomes []Outcome
	runs     []reportRun
}

// reportRun is the consecutive outcomes of one flight that end before end.
type reportRun struct {
	flight *flight
	end    int
}

func (r *reports) add(it *item, outcome Outcome) {
	outcome.Index, outcome.ID = int(it.index), it.id
	r.outcomes = append(r.outcomes, outcome)
	if len(r.runs) == 0 || r.runs[len(r.runs)-1].flight != it.flight {
		r.runs = append(r.runs, reportRun{flight: it.flight})
	}
	r.runs[len(r.runs)-1].end = len(r.outcomes)
}

func (r *reports) deliver() {
	start := 0
	for _, run := range r.runs {
		if run.flight.done != nil {
			run.flight.done(r.outcomes[start:run.end:run.end])
		}
		start = run.end
	}
}

func (c *Client) end(it *item, outcome Outcome, ended *reports) {
	f := it.flight
	it.ended = true
	c.open--
	if outcome.Err != nil {
		f.frame = submitFrame{}
	}
	if f.open--; f.open == 0 && f.call != 0 {
		c.leave(f)
	}
	ended.add(it, outcome)
}

// fail ends it with err, unless it has ended. Its twins go on.
func (c *Client) fail(it *item, err error, ended *reports) {
	if it.ended {
		return
	}
	switch newest := c.pending[it.id]; {
	case newest != it:
		for newest.twin != it {
			newest = newest.twin
		}
		newest.twin = it.twin
	case it.twin != nil:
		c.pending[it.id] = it.twin
	default:
		delete(c.pending, it.id)
	}
	c.end(it, Outcome{Err: err}, ended)
}

func (c *Client) onReceipts(from *link, proven *protocol.Proven) {
	shared := &proof{proven: proven}
	ended := reports{outcomes: make([]Outcome, 0, len(proven.Entries))}
	c.mu.Lock()
	for i := range proven.Entries {
		entry := &proven.Entries[i]
		it := c.pending[entry.ID]
		if it == nil {
			continue
		}
		delete(c.pending, entry.ID)
		// A repeat may be answered from long ago, and then says nothing of the frames before it.
		if f := it.flight; entry.Time >= from.agreed && it.twin == nil && f.created.After(from.answered) {
			from.answered, from.agreed = f.created, entry.Time
		}
		// The suspect is to blame only if the position was already final when
		// the doubt arose. Otherwise it merely lost a race.
		if f := it.flight; f.suspect != nil && f.suspect != from && entry.Time <= f.doubted {
			now := time.Now()
			if f.skipped {
				f.suspect.shunAsCensor(now)
			}
			f.suspect.shun(now)
			f.suspect = nil
			c.chooseSource(now)
		}
		for ; it != nil; it = it.twin {
			c.end(it, Outcome{Entry: *entry, Certificate: proven.Certificate, proof: shared, proofIndex: i}, &ended)
		}
	}
	c.mu.Unlock()
	ended.deliver()
}

func (c *Client) onRefusals(from *link, refusals []protocol.Refusal) {
	var ended reports
	c.mu.Lock()
	now := time.Now()
	for _, refusal := range refusals {
		if refusal.Code == protocol.CodeBadSignature {
			from.accused = now
		}
		if aboutTheClock(refusal.Code) {
			from.refresh(now)
		}
		for it := c.pending[refusal.ID]; it != nil; it = it.twin {
			from.turnedAway = from.turnedAway || it.taken && refusal.Code == protocol.CodeBehind
			if it.flight.roaming {
				c.upset = now
			}
			c.refuse(it, from, refusal.Code, &ended)
		}
	}
	c.mu.Unlock()
	ended.deliver()
}

func (c *Client) refuse(it *item, from *link, code protocol.Code, ended *reports) {
	if c.noteRefusal(it, from, code); c.refusedByAll(it) {
		c.fail(it, c.refusal(it), ended)
	}
}

// refuseUnsent gives f the answer that l's node gave last, without asking it.
func (c *Client) refuseUnsent(f *flight, l *link, ended *reports) {
	for i := range f.items {
		if it := &f.items[i]; !it.ended {
			c.refuse(it, l, protocol.CodeBehind, ended)
		}
	}
}

// noteAttempt records that f is being written to l.
func (c *Client) noteAttempt(f *flight, l *link, now time.Time) {
	if !f.roaming && f.sent.Before(l.intact) && f.carried.count() < c.enough(f) {
		f.sent = now // no receipt was to be expected so far
	}
	if f.reached.has(l.number) {
		c.noteTaken(f)
	}
	f.left = true
	f.reached.add(l.number)
	f.carried.add(l.number)
	if f.refusals == nil || f.roaming {
		return
	}
	for i := range f.items {
		if row := c.refusalsOf(&f.items[i]); row[l.number] != 0 {
			row[l.number] = 0
			f.items[i].refused--
		}
	}
}

// noteTaken marks the items of f that enough nodes were sent and did not refuse.
func (c *Client) noteTaken(f *flight) {
	for i := range f.items {
		it, silent := &f.items[i], f.reached.count()
		if f.refusals != nil {
			silent -= int(it.refused)
		}
		it.taken = it.taken || !f.roaming && silent >= c.enough(f)
	}
}

func (c *Client) refusalsOf(it *item) []protocol.Code {
	return it.flight.refusals[int(it.index)*len(c.links):][:len(c.links)]
}

func (c *Client) noteRefusal(it *item, from *link, code protocol.Code) {
	f := it.flight
	switch {
	case code == 0, code == protocol.CodeLimit: // a limit refuses the watch, not the transaction
		return
	case it.taken && !code.Final():
		return
	case !f.addressed.has(from.number), f.roaming && !f.tried.has(from.number):
		return
	}
	if f.refusals == nil {
		f.refusals = make([]protocol.Code, len(f.items)*len(c.links))
		for i := range f.items {
			f.items[i].refused = 0
		}
	}
	row := c.refusalsOf(it)
	if row[from.number] == 0 {
		it.refused++
	}
	row[from.number] = code
}

// enough is how many of f's targets include an honest one, if any number does.
func (c *Client) enough(f *flight) int { return min(c.genesis.F()+1, len(f.targets)) }

// refusedByAll reports whether nobody is left who may yet admit it.
func (c *Client) refusedByAll(it *item) bool {
	f := it.flight
	if f.refusals == nil || int(it.refused) < c.enough(f) {
		return false
	}
	row := c.refusalsOf(it)
	return f.roaming || !slices.ContainsFunc(f.targets, func(l *link) bool { return row[l.number] == 0 && l.up })
}

// refusal sums up the refusals of it. A final code is passed on only if the
// client can confirm it, and Send has ruled out all but a bad signature.
func (c *Client) refusal(it *item) error {
	code := commonest(c.refusalsOf(it))
	if code.Final() {
		if !it.tx.Verify(c.genesis.Network(), it.id) {
			return protocol.CodeBadSignature.Err()
		}
		code = protocol.CodeInternal
	}
	return &RefusedError{Code: code, Count: int(it.refused), skew: c.skew}
}
