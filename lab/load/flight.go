package load

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/lab/crowd"
	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/protocol"
)

// flight is a frame's transactions from their first sending until each has an outcome. A transaction is settled by
// its first receipt or proof of never, or else when the last of its chances has failed.
type flight struct {
	generator *Generator
	session   *session
	handOver  *handOver
	txs       []*traffic.Tx
	due       time.Duration
	unasked   bool
	left      bool // belongs to the goroutine that sends for the session
	attempted atomic.Bool

	mu       sync.Mutex
	tries    []tries // by transaction
	resigned bool
	// offered is set until the Stream has shed the calls or made them into
	// bundle.
	offered bool
	bundle  protocol.Bundle
}

type tries struct {
	// chances counts the attempts under way or planned. It is 0 once the transaction is settled.
	chances int32
	// out says that its client let some attempt out.
	out bool
}

// launch sends transactions as one frame, or a lone transaction along its legs.
func (d *dispatcher) launch(s *session, txs []*traffic.Tx) {
	first, last := txs[0], txs[len(txs)-1]
	legs := first.Legs
	if len(legs) == 0 {
		legs = toEveryone
	}
	f := &flight{
		generator: d.Generator, session: s, txs: txs, tries: make([]tries, len(txs)), offered: first.Streamed,
		handOver: d.newHandOver(s.number, txs, legs[len(legs)-1].After), due: last.Due,
		unasked: d.Solo != nil && !d.Solo.Asks(first),
	}
	for i := range f.tries {
		f.tries[i].chances = int32(len(legs))
	}
	d.planRetries(f)
	if first.Streamed {
		f.offer()
		return
	}
	units := make([]protocol.Unit, len(txs))
	for i, tx := range txs {
		units[i] = tx.Body
	}
	f.announce(len(txs), func(i int) (*protocol.Ref, protocol.Unit) { return (*protocol.Ref)(&txs[i].Ref), units[i] })
	for _, leg := range legs {
		if leg.After == 0 {
			f.send(units, nil, leg.Operators)
		} else {
			d.chores.Add(first.Scheduled+leg.After, func() { f.send(units, nil, leg.Operators) })
		}
	}
}

var toEveryone = []traffic.Leg{{}}

// announce tells the rest of the lab of a flight that is signed.
func (f *flight) announce(count int, unit func(i int) (*protocol.Ref, protocol.Unit)) {
	g := f.generator
	if g.Solo != nil {
		g.Solo.Tap(f.txs[len(f.txs)-1], count, unit)
	}
	if f.txs[0].Kind.WellBehaved() {
		g.recent.Store(f)
	}
}

// offer gives the calls to their trader's Stream.
func (f *flight) offer() {
	calls := make([]protocol.UnsignedCall, len(f.txs))
	for i, tx := range f.txs {
		calls[i] = tx.Call
	}
	f.attempt(crowd.Batch{Calls: calls, Stream: f.txs[0].Trader, Signed: f.signed}, len(calls), nil)
}

func (f *flight) signed(bundle protocol.Bundle) {
	ref := protocol.Ref(bundle.Header().ID())
	f.mu.Lock()
	f.bundle, f.offered = bundle, false
	f.txs[0].Signatures = bundle.Header().AccountCount()
	for _, tx := range f.txs {
		tx.Ref = ref
	}
	f.mu.Unlock()
	f.generator.plan.NoteBundle(bundle, f.txs)
	f.announce(1, func(int) (*protocol.Ref, protocol.Unit) { return &ref, protocol.Unit(bundle) })
}

// send makes one attempt with a bundle, or with transactions of format 1. members gives the place in the flight of each
// of the latter; nil means that they are all there.
func (f *flight) send(units []protocol.Unit, members []int, to []int) {
	if bundle := units[0].Bundle(); bundle != nil {
		f.attempt(crowd.Batch{Bundle: bundle, To: to}, len(f.txs), nil)
		return
	}
	batch := crowd.Batch{Txs: make([]protocol.Tx, len(units)), IDs: make([]protocol.ID, len(units)), To: to}
	for i, unit := range units {
		batch.Txs[i], batch.IDs[i] = unit.Tx(), f.txs[memberAt(members, i)].ID
	}
	f.attempt(batch, len(units), members)
}

func memberAt(members []int, i int) int {
	if members == nil {
		return i
	}
	return members[i]
}

// attempt uses one chance of so many transactions.
func (f *flight) attempt(batch crowd.Batch, count int, members []int) {
	first := !f.attempted.Swap(true) // a later one has a later turn among its client's calls
	done := func(outcomes []client.Outcome) { f.settle(outcomes, members, first) }
	var err error
	if member := f.session.member; member != nil {
		batch.At, batch.Unasked, batch.Handed, batch.Sent, batch.Done = max(f.due, f.generator.clock.Now()), f.unasked, f.handOver.moments, f.sent, done
		err = member.Send(batch)
	} else {
		f.sent(f.generator.clock.Now())
		err = f.session.client.Send(client.Batch{Txs: batch.Txs, To: batch.To, Done: done, Written: f.written})
	}
	if err == nil {
		return
	}
	if !errors.Is(err, client.ErrClosed) {
		f.generator.book.note("the client would not send: " + err.Error())
	} else if batch.Calls != nil {
		err = client.ErrNotSent
	}
	done(failures(count, err))
}

func failures(count int, err error) []client.Outcome {
	outcomes := make([]client.Outcome, count)
	for i := range outcomes {
		outcomes[i] = client.Outcome{Index: i, Err: err}
	}
	return outcomes
}

// ids returns those of a signed flight's units.
func (f *flight) ids() (ids []protocol.ID) {
	if f.txs[0].Streamed {
		return []protocol.ID{f.bundle.Header().ID()}
	}
	for _, tx := range f.txs {
		ids = append(ids, tx.ID)
	}
	return ids
}

// sent heeds only the first attempt. By a later one, another goroutine may be recording a transaction.
func (f *flight) sent(now time.Duration) {
	if !f.left {
		f.left = true
		leave(f.txs, now)
	}
}

func (f *flight) written(operator int) {
	f.session.conns[operator].Load().Mark(&f.handOver.moments[operator])
}

func (f *flight) settle(outcomes []client.Outcome, members []int, first bool) {
	g := f.generator
	now, settled := g.clock.Now(), make([]*traffic.Tx, 0, len(outcomes))
	var certificate *protocol.Certificate
	f.mu.Lock()
	f.offered = false
	for i := range outcomes {
		outcome := &outcomes[i]
		member := memberAt(members, outcome.Index)
		if member >= len(f.txs) || f.tries[member].chances == 0 { // a replay stands for its bundle's first call
			continue
		}
		f.txs[member].InOrder = first && outcome.Err == nil && !outcome.OutOfOrder && !f.txs[member].Streamed
		if f.hear(f.txs[member], &f.tries[member], outcome, now); f.tries[member].chances == 0 {
			settled = append(settled, f.txs[member])
		}
		if outcome.Err == nil && outcome.Certificate != certificate {
			certificate = outcome.Certificate
			g.book.certificate(certificate, now)
		}
	}
	f.mu.Unlock()
	g.book.settle(settled)
}

// hear notes the end of one attempt.
func (f *flight) hear(tx *traffic.Tx, t *tries, outcome *client.Outcome, now time.Duration) {
	now += f.generator.relayHop(&tx.Tx)
	t.chances--
	notSent := outcome.Err != nil && errors.Is(outcome.Err, client.ErrNotSent)
	if t.out = t.out || !notSent; tx.Streamed && outcome.ID != (protocol.ID{}) {
		tx.ID = outcome.ID
	}
	switch {
	case outcome.Err == nil:
		t.chances, tx.Outcome, tx.Answered, tx.Place = 0, record.Receipted, now, placeOf(outcome.Entry)
		if f.resigned {
			tx.Ref = outcome.Entry.Ref
		}
	case notSent: // which says nothing of the other attempts
	case errors.Is(outcome.Err, sender.ErrNever):
		t.chances, tx.Outcome, tx.Answered, tx.Never = 0, record.Refused, now, true
	case errors.Is(outcome.Err, sender.ErrUnasked):
		tx.Outcome = record.Unasked
	case refusal(outcome.Err):
		tx.Outcome, tx.Answered = record.Refused, now
	}
	if t.chances > 0 || t.out {
		return
	}
	if tx.Outcome, tx.Answered, tx.NotSent = record.Refused, now, true; tx.Streamed {
		tx.ID = record.Mark(protocol.Call{Account: tx.Call.Key.Public(), Nonce: tx.Call.Nonce, Payload: tx.Call.Payload})
		tx.Ref = tx.ID
	}
}

func refusal(err error) bool {
	return !errors.Is(err, client.ErrNoReceipt) && !errors.Is(err, client.ErrClosed) && !errors.Is(err, sender.ErrUnknown)
}

func placeOf(entry protocol.Entry) record.Place {
	return record.Place{Position: entry.Position, Batch: entry.Batch, Stamp: int64(entry.Time)}
}
