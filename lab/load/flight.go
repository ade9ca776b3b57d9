package load

import (
	"errors"
	"sync"
	"time"

	"tidewater/client"
	"tidewater/client/sender"
	"tidewater/lab/crowd"
	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// flight is a frame's transactions from their first sending until each has an outcome. A transaction is settled by
// its first receipt, or else when the last of its chances has failed.
type flight struct {
	generator *Generator
	session   *session
	handOver  *handOver
	txs       []*traffic.Tx
	due       time.Duration
	unasked   bool
	left      bool // belongs to the goroutine that sends for the session

	mu sync.Mutex
	// chances counts, for each transaction, the attempts under way or planned. It is 0 once that one is settled.
	chances  []int32
	resigned bool
}

// launch sends transactions as one frame, or a lone transaction along its legs.
func (d *dispatcher) launch(s *session, txs []*traffic.Tx) {
	legs := txs[0].Legs
	if len(legs) == 0 {
		legs = toEveryone
	}
	f := &flight{
		generator: d.Generator, session: s, txs: txs, chances: make([]int32, len(txs)),
		handOver: d.newHandOver(s.number, txs, legs[len(legs)-1].After), due: txs[len(txs)-1].Due,
	}
	if d.Solo != nil {
		f.unasked = !d.Solo.Asks(txs[0])
		d.Solo.Tap(txs)
	}
	bodies := make([]protocol.Tx, len(txs))
	for i, tx := range txs {
		bodies[i], f.chances[i] = tx.Body, int32(len(legs))
	}
	d.planRetries(f)
	for _, leg := range legs {
		if leg.After == 0 {
			f.send(bodies, nil, leg.Operators)
		} else {
			d.chores.Add(txs[0].Scheduled+leg.After, func() { f.send(bodies, nil, leg.Operators) })
		}
	}
}

var toEveryone = []traffic.Leg{{}}

// send makes one attempt. members gives each body's place in the flight; nil means that they are all there.
func (f *flight) send(bodies []protocol.Tx, members []int, to []int) {
	done := func(outcomes []client.Outcome) { f.settle(outcomes, members) }
	var err error
	if member := f.session.member; member != nil {
		err = member.Send(crowd.Batch{
			At: max(f.due, f.generator.clock.Now()), Txs: bodies, IDs: f.ids(members), To: to, Unasked: f.unasked,
			Handed: f.handOver.moments, Sent: f.sent, Done: done,
		})
	} else {
		f.sent(f.generator.clock.Now())
		err = f.session.client.Send(client.Batch{Txs: bodies, To: to, Done: done, Written: f.written})
	}
	if err == nil {
		return
	}
	if !errors.Is(err, client.ErrClosed) {
		f.generator.book.note("the client would not send: " + err.Error())
	}
	outcomes := make([]client.Outcome, len(bodies))
	for i := range outcomes {
		outcomes[i] = client.Outcome{Index: i, Err: err}
	}
	done(outcomes)
}

func (f *flight) ids(members []int) []protocol.ID {
	if members == nil {
		ids := make([]protocol.ID, len(f.txs))
		for i, tx := range f.txs {
			ids[i] = tx.ID
		}
		return ids
	}
	ids := make([]protocol.ID, len(members))
	for i, member := range members {
		ids[i] = f.txs[member].ID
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

func (f *flight) settle(outcomes []client.Outcome, members []int) {
	g := f.generator
	now, settled := g.clock.Now(), make([]*traffic.Tx, 0, len(outcomes))
	var certificate *protocol.Certificate
	f.mu.Lock()
	for i := range outcomes {
		outcome, member := &outcomes[i], outcomes[i].Index
		if members != nil {
			member = members[member]
		}
		if f.chances[member] == 0 {
			continue
		}
		tx := f.txs[member]
		f.chances[member]--
		notSent, first := errors.Is(outcome.Err, client.ErrNotSent), members == nil && len(tx.Legs) <= 1
		switch {
		case outcome.Err == nil:
			f.chances[member] = 0
			tx.Outcome, tx.Answered, tx.Place = record.Receipted, now+g.relayHop(tx), placeOf(outcome.Entry)
			if f.resigned {
				tx.Ref = outcome.Entry.Ref
			}
			if outcome.Certificate != certificate {
				certificate = outcome.Certificate
				g.book.certificate(certificate, now)
			}
		case errors.Is(outcome.Err, sender.ErrUnasked):
			tx.Outcome = record.Unasked
		case notSent && (tx.NotSent || first):
			tx.Outcome, tx.Answered = record.Refused, now+g.relayHop(tx)
		case notSent: // a retry that was held back says nothing of the attempts that left
		case refusal(outcome.Err):
			tx.Outcome, tx.Answered = record.Refused, now+g.relayHop(tx)
		}
		tx.NotSent = notSent && (tx.NotSent || first)
		if f.chances[member] == 0 {
			settled = append(settled, tx)
		}
	}
	f.mu.Unlock()
	g.book.settle(settled)
}

func refusal(err error) bool {
	return !errors.Is(err, client.ErrNoReceipt) && !errors.Is(err, client.ErrClosed)
}

func placeOf(entry protocol.Entry) record.Place {
	return record.Place{Position: entry.Position, Batch: entry.Batch, Stamp: int64(entry.Time)}
}

// planRetries gives the impatient clients among a flight's a timer, which holds one chance until its last try.
func (d *dispatcher) planRetries(f *flight) {
	for i := range d.w.ClientFaults {
		fault := &d.w.ClientFaults[i]
		if fault.Kind != workload.Retry {
			continue
		}
		var members []int
		for member, tx := range f.txs {
			if tx.Kind.WellBehaved() && fault.Covers(tx.Scheduled) && impatience(tx.Account) < fault.Share {
				members = append(members, member)
				f.chances[member]++
			}
		}
		if len(members) > 0 {
			d.retryLater(f, fault, members, fault.MaxTries)
		}
	}
}

// impatience is an account's lot. It is squared first, since the plain lot already chooses a retail client's site.
func impatience(account uint64) float64 { return traffic.Lot(account * (account + 2)) }

func (d *dispatcher) retryLater(f *flight, fault *workload.ClientFault, members []int, tries int) {
	d.chores.Add(max(d.clock.Now(), f.due)+max(fault.After.Duration(), time.Millisecond), func() {
		sameBytes := fault.SameBytes == nil || *fault.SameBytes
		var waiting []int
		f.mu.Lock()
		for _, member := range members {
			if f.chances[member] > 0 {
				waiting = append(waiting, member)
				if tries > 1 {
					f.chances[member]++
				}
			}
		}
		f.resigned = f.resigned || !sameBytes && len(waiting) > 0
		f.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		bodies := make([]protocol.Tx, len(waiting))
		for i, member := range waiting {
			if bodies[i] = f.txs[member].Body; !sameBytes {
				bodies[i] = d.plan.Resign(bodies[i], scene.Account(f.txs[member].Account), uint64(tries))
			}
		}
		f.send(bodies, waiting, nil)
		if tries > 1 {
			d.retryLater(f, fault, waiting, tries-1)
		}
	})
}
