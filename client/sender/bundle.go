package sender

import (
	"errors"
	"fmt"
	"sort"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Bundle is calls that are to be signed together. Done, To, Forward, Written and Unasked are as in a Call,
// but Done gets the outcomes of all the calls at once.
type Bundle struct {
	Chain *Chain
	// Calls are admitted, and no more than Fit allows.
	Calls []protocol.UnsignedCall
	// Alone keeps the bundle out of the chain's order, so that it uses only the
	// chain's lifetime. Its predecessor is After, if that is not zero.
	Alone bool
	After protocol.ID
	// Signed, if not nil, is a whole bundle, in place of all the above. Its flight goes to Start, and is not linked or signed.
	Signed protocol.Bundle

	Done    func([]Outcome)
	To      []int
	Forward bool
	Written func(node int)
	Unasked bool
}

// bundle is a Flight's state for a Bundle.
type bundle struct {
	calls int
	chain *Chain // nil if it was signed elsewhere
	alone bool
	after protocol.ID
	// chained means that the chain is told when the bundle ends. next is the
	// following bundle in the chain.
	chained bool
	next    *Flight
	// One that goes alone has the open bundle that it follows, and once it has ended, the nodes at which it waited.
	before *item
	waited set

	// Only Sign uses these until Signed has cleared signing.
	signing bool
	draft   *protocol.UnsignedBundle
	body    protocol.Bundle
	frame   submitFrame

	// left means that a copy has been written. Two chains can make the very same bundle, so it may be a twin's.
	left    bool
	resends int
	hole    bool          // it is among its chain's holes
	refusal protocol.Code // the last refusal that f+1 nodes gave
	pruned  set           // the nodes that say that they have pruned its time
}

func (b *bundle) shed() bool { return b.refusal.Sheds() }

// Size returns the most that calls add to a bundle, which is if each has an account of its own.
func Size(calls []protocol.UnsignedCall) (size int) {
	for _, call := range calls {
		size += protocol.AccountOverhead + protocol.CallOverhead + len(call.Payload)
	}
	return size
}

// bundleSize returns the size of the bundle that calls would make.
func bundleSize(calls []protocol.UnsignedCall) int {
	accounts := map[protocol.PublicKey]bool{}
	for _, call := range calls {
		accounts[call.Key.Public()] = true
	}
	return protocol.BundleHeaderSize + Size(calls) - (len(calls)-len(accounts))*protocol.AccountOverhead
}

func fits(calls []protocol.UnsignedCall) bool {
	return len(calls) <= protocol.MaxBundleCalls &&
		(protocol.BundleHeaderSize+Size(calls) <= protocol.MaxBundleSize || bundleSize(calls) <= protocol.MaxBundleSize)
}

// Fit returns how many of the calls, from the first, fit in one bundle.
func Fit(calls []protocol.UnsignedCall) int {
	return sort.Search(len(calls), func(i int) bool { return !fits(calls[:i+1]) })
}

// Validate checks that the calls can be one bundle. It is safe for concurrent use.
func (s *Sender) Validate(calls []protocol.UnsignedCall) error {
	for i, call := range calls {
		if call.Key == nil {
			return fmt.Errorf("call %d has no key", i)
		}
		if limit := s.genesis.Params.MaxPayload; len(call.Payload) > limit {
			return protocol.Errorf(protocol.CodeTooLarge, "call %d has a payload of %d bytes, and the network's limit is %d", i, len(call.Payload), limit)
		}
	}
	if !fits(calls) {
		return NotSent(fmt.Errorf("%w: %d calls in %d bytes are over its limit of %d in %d; send fewer at a time",
			ErrTooLarge, len(calls), bundleSize(calls), protocol.MaxBundleCalls, protocol.MaxBundleSize))
	}
	return nil
}

// PrepareBundle checks, copies and hashes a bundle's calls. It is safe for concurrent use.
func (s *Sender) PrepareBundle(b Bundle) (*Flight, error) {
	f, err := s.newFlight(Call{Done: b.Done, To: b.To, Forward: b.Forward, Written: b.Written, Unasked: b.Unasked}, 1)
	if err != nil {
		return nil, err
	}
	if b.Signed != nil {
		return f, s.adopt(f, b.Signed)
	}
	if b.Chain == nil || b.After != (protocol.ID{}) && (!b.Alone || !b.After.InBundle() || b.After.UnitExpiry() >= protocol.MaxStamp) {
		return nil, errors.New("a bundle needs a chain, and only one that goes alone may name a bundle to come after")
	}
	if err := s.Validate(b.Calls); err != nil {
		return nil, err
	}
	draft, err := protocol.PackBundle(s.genesis.Network(), b.Calls)
	if err != nil {
		return nil, err
	}
	f.bundle = &bundle{calls: len(b.Calls), chain: b.Chain, alone: b.Alone, after: b.After, signing: true, draft: draft}
	f.bytes, f.checked = protocol.SubmitBundleOverhead+draft.Size(), true
	return f, nil
}

// adopt makes f the flight of a bundle that was signed elsewhere.
func (s *Sender) adopt(f *Flight, signed protocol.Bundle) error {
	if err := s.genesis.ValidateBundle(signed); err != nil {
		return err
	}
	f.bundle = &bundle{calls: signed.Header().CallCount()}
	f.bundle.encode(signed, f.forward)
	f.frame, f.bytes = f.bundle.frame, len(f.bundle.frame.plain)
	f.name(signed.Header().ID())
	return nil
}

func (f *Flight) name(id protocol.ID) {
	f.items[0] = item{flight: f, id: id}
	f.firstExpiry, f.lastExpiry = id.UnitExpiry(), id.UnitExpiry()
}

func (b *bundle) encode(signed protocol.Bundle, forward bool) {
	frame := func(receipts bool) []byte {
		return (&protocol.SubmitBundle{Receipts: receipts, Forward: forward, Bundle: signed}).AppendFrame(make([]byte, 0, protocol.SubmitBundleOverhead+len(signed)))
	}
	b.frame = submitFrame{plain: frame(false), asking: frame(true)}
	b.body = b.frame.plain[protocol.SubmitBundleOverhead:]
}

// Link gives a prepared bundle its expiry and predecessor, queues it, and
// returns its ID. No later flight is written to any node until the caller has
// called Sign and Signed.
func (s *Sender) Link(f *Flight, now time.Time) protocol.ID {
	b, c := f.bundle, f.bundle.chain
	wanted := s.expiry(c, now)
	if b.alone {
		wanted += protocol.SpanOf(max(advice.LeastCancelLife-s.lifetime(c), 0))
		if before := s.pending[b.after]; before != nil && before.flight.bundle != nil {
			b.before = before
		}
	} else {
		b.after = c.after
	}
	expiry := advice.ExpiryAfter(b.after.UnitExpiry(), wanted, s.Clock(now)+s.genesis.Params.MaxExpiry, b.alone)
	id, _ := b.draft.Link(min(expiry, protocol.MaxStamp), b.after) // both are in range
	f.name(id)
	f.begin(now, s.Clock(now))
	s.count(f, 1)
	s.takeOff(f, now)
	if !b.alone {
		c.extend(f)
	}
	return id
}

// Sign signs a linked bundle with each of its accounts, and returns it. The
// caller must not change it. Sign may run on any goroutine, while the Sender is
// in use and other bundles are being signed.
func (f *Flight) Sign() protocol.Bundle {
	b := f.bundle
	b.encode(b.draft.Sign(), f.forward)
	b.draft = nil
	return b.body
}

// Signed lets a bundle out, once its Sign has returned.
func (s *Sender) Signed(f *Flight, _ time.Time) {
	f.bundle.signing, f.frame = false, f.bundle.frame
	for _, l := range s.links {
		if l.up && l.cursor == f {
			l.wake()
		}
	}
}

func (f *Flight) unsigned() bool { return f.bundle != nil && f.bundle.signing }

// unsent reports whether f is a bundle of which nobody else can have a copy.
func (f *Flight) unsent() bool { return f.bundle != nil && f.bundle.chain != nil && !f.bundle.left }

// heed records why a bundle was refused, once enough nodes agree that one must
// be honest. That ends no bundle but a stranger's.
func (s *Sender) heed(it *item, from *link, now time.Time) {
	f := it.flight
	// A node does not watch a copy that it refused, so ask again. Do that once
	// for each copy, or a node could make work at will.
	if f.looked.has(from.number) && !f.roaming {
		if f.looked.remove(from.number); !from.advising(now) {
			from.watchSoon(f, now)
		} else if f.watcher == from {
			f.watcher = nil // the sweep asks, unless it is spurned
		}
	}
	if s.refused(f) {
		s.noteHole(f, now)
	}
	if f.refusals == nil || it.answers.count() < s.quorum(f) {
		return
	}
	row := s.refusalsOf(it)
	code := Commonest(row)
	if code.Final() || occurrences(row, code) < min(s.Vouchers(), len(f.targets)) {
		return
	}
	if f.bundle.refusal = code; code == protocol.CodeNotEnabled && f.bundle.chain != nil {
		f.bundle.chain.disabled = now.Add(adviceLife)
	}
	if s.handsBack(f) {
		s.fail(it, s.refusal(it, code))
	}
}

// spurned reports whether f is a bundle that every node has shed, or seems about to. No receipt is then worth asking for.
func (s *Sender) spurned(f *Flight, now time.Time) bool {
	if f.bundle == nil || f.roaming {
		return false
	}
	shedders, waited := f.items[0].shedders, now.Sub(f.sent)
	// A crowd gets its refusals only with the slow heartbeat.
	early := waited < 2*protocol.Heartbeat && shedders != (set{}) || waited < protocol.SlowHeartbeat+protocol.Heartbeat && !s.queue.busy()
	return (early || !s.awaits(f, shedders)) && s.shedding(now)
}
