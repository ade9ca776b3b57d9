package admit

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"time"
)

// wishLasts is how long a peer's wish counts. One that has none says nothing.
const wishLasts = time.Second

// Poll turns the levels that the operators wish for into one that all apply.
//
// Machines differ, and so do their wishes. Were each to apply its own, the most
// generous would decide what is ordered, and the rest would relay it late, which
// costs more than admitting it. The level is the (f+1)-th lowest wish: n-f
// operators can carry it, and f liars cannot bring it below every honest wish.
//
// A Poll is safe for concurrent use.
type Poll struct {
	mutex  sync.Mutex
	wishes []wish
}

type wish struct {
	level float32
	until time.Duration
}

// NewPoll returns a poll of n = 4f+1 operators, none of whom wishes to shed.
func NewPoll(n int) *Poll { return &Poll{wishes: make([]wish, n)} }

// Wish records this operator's own wish, and returns the message that tells the
// others, or nil if they need none.
func (p *Poll) Wish(now time.Duration, self int, level float32) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if level >= AccountLimit && now >= p.wishes[self].until {
		return nil
	}
	// The end of shedding is announced for as long as the last wish would count.
	if p.wishes[self].level = level; level < AccountLimit {
		p.wishes[self].until = now + wishLasts
	}
	return binary.BigEndian.AppendUint32(nil, math.Float32bits(level))
}

// Hear records a peer's message.
func (p *Poll) Hear(now time.Duration, from int, message []byte) error {
	if len(message) != 4 {
		return errors.New("a level must have four bytes")
	}
	level := math.Float32frombits(binary.BigEndian.Uint32(message))
	if !(level >= 0) { // also if it is not a number
		return errors.New("a level must not be negative")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wishes[from] = wish{level, now + wishLasts}
	return nil
}

// Level returns the level to apply.
func (p *Poll) Level(now time.Duration) float32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	levels := make([]float32, len(p.wishes))
	for i, w := range p.wishes {
		if levels[i] = AccountLimit; now < w.until {
			levels[i] = min(w.level, AccountLimit)
		}
	}
	slices.Sort(levels)
	return levels[len(levels)/4]
}
