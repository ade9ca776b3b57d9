package admit

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// A chain that is offered more than its share only ages in a queue, until all of it expires. So while the level has a Cut, doors
// serve some chains whole and refuse the others from their headers. All doors must pick the same, since every operator fetches
// what one admits. So a chain's lot follows from its first bundle and its expiries alone: see journal/cutting-chains.md.

const (
	// A chain's lot rises by 1 in lotTurn, so that chains take turns.
	lotTurn = 32 * protocol.Second
	// A cut lasts until cutGrace after the expiry of the first bundle that it refused. Its client has the proof by then,
	// so a chain that goes on is alive at other operators.
	cutGrace = 8 * protocol.Second
	// A chain with no usual rate must win strangerDraws lots in one. Many short ones would otherwise take all the room.
	strangerDraws = 8
)

// Chains is what a door remembers of the chains that it reads, in 64 bytes each. It is safe for concurrent use.
type Chains struct {
	secret uint64
	mu     sync.Mutex
	tips   []tip
	visits uint32
}

// tip is the last bundle of a chain on one stream.
type tip struct {
	key   uint64
	root  protocol.ID    // the chain's first bundle, as far as the stream has shown
	cut   protocol.Stamp // the expiry below which it is refused
	visit uint32
	known bool // a bundle of it has begun with an account that has a usual rate
}

// NewChains remembers up to so many, which is a power of two. The one that was seen longest ago gives way.
func NewChains(tips int, secret uint64) *Chains {
	return &Chains{secret: secret, tips: make([]tip, max(tips, ways))}
}

// Cuts notes a bundle as the last of its chain, and reports whether to refuse it unchecked.
func (c *Chains) Cuts(sieve *deskapi.Sieve, stream deskapi.Stream, bundle protocol.Bundle, id *protocol.ID) bool {
	after, linked := bundle.Header().After()
	c.mu.Lock()
	defer c.mu.Unlock()
	own, key := c.place(stream, id)
	chain, stray := tip{root: *id}, false
	if own.key == key { // it is sent again
		chain = *own
	} else if linked {
		last, lastKey := c.place(stream, &after)
		if stray = last.key != lastKey; stray { // most likely an old one of a dead chain, which must not draw again
			chain.root = after
		} else {
			chain, last.visit = *last, c.visits-uint32(len(c.tips))
		}
	}
	expiry := id.UnitExpiry()
	if expiry >= chain.cut && sieve.Cut > 0 && chain.loses(sieve, bundle, expiry, stray) {
		chain.cut = expiry + cutGrace
	}
	c.visits++
	chain.key, chain.visit = key, c.visits
	*own = chain
	return expiry < chain.cut
}

// place returns a bundle's tip, or else the one that would give way to it.
func (c *Chains) place(stream deskapi.Stream, id *protocol.ID) (oldest *tip, key uint64) {
	key = fold(binary.LittleEndian.Uint64(id[8:])^c.secret, (binary.LittleEndian.Uint64(id[16:])+uint64(stream))^bits.RotateLeft64(c.secret, 32)) | 1
	bucket := c.tips[int(key>>40)*ways&(len(c.tips)-1):][:ways]
	oldest = &bucket[0]
	for i := range bucket {
		if t := &bucket[i]; t.key == key {
			return t, key
		} else if oldest.key != 0 && (t.key == 0 || c.visits-t.visit > c.visits-oldest.visit) {
			oldest = t
		}
	}
	return oldest, key
}

func (t *tip) loses(sieve *deskapi.Sieve, bundle protocol.Bundle, expiry protocol.Stamp, stray bool) bool {
	first := true
	for account := range bundle.Accounts() {
		if spares(sieve, account) {
			return false
		}
		t.known, first = t.known || first && filter(sieve.Known).usualPart(account) > 0, false
	}
	kept := float64(1 - sieve.Cut)
	if !t.known {
		kept = math.Pow(kept, strangerDraws)
	}
	_, lot := math.Modf(float64(draw(sieve.Salt, &t.root)) + float64(expiry-t.root.UnitExpiry())/float64(lotTurn))
	return stray || lot >= kept
}
