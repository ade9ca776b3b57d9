package door

import (
	"slices"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/prefetch"
)

// Batch is frames of one class, which are checked together.
type Batch struct {
	class  class
	number uint64
	// after is the last batch of the other class that must be handed over first, because a
	// stream has changed class. It is from an earlier cut, so none waits for itself.
	after           uint64
	oldest, claimed time.Duration
	checked, spoilt bool

	frames             []frame
	checks, bytes, ids int
	bodies             []byte // used again and again

	verifier  *verifier
	items     []deskapi.Item
	codes     []protocol.Code // each item's refusal, or zero
	prints    []protocol.Ref  // of each item's bytes, which a bundle's Ref is not
	places    []uint32        // likewise, among the sightings
	owners    []*Stream       // of each item
	waiting   []int           // the items that the verifier has
	unsettled int             // and their signatures
	forgers   map[*Stream]bool

	out                 deskapi.Batch
	replies, dismissals []letter
}

// verifier is the memory that a check needs.
type verifier struct {
	*protocol.TxVerifier
	validator protocol.BundleValidator
	bundles   []protocol.Bundle
	ids       []protocol.ID // of the bundles
	prints    []protocol.Hash
}

// unchecked is the code of an item that follows a forgery. It gets no answer.
const unchecked = protocol.Code(255)

// checkedBefore is the code of a good repeat, until verify has passed over it.
const checkedBefore = protocol.Code(254)

// Len returns the work of checking it, in format 1 transactions.
func (b *Batch) Len() int { return b.checks }

// full leaves room for one more frame of any size within deskapi's limits.
func (b *Batch) full(size int) bool {
	return b.checks >= size || len(b.frames) >= deskapi.MaxEvents || b.ids > deskapi.MaxIDs-protocol.MaxFrameItems ||
		b.bytes > deskapi.MaxBodyBytes-protocol.MaxClientFrame
}

func (b *Batch) add(f *frame) {
	s := f.stream
	if s.class != b.class {
		b.after, s.class = max(b.after, s.batch), b.class
	}
	prefetch.Room(b.frames[:min(len(b.frames)+ahead, cap(b.frames))], 1)
	s.batch, b.oldest, b.frames = b.number, min(b.oldest, f.read), append(b.frames, *f)
	b.checks, b.bytes, b.ids = b.checks+f.checks, b.bytes+f.size, b.ids+len(f.ids)
}

// bodiesAhead is how far ahead of a copy its place is fetched.
const bodiesAhead = 4 << 10

// seal copies the bodies off the trays. b may be nil.
func (b *Batch) seal() {
	if b == nil {
		return
	}
	var bodies []byte
	if b.bytes > keptBytes {
		bodies = make([]byte, 0, b.bytes)
	} else {
		b.bodies = slices.Grow(b.bodies[:0], b.bytes)
		bodies = b.bodies
	}
	for i := range b.frames {
		if i+ahead < len(b.frames) {
			next := &b.frames[i+ahead]
			prefetch.List(next.txs)
			prefetch.Room(bodies[:min(len(bodies)+bodiesAhead, cap(bodies))], next.size)
		}
		f := &b.frames[i]
		bodies = append(bodies, f.txs...)
		f.txs = bodies[len(bodies)-f.size:]
	}
}

// check names the batch's units, and gives each its code. A small batch's worth goes through all the steps while it is in the cache.
func (d *Door) check(b *Batch) {
	d.checkPasses(b)
	b.out.Owned = !d.config.Separate
	for frames := range slices.Chunk(b.frames, d.config.Limits.SmallBatch) {
		first := len(b.items)
		d.validate(b, frames)
		d.chargeRepeats(b, frames)
		d.verify(b, first)
		for i := first; b.out.Owned && i < len(b.items); i++ { // the desk takes one batch at a time, so its copies are made here
			if b.codes[i] == 0 {
				b.items[i].Body = slices.Clone(b.items[i].Body)
			}
		}
	}
	if len(b.waiting) > 0 {
		d.settle(b)
	}
	d.sightings.noteGood(b.prints, b.places, b.codes)
}

// validate adds the units of some frames to the batch's items.
func (d *Door) validate(b *Batch, frames []frame) {
	v := b.verifier
	bundles := v.bundles[:0]
	prefetch.List(frames)
	prefetch.Room(b.items, len(frames))
	prefetch.Room(b.prints, len(frames))
	prefetch.Room(b.owners, len(frames))
	for i := range frames {
		f := &frames[i]
		f.stream.expect()
		if prefetch.List(f.txs); f.bundled {
			bundles = append(bundles, f.txs[:f.size:f.size])
		}
	}
	defer clear(bundles)
	v.bundles, v.ids = bundles, protocol.AppendBundleIDs(v.ids[:0], bundles)
	for i := range v.ids {
		d.sightings.expect((*protocol.Ref)(&v.ids[i]))
	}
	v.prints = protocol.AppendFingerprints(v.prints[:0], bundles, v.ids)
	ids, prints, failures := v.ids, v.prints, v.validator.Validate(d.config.Genesis, bundles)
	for i := range frames {
		f := &frames[i]
		if f.first = len(b.items); f.bundled {
			// No verdict rests on the ID, since anyone can put a true header before false calls or signatures.
			b.name(f, deskapi.Item{Body: protocol.Unit(bundles[0]), ID: ids[0], Ref: protocol.Ref(ids[0])}, protocol.Ref(prints[0]), failures[0])
			bundles, ids, prints, failures = bundles[1:], ids[1:], prints[1:], failures[1:]
			continue
		}
		for rest := f.txs; len(rest) > 0; {
			var tx protocol.Tx
			tx, rest, _ = protocol.CutTx(rest)
			id, ref := tx.Names(d.network)
			d.sightings.expect(&ref)
			b.name(f, deskapi.Item{Body: protocol.Unit(tx), ID: id, Ref: ref}, ref, d.config.Genesis.ValidateTx(tx))
		}
	}
}

func (b *Batch) name(f *frame, item deskapi.Item, fingerprint protocol.Ref, failure error) {
	var code protocol.Code
	if failure != nil {
		code = protocol.CodeOf(failure)
	}
	b.items, b.prints, b.codes, b.owners = append(b.items, item), append(b.prints, fingerprint), append(b.codes, code), append(b.owners, f.stream)
	b.places = append(b.places, 0)
}

// chargeRepeats makes connections pay for what no account will, and knows old forgeries without a check.
// A copy of what came from another address costs the address nothing, or whoever could
// outrun a trader's frames could have the trader held up.
func (d *Door) chargeRepeats(b *Batch, frames []frame) {
	for at := range frames {
		f := &frames[at]
		var own, shared, resent int // the last is bytes that the address has sent before
		for i := f.first; i < f.first+f.count; i++ {
			ref, cost := &b.prints[i], itemCost*(f.calls/f.count)
			if b.codes[i] != 0 {
				own, shared = own+cost, shared+cost
				continue
			}
			item, again := &b.items[i], false
			if b.places[i], again = d.sightings.see(&item.Ref); again { // a bundle that is signed anew is a repeat too
				if own += cost; d.sightings.note(&item.Ref, uint64(f.stream.address)+1) {
					shared, resent = shared+cost, resent+len(item.Body)
				}
				if d.sightings.forged.Contains(*ref) {
					b.codes[i] = protocol.CodeBadSignature
				} else if d.sightings.isGood(ref, b.places[i]) {
					b.codes[i] = checkedBefore
				}
			}
		}
		if f.count > 0 && shared == f.calls*itemCost {
			own, shared = own+frameCost, shared+frameCost
		}
		own, shared = own+deskapi.Bulk(f.calls, resent)/wastedBytes, shared+itemCost*(resent/weightBytes)
		if own > 0 {
			d.meters.charge(f.stream, b.claimed, own, shared)
		}
	}
}

// verify gives the verifier the items from the first on. It settles an unproven batch a little at a time, and spends no more on a stream that has forged.
func (d *Door) verify(b *Batch, first int) {
	for i := first; i < len(b.items); i++ {
		switch {
		case b.codes[i] != 0 && b.codes[i] != checkedBefore:
		case b.owners[i].dropped.Load() || b.forgers[b.owners[i]]:
			b.codes[i] = unchecked
		case b.codes[i] == checkedBefore:
			b.codes[i] = 0
		default:
			if item := &b.items[i]; item.Body.Bundle() != nil {
				b.verifier.AddBundle(item.Body.Bundle(), item.ID)
			} else {
				b.verifier.Add(item.Body.Tx(), item.ID)
			}
			b.waiting, b.unsettled = append(b.waiting, i), b.unsettled+signaturesOf(b.items[i].Body)
			if b.class == unproven && b.unsettled >= d.config.Limits.SmallBatch {
				d.settle(b)
			}
		}
	}
}

func (d *Door) settle(b *Batch) {
	for at, good := range b.verifier.Verify() {
		if good {
			continue
		}
		i := b.waiting[at]
		b.codes[i], b.spoilt = protocol.CodeBadSignature, true
		d.sightings.forged.Add(b.prints[i], struct{}{})
		if forger := b.owners[i]; !b.forgers[forger] {
			if b.forgers == nil {
				b.forgers = map[*Stream]bool{}
			}
			b.forgers[forger] = true
			d.meters.charge(forger, b.claimed, 0, forgeryCost*b.unsettled)
		}
	}
	b.waiting, b.unsettled = b.waiting[:0], 0
}

func (b *Batch) reset() {
	*b = Batch{bodies: b.bodies, frames: empty(b.frames), items: empty(b.items), codes: b.codes[:0], prints: b.prints[:0], places: b.places[:0], owners: empty(b.owners), waiting: b.waiting,
		out: deskapi.Batch{Events: b.out.Events[:0], IDs: b.out.IDs[:0], Passes: b.out.Passes[:0]}, replies: empty(b.replies), dismissals: empty(b.dismissals)}
}

func empty[T any](list []T) []T { return slices.Delete(list, 0, len(list)) }
