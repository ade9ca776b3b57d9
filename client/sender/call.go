package sender

import (
	"fmt"
	"slices"
	"time"

	"tidewater/protocol"
)

// Call is transactions that travel together, as one frame. Those fields that client.Batch has too mean the same.
type Call struct {
	Txs     []protocol.Tx
	Done    func([]Outcome)
	To      []int
	Forward bool
	Written func(node int)

	// IDs, if not nil, are those of Txs, which are then not hashed again.
	IDs []protocol.ID
	// Unasked asks nobody for the receipts. What is not refused soon ends with ErrUnasked.
	Unasked bool
}

// Prepare checks and copies a call, which is most of the work of sending it. It is safe for concurrent use.
func (s *Sender) Prepare(call Call) (*Flight, error) {
	size := protocol.SubmitOverhead
	for i, tx := range call.Txs {
		if err := s.genesis.ValidateTx(tx); err != nil {
			return nil, fmt.Errorf("transaction %d of the batch: %w", i, err)
		}
		size += len(tx)
	}
	if len(call.Txs) > protocol.MaxFrameItems || size > protocol.MaxClientFrame {
		return nil, fmt.Errorf("a batch of %d transactions in %d bytes is over the limit of %d in %d",
			len(call.Txs), size, protocol.MaxFrameItems, protocol.MaxClientFrame)
	}
	f, err := s.newFlight(call, len(call.Txs))
	if err != nil {
		return nil, err
	}
	s.pack(f, call.Txs, call.IDs)
	return f, nil
}

// pack copies transactions into a new flight. ids may be nil.
func (s *Sender) pack(f *Flight, txs []protocol.Tx, ids []protocol.ID) {
	f.frame = encodeSubmit(txs, f.forward)
	rest := f.frame.plain[protocol.SubmitOverhead:]
	f.bytes, f.firstExpiry = len(f.frame.plain), protocol.MaxStamp
	for i, tx := range txs {
		it := &f.items[i]
		*it = item{flight: f, index: int32(i), tx: rest[:len(tx)]}
		if ids != nil {
			it.id = ids[i]
		} else {
			it.id = tx.ID(s.genesis.Network())
		}
		f.firstExpiry, f.lastExpiry = min(f.firstExpiry, it.id.Expiry()), max(f.lastExpiry, it.id.Expiry())
		rest = rest[len(tx):]
	}
}

// newFlight returns a flight with room for its items. It ignores the call's transactions.
func (s *Sender) newFlight(call Call, items int) (*Flight, error) {
	f := &Flight{
		done:    call.Done,
		written: call.Written,
		forward: call.Forward || s.config.Forward,
		unasked: call.Unasked,
		targets: s.links,
		items:   make([]item, items),
		open:    items,
	}
	f.roaming = f.forward && len(call.To) == 0
	if len(call.To) > 0 {
		f.targets, f.named = nil, true
		for _, number := range call.To {
			if number < 0 || number >= len(s.links) {
				return nil, fmt.Errorf("there is no operator %d: they are numbered from 0 to %d", number, len(s.links)-1)
			}
			if !slices.Contains(f.targets, s.links[number]) {
				f.targets = append(f.targets, s.links[number])
			}
		}
	}
	for _, l := range f.targets {
		f.addressed.add(l.number)
	}
	return f, nil
}

// Start gives a prepared flight its place in the order of the calls, or fails with ErrFull.
// It reports whether it held any of it back, in which case Ended has outcomes.
func (s *Sender) Start(f *Flight, now time.Time) (heldBack bool, err error) {
	if s.full(f.calls(), f.bytes) {
		return false, ErrFull
	}
	f.begin(now, s.Clock(now))
	s.count(f, len(f.items))
	before := len(s.ended.outcomes)
	s.lineUp(f, now)
	s.depart(f, now)
	s.heldBack += len(s.ended.outcomes) - before
	if f.awaiting && f.lastExpiry < min(f.born, s.view.time) {
		s.seekProof(f, now) // a follower's next inquiries wait for these
	}
	return len(s.ended.outcomes) > before, nil
}

// depart sends what is not held back of a flight whose calls are counted as open.
func (s *Sender) depart(f *Flight, now time.Time) {
	s.attend(now)
	if f.open > 0 && !f.awaiting {
		s.holdBack(f, now)
	}
	if f.open > 0 {
		s.takeOff(f, now)
	}
}

// holdBack ends what is not to be sent of a new flight that was signed elsewhere.
func (s *Sender) holdBack(f *Flight, now time.Time) {
	// Strangers must not be able to stall each other.
	stalled := s.restraint.stalled(s.open-f.calls(), now) && !f.unasked && !s.config.IgnoreAdvice && !s.config.ForStrangers
	blocked := stalled || s.wouldGoStale((f.lastExpiry - f.born).Duration())
	for i := range f.items {
		if it := &f.items[i]; !it.ended && (blocked || !s.restraint.allowsItem(f, i, now)) {
			s.end(it, Outcome{Err: s.whyHeldBack()})
		}
	}
}

// full reports whether so many more calls and bytes would be over the limits.
func (s *Sender) full(calls, bytes int) bool {
	return s.open+s.unmarked.count()+len(s.ended.outcomes)+calls > s.config.MaxPending || s.queue.bytes+s.lines.bytes+bytes > maxQueueBytes
}

func (f *Flight) begin(now time.Time, clock protocol.Stamp) {
	f.created, f.awaited, f.born = now, now, clock
}

// takeOff queues a flight whose calls are counted as open.
func (s *Sender) takeOff(f *Flight, now time.Time) {
	s.join(f)
	s.launch(f, s.source, now)
	for i := range f.items {
		if it := &f.items[i]; !it.ended {
			s.await(it)
			it.ranked = s.config.Unordered && f.ordinary() && !it.question()
		}
	}
}

// submitFrame is one Submit or SubmitBundle frame in its two forms, which differ in one flag.
type submitFrame struct{ plain, asking []byte }

func encodeSubmit(txs []protocol.Tx, forward bool) submitFrame {
	size := protocol.SubmitOverhead
	for _, tx := range txs {
		size += len(tx)
	}
	return submitFrame{
		plain:  (&protocol.Submit{Forward: forward, Txs: txs}).AppendFrame(make([]byte, 0, size)),
		asking: (&protocol.Submit{Forward: forward, Receipts: true, Txs: txs}).AppendFrame(make([]byte, 0, size)),
	}
}

// launch offers f to its targets and asks source, which may be nil, for the
// receipts. A roaming flight goes to source alone.
func (s *Sender) launch(f *Flight, source *link, now time.Time) {
	f.sent, f.reached, f.carrier, f.late = now, set{}, nil, false
	if !f.roaming {
		f.refusals = nil
	}
	switch {
	case source == nil, f.unasked:
	case f.addressed.has(source.number):
		f.carrier = source
		f.tried.add(source.number)
		f.watchAt(source, now)
	default:
		f.ask(source, now)
	}
	for _, l := range f.targets {
		if l == source || !f.roaming && !f.spares(l) {
			l.offer(f, now)
		}
	}
}
