package admit

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"time"

	"tidewater/internal/core/order/simd"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// All that follows a hole in a chain of bundles is stuck until the hole is sent again or has expired. So a chain stands or
// falls as a frame does: it has one chance, and one lot. Every door must find the same, whenever it began to read
// the chain, since all operators fetch what one admits. journal/lots-for-chains.md has the reasons.

const (
	// A chain draws a new lot after meanTurn, on average, so that chains take turns.
	meanTurn = 16 * protocol.Second
	// Its rates and its chance are averaged over about chainSpan of its expiries. That keeps
	// within a factor of chainBand of the level, and rides out the ripples, each of which would cost it seconds.
	chainSpan = time.Second
	chainBand = 1.2
	// Its usual part is averaged over at least steadyCalls. A light chain would otherwise lose whenever a stranger's call came.
	steadyCalls = 32
)

// Chains is what a door remembers of the chains that it reads, in 48 bytes each. It is safe for concurrent use.
type Chains struct {
	secret uint64
	mu     sync.Mutex
	tips   []tip
	visits uint32
	served *served
}

// tip is the state of a chain on one stream, as of one of its bundles.
type tip struct {
	key   uint64
	root  uint64 // what it draws its lot by
	visit uint32
	// rate is its calls a second. It sent history calls within usual rates in its last age seconds of being served.
	rate, history, age float32
	// These are kept only in an overload. part is how much was usual of its last calls, which number seen.
	part, seen, chance float32
	// lost is of the last bundle. A chain that is broke has outspent its Purse, and loses until it draws again.
	lost, broke bool
	// followed says that the chain has gone on. The tip is kept for a cancel that names this bundle.
	followed bool
}

// NewChains remembers up to so many, which is a power of two. The one that was seen longest ago gives way.
func NewChains(tips int, secret uint64) *Chains {
	return &Chains{secret: secret, tips: make([]tip, max(tips, ways)), served: &served{secret: secret}}
}

// Sibling returns another for the same door, which remembers as many chains of its own.
func (c *Chains) Sibling() *Chains {
	return &Chains{secret: c.secret, tips: make([]tip, len(c.tips)), served: c.served}
}

// Sift is the package's Sift for a bundle, which it notes as the last of its chain. It reads only the header and
// the accounts, and unless the door is pressed it passes all. What one stream sends changes no other's answer,
// but for the cancels that served lets through.
func (c *Chains) Sift(sieve *deskapi.Sieve, purse *Purse, bundle protocol.Bundle, id *protocol.ID, pressed bool) (lot, mesh float32) {
	header := bundle.Header()
	after, linked := header.After()
	key, last := c.keyOf(purse.Stream, id), c.keyOf(purse.Stream, &after)
	simd.TouchAll(c.bucket(last))
	simd.TouchAll(c.bucket(key))
	c.mu.Lock()
	defer c.mu.Unlock()
	chain, known, gap := tip{}, false, protocol.Stamp(0)
	if linked {
		chain, known = c.extend(last)
	}
	// A chain that is sent again from a hole begins there. Each such try draws anew, as a new chain would.
	tries, root := key^1<<62, rootOf(id)
	branch, begins := chain.followed, !linked
	urgent := advice.Urgent(id.UnitExpiry()) && (!linked || known && !chain.lost) // not if it may be behind a hole
	if pressed && (!known || branch) {
		if earlier, tried := c.take(tries); tried {
			chain, known, begins, root = tip{}, false, false, earlier.root+1
		}
	}
	chain.followed = false
	if known {
		gap = min(id.UnitExpiry()-after.UnitExpiry(), meanTurn)
	}
	if !known || !branch && mix(sieve.Salt, 0, id)%uint64(meanTurn) < uint64(gap) {
		chain.root, chain.broke = root, false
	}
	part, spared := float32(1), !pressed
	if pressed {
		part, spared = usualOf(sieve, accountsOf(bundle))
	} else {
		purse.credit, purse.usual, purse.urgent, purse.cancels = 0, 0, 0, nil
		c.served.forget()
	}
	calls := float32(header.CallCount())
	if part = chain.count(calls, part, gap); spared {
		c.put(key, tip{root: chain.root, rate: chain.rate, history: chain.history, age: chain.age})
		return 0, 1
	}
	lot, mesh = drawRoot(sieve.Salt, chain.root), chain.follow(sieve, calls, part, gap)
	purse.earn(calls, part, mesh)
	hurried := urgent && (c.passed(key) || purse.hurries(calls))
	cancel := hurried || lot >= mesh && begins && c.served.cover(&purse.cancels, bundle)
	if cancel {
		lot *= mesh // what follows it still goes by its root
	}
	if lot < mesh && mesh < 1.0/doorError {
		if chain.broke = chain.broke && !hurried || !purse.pay(calls, hurried); chain.broke {
			lot = 1
		}
	}
	switch served := !chain.lost; {
	case lot < mesh && cancel:
		c.served.spend(&purse.cancels, bundle)
	case lot < mesh:
		c.served.earn(&purse.cancels, bundle)
	case !known:
		c.put(tries, chain)
	case served: // the hole begins here
		c.put(tries, tip{root: root - 1})
	}
	chain.lost = lot >= mesh
	c.put(key, chain)
	return lot, mesh
}

// kept returns how much a mean over a span remembers after a gap.
func kept(gap protocol.Stamp, span time.Duration) float32 {
	return float32(span) / (float32(span) + float32(gap.Duration()))
}

// count adds a bundle to the rates, and returns its usual part. The desk sees nothing of a chain that has lost,
// and so soon takes all of it for usual. Its own history then says better, and the same at every door.
func (t *tip) count(calls, usualPart float32, gap protocol.Stamp) float32 {
	if t.rate = t.rate*kept(gap, chainSpan) + calls; t.lost {
		return min(usualPart, (lightRate+t.history/max(t.age, 1))/t.rate)
	}
	left := kept(gap, advice.Memory)
	t.history, t.age = t.history*left+calls*usualPart, (t.age+float32(gap.Duration().Seconds()))*left
	return usualPart
}

// follow returns the chain's chance as of a bundle.
func (t *tip) follow(sieve *deskapi.Sieve, calls, usualPart float32, gap protocol.Stamp) float32 {
	t.seen = min(t.seen, max(t.rate*float32(protocol.Heartbeat.Seconds()), steadyCalls)) + calls
	t.part += (usualPart - t.part) * calls / t.seen
	chance := meshFor(sieve, min((1+margin)*t.part, 1))
	if chance < 1 && t.chance > 0 {
		chance = min(max(chance+(t.chance-chance)*kept(gap, chainSpan), chance/chainBand), chance*chainBand)
	}
	t.chance = chance
	return chance
}

func rootOf(id *protocol.ID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }

func drawRoot(salt, root uint64) float32 {
	var id protocol.ID
	binary.LittleEndian.PutUint64(id[:], root)
	return draw(salt, &id)
}

func mix(secret, more uint64, id *protocol.ID) uint64 {
	return fold(binary.LittleEndian.Uint64(id[8:])^secret, (binary.LittleEndian.Uint64(id[16:])+more)^bits.RotateLeft64(secret, 32))
}

func (c *Chains) keyOf(stream deskapi.Stream, id *protocol.ID) uint64 {
	return mix(c.secret, uint64(stream), id) | 1
}

func (c *Chains) bucket(key uint64) []tip { return c.tips[int(key>>40)*ways&(len(c.tips)-1):][:ways] }

func (c *Chains) find(key uint64) *tip {
	bucket := c.bucket(key)
	for i := range bucket {
		if bucket[i].key == key {
			return &bucket[i]
		}
	}
	return nil
}

// passed reports whether an earlier copy of a bundle was let through.
func (c *Chains) passed(key uint64) bool {
	held := c.find(key)
	return held != nil && !held.lost
}

// extend returns a predecessor's tip. If that was served the tip stays, so that all which follow it share its lot.
func (c *Chains) extend(key uint64) (t tip, found bool) {
	if held := c.find(key); held != nil && !held.lost {
		t = *held
		held.followed, held.visit = true, c.visits
		return t, true
	}
	return c.take(key)
}

// take removes a tip.
func (c *Chains) take(key uint64) (t tip, found bool) {
	held := c.find(key)
	if held != nil {
		t, *held = *held, t
	}
	return t, held != nil
}

func (c *Chains) put(key uint64, t tip) {
	bucket := c.bucket(key)
	least := &bucket[0]
	for i := range bucket {
		if other := &bucket[i]; other.key == key {
			least = other
			break
		} else if c.staleness(other) > c.staleness(least) {
			least = other
		}
	}
	c.visits++
	t.key, t.visit = key, c.visits
	*least = t
}

// staleness ranks the places in a bucket. An empty one is taken first, and a chain's last bundle last.
func (c *Chains) staleness(t *tip) uint64 {
	switch {
	case t.key == 0:
		return 1 << 33
	case t.followed:
		return 1<<32 + uint64(c.visits-t.visit)
	}
	return uint64(c.visits - t.visit)
}
