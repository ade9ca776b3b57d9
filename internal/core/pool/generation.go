package pool

import (
	"slices"
	"sync/atomic"
	"time"
)

// Every lane lists every run. To hold a run for each of those entries would miss the cache in each lane, and to point
// at it would give the collector n pointers to follow. So a generation holds each run that is listed in its time once,
// and gives it a seat. A segment has only the seats' numbers, and rents whole generations.
// journal/generations.md and journal/flat-pool.md have the reasons.

const (
	// A generation takes runs for generationSpan, or until it has maxGenerationRuns.
	generationSpan    = 250 * time.Millisecond
	maxGenerationRuns = 1 << 17
	// Only the newest openGenerations can be rented, which is long enough for a run to go round the world.
	// A run of an older one gets another seat, so that a late entry keeps no other run alive.
	openGenerations = 4
	// While final blocks trail by more, up to mostOpenGenerations are open. Their runs are held until they are ordered anyway,
	// and the pool's goroutine would have to load the run of each entry that comes later.
	mostOpenGenerations = 16
	// Seconds of traffic end at once, and in format 1 to release them at once would stall votes. So
	// a tick releases leastReleased, and as much more as would clear the rest in releaseTime.
	leastReleased = 1024
	releaseTime   = 2 * generationSpan

	rowSeats = 256
	// Each pool's seats start at a multiple of poolSeats, which is above every Run.Number.
	poolSeats = 1 << 48
)

// Seat numbers the runs that a pool has had listed, in that order and with no gap. It is never
// zero, and never means two runs: not in another pool of this process, nor as a Run.Number.
type Seat uint64

// A row has the runs of consecutive seats of one generation. Each is written once, before any segment has its seat.
type row [rowSeats]*Run

// Rental keeps the runs of one segment findable, and gives them by their seats. The zero value keeps none.
type Rental struct {
	parts   []rentedPart // oldest first
	entries int
}

// A rentedPart has its generation's rows as they were, so that another goroutine can read them while more are added.
type rentedPart struct {
	first Seat
	rows  []*row
	of    *generation
}

// Run returns the run that has one of the rented seats. It is safe from any goroutine, also once the rental has ended.
func (r *Rental) Run(seat Seat) *Run {
	i := len(r.parts) - 1
	for seat < r.parts[i].first {
		i--
	}
	part := &r.parts[i]
	return part.rows[(seat-part.first)/rowSeats][(seat-part.first)%rowSeats]
}

type generation struct {
	first   Seat
	rows    []*row
	runs    []place
	entries int // of the rentals that include it
	closed  bool
}

func (g *generation) end() Seat { return g.first + Seat(len(g.runs)) }

type generations struct {
	open  []*generation // oldest first
	next  Seat
	began time.Duration
	span  time.Duration // that the open ones should cover
	ended [][]place     // that are yet to be released, oldest first

	_         [64]byte
	firstOpen atomic.Uint64 // a Seat, which links read
	_         [64]byte
}

var pools atomic.Uint64

func firstSeat() Seat { return Seat(1+pools.Add(1)%(1<<(64-stateBits)/poolSeats-2)) * poolSeats }

func (p *Pool) beginGeneration() {
	gs := &p.generations
	gs.began = p.now
	next := &generation{first: gs.next}
	if last := len(gs.open) - 1; last >= 0 {
		next.runs = make([]place, 0, len(gs.open[last].runs)*9/8)
	}
	for gs.open = append(gs.open, next); len(gs.open) > int(min(max(1+gs.span/generationSpan, openGenerations), mostOpenGenerations)); {
		oldest := gs.open[0]
		gs.open, oldest.closed = slices.Delete(gs.open, 0, 1), true
		p.endIfUnrented(oldest)
	}
	gs.firstOpen.Store(uint64(gs.open[0].first))
}

// Open reports whether a seat can still be rented.
func (p *Pool) Open(seat Seat) bool { return p.FirstOpen() <= seat && seat < p.generations.next }

// FirstOpen returns a seat below which none is open. It is safe from any goroutine.
func (p *Pool) FirstOpen() Seat { return Seat(p.generations.firstOpen.Load()) }

func (p *Pool) endIfUnrented(g *generation) {
	if g.entries == 0 && g.closed {
		p.generations.ended, g.runs, g.rows = append(p.generations.ended, g.runs), nil, nil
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

// Keep has an open generation hold a run that a lane lists, and returns its seat there.
func (p *Pool) Keep(r *Run) Seat {
	state := r.state.Load()
	if seat := Seat(state >> stateBits); p.Open(seat) {
		return seat
	}
	p.Hold(r)
	seat := p.seat(r)
	r.state.Store(uint64(seat)<<stateBits | state&(1<<stateBits-1))
	return seat
}

// seat gives the next seat to a run that has a hold for it.
func (p *Pool) seat(r *Run) Seat {
	gs := &p.generations
	seat, taking := gs.next, gs.open[len(gs.open)-1]
	at := len(taking.runs) % rowSeats
	if at == 0 {
		taking.rows = append(taking.rows, new(row))
	}
	taking.rows[len(taking.rows)-1][at], taking.runs, gs.next = r, append(taking.runs, r.place), seat+1
	return seat
}

// Rent keeps the runs of the open seats from first to last, for a segment with the given number of entries.
func (p *Pool) Rent(first, last Seat, entries int) Rental {
	if entries == 0 {
		return Rental{}
	}
	if !p.Open(first) {
		panic("pool: a generation is rented after it has closed")
	}
	gs, rental := &p.generations, Rental{entries: entries}
	for _, g := range gs.open {
		if max(first, g.first) < min(last+1, g.end()) {
			rental.parts, g.entries = append(rental.parts, rentedPart{g.first, g.rows, g}), g.entries+entries
		}
	}
	if len(gs.open[len(gs.open)-1].runs) >= maxGenerationRuns { // as when the log is read, and no time passes
		p.beginGeneration()
	}
	return rental
}

// End ends a rental.
func (p *Pool) End(rental Rental) {
	for _, part := range rental.parts {
		g := part.of
		if g.entries -= rental.entries; g.entries < 0 {
			panic("pool: a rental is ended twice")
		}
		p.endIfUnrented(g)
	}
}

// Wasteful reports whether a rental keeps a closed generation that has more runs than all its rentals have entries.
// It then costs less to Keep the segment's own runs under a new rental than to leave the rest in memory.
func (p *Pool) Wasteful(rental Rental) bool {
	return slices.ContainsFunc(rental.parts, func(part rentedPart) bool { return part.of.closed && part.of.entries < len(part.of.runs) })
}
