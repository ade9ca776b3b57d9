package pool

import (
	"slices"
	"sync/atomic"
	"time"
)

// Every lane lists every run. To hold and release a run for each of those entries would miss the cache twice in each
// lane. So a generation holds each run that is listed in its time once, and a segment rents whole generations.
// journal/generations.md has the reasons.

const (
	// A generation takes runs for generationSpan, or until it has maxGenerationRuns.
	generationSpan    = 250 * time.Millisecond
	maxGenerationRuns = 1 << 17
	// Only the newest openGenerations can be rented, which is long enough for a run to go round the world.
	// A run of an older one is held again, so that a late entry keeps no other run alive.
	openGenerations = 4
	// Seconds of traffic end at once, and to release them at once would stall votes. So a tick releases
	// leastReleased, and as much more as would clear the rest in releaseTime.
	leastReleased = 1024
	releaseTime   = 2 * generationSpan
)

// Generation numbers the spans of time in which runs are listed, from 1.
type Generation uint32

// Rental keeps the runs of one segment findable. The zero value keeps none.
type Rental struct {
	first, last Generation
	entries     int
}

type generation struct {
	runs    []place
	entries int // of the rentals that include it
}

type generations struct {
	all    map[Generation]*generation
	newest Generation
	open   atomic.Uint32 // the oldest Generation that is
	taking *generation   // the newest
	began  time.Duration
	ended  [][]place // that are yet to be released, oldest first
}

func (p *Pool) beginGeneration() {
	gs := &p.generations
	next := new(generation)
	if gs.all == nil {
		gs.all = map[Generation]*generation{}
	} else {
		next.runs = make([]place, 0, len(gs.taking.runs)*9/8)
	}
	gs.newest++
	gs.all[gs.newest], gs.taking, gs.began = next, next, p.now
	if gs.newest > openGenerations {
		gs.open.Store(uint32(gs.newest - openGenerations + 1))
		p.endIfUnrented(gs.newest - openGenerations)
	}
}

// Open reports whether a generation can still be rented.
func (p *Pool) Open(g Generation) bool { return g != 0 && p.generations.newest-g < openGenerations }

// OldestOpen returns a generation below which none is open. It is safe from any goroutine.
func (p *Pool) OldestOpen() Generation { return Generation(p.generations.open.Load()) }

func (p *Pool) endIfUnrented(number Generation) {
	gs := &p.generations
	if g := gs.all[number]; g.entries == 0 && !p.Open(number) {
		gs.ended = append(gs.ended, g.runs)
		delete(gs.all, number)
	}
}

func (p *Pool) tickGenerations(elapsed time.Duration) {
	gs := &p.generations
	// A busy node misses ticks, and must not then fall behind with this.
	waiting := 0
	for _, runs := range gs.ended {
		waiting += len(runs)
	}
	due := leastReleased + int(time.Duration(waiting)*min(max(elapsed, 0), releaseTime/8)/releaseTime)
	for len(gs.ended) > 0 && due > 0 {
		runs := gs.ended[0]
		count := min(len(runs), due)
		p.release(runs[:count]...)
		if gs.ended[0], due = runs[count:], due-count; count == len(runs) {
			gs.ended = slices.Delete(gs.ended, 0, 1)
		}
	}
	if p.now-gs.began >= generationSpan {
		p.beginGeneration()
	}
}

// Keep has an open generation hold a run that a lane lists, and returns that generation.
func (p *Pool) Keep(r *Run) Generation {
	gs, state := &p.generations, r.state.Load()
	if g := Generation(state >> stateBits); p.Open(g) {
		return g
	}
	p.Hold(r)
	gs.taking.runs = append(gs.taking.runs, r.place)
	store32(&r.state, uint32(gs.newest)<<stateBits|state&(1<<stateBits-1))
	return gs.newest
}

// Rent keeps the runs of the open generation first, and of all later
// generations, for a segment with the given number of entries.
func (p *Pool) Rent(first Generation, entries int) Rental {
	if entries == 0 {
		return Rental{}
	}
	if !p.Open(first) {
		panic("pool: a generation is rented after it has closed")
	}
	gs := &p.generations
	rental := Rental{first, gs.newest, entries}
	for g := first; g <= rental.last; g++ {
		gs.all[g].entries += entries
	}
	if len(gs.taking.runs) >= maxGenerationRuns { // as when the log is read, and no time passes
		p.beginGeneration()
	}
	return rental
}

// End ends a rental.
func (p *Pool) End(rental Rental) {
	for number := rental.first; rental.entries > 0 && number <= rental.last; number++ {
		g := p.generations.all[number]
		if g == nil || g.entries < rental.entries {
			panic("pool: a rental is ended twice")
		}
		g.entries -= rental.entries
		p.endIfUnrented(number)
	}
}

// Wasteful reports whether a rental keeps a closed generation that has more runs than all its rentals have entries.
// It then costs less to Keep the segment's own runs under a new rental than to leave the rest in memory.
func (p *Pool) Wasteful(rental Rental) bool {
	for number := rental.first; rental.entries > 0 && number <= rental.last && !p.Open(number); number++ {
		if g := p.generations.all[number]; g.entries < len(g.runs) {
			return true
		}
	}
	return false
}
