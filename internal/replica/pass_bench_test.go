package replica

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/archive"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// BenchmarkPass times the real Pass among 21 lanes, from a frame's arrival until its block is archived and the pool has let
// it go. Only agreement is played by hand. All else runs on another thread, so the voter meets what another core has
// written. One iteration is a second, after seven that fill the pool: give it -benchtime 4x and two cores.
func BenchmarkPass(b *testing.B) {
	tune.DoorHeap(16 << 30) // for its huge pages, which an operator has too
	for _, c := range []struct{ units, dead int }{{126_000, 0}, {206_000, 0}, {261_000, 0}, {261_000, 5}, {446_000, 0}} {
		b.Run(fmt.Sprintf("units=%d/dead=%d", c.units, c.dead), func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			p := newPassBench(b, c.units, c.dead)
			defer close(p.other)
			p.play(7 * time.Second)
			p.spent, p.collected, p.longest = map[string]time.Duration{}, collectorTime(), 0
			listed := p.counts.Listed
			for b.Loop() {
				p.play(time.Second)
			}
			units := float64(p.counts.Listed - listed)
			if lag := p.now.Clock - p.execution.result().Time; units < 0.99*float64(b.N*c.units) || lag > protocol.Second || p.counts.Relayed > 0 {
				b.Errorf("%.0f units are listed and %d relayed, and the feed trails by %v", units, p.counts.Relayed, lag.Duration())
			}
			p.spent["collector"] = collectorTime() - p.collected
			b.ReportMetric(p.longest.Seconds()*1e3, "longest-pass-ms")
			for name, total := range p.spent {
				b.ReportMetric(float64(total.Nanoseconds())/1e3/units, name+"-us/unit")
			}
		})
	}
}

func collectorTime() time.Duration {
	sample := []metrics.Sample{{Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}}
	metrics.Read(sample)
	return time.Duration((sample[0].Value.Float64() + sample[1].Value.Float64()) * float64(time.Second))
}

const (
	passStep  = 2 * time.Millisecond
	passSites = 8
	// A frame takes up to siteSteps times passSites to reach an operator, and a segment as long again.
	siteSteps = 5
	// A block is final so many blocks after it is certified.
	passDepth = 8
)

type passBench struct {
	*chainBench
	units, live int
	random      *rand.Rand
	makers      makers
	sources     [240]pool.Source
	client      refusals
	steps       [][passSites][]*pool.Run // what each site has sent lately, newest first
	mail        map[time.Duration][]*lane.Segment
	blocks      []*consensus.Block // certified, and not final
	events      []Event

	other              chan func()
	spent              map[string]time.Duration
	collected, longest time.Duration
}

func newPassBench(b *testing.B, units, dead int) *passBench {
	const n = 21
	r := benchOf(b, n)
	var err error
	r.Archive, err = archive.Open(r.Log, r.Genesis, archive.Options{RetainBytes: 1 << 30})
	must(b, err)
	r.pool.Reserve(7 * units)
	r.pool.MaxLingerBytes = 4 << 30
	p := &passBench{chainBench: r.onChain(), units: units, live: n - dead, random: rand.New(rand.NewPCG(1, 1)), other: make(chan func()),
		steps: make([][passSites][]*pool.Run, siteSteps*passSites), mail: map[time.Duration][]*lane.Segment{}, spent: map[string]time.Duration{}}
	p.makers.key = keyOf(0).WithSigner(func([]byte) (zeros protocol.Signature) { return zeros })
	for i := range p.sources {
		p.sources[i].Credit = maxCredit
	}
	go func() {
		runtime.LockOSThread()
		for work := range p.other {
			work()
		}
	}()
	return p
}

func (p *passBench) timed(name string, work func()) time.Duration {
	began := time.Now()
	work()
	took := time.Since(began)
	p.spent[name] += took
	return took
}

func (p *passBench) play(length time.Duration) {
	for range length / passStep {
		now := p.now
		now.Since, now.Clock = now.Since+passStep, now.Clock+protocol.SpanOf(passStep)
		var arrivals []Arrival
		p.other <- func() { arrivals = p.world(now) }
		p.other <- func() {}
		switch now.Since % (20 * time.Millisecond) / passStep {
		case 0:
			p.events = append(p.events, p.seal, p.tick)
		case 5:
			p.events = append(p.events, p.agree, p.tick)
		}
		p.longest = max(p.longest, p.timed("voter", func() { p.Pass(now, arrivals, p.events) }))
	}
}

func (p *passBench) seal() {
	for more := true; more; more = p.listing.own.writer.Unsealed() > 0 {
		p.sealOwn()
	}
}

func (p *passBench) tick() {
	p.pool.Tick(p.now.Since)
	p.pool.Trails((p.now.Clock - p.execution.result().Time).Duration())
	p.execution.letGo()
	p.lanes.Tick()
	p.fetchAndRelay()
	p.listing.answer()
}

// agree certifies a block that takes all that is held, and makes an earlier one final.
func (p *passBench) agree() {
	block := &consensus.Block{Height: p.tip.Height + 1, Parent: p.tip.Hash(), Edition: p.Rules.Newest()}
	for author := range p.Genesis.N() {
		block.Cut = append(block.Cut, p.latestTip(author))
	}
	p.tip, p.blocks = block, append(p.blocks, block)
	p.execution.certified(block)
	if len(p.blocks) > passDepth {
		steps, certificate := p.execution.chain.steps, new(protocol.Certificate)
		certificate.Block, certificate.Result = p.blocks[0].Hash(), steps[len(steps)-len(p.blocks)].sealed.Result
		p.execution.finalized(p.blocks[:1], certificate)
		p.blocks = p.blocks[1:]
	}
}

// world plays a step of the clients, the peers, the links, the stages and the disk.
func (p *passBench) world(now Moment) (arrivals []Arrival) {
	p.events = p.events[:0]
	p.send(now)
	var frames []Frame
	for _, run := range p.heardBy(0) {
		item := pool.VerifiedBundle(slices.Clone(run.Txs[0].Body.Bundle()))
		frames = append(frames, Frame{Stamp: now.Clock - protocol.SpanOf(passStep), Source: run.Source, Items: []pool.Item{item}, Client: &p.client})
	}
	p.timed("door", func() { arrivals = p.Draft(frames) })
	for author := 1; author < p.live; author++ {
		p.list(author, now)
	}
	for _, s := range p.mail[now.Since] {
		message := s.Pack([]byte{TagSegment}, func(i int) pool.Form {
			if p.pool.Clashes(s.Entries.Run(i).Key()) {
				return pool.Named
			}
			return pool.Short
		})
		p.timed("links", func() {
			event, err := p.Decode(s.Lane, message)
			must(p.t, err)
			p.events = append(p.events, event)
		})
	}
	delete(p.mail, now.Since)
	p.timed("log", func() {
		_, err := p.Log.Sync()
		must(p.t, err)
	})
	for _, synced := range p.sent.unsynced {
		synced()
	}
	p.timed("stages", func() {
		for _, work := range p.sent.work {
			if event := work(); event != nil {
				p.events = append(p.events, event)
			}
		}
	})
	if *p.sent = (outbox{}); now.Since%time.Second < passStep {
		must(p.t, p.Archive.Maintain())
	}
	return arrivals
}

// send has the clients sign a step's bundles. As in the crowd, about half are single calls that follow nothing.
func (p *passBench) send(now Moment) {
	var step [passSites][]*pool.Run
	for range p.units / int(time.Second/passStep) {
		maker := p.random.IntN(len(p.sources))
		var after protocol.ID
		calls, chained := 1, p.random.IntN(2) == 0
		if chained {
			after, calls = p.makers.last[maker], 1+p.random.IntN(9)
		}
		item := p.makers.sign(p.bench, now.Clock, after, calls)
		if chained {
			p.makers.last[maker] = item.ID
		}
		run := pool.Draft(item)
		run.Source, step[maker%passSites] = &p.sources[maker], append(step[maker%passSites], run)
	}
	p.steps = slices.Insert(p.steps[:len(p.steps)-1], 0, step)
}

func (p *passBench) heardBy(operator int) (runs []*pool.Run) {
	for site := range passSites {
		runs = append(runs, p.steps[(site+operator)%passSites*siteSteps][site]...)
	}
	return runs
}

// list has a peer list what it hears, and seal once in ten steps.
func (p *passBench) list(author int, now Moment) {
	w := p.writers[author]
	for _, run := range p.heardBy(author) {
		w.List(run, now.Clock-protocol.SpanOf(passStep))
	}
	for due := int(now.Since/passStep)%10 == author%10; due; due = w.Unsealed() > 0 {
		at := now.Since + siteSteps*passSites*passStep
		p.mail[at] = append(p.mail[at], w.Seal(now.Clock, make([]uint64, p.Genesis.N())))
	}
}
