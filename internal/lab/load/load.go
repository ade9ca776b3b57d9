// Package load plays one part of a workload's traffic against running operators, and records what came of it.
//
// The load is open loop: a transaction leaves when it is due, whatever became of the earlier ones, and its wait
// counts from that time even if the generator was late. Well-behaved clients use package client, which verifies
// every receipt. What that package would refuse to send goes over bare sockets.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/lab/link"
	"tidewater/internal/lab/record"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/traffic"
	"tidewater/internal/lab/workload"
)

// Options are what a workload leaves to the generator. The tags are the command line's.
type Options struct {
	Sessions int           `default:"1" help:"Sessions at each site, besides its relay's. Each has a connection to every operator."`
	Tick     time.Duration `default:"1ms" help:"How often a session sends what is due, as one frame."`
	Ahead    time.Duration `default:"2s" help:"How far ahead of the schedule to sign. Raise it to carry a burst that outruns the cores; a transaction takes about 500 bytes."`
	Lifetime time.Duration `default:"10s" help:"How long after its scheduled time a transaction expires."`
	Drain    time.Duration `default:"30s" help:"The longest wait for receipts and feeds after the last transaction."`

	IgnoreAdvice bool `help:"Send all through an overload, though the operators ask clients to hold back."`
}

// Config describes one generator.
type Config struct {
	Options
	Scene  *scene.Scene
	Part   workload.Part
	Folder string // for the record
	// Progress takes a line every few seconds.
	Progress io.Writer
}

// Generator plays a part once. Call Connect, then Play, and Close in any case.
type Generator struct {
	Config
	w            *workload.Workload
	clock        *scene.Clock
	network      *link.Network
	plan         *traffic.Plan
	certificates *client.CertificateCache
	book         *book

	sites   []*site // nil where this part has no clients
	readers []*reader

	mu   sync.Mutex
	open map[*session]bool
}

// site is this part's clients at one place.
type site struct {
	traders []*session
	relay   *session
	faults  map[int]*session // by index in client_faults
	// asker looks up receipts and reads feeds, on connections that carry no trades.
	asker *session
}

// New prepares a generator and its record. It does not touch the network.
func New(config Config) (*Generator, error) {
	s := config.Scene
	switch {
	case config.Sessions < 1 || config.Tick <= 0 || config.Ahead <= 0 || config.Drain <= 0:
		return nil, errors.New("sessions, tick, ahead and drain must be above 0")
	case config.Lifetime <= 0 || config.Lifetime > s.Genesis.Params.MaxExpiry.Duration():
		return nil, fmt.Errorf("the lifetime must be above 0 and at most %v", s.Genesis.Params.MaxExpiry.Duration())
	case config.Part.Index < 0 || config.Part.Index >= config.Part.Count:
		return nil, fmt.Errorf("there is no part %d of %d: parts count from 0", config.Part.Index, config.Part.Count)
	}
	b, err := openBook(s, config.Folder)
	if err != nil {
		return nil, err
	}
	return &Generator{
		Config: config, w: s.Workload, clock: &s.Clock, book: b,
		network:      link.NewNetwork(s, min(runtime.GOMAXPROCS(0)/2, 8)),
		plan:         traffic.NewPlan(s, traffic.Options{Part: config.Part, Lifetime: config.Lifetime}),
		certificates: client.NewCertificateCache(s.Genesis),
		sites:        make([]*site, len(s.Workload.Sites)),
		open:         map[*session]bool{},
	}, nil
}

// Connect opens the sessions, and waits until each has reached the network.
func (g *Generator) Connect(ctx context.Context) error {
	for number := range g.sites {
		if g.Part.Holds(number) && g.w.HasClients(number) {
			if err := g.openSite(number); err != nil {
				return err
			}
		}
	}
	if err := g.openReaders(); err != nil {
		return err
	}
	for _, s := range g.sessions() {
		// Wait gives up at once if nobody listens yet, but the client keeps dialling.
		for err := s.client.Wait(ctx); err != nil; err = s.client.Wait(ctx) {
			if !g.clock.SleepUntil(ctx, g.clock.Now()+100*time.Millisecond) {
				return fmt.Errorf("connecting from %s: %w", g.w.Sites[s.site].Name, err)
			}
		}
	}
	return nil
}

func (g *Generator) openSite(number int) (err error) {
	open := func() (s *session) {
		if err == nil {
			s, err = g.openSession(number)
		}
		return s
	}
	here := &site{faults: map[int]*session{}}
	for range g.Sessions {
		here.traders = append(here.traders, open())
	}
	if g.w.Submit.OneGateway > 0 {
		here.relay = open()
	}
	for i, fault := range g.w.ClientFaults {
		switch fault.Kind {
		case workload.SubsetSend, workload.StaggeredSend, workload.CraftedOrder, workload.NonceConflict,
			workload.NonceGap, workload.Replay, workload.OneAccountFlood:
			here.faults[i] = open()
		case workload.ReceiptLookup:
			if here.asker == nil {
				here.asker = open()
			}
		}
	}
	g.sites[number] = here
	return err
}

// Play sends the part's traffic by the scene's clock, waits for the answers and finishes the record.
func (g *Generator) Play(ctx context.Context) (*Summary, error) {
	if late := g.clock.Now(); late > 0 {
		g.book.note(fmt.Sprintf("a generator began %v after the start", late.Round(time.Millisecond)))
	}
	group, ctx := errgroup.WithContext(ctx)
	sidelines, stopSidelines := context.WithCancel(ctx)
	defer stopSidelines()
	d := newDispatcher(sidelines, g)
	slabs := make(chan *slab, max(g.Ahead/slabTime, 1))
	g.signAhead(ctx, group, slabs)
	for _, sideline := range slices.Concat(g.readerJobs(), g.faultJobs(d), []job{g.showProgress}) {
		group.Go(func() error { return sideline(sidelines) })
	}
	group.Go(func() error {
		defer stopSidelines()
		deadline, err := d.run(ctx, slabs)
		if err == nil {
			g.awaitFeeds(ctx, deadline)
		}
		return err
	})
	err := group.Wait()
	ended := g.clock.Now()
	g.closeSessions()
	d.finish()
	if err != nil {
		return nil, err
	}
	description := record.Generator{Scene: g.Scene.Fingerprint(), Part: g.Part, Start: g.clock.Wall(0), Ended: ended, NotRun: g.plan.NotRun, Notes: g.plan.Notes}
	for _, r := range g.readers {
		description.Readers = append(description.Readers, r.Reader)
		if err := r.pages.Flush(); err != nil {
			return nil, err
		}
	}
	return g.book.finish(description)
}

// job runs beside the traffic until its context ends. An error ends the whole load.
type job func(context.Context) error

// Close drops every connection and closes the record.
func (g *Generator) Close() {
	g.closeSessions()
	g.network.Close()
	for _, r := range g.readers {
		r.pages.Close()
	}
	g.book.close()
}

// slab is a few milliseconds of the schedule, which one goroutine signs.
type slab struct {
	txs    []*traffic.Tx
	signed chan struct{}
}

const slabTime = 5 * time.Millisecond

// signAhead fills slabs in order. Some cores are left free, so that sending need not wait for a signer to yield.
func (g *Generator) signAhead(ctx context.Context, group *errgroup.Group, slabs chan<- *slab) {
	unsigned := make(chan *slab, cap(slabs)+2) // never full: slabs holds each of them too
	for range max(runtime.GOMAXPROCS(0)*5/8, 1) {
		group.Go(func() error {
			for s := range unsigned {
				if err := errors.Join(ctx.Err(), g.plan.Sign(s.txs)); err != nil {
					return err
				}
				close(s.signed)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(unsigned)
		for until, more := slabTime, true; more; until += slabTime {
			s := &slab{signed: make(chan struct{})}
			if s.txs, more = g.plan.Take(until, nil); len(s.txs) == 0 {
				continue
			}
			select {
			case slabs <- s:
				unsigned <- s
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		close(slabs)
		return nil
	})
}
