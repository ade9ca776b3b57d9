package pool

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
)

// rented is a segment, as far as the pool knows.
type rented struct {
	runs   []*Run
	seats  []Seat
	rental Rental
}

func rentalOf(p *Pool, runs ...*Run) rented {
	var seats []Seat
	for _, run := range runs {
		seats = append(seats, p.Keep(run))
	}
	return rented{runs, seats, p.Rent(slices.Min(seats), slices.Max(seats), len(runs))}
}

func passTime(p *Pool, length time.Duration) {
	for end := p.now + length; p.now < end; {
		p.Tick(p.now + generationSpan/5)
	}
}

func TestARentedRunIsFoundInWhateverOrderRentalsEnd(t *testing.T) {
	random, p := rand.New(rand.NewPCG(3, 4)), New()
	p.MaxLingerBytes = 1
	var all []*Run
	var live []rented
	for step := range uint64(4000) {
		all = append(all, p.Adopt(Draft(item(step, step))))
		// Most entries are timely, and some are far later than a generation stays open.
		late := len(all) - 1 - random.IntN(min(len(all), []int{5, 200}[random.IntN(2)]))
		all[late] = p.Revive(all[late])
		live = append(live, rentalOf(p, all[step], all[late]))
		for len(live) > 1+random.IntN(300) {
			at := random.IntN(len(live))
			p.End(live[at].rental)
			live = slices.Delete(live, at, at+1)
		}
		passTime(p, 1)
		for _, l := range live {
			if p.Find(l.runs[0].Name()) != l.runs[0] || p.Find(l.runs[1].Name()) != l.runs[1] {
				t.Fatalf("step %d: a rented run is lost", step)
			}
			if l.rental.Run(l.seats[0]) != l.runs[0] || l.rental.Run(l.seats[1]) != l.runs[1] {
				t.Fatalf("step %d: a seat has another run", step)
			}
		}
	}
	for _, l := range live {
		p.End(l.rental)
	}
	if passTime(p, 2*openGenerations*generationSpan); p.Len() != 0 || len(p.generations.open) != openGenerations {
		t.Errorf("%d transactions and %d generations outlive their rentals", p.Len(), len(p.generations.open))
	}
}

// Or a liar that listed one old run in each segment would keep all runs for ever.
func TestALateEntryKeepsNoOtherRunOfItsTime(t *testing.T) {
	p := New()
	old, other := p.Adopt(Draft(item(1, 1))), p.Adopt(Draft(item(2, 2)))
	timely := rentalOf(p, old, other)
	passTime(p, openGenerations*generationSpan)
	rentalOf(p, old)
	p.End(timely.rental)
	if passTime(p, 2*linger); p.Find(old.Name()) != old || p.Find(other.Name()) != nil {
		t.Error("the pool must have the run that is listed again, and no other")
	}
}

func TestATickReleasesOnlyAPartOfWhatHasEnded(t *testing.T) {
	const count = 20 * leastReleased
	p := New()
	runs := make([]*Run, count)
	for i := range runs {
		runs[i] = p.Adopt(Draft(item(uint64(i), uint64(i))))
	}
	l := rentalOf(p, runs...)
	passTime(p, 2*linger)
	p.End(l.rental)
	if p.Tick(p.now + 10*time.Millisecond); p.Len() < count*9/10 {
		t.Errorf("one tick left %d of %d", p.Len(), count)
	}
	if passTime(p, 2*releaseTime); p.Len() != 0 {
		t.Errorf("%d are never released", p.Len())
	}
}

// A liar can name the oldest and the newest open run in each of thousands of short segments.
func TestARentalTakesLittleMemoryHoweverManySeatsItSpans(t *testing.T) {
	p := New()
	var first, last Seat
	for i := range uint64(100 * rowSeats) {
		last = p.Keep(p.Adopt(Draft(item(i, i))))
		first = cmp.Or(first, last)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 1000 {
		p.Rent(first, last, 2)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 1000*256 {
		t.Errorf("a rental takes %d bytes", (after.TotalAlloc-before.TotalAlloc)/1000)
	}
}

func TestASeatStaysOpenWhileFinalBlocksTrailButNotForEver(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{0: time.Second, 2 * time.Second: 2500 * time.Millisecond, time.Hour: 4 * time.Second} {
		p := New()
		for seat := p.Keep(p.Adopt(Draft(item(1, 1)))); p.Open(seat); p.Tick(p.now + 10*time.Millisecond) {
			p.Trails(lag)
		}
		if p.now != want {
			t.Errorf("with a lag of %v it closes after %v, want %v", lag, p.now, want)
		}
		p.Trails(0)
		if p.Tick(p.now + generationSpan); len(p.generations.open) != openGenerations {
			t.Errorf("%d generations are open once the lag of %v has ended", len(p.generations.open), lag)
		}
	}
}
