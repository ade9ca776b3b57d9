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

// Poll turns the levels that the operators wish for into one that all apply.
//
// Machines differ, and so do their wishes. Were each to apply its own, the most
// generous would decide what is ordered, and the rest would relay it late, which
// costs more than admitting it. Each part of the level is the median wish, so f liars
// cannot lower it even with the help of f slow operators, nor raise it past the honest.
// Up to f that are dead or behind count as wishing for least, since the slowest of the rest then sets the pace.
//
// A Poll is safe for concurrent use.
type Poll struct {
	self   int
	mu     sync.Mutex
	wishes []wish
	told   wish // the last that this operator sent
}

type wish struct {
	Level
	until time.Duration
}

// NewPoll returns one operator's poll of n = 4f+1.
func NewPoll(n, self int) *Poll { return &Poll{self: self, wishes: make([]wish, n)} }

// Agree records this operator's wish. It returns the level to apply, and the
// message that tells the others, or nil if they need none. clock is the network's.
func (p *Poll) Agree(now time.Duration, clock protocol.Stamp, level Level) (Level, []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := &p.wishes[p.self]
	*own = wish{level, now + wishLasts}
	own.Salt = p.salt(now, clock)
	agreed := Level{
		Usual:  p.median(now, func(l Level) float32 { return l.Usual }),
		Rest:   p.median(now, func(l Level) float32 { return l.Rest }),
		Advice: p.median(now, func(l Level) float32 { return l.Advice }),
		Cutback: protocol.Cutback{
			Usual: 1 - p.median(now, func(l Level) float32 { return 1 - l.Cutback.Usual }),
			Rest:  1 - p.median(now, func(l Level) float32 { return 1 - l.Cutback.Rest }),
		},
		Salt: own.Salt,
	}
	if own.Level == p.told.Level && now < p.told.until-wishLasts/2 {
		return agreed, nil
	}
	p.told = *own
	message := []byte{0}
	if own.Behind {
		message[0] = 1
	}
	for _, part := range []float32{own.Usual, own.Rest, own.Advice} {
		message = binary.BigEndian.AppendUint32(message, math.Float32bits(part))
	}
	return agreed, binary.BigEndian.AppendUint64(own.Cutback.Append(message), own.Salt)
}

func (p *Poll) median(now time.Duration, part func(Level) float32) float32 {
	parts := make([]float32, len(p.wishes))
	absent := 0
	for i, w := range p.wishes {
		if parts[i] = part(open); now < w.until && (!w.Behind || w.Sheds()) {
			parts[i] = part(w.Level)
		} else {
			absent++
		}
	}
	slices.Sort(parts)
	return parts[len(parts)/2-2*min(absent, len(parts)/4)]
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
	level, err := ParseLevel(message)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wishes[from] = wish{level, now + wishLasts}
	return nil
}

// ParseLevel reads a message of Agree's.
func ParseLevel(message []byte) (Level, error) {
	r := protocol.NewReader(message)
	part := func() float32 { return math.Float32frombits(r.Uint32()) }
	l := Level{Behind: r.Flag(), Usual: part(), Rest: part(), Advice: part(), Cutback: r.Cutback(), Salt: r.Uint64()}
	if err := r.Finish(); err != nil {
		return open, fmt.Errorf("a level: %w", err)
	}
	if !(min(l.Usual, l.Rest) >= 0 && max(l.Usual, l.Rest) <= 1 && l.Advice >= lightRate && l.Advice <= AccountLimit) { // also if one is not a number
		return open, errors.New("a level is out of range")
	}
	return l, nil
}
