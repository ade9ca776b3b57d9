package admit

import (
	"math"
	"time"
)

const (
	// Cutting begins once under deepShare of the usual rates has fitted for deepTime. Windows have shut by then, and their chains are only paced.
	deepShare = 0.6
	deepTime  = 1300 * time.Millisecond
	// firstKept is the share of chains that is kept then, and leastKept the least. Pacing sees to what is still too much.
	firstKept = 0.45
	leastKept = 0.3
	// The share falls by the share admitted, keptFall times a second. It rises by keptRise a second, slowly since chains
	// that were cut come back only after seconds, and all together.
	keptFall = 2
	keptRise = 0.12
	// Cutting ends once all that is read has been under lightShare of the capacity for MaxLag. That outlasts the silence of a dead chain.
	lightShare = 0.75
)

// cutter decides the level's Cut. The zero value cuts nothing.
type cutter struct {
	cut         float64
	capacity    float64 // the most that the governor has known of in this overload
	deep, light time.Duration
}

// pressure is what a cutter goes by.
type pressure struct {
	// usual is the wish's Usual, and admitting the share admitted of what is not cut.
	usual, admitting float64
	// read is the rate of calls at the doors, cut or not.
	read, capacity float64
	door           time.Duration
	chains         bool // see gauge.chains
}

func (c *cutter) step(elapsed time.Duration, p pressure) float32 {
	count(&c.deep, elapsed, p.chains && p.usual < deepShare)
	if c.cut == 0 && c.deep == 0 {
		c.capacity = 0
	}
	c.capacity = max(c.capacity, p.capacity)
	count(&c.light, elapsed, p.read < lightShare*c.capacity && p.door < doorWait)
	kept := 1 - c.cut
	switch {
	case c.cut == 0 && c.deep >= deepTime && c.light == 0:
		kept = firstKept
	case c.cut == 0, c.light >= MaxLag:
		kept = 1
	case p.admitting < 1:
		kept *= math.Pow(p.admitting, keptFall*elapsed.Seconds())
	case p.door < doorWait/2:
		kept += keptRise * elapsed.Seconds()
	}
	c.cut = 1 - min(max(kept, leastKept), 1)
	return float32(c.cut)
}
