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
	// freshTime is how long a default nonce stays fresh.
	freshTime = 60 * protocol.Second
	// Under the rules of release 0.7.0, a key after the firstKeys forgets its stale default nonces.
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

// ends returns the lowest and highest nonces of a window that has any.
func (n *nonces) ends(s *signer) (lowest, highest uint64) {
	if s.Count == nonceWindow {
		ring := n.many.Peek(s.Block)
		return ring[s.Oldest], ring[(s.Oldest-1)%nonceWindow]
	}
	spent := n.window(s)
	return spent[0], spent[len(spent)-1]
}

func (n *nonces) hasLastingPlace() bool { return n.signers.Len()-n.guests.Len() < n.places }

// standing reports whether a key is a guest, and whether it came after the firstKeys. For zero, it speaks of the next new key.
func (n *nonces) standing(key flat.Ref) (guest, later bool) {
	if key != 0 {
		return n.signers.Peek(key).Value.Guest, key > firstKeys
	}
	return !n.hasLastingPlace(), n.signers.Len()-n.guests.Len() >= firstKeys
}

// admit adds a key, or returns zero if there is no room.
func (n *nonces) admit(key *protocol.PublicKey, owner protocol.PublicKey, until protocol.Stamp) flat.Ref {
	guest := !n.hasLastingPlace()
	if guest && n.guests.Len() >= n.places || n.signers.Full() {
		return 0
	}
	ref := n.signers.Add(key)
	if *n.signers.Value(ref) = (signer{Owner: owner, Until: until, Guest: guest}); guest {
		n.guests.Push(visit{*n.now + freshTime, ref})
	}
	return ref
}

// isAboveForgotten reports whether a stale nonce is above all that dropStale may have taken from a key. Those
// are below the window's second default nonce. A window of one has lost none, unless it was once full, or may have been split.
func (n *nonces) isAboveForgotten(key flat.Ref, nonce uint64, split bool) bool {
	if key == 0 || n.signers.Peek(key).Value.Count == 0 {
		return true
	}
	s := n.signers.Value(key)
	spent := n.peekWindow(s)
	first, _ := slices.BinarySearch(spent, leastDefault)
	at, found := slices.BinarySearch(spent, nonce)
	return !found && (at >= first+2 || len(spent) == 1 && first == 0 && !s.Filled && !split)
}

// peekWindow is window for a caller that must leave a ring as it is.
func (n *nonces) peekWindow(s *signer) []uint64 {
	if s.Oldest == 0 {
		return n.window(s)
	}
	ring := n.many.Peek(s.Block)
	return slices.Concat(ring[s.Oldest:], ring[:s.Oldest])
}

// add spends a nonce. newRules is asked as Executor.NewRules is.
func (n *nonces) add(key flat.Ref, nonce uint64, newRules func() bool) error {
	s := n.signers.Value(key)
	if s.Count == nonceWindow {
		ring := n.many.At(s.Block)
		if nonce > ring[(s.Oldest-1)%nonceWindow] && (key <= firstKeys || !n.isStaleDefault(ring[(s.Oldest+1)%nonceWindow]) || !s.Guest && newRules()) {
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
		spent = n.dropStale(s, spent, newRules)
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

// dropStale forgets the stale nonces of a guest, which may use none, and under the old rules those of any key.
// The lowest stays, since Filled speaks of it.
func (n *nonces) dropStale(s *signer, spent []uint64, newRules func() bool) []uint64 {
	from := 1
	if !isDefault(spent[from]) {
		from, _ = slices.BinarySearch(spent, leastDefault)
	}
	to := from
	for to < len(spent) && n.isStale(spent[to]) {
		to++
	}
	if to > from && (s.Guest || !newRules()) {
		n.move(s, slices.Delete(spent, from, to))
	}
	return n.window(s)
}

// forgetGuests drops the guests whose nonces are all stale.
func (n *nonces) forgetGuests() {
	for first := n.guests.Peek(0); first != nil && first.At < *n.now; first = n.guests.Peek(0) {
		key := n.guests.Pop().Ref
		if s := n.signers.Value(key); s.Count == 0 || n.isStale(n.window(s)[s.Count-1]) {
			n.move(s, nil)
			n.signers.Remove(key)
		} else {
			n.guests.Push(visit{*n.now + freshTime, key})
		}
	}
}
