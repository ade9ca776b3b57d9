package grant

import (
	"cmp"
	"errors"

	"tidewater/protocol"
)

const defaultMaxKeys = 1_000_000

// KeysOfOwner is how many keys an owner may grant or revoke once the venue has opened it.
const KeysOfOwner = 1000

// Why a key may not trade for an owner.
var (
	ErrNoGrant = errors.New("the key has no grant")
	ErrExpired = errors.New("the grant has expired")
	ErrRevoked = errors.New("the key is revoked")
)

// ErrNoRoom refuses a new key once a Table has MaxRecords.
var ErrNoRoom = errors.New("the venue has reached its limit of grants and revocations, and takes no new key")

var (
	errSender = errors.New("a grant must be sent by the key that it names")
	errTaken  = errors.New("the key belongs to another owner")
	errFull   = errors.New("the venue takes no more keys from owners that it has not opened")
	errQuota  = errors.New("the owner may grant no more keys")
)

// Table says whom each key trades for. It depends only on its Venue and the feed, so all copies agree.
// Save its JSON with your cursor, and set Venue and Shelf again on loading. It is not safe for concurrent use.
//
// It forgets nothing, so no replay can undo a revocation. Owners cost nothing to make,
// so strangers can use up the room that they share. So give it a Shelf, or else Open each owner who pays.
type Table struct {
	Venue  Venue                        `json:"-"`
	Shelf  Shelf                        `json:"-"`
	Grants map[protocol.PublicKey]Terms `json:"grants,omitempty"`
	// Revoked holds "OWNER/KEY", in hex.
	Revoked map[string]bool `json:"revoked,omitempty"`
	// Opened counts the keys that each owner has named since it was opened. Past KeysOfOwner, all its keys are revoked.
	Opened map[protocol.PublicKey]int `json:"opened,omitempty"`
	// Unshared counts the grants and revocations of opened owners.
	Unshared int `json:"unshared,omitempty"`
	// MaxRecords bounds a Shelf, unless it is zero. Recorded counts the keys that are granted and those that are revoked, on the Shelf
	// too, so set it on loading. From MaxRecords on, only opened owners can name a new key. Any that has a grant can still
	// be revoked, which at most doubles the count. Once a revocation has got ErrNoRoom, raise the limit
	// only with a new Venue.Name: a withheld grant could otherwise outlive its revocation.
	MaxRecords, Recorded int `json:"-"`
	// SpareRecords is room past MaxRecords for the revocations of keys that have no grant yet.
	SpareRecords int `json:"-"`

	verdicts map[string]*error // by payload
}

// Open gives an owner room for KeysOfOwner keys, which nobody else can use up. Every copy must call it at the same
// position, such as that of the owner's first deposit. An opened owner can always revoke: with no room left, its
// revocation of a key that the table lacks revokes all its keys. It must send again any that was refused before.
func (t *Table) Open(owner protocol.PublicKey) { put(&t.Opened, owner, t.Opened[owner]) }

func (t *Table) size() int { return len(t.Grants) + len(t.Revoked) }

// names reports whether the table has a grant or a revocation of m's key by m's owner.
func (t *Table) names(m *Message) bool {
	terms, known := t.terms(m.Key)
	return known && terms.Owner == m.Owner || t.revoked(m.Owner, m.Key)
}

// Terms are a key's owner, and the latest expiry that it was given.
type Terms struct {
	Owner  protocol.PublicKey `json:"owner"`
	Expiry protocol.Stamp     `json:"expiry"`
}

func pair(owner, key protocol.PublicKey) string { return owner.String() + "/" + key.String() }

// Apply verifies and records a message that sender put in the feed. After an error nothing has changed.
//
// A grant counts only from the key that it names, or a stranger could claim that key's orders. A key has one
// owner for good, whose later grants can only extend its time. Anyone may send a revocation. It is permanent,
// and also stops grants that have yet to come. A full table takes no new key, but still revokes those that it has.
func (t *Table) Apply(entry protocol.Entry, sender protocol.PublicKey, m *Message) error {
	if err := t.admit(entry, sender, m); err != nil {
		return err
	}
	if err := t.verify(m); err != nil {
		return err
	}
	_, opened := t.Opened[m.Owner]
	if opened && !t.names(m) {
		t.Opened[m.Owner]++
	}
	before := t.size()
	switch {
	case t.Opened[m.Owner] > KeysOfOwner:
	case m.Revokes():
		if !t.revoked(m.Owner, m.Key) {
			t.Recorded++
		}
		put(&t.Revoked, pair(m.Owner, m.Key), true)
	default:
		earlier, known := t.terms(m.Key)
		if !known {
			t.Recorded++
		}
		put(&t.Grants, m.Key, Terms{m.Owner, max(m.Expiry, earlier.Expiry)})
	}
	if opened && t.Shelf == nil {
		t.Unshared += t.size() - before
	}
	return nil
}

func put[K comparable, V any](table *map[K]V, key K, value V) {
	if *table == nil {
		*table = map[K]V{}
	}
	(*table)[key] = value
}

// admit makes the checks that cost less than a signature.
func (t *Table) admit(entry protocol.Entry, sender protocol.PublicKey, m *Message) error {
	terms, known := t.terms(m.Key)
	owned := known && terms.Owner == m.Owner
	room := t.MaxRecords
	if m.Revokes() {
		room += t.SpareRecords
	}
	switch named, opened := t.Opened[m.Owner]; {
	case t.Shelf == nil && !opened && !owned && t.size()-t.Unshared >= cmp.Or(t.Venue.MaxKeys, defaultMaxKeys):
		return errFull
	case t.MaxRecords > 0 && t.Recorded >= room && !opened && !t.names(m):
		return ErrNoRoom
	case m.Revokes():
		return nil
	case named >= KeysOfOwner && !t.names(m):
		return errQuota
	case sender != m.Key:
		return errSender
	case known && !owned:
		return errTaken
	}
	return t.inForce(entry, m.Key, Terms{m.Owner, m.Expiry})
}

// Owner returns the account that key trades for at an entry, or ErrNoGrant, ErrExpired or ErrRevoked.
// Call it in the feed's order, between the calls of Apply.
func (t *Table) Owner(entry protocol.Entry, key protocol.PublicKey) (protocol.PublicKey, error) {
	terms, err := t.Terms(entry, key)
	return terms.Owner, err
}

// Terms is Owner with the expiry. The answer holds until then, unless Apply takes a message that names the key,
// or one of an owner that is opened.
func (t *Table) Terms(entry protocol.Entry, key protocol.PublicKey) (Terms, error) {
	terms, known := t.terms(key)
	if !known {
		return Terms{}, ErrNoGrant
	}
	if err := t.inForce(entry, key, terms); err != nil {
		return Terms{}, err
	}
	return terms, nil
}

func (t *Table) inForce(entry protocol.Entry, key protocol.PublicKey, terms Terms) error {
	switch {
	case t.revoked(terms.Owner, key) || t.Opened[terms.Owner] > KeysOfOwner:
		return ErrRevoked
	case entry.Time >= terms.Expiry:
		return ErrExpired
	}
	return nil
}
