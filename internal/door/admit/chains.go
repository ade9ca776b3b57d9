package admit

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// All that follows a hole in a chain of bundles is stuck until the hole has expired. So a chain stands or falls
// as a frame does: it has one chance, and one lot. Every door must find the same, whenever it began to read the chain.
// journal/lots-for-chains.md has the reasons.

var (
	// A chain draws a new lot after meanTurn, on average, so that chains take turns.
	meanTurn = protocol.Stamp(Knob("TURN", 16)) * protocol.Second
	// A chain's rates are averaged over about rateSpan of its expiries.
	rateSpan   = protocol.Second
	chanceSpan = protocol.Stamp(Knob("SPAN", 1000)) * protocol.Millisecond
	band       = float32(Knob("BAND", 1.5))
	// Under busyRate a chain never fills a window, so waiting would not slow it.
	busyRate = float32(Knob("BUSY", 32))
	bypass   = Knob("BYPASS", 0) > 0
	hyst     = float32(Knob("HYST", 0))
)

// Chains is what a door remembers of the chains that it reads, in 40 bytes each. It is safe for concurrent use.
type Chains struct {
	secret uint64
	mu     sync.Mutex
	tips   []tip
	visits uint32
}

// tip is the last bundle of a chain on one stream.
type tip struct {
	key  uint64
	root uint64 // of the ID that it draws its lot by
	// rate is its calls a second, and usual how many of those are within their accounts' usual rates.
	rate, usual float32
	chance      float32
	visit       uint32
	way         Way
}

// Way is how a bundle gets in.
type Way uint8

// The ways.
const (
	// Paced is by its connection's Allowance, or if it names no predecessor by the desk's own draw.
	Paced Way = iota
	// Chosen is at once, since its chain has won its lot.
	Chosen
	// Lost is not at all.
	Lost
)

// NewChains remembers up to so many, which is a power of two. The one that was seen longest ago gives way.
func NewChains(tips int, secret uint64) *Chains {
	return &Chains{secret: secret, tips: make([]tip, max(tips, ways))}
}

// Sift is the package's Sift for a bundle, which it notes as the last of its chain. It reads only the header and the
// accounts. full says that the stream's queue is. What one stream sends changes no other's answer.
func (c *Chains) Sift(sieve *deskapi.Sieve, stream deskapi.Stream, bundle protocol.Bundle, id *protocol.ID, full, pressed bool) (lot, mesh float32, way Way) {
	header := bundle.Header()
	after, linked := header.After()
	c.mu.Lock()
	defer c.mu.Unlock()
	chain, gap := tip{root: rootOf(id)}, protocol.Stamp(0)
	if linked {
		gap = id.UnitExpiry() - after.UnitExpiry()
		if last, key := c.place(stream, &after); last.key == key {
			chain, last.visit = *last, c.visits-uint32(len(c.tips))
		}
		if mix(sieve.Salt, 0, id)%uint64(meanTurn) < uint64(gap) {
			chain.root = rootOf(id)
		}
	}
	part, spared := float32(1), !pressed
	if !spared {
		part, spared = usualOf(sieve, accountsOf(bundle))
	}
	chain.count(float32(header.CallCount()), part, gap)
	mesh = 1
	if !spared {
		mesh = meshFor(sieve, min(chain.usual/chain.rate, 1))
		lot = drawRoot(sieve.Salt, chain.root)
	}
	if mesh < 1 && chain.chance > 0 {
		mesh = min(max(mesh+(chain.chance-mesh)*fade(gap, chanceSpan), mesh/band), mesh*band)
	}
	chain.chance = mesh
	if chain.way == Chosen && mesh < 1 {
		lot /= 1 + hyst
	}
	mayWait := linked && chain.way != Lost && !full && chain.rate > busyRate
	switch {
	case mesh == 1 && (!full || spared), mayWait && (chain.way == Paced && !bypass || lot >= mesh):
		chain.way, mesh = Paced, 1
	case lot < mesh:
		chain.way = Chosen
	default:
		chain.way = Lost
	}
	own, key := c.place(stream, id)
	c.visits++
	chain.key, chain.visit = key, c.visits
	*own = chain
	if !linked && chain.way == Chosen {
		return lot, mesh, Paced
	}
	return lot, mesh, chain.way
}

// count adds a bundle to the rates. The desk sees nothing of a chain that has lost, and so soon takes all of it for usual.
func (t *tip) count(calls, usualPart float32, gap protocol.Stamp) {
	kept := fade(gap, rateSpan)
	if t.rate = t.rate*kept + calls; t.way != Lost {
		t.usual = t.usual*kept + calls*usualPart
	}
}

func fade(gap, span protocol.Stamp) float32 { return float32(math.Exp(-float64(gap) / float64(span))) }

func rootOf(id *protocol.ID) uint64 { return binary.LittleEndian.Uint64(id[24:]) }

func mix(secret, more uint64, id *protocol.ID) uint64 {
	return fold(binary.LittleEndian.Uint64(id[8:])^secret, (binary.LittleEndian.Uint64(id[16:])+more)^bits.RotateLeft64(secret, 32))
}

// place returns a bundle's tip, or else the one that would give way to it.
func (c *Chains) place(stream deskapi.Stream, id *protocol.ID) (oldest *tip, key uint64) {
	key = mix(c.secret, uint64(stream), id) | 1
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
