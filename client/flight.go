package client

import (
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// flight is a Batch that awaits outcomes. All of it is guarded by Client.mu.
type flight struct {
	done    func([]Outcome)
	written func(operator int)
	targets []*link
	forward bool
	// A roaming flight goes to one target at a time: now carrier, so far tried.
	roaming bool
	carrier *link
	tried   set

	items       []item
	open        int
	firstExpiry protocol.Stamp
	created     time.Time
	sent        time.Time // the latest attempt
	reached     set       // the targets that were connected then
	lapsed      bool      // whether every open item has expired
	checked     bool      // whether the signatures have been verified here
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
	watch := protocol.Watch{IDs: make([]protocol.ID, 0, f.open)}
	for i := range f.items {
		if !f.items[i].ended {
			watch.IDs = append(watch.IDs, f.items[i].id)
		}
	}
	l.enqueue(outgoing{frame: watch.AppendFrame(nil), queued: now})
	f.watchAt(l, now)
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
	it.ended = true
	it.flight.open--
	c.open--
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
		for it := c.pending[refusal.ID]; it != nil; it = it.twin {
			c.noteRefusal(it, from, refusal.Code)
			if c.refusedByAll(it) {
				c.fail(it, c.refusal(it), &ended)
			}
		}
	}
	c.mu.Unlock()
	ended.deliver()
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
	case len(f.targets) < len(c.links) && !slices.Contains(f.targets, from):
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

// probablyAdmitted reports whether enough nodes were sent it and did not refuse.
func (c *Client) probablyAdmitted(it *item) bool {
	f := it.flight
	silent := f.reached.count()
	if f.refusals != nil {
		silent -= int(it.refused)
	}
	return !f.roaming && silent >= c.enough(f)
}

// refusedByAll reports whether nobody is left who may yet admit it.
func (c *Client) refusedByAll(it *item) bool {
	f := it.flight
	if f.refusals == nil || int(it.refused) < c.enough(f) {
		return false
	}
	row := c.refusalsOf(it)
	return f.roaming || !slices.ContainsFunc(f.targets, func(l *link) bool { return row[l.number] == 0 && l.carried(f.sent) })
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
	return &RefusedError{Code: code, Count: int(it.refused)}
}
