// Package reprieve keeps room for cancels. An account's orders earn it places, and a cancel that would be refused for
// load spends them instead. So no flood can take another account's room, and its own is no more than its orders paid for.
// See journal/room-for-cancels.md.
package reprieve

import (
	"encoding/binary"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"tidewater/protocol"
	"tidewater/protocol/advice"
	"tidewater/protocol/prefetch"
)

const (
	// placesPerCall covers an order's cancel, and its replacement.
	placesPerCall = 2
	// A Table has about a million accounts in 4 MiB, and the IDs of the last few thousand cancels in 32 KiB.
	buckets, ways, spentIDs = 1 << 16, 16, 1 << 12
	mostOwed                = 64
)

type entry struct{ tag, places uint16 }

type earning struct{ bucket, tag, places uint16 }

// Table has the places of the accounts that have ordered most or last. It is safe for concurrent use.
type Table struct {
	secret maphash.Seed

	mu      sync.Mutex
	buckets *[buckets][ways]entry // nil until the first call earns
	spent   [spentIDs]uint64
	evicted uint32
	owed    []earning // empty between calls
	calls   [protocol.MaxBundleCalls]uint16
}

// holder is an account within a scope, such as one connection.
type holder struct {
	scope   uint64
	account protocol.PublicKey
}

// New returns an empty Table.
func New() *Table { return &Table{secret: maphash.MakeSeed()} }

// Earn takes calls that have got in. An urgent bundle earns only if it may hold a replacement. Unless the node is calm,
// it earns just the cancels of its new quotes. That is half of what it may have spent, so no flood lives on its reprieves.
func (t *Table) Earn(scope uint64, calm bool, units ...protocol.Unit) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.settle()
	for _, unit := range units {
		bundle := unit.Bundle()
		if bundle == nil {
			t.credit(holder{scope, unit.Tx().Account()}, placesPerCall)
			continue
		}
		header := bundle.Header()
		urgent := advice.Urgent(header.Expiry())
		if urgent && header.CallCount() == 1 {
			continue
		}
		calls := t.calls[:header.AccountCount()]
		clear(calls)
		bundle.CountCalls(calls)
		for account := range bundle.Accounts() {
			places := placesPerCall * int(calls[0])
			if urgent && !calm {
				places = int(calls[0]) / 2
			}
			if places > 0 {
				t.credit(holder{scope, account}, places)
			}
			calls = calls[1:]
		}
	}
}

// credit starts to fetch an account's bucket, and leaves the rest to settle, so that many fetches overlap.
func (t *Table) credit(h holder, places int) {
	if t.buckets == nil {
		t.buckets = new([buckets][ways]entry)
	}
	bucket, tag := t.locate(h)
	prefetch.Value(&t.buckets[bucket])
	if t.owed = append(t.owed, earning{bucket, tag, uint16(places)}); len(t.owed) == mostOwed {
		t.settle()
	}
}

func (t *Table) settle() {
	for _, e := range t.owed {
		bucket := &t.buckets[e.bucket]
		at := indexOf(bucket, e.tag)
		if at < 0 {
			at = t.evict(bucket)
			bucket[at] = entry{tag: e.tag}
		}
		bucket[at].places = uint16(min(int(bucket[at].places)+int(e.places), math.MaxUint16))
	}
	t.owed = t.owed[:0]
}

func (t *Table) locate(h holder) (bucket, tag uint16) {
	hash := maphash.Comparable(t.secret, h)
	return uint16(hash % buckets), uint16(hash >> 48)
}

func indexOf(bucket *[ways]entry, tag uint16) int {
	return slices.IndexFunc(bucket[:], func(e entry) bool { return e.tag == tag && e.places > 0 })
}

// evict picks a free entry, or the poorer of two. The poorest of all would let accounts that are long gone keep the table.
func (t *Table) evict(bucket *[ways]entry) int {
	if free := slices.IndexFunc(bucket[:], func(e entry) bool { return e.places == 0 }); free >= 0 {
		return free
	}
	t.evicted++
	first, second := int(t.evicted%ways), int((t.evicted+ways/2)%ways)
	if bucket[second].places < bucket[first].places {
		return second
	}
	return first
}

// Claim is what its accounts' places say of a bundle.
type Claim int

const (
	// None is for a bundle that is not urgent, or whose accounts have nothing left to cancel.
	None Claim = iota
	// Owed is for one that may hold a cancel, but is too much for the places that are left.
	Owed
	// Paid is for one that has its places, or a copy of one that has spent them.
	Paid
)

// Claim judges a bundle, and changes nothing. The header must be valid.
func (t *Table) Claim(scope uint64, bundle protocol.Bundle, id *protocol.ID) Claim {
	t.mu.Lock()
	defer t.mu.Unlock()
	claim, _ := t.claim(scope, bundle, id)
	return claim
}

// Spend takes the places of a bundle that is Paid, and reports whether it has. A copy takes none, or anyone who saw a
// cancel could use up its account's places.
func (t *Table) Spend(scope uint64, bundle protocol.Bundle, id *protocol.ID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, payer := t.claim(scope, bundle, id)
	if payer != nil {
		name := nameOf(scope, id)
		payer.places, t.spent[name%spentIDs] = payer.places-uint16(bundle.Header().CallCount()), name
	}
	return payer != nil
}

func nameOf(scope uint64, id *protocol.ID) uint64 { return binary.LittleEndian.Uint64(id[24:]) ^ scope }

// claim also returns the entry that is to pay, if one is. That needs a place for each call, and all must be short. Several
// calls may place a new order, so they leave a place: its cancel may come before the feed shows it.
func (t *Table) claim(scope uint64, bundle protocol.Bundle, id *protocol.ID) (claim Claim, payer *entry) {
	if bundle == nil || !advice.Urgent(id.UnitExpiry()) || t.buckets == nil {
		return None, nil
	}
	if name := nameOf(scope, id); t.spent[name%spentIDs] == name {
		return Paid, nil
	}
	calls := bundle.Header().CallCount()
	short, needed := advice.WeighBundle(bundle.Header()) <= float32(calls), calls+min(calls-1, 1)
	for account := range bundle.Accounts() {
		place, tag := t.locate(holder{scope, account})
		bucket := &t.buckets[place]
		if at := indexOf(bucket, tag); at >= 0 && short && int(bucket[at].places) >= needed {
			return Paid, &bucket[at]
		} else if at >= 0 {
			claim = Owed
		}
	}
	return claim, nil
}
