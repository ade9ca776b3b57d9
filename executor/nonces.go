package executor

import (
	"errors"
	"slices"

	"tidewater/executor/internal/flat"
	"tidewater/protocol"
)

const (
	// nonceWindow is how many later calls of its key may overtake a call.
	nonceWindow = 128
	// freshTime is how long a default nonce of a later key stays good.
	freshTime = 60 * protocol.Second
	// firstKeys may use any nonce at any time. A later key's default nonces must be fresh, so it keeps few.
	firstKeys = 10_000
	// leastDefault is too high for a counter. It names a time in 2004.
	leastDefault = 1 << 62

	fewNonces, someNonces = 6, 32
)

// Why Spend refuses a call.
var (
	ErrExpired     = errors.New("it has expired")
	ErrSpent       = errors.New("that nonce is spent")
	ErrNonceTooLow = errors.New("that nonce is too far below the key's latest")
	ErrStaleNonce  = errors.New("the venue has so many keys that this one must use fresh default nonces")
	ErrTooManyKeys = errors.New("the venue takes no more keys for now")
)

// timeOf returns the time that a default nonce names: see client.NextNonce.
func timeOf(nonce uint64) protocol.Stamp { return protocol.Stamp(nonce>>22) * protocol.Millisecond }

func isDefault(nonce uint64) bool { return nonce >= leastDefault }

// signer is what the executor knows of a key that has spent a nonce.
type signer struct {
	// Owner repeats what the grants say, and holds for entries before Until.
	Owner protocol.PublicKey
	Until protocol.Stamp
	// The key's highest spent nonces are in Few, or in the Block of a pool that fits their Count.
	Few   [fewNonces]uint64
	Block flat.Ref
	Count uint8
	// A full window is a ring that begins at Oldest, so the usual nonce costs one write.
	Oldest uint8
	// Filled says that all below those count as spent too. So a replacement is recognised however late it is signed.
	Filled bool
	// Guest says that the key came once the lasting places were gone. Keys cost nothing, so those can run out.
	// A guest may use only fresh nonces. So it can be forgotten, and a flood ends when it stops.
	Guest bool
}

// visit says when to look at an element of a table again.
type visit struct {
	At  protocol.Stamp
	Ref flat.Ref
}

// nonces has each key's spent nonces.
type nonces struct {
	signers *flat.Map[protocol.PublicKey, signer]
	some    *flat.Pool[[someNonces]uint64]
	many    *flat.Pool[[nonceWindow]uint64]
	guests  *flat.Queue[visit]
	places  int // for lasting keys, and as many for guests
	now     *protocol.Stamp
}

func newNonces(store *flat.Store, places int, now *protocol.Stamp) nonces {
	return nonces{
		flat.NewMap[protocol.PublicKey, signer](store, "executor/keys", 2*places),
		flat.NewPool[[someNonces]uint64](store, "executor/some-nonces", 2*places),
		flat.NewPool[[nonceWindow]uint64](store, "executor/many-nonces", 2*places),
		flat.NewQueue[visit](store, "executor/guests", places), places, now,
	}
}

// window returns a key's nonces in rising order, with the capacity of their place.
func (n *nonces) window(s *signer) []uint64 {
	switch {
	case s.Count <= fewNonces:
		return s.Few[:s.Count]
	case s.Count <= someNonces:
		return n.some.At(s.Block)[:s.Count]
	}
	ring := n.many.At(s.Block)
	if s.Oldest > 0 {
		turned := *ring
		copy(ring[copy(ring[:], turned[s.Oldest:]):], turned[:])
		s.Oldest = 0
	}
	return ring[:s.Count]
}

// move gives a key's nonces a place that fits them.
func (n *nonces) move(s *signer, spent []uint64) {
	spent, s.Oldest = append(make([]uint64, 0, nonceWindow), spent...), 0
	switch {
	case s.Count > someNonces:
		n.many.Remove(s.Block)
	case s.Count > fewNonces:
		n.some.Remove(s.Block)
	}
	switch s.Count, s.Block = uint8(len(spent)), 0; {
	case s.Count > someNonces:
		s.Block, _ = n.many.Add()
	case s.Count > fewNonces:
		s.Block, _ = n.some.Add()
	}
	copy(n.window(s), spent)
}

func (n *nonces) isStale(nonce uint64) bool { return timeOf(nonce) < *n.now-freshTime }

func (n *nonces) isStaleDefault(nonce uint64) bool { return isDefault(nonce) && n.isStale(nonce) }

func (n *nonces) isFresh(nonce uint64) bool {
	return !n.isStale(nonce) && timeOf(nonce) <= *n.now+freshTime
}

// check says why a nonce counts as spent, if it does. The key may be zero.
func (n *nonces) check(key flat.Ref, nonce uint64) error {
	if key == 0 {
		return nil
	}
	s := n.signers.Value(key)
	if s.Oldest == 0 {
		_, err := s.find(n.window(s), nonce)
		return err
	}
	ring := n.many.Peek(s.Block)
	if nonce < ring[0] {
		_, err := s.find(ring[s.Oldest:], nonce)
		return err
	}
	_, err := s.find(ring[:s.Oldest], nonce)
	return err
}

// find returns where an unspent nonce belongs among those spent.
func (s *signer) find(spent []uint64, nonce uint64) (int, error) {
	if len(spent) == 0 || nonce > spent[len(spent)-1] {
		return len(spent), nil
	}
	switch at, found := slices.BinarySearch(spent, nonce); {
	case found:
		return 0, ErrSpent
	case at == 0 && s.Filled:
		return 0, ErrNonceTooLow
	default:
		return at, nil
	}
}

// spend spends a nonce of a call's key, or says why it cannot.
func (n *nonces) spend(call *Call, nonce uint64) error {
	lasting := n.signers.Len() - n.guests.Len()
	guest, later := lasting >= n.places, lasting >= firstKeys
	if call.signer != 0 {
		guest, later = n.signers.Value(call.signer).Guest, call.signer > firstKeys
	}
	switch {
	case guest && !n.isFresh(nonce), later && n.isStaleDefault(nonce):
		return ErrStaleNonce
	case call.signer != 0:
	case guest && n.guests.Len() >= n.places:
		return ErrTooManyKeys
	default:
		call.signer = n.signers.Add(&call.Key)
		if *n.signers.Value(call.signer) = (signer{Owner: call.Owner, Until: call.until, Guest: guest}); guest {
			n.guests.Push(visit{*n.now + freshTime, call.signer})
		}
	}
	return n.add(call.signer, nonce)
}

func (n *nonces) add(key flat.Ref, nonce uint64) error {
	s := n.signers.Value(key)
	if s.Count == nonceWindow {
		ring := n.many.At(s.Block)
		if nonce > ring[(s.Oldest-1)%nonceWindow] && (key <= firstKeys || !n.isStaleDefault(ring[(s.Oldest+1)%nonceWindow])) {
			ring[s.Oldest], s.Oldest = nonce, (s.Oldest+1)%nonceWindow
			return nil
		}
	}
	if s.Oldest > 0 { // a spent nonce need not turn the ring
		if err := n.check(key, nonce); err != nil {
			return err
		}
	}
	spent := n.window(s)
	if len(spent) == cap(spent) && key > firstKeys {
		spent = n.dropStale(s, spent)
	}
	at, err := s.find(spent, nonce)
	switch {
	case err != nil:
		return err
	case len(spent) == nonceWindow:
		copy(spent, spent[1:at])
		spent[at-1] = nonce
	case len(spent) == cap(spent):
		n.move(s, slices.Insert(append(make([]uint64, 0, nonceWindow), spent...), at, nonce))
	default:
		s.Count = uint8(len(slices.Insert(spent, at, nonce)))
	}
	s.Filled = s.Filled || s.Count == nonceWindow
	return nil
}

// dropStale forgets the nonces that spend refuses anyway. The lowest stays, since Filled speaks of it.
func (n *nonces) dropStale(s *signer, spent []uint64) []uint64 {
	from := 1
	if !isDefault(spent[from]) {
		from, _ = slices.BinarySearch(spent, leastDefault)
	}
	to := from
	for to < len(spent) && n.isStale(spent[to]) {
		to++
	}
	if to > from {
		n.move(s, slices.Delete(spent, from, to))
	}
	return n.window(s)
}

// forgetGuests drops the guests whose nonces are all stale.
func (n *nonces) forgetGuests() {
	for first := n.guests.Peek(0); first != nil && first.At < *n.now; first = n.guests.Peek(0) {
		key := n.guests.Pop().Ref
		if s := n.signers.Value(key); n.isStale(n.window(s)[s.Count-1]) {
			n.move(s, nil)
			n.signers.Remove(key)
		} else {
			n.guests.Push(visit{*n.now + freshTime, key})
		}
	}
}

// Spend uses up a call's nonce for its key, or says why the venue must ignore the call. A replacement and its
// original may both be ordered, so call it before any effect that must happen once. [Orders.Place] does.
func (x *Executor) Spend(call *Call) error {
	// After an outage, a call can get its position long after its expiry. Its nonce stays free for a replacement.
	if call.Entry.Time > call.Entry.ID.UnitExpiry() {
		return ErrExpired
	}
	return x.spend(call, call.Nonce)
}

func (x *Executor) spend(call *Call, nonce uint64) error {
	if err := x.checkShared(call, nonce); err != nil {
		return err
	}
	return x.nonces.spend(call, nonce)
}
