package replica

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/join"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// deaf is an operator of 21 that hears from no client, as after a restart, so all comes from its peers.
// Peer i's segments are i ticks late, and its answers take its round trip.
type deaf struct {
	*bench
	frames int // in a tick
	// makers, unless nil, sends bundles in place of format 1.
	makers *makers
	// door, unless nil, gives what the operator does get from clients after all, at the end of a tick.
	door          func() []Frame
	ticks         [][]*pool.Run
	held          map[pool.Key]*pool.Run
	mail          map[int][]letter // by the tick in which it arrives
	voter, stages time.Duration
	answers       int // runs
	served        [protocol.MaxOperators]budget.Meter
}

type letter struct {
	from    int
	message []byte
}

const deafTick = 10 * time.Millisecond

func newDeaf(t testing.TB, frames int) *deaf {
	d := &deaf{bench: benchOf(t, 21).ready(), frames: frames, held: map[pool.Key]*pool.Run{}, mail: map[int][]letter{}}
	d.listing.own.writer = lane.NewWriter(d.Genesis, 0, keyOf(0))
	d.listing.own.lonely = math.MaxInt32 // so it relays on f+1 lanes' word, and the frames need no signing
	return d
}

// step plays one tick. What is sent before the tick until arrives all at once, then.
func (d *deaf) step(until int) {
	now, runs := len(d.ticks), []*pool.Run(nil)
	for frame := range slices.Chunk(d.forgeries(now, 3*d.frames), 3) {
		if d.makers != nil {
			frame = []pool.Item{d.makers.bundle(d.bench, len(frame))}
		}
		run := pool.Draft(frame...)
		runs, d.held[run.Key()] = append(runs, run), run
	}
	d.ticks = append(d.ticks, runs)
	for author := 1; author < d.Genesis.N(); author++ {
		if from := now - author - 1; from >= 0 && from%2 == 0 {
			at := max(now, until)
			d.mail[at] = append(d.mail[at], letter{author, d.sealed(author, pool.Short, slices.Concat(d.ticks[from:from+2]...)...)})
		}
	}
	var events []Event
	for _, l := range d.mail[now] {
		event, err := d.Decode(l.from, l.message)
		if must(d.t, err); event != nil {
			events = append(events, event)
		}
	}
	delete(d.mail, now)
	d.listing.own.room = math.MaxInt32
	d.passAfter(deafTick, append(events, func() { d.pool.Tick(d.now.Since); d.fetchAndRelay() }))
	if d.answer(now); d.door != nil {
		arrivals := d.Draft(d.door())
		began := time.Now()
		d.listing.arrive(arrivals)
		d.voter += time.Since(began)
	}
}

func (d *deaf) passAfter(pause time.Duration, events []Event) {
	for now := d.now; len(events) > 0; {
		now.Since, pause = now.Since+pause, 0
		began := time.Now()
		d.Pass(now, nil, events)
		d.voter, events = d.voter+time.Since(began), nil
		began = time.Now()
		for _, do := range d.sent.work {
			events = append(events, do())
		}
		d.stages, d.sent.work = d.stages+time.Since(began), nil
	}
}

func (d *deaf) answer(now int) {
	for i, message := range d.sent.all {
		if to := d.sent.to[i]; message[0] == tagWant {
			supply, at := []byte{TagSupply}, now+int(d.RoundTrip(to)/deafTick)
			for _, name := range d.exchange.readWanted(protocol.NewReader(message[2:])) {
				if run := d.held[name.Key]; d.served[to].Take(serveRate, d.now.Since, lookupCost+run.BodyBytes()) {
					supply, d.answers = run.Append(supply, pool.Bodies), d.answers+1
				}
			}
			d.mail[at] = append(d.mail[at], letter{to, supply})
		}
	}
	d.sent.all, d.sent.to = nil, nil
}

// With five operators dead, the network waits for this one.
func TestAnOperatorThatHearsNoClientCatchesUpAndAsksForEachFrameOnce(t *testing.T) {
	const behind, within = 150, 80 // ticks
	d := newDeaf(t, 570)
	for range behind + within {
		d.step(behind)
	}
	frames, late := (behind+within)*d.frames, 15*d.frames
	if relayed := int(d.counts.Relayed) / 3; relayed < frames-late || int(d.counts.Wanted) > frames {
		t.Errorf("of %d frames it asked for %d and relayed %d", frames, d.counts.Wanted, relayed)
	}
}

// BenchmarkDeaf times the voting goroutine at 57,000 frames a second. One iteration is a tick: give it -benchtime 300x.
func BenchmarkDeaf(b *testing.B) {
	for _, behind := range []time.Duration{0, 2 * time.Second} {
		b.Run(fmt.Sprint("behind=", behind), func(b *testing.B) { newDeaf(b, 570).measure(b, behind) })
	}
}

// BenchmarkLate is BenchmarkDeaf for 127,000 bundles a second, which doors hand over in time, late, as refused or not at all.
func BenchmarkLate(b *testing.B) {
	const never = time.Hour
	for _, c := range []struct {
		name         string
		late, behind time.Duration
		trailing     bool
	}{
		{name: "timely"}, {name: "late", late: 100 * time.Millisecond}, {name: "deaf", late: never},
		{name: "deaf-backlog", late: never, behind: time.Second},
		{name: "trailing", trailing: true}, {name: "trailing-deaf", late: never, behind: time.Second, trailing: true},
	} {
		b.Run(c.name, func(b *testing.B) {
			d := newBurst(b, c.late, c.trailing)
			if c.trailing {
				d.joinUpTo(join.Restoring)
			}
			d.forecast.behind.Store(c.trailing)
			d.measure(b, c.behind)
		})
	}
}

// newBurst plays 127,000 bundles a second.
func newBurst(t testing.TB, late time.Duration, refused bool) *deaf {
	d, source := newDeaf(t, 1270), &pool.Source{Credit: maxCredit}
	d.makers, d.listing.enabled, d.finalRules.Bundles, d.listing.own.lonely = &makers{key: keyOf(0)}, true, true, 0
	d.door = func() (frames []Frame) {
		if tick := len(d.ticks) - 1 - int(late/deafTick); tick >= 0 {
			for _, run := range d.ticks[tick] {
				item := pool.VerifiedBundle(run.Txs[0].Body.Bundle())
				frames = append(frames, Frame{Source: source, Items: []pool.Item{item}, Refused: []bool{refused}})
			}
		}
		return frames
	}
	return d
}

// BenchmarkStart times a start on the log of five seconds of a burst.
func BenchmarkStart(b *testing.B) {
	d := newBurst(b, 0, false)
	for range 5 * time.Second / deafTick {
		d.step(0)
		_, err := d.Log.Sync()
		must(b, err)
	}
	for config := d.Config; b.Loop(); {
		config.Env, config.Workers = new(outbox), 1
		r, err := Open(config)
		must(b, err)
		r.Start()
	}
}

func (d *deaf) measure(b *testing.B, behind time.Duration) {
	for range b.N {
		d.step(int(behind / deafTick))
		_, err := d.Log.Sync()
		must(b, err)
	}
	stored := 0
	for s := range d.lanes.All() {
		stored += s.Entries.Len()
	}
	for unit, total := range map[string]int{"voter-us": int(d.voter.Microseconds()), "stages-us": int(d.stages.Microseconds()),
		"answers": d.answers, "stored": stored} {
		b.ReportMetric(float64(total)/float64(b.N*d.frames), unit+"/frame")
	}
}

// BenchmarkServing times what a deaf peer costs the voting goroutine of the operator that supplies it.
func BenchmarkServing(b *testing.B) {
	const frames, ticks = 570, 500
	r, wants := benchOf(b, 21), make([][]pool.Name, ticks)
	for tick := range wants {
		for frame := range slices.Chunk(r.forgeries(tick, 3*frames), 3) {
			run := r.pool.Adopt(pool.Draft(frame...))
			run.Source, wants[tick] = new(pool.Source), append(wants[tick], pool.Name{Key: run.Key()})
		}
	}
	for tick := 0; b.Loop(); tick++ {
		r.now.Since, r.sent.work = r.now.Since+deafTick, nil
		if r.exchange.serveRuns(1, wants[tick%ticks], needBodies); len(r.sent.work) == 0 {
			b.Fatal("no answer")
		}
		for range r.sent.work {
			r.exchange.confirmed(1)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*frames), "voter-us/frame")
}
