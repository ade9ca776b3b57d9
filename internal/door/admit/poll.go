package admit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/protocol"
)

// wishLasts is how long a wish counts.
const wishLasts = time.Second

// Wish is what one operator would have all apply.
type Wish struct {
	// Budget is the rate to admit. It may be infinite.
	Budget float64
	// Salt keys the lots. Clients do not know it, so they cannot search for good ones.
	Salt uint64
}

// Poll turns the operators' wishes into one that all apply.
//
// Machines differ, and so do their wishes. Were each to apply its own, the most generous would decide what is ordered,
// and the rest would relay it late, which costs more than admitting it. The budget is the median wish, so f liars cannot
// lower it even with the help of f slow operators, nor raise it past the honest. A slow operator that the quorum needs
// delays every lane, and so lowers every wish. Silent ones do not count, so that those who hear the same apply the same.
// If fewer than 2f+1 are heard, this one's wish makes up that number.
//
// A Poll is safe for concurrent use.
type Poll struct {
	self   int
	mu     sync.Mutex
	wishes []heard
	told   heard // the last that this operator sent
}

type heard struct {
	Wish
	until time.Duration
}

// NewPoll returns one operator's poll of n = 4f+1.
func NewPoll(n, self int) *Poll { return &Poll{self: self, wishes: make([]heard, n)} }

// Agree records this operator's wish. It returns the one to apply, and the
// message that tells the others, or nil if they need none. clock is the network's.
func (p *Poll) Agree(now time.Duration, clock protocol.Stamp, wish Wish) (Wish, []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := &p.wishes[p.self]
	*own = heard{wish, now + wishLasts}
	own.Salt = p.salt(now, clock)
	budgets := make([]float64, 0, len(p.wishes))
	for _, w := range p.wishes {
		if now < w.until {
			budgets = append(budgets, w.Budget)
		}
	}
	for len(budgets) <= len(p.wishes)/2 {
		budgets = append(budgets, own.Budget)
	}
	slices.Sort(budgets)
	agreed := Wish{budgets[len(budgets)/2], own.Salt}
	if own.Wish == p.told.Wish && now < p.told.until-wishLasts/2 {
		return agreed, nil
	}
	p.told = *own
	return agreed, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, math.Float64bits(own.Budget)), own.Salt)
}

// Quorum says whom the network must wait for. Its zero value stands for one with operators to spare.
// Liars can use up the spares, as they could by falling silent. That begins no limit unless the feed trails too.
type Quorum struct {
	// NoSpare says that f are silent or wish for the least, so that the slowest of the rest must finish all that is admitted.
	NoSpare bool
	// Split says that more than f have just fallen silent. That explains a stall, and they may all come back.
	Split bool
}

// Quorum returns what the wishes show.
func (p *Poll) Quorum(now time.Duration) Quorum {
	p.mu.Lock()
	defer p.mu.Unlock()
	var silent, gone, least int
	for _, w := range p.wishes {
		switch {
		case now >= w.until+MaxLag:
			silent++
		case now >= w.until:
			silent, gone = silent+1, gone+1
		case w.Budget <= minRate:
			least++
		}
	}
	if 2*least >= len(p.wishes)-silent { // the trouble is everybody's
		least = 0
	}
	f := len(p.wishes) / 4
	return Quorum{silent+least >= f, gone > f}
}

// salt returns the commonest salt if n-f operators have it. Otherwise it
// returns the salt of the king, a role that rotates among the operators. As in
// the phase-king protocol, honest operators agree after the first honest king,
// and liars cannot split them again.
func (p *Poll) salt(now time.Duration, clock protocol.Stamp) uint64 {
	n, holders := len(p.wishes), map[uint64]int{}
	commonest := p.wishes[p.self].Salt
	for _, w := range p.wishes {
		if now < w.until {
			if holders[w.Salt]++; holders[w.Salt] > holders[commonest] {
				commonest = w.Salt
			}
		}
	}
	king := int(uint64(clock.Duration()/wishLasts) % uint64(n))
	if holders[commonest] >= n-n/4 || king == p.self || now >= p.wishes[king].until {
		return commonest
	}
	return p.wishes[king].Salt
}

// Hear records a peer's message.
func (p *Poll) Hear(now time.Duration, from int, message []byte) error {
	wish, err := ParseWish(message)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wishes[from] = heard{wish, now + wishLasts}
	return nil
}

// ParseWish reads a message of Agree's.
func ParseWish(message []byte) (Wish, error) {
	r := protocol.NewReader(message)
	wish := Wish{math.Float64frombits(r.Uint64()), r.Uint64()}
	if err := r.Finish(); err != nil {
		return Wish{}, fmt.Errorf("a wish: %w", err)
	}
	if !(wish.Budget >= minRate) { // also if it is not a number
		return Wish{}, errors.New("a wish for a budget under the least")
	}
	return wish, nil
}
