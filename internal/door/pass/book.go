// Package pass decides what a network with issuers takes: what passes cover, and a small free part. docs/passes.md
// has the rules, and journal/passes.md says why they bound the feed.
//
// An honest lane lists a unit on its own word, when it comes from a client or from f or fewer lanes, only once a Book has
// taken it. Nothing is ordered that no honest lane lists.
//
// The package has no clock or goroutine. Times are those of the network's clock.
package pass

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/net/budget"
	"tidewater/internal/tune"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	// When a network names its first issuer, clients have notice to show their passes.
	notice = time.Second
	// maxHolders is how many passes are sure to be kept, at about 210 bytes each. Up to twice as many are.
	maxHolders = 1 << 19
	takenCells = 1 << 22
)

// Config is what a Book needs.
type Config struct {
	Network   protocol.Hash
	Operators int
	// Reserved has accounts' reserved rates. Each counts as a pass that never expires.
	Reserved map[protocol.PublicKey]float32
	// Peers is an operator's way to the others. A follower has Carry in its place.
	Peers Peers
	// Carry is given the passes of each unit that a follower sends on.
	Carry func(protocol.Pass)
	// Memory is how many bytes the process may use. Zero stands for 4 GiB.
	Memory int64
}

// Book holds the issuers in force, the passes in use and what each has spent. It costs nothing while
// there is no issuer. It is safe for concurrent use.
type Book struct {
	config   Config
	seed     maphash.Seed
	issuers  atomic.Pointer[protocol.Issuers]
	enforced atomic.Bool

	mu       sync.Mutex
	now      time.Duration
	named    time.Duration // when the first issuer was, or zero for no notice
	stall    time.Duration // the feed's longest lag of late
	stalled  time.Duration // when that was
	books    []*issuer
	reserved map[uint64]*holder
	taken    taken
	free     *free
	peers    [protocol.MaxOperators]peer
	round    uint32 // counts the times that a peer may have lost what it was told
	askedAll budget.Meter
	doubts   recent[[]doubt]
	charges  []charge
	calls    [protocol.MaxBundleCalls]uint16
}

// issuer has its own table, so that a stolen key displaces no other's passes.
type issuer struct {
	protocol.Issuer
	meter
	holders recent[holder]
	due     time.Duration // from the unit at hand
}

// holder is an account's pass from one issuer.
type holder struct {
	quota     protocol.Quota
	expiry    protocol.Stamp
	signature protocol.Signature
	meter
	used    usage         // what fed stands for
	billed  time.Duration // how much of fed its issuer has paid for
	offered load
	// declined is when n times the quota will have paid for what other lanes list, and this node had no room for.
	declined time.Duration
	told     uint32 // the round in which the peers last were, or zero
}

// NewBook returns one with no issuers.
func NewBook(config Config) *Book {
	b := &Book{config: config, seed: maphash.MakeSeed(), round: 1, doubts: recent[[]doubt]{limit: maxDoubted}}
	b.issuers.Store(new(protocol.Issuers))
	if config.Carry == nil {
		b.SetReserved(config.Reserved)
	}
	return b
}

// Reserved returns the reserved rates, which nobody changes. A follower has nil until they are set.
func (b *Book) Reserved() map[protocol.PublicKey]float32 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.config.Reserved
}

// SetReserved replaces the reserved rates. An account that stays keeps what it has spent.
func (b *Book) SetReserved(rates map[protocol.PublicKey]float32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if rates == nil {
		rates = map[protocol.PublicKey]float32{}
	}
	reserved := make(map[uint64]*holder, len(rates))
	for account, rate := range rates {
		name := b.hash(account)
		h := cmp.Or(b.reserved[name], new(holder))
		h.quota = protocol.Quota{Calls: uint32(rate), Bytes: uint32(rate) * advice.UsualBytes}
		reserved[name] = h
	}
	b.config.Reserved, b.reserved = rates, reserved
}

func (b *Book) hash(name [32]byte) uint64 { return maphash.Comparable(b.seed, name) }

// Issuers returns those in force, which nobody changes.
func (b *Book) Issuers() *protocol.Issuers { return b.issuers.Load() }

// Enforced reports whether calls need passes. A nil Book enforces nothing.
func (b *Book) Enforced() bool { return b != nil && b.enforced.Load() }

// SetIssuers puts a valid list in force, and reports whether that is a change. The passes of an issuer that it leaves out stop counting.
func (b *Book) SetIssuers(issuers *protocol.Issuers) bool { return b.setIssuers(issuers, true) }

func (b *Book) setIssuers(issuers *protocol.Issuers, giveNotice bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if issuers.Equal(b.Issuers()) {
		return false
	}
	if !giveNotice {
		b.named = 0
	} else if len(b.books) == 0 {
		b.named = b.now
	}
	if b.free == nil {
		b.free, b.taken = new(free), make(taken, tune.TableSize(takenCells, b.config.Memory))
	}
	var books []*issuer
	for _, named := range issuers.List {
		book := b.bookOf(named.Key)
		if book == nil {
			book = new(issuer)
		}
		book.Issuer, book.holders.limit = named, tune.TableSize(maxHolders, b.config.Memory)/len(issuers.List)
		books = append(books, book)
	}
	b.books, b.free.quota, b.free.operators = books, issuers.Free, b.config.Operators
	b.issuers.Store(issuers)
	b.advance(b.now)
	return true
}

func (b *Book) bookOf(key protocol.PublicKey) *issuer {
	if i := slices.IndexFunc(b.books, func(book *issuer) bool { return book.Key == key }); i >= 0 {
		return b.books[i]
	}
	return nil
}

// Advance sets the time. Call it at least every tenth of a second.
func (b *Book) Advance(clock protocol.Stamp) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.advance(clock.Duration())
}

func (b *Book) advance(now time.Duration) {
	b.now = now
	b.enforced.Store(len(b.books) > 0 && (b.named == 0 || b.Enforced() || (now-b.named).Abs() >= notice))
}

// NoteLag takes how far the feed trails the clock. What holders send meanwhile can all be ordered at once, and is then no debt.
func (b *Book) NoteLag(lag time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if lag >= b.stall || (b.now-b.stalled).Abs() > stallMemory {
		b.stall, b.stalled = min(max(lag, 0), stallMemory), b.now
	}
}

// Wants reports whether Learn would keep a pass, which need not have been verified.
func (b *Book) Wants(p *protocol.Pass) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	book := b.bookOf(p.Issuer)
	if book == nil {
		return false
	}
	h := book.holders.get(b.hash(p.Account))
	return h == nil || h.expiry < p.Expiry
}

// Learn takes verified passes. Of an account's passes from one issuer, the last to expire counts, so an old one cannot be
// replayed against it. A new one inherits what was spent, and may turn out to have paid for what another owes.
func (b *Book) Learn(passes ...protocol.Pass) {
	if len(passes) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range passes {
		p := &passes[i]
		book := b.bookOf(p.Issuer)
		if book == nil {
			continue
		}
		account := b.hash(p.Account)
		h := book.holders.get(account)
		if h == nil {
			h = book.holders.put(account, new(holder))
		}
		if h.expiry < p.Expiry {
			h.raise(b.now, p.Quota)
			h.quota, h.expiry, h.signature, h.told = p.Quota, p.Expiry, p.Signature, 0
			b.reassign(account, h)
		}
	}
}

// Holders returns how many passes it keeps.
func (b *Book) Holders() (count int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, book := range b.books {
		count += book.holders.len()
	}
	return count
}
