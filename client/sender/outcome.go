package sender

import (
	"slices"
	"sync"

	"tidewater/protocol"
)

// Outcome is what became of one transaction.
type Outcome struct {
	// Index is the transaction's place in Batch.Txs, or the call's among those that were sent together.
	Index int
	ID    protocol.ID
	// Err is nil if the transaction has a position. See client.Final for what an error proves.
	Err error
	// Entry is the verified position, and Certificate the one that proved it.
	Entry       protocol.Entry
	Certificate *protocol.Certificate
	// OutOfOrder is set only by a client with Config.Unordered. It means that the position breaks the order of that client's
	// format 1 calls, of whatever accounts. The positions without it are in that order. Batches that name their operators take no part.
	OutOfOrder bool
	// ReachedTooFew means that more than f operators did not confirm in time that they had admitted it. Its position is final,
	// but may not be fair: the rest saw it first, and could delay it. It is never set for a batch that is
	// forwarded or names its operators.
	ReachedTooFew bool

	proof      *proof
	proofIndex int
}

// Receipt returns the proof of the outcome in the form that others can check,
// or the outcome's error. Building it costs more than all the rest of a send.
func (o *Outcome) Receipt() (*protocol.Receipt, error) {
	if o.Err != nil {
		return nil, o.Err
	}
	receipt, err := o.proof.receipt(o.proofIndex)
	if err != nil {
		return nil, err
	}
	receipt.ReachedTooFew = o.ReachedTooFew
	return receipt, nil
}

// Proven returns the verified frame that its receipt came in, not to be changed, or nil if it has none.
func (o *Outcome) Proven() *protocol.Proven {
	if o.Err != nil {
		return nil
	}
	return o.proof.proven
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

// Reports are outcomes that their callers have yet to be told.
type Reports struct {
	outcomes []Outcome
	runs     []reportRun
}

// reportRun is the consecutive outcomes of one flight that end before end.
type reportRun struct {
	flight *Flight
	end    int
}

func (r *Reports) add(it *item, outcome Outcome) {
	outcome.Index = int(it.place())
	outcome.name(it.id)
	r.outcomes = append(r.outcomes, outcome)
	if len(r.runs) == 0 || r.runs[len(r.runs)-1].flight != it.flight {
		r.runs = append(r.runs, reportRun{flight: it.flight})
	}
	r.runs[len(r.runs)-1].end = len(r.outcomes)
}

// Deliver calls each Call's Done. It does not use the Sender, so no lock need be held.
func (r *Reports) Deliver() {
	start := 0
	for _, run := range r.runs {
		if f, outcomes := run.flight, r.outcomes[start:run.end:run.end]; f.done != nil && f.bundle != nil {
			f.done(outcomes[0].spread(f.bundle.calls))
		} else if f.done != nil {
			f.done(outcomes)
		}
		start = run.end
	}
}

// spread turns the outcome of a bundle into those of its calls.
func (o *Outcome) spread(calls int) []Outcome {
	outcomes := slices.Repeat([]Outcome{*o}, calls)
	for i := range outcomes {
		call := &outcomes[i]
		if call.Index = i; o.Err == nil {
			call.proofIndex += i
			call.Entry = o.proof.proven.Entries[call.proofIndex]
			call.ID = call.Entry.ID
		} else {
			call.name(o.ID.Call(i))
		}
	}
	return outcomes
}

// name sets the ID, and that of an UnknownError.
func (o *Outcome) name(id protocol.ID) {
	o.ID = id
	if unknown, ok := o.Err.(*UnknownError); ok { //nolint:errorlint // It is the sender's own.
		o.Err = &UnknownError{ID: id, Cause: unknown.Cause}
	}
}
