package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/lab/agenda"
	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// maxLookups bounds the lookups under way. Past it a lookup is recorded as unanswered.
const maxLookups = 2048

// faultJobs plays the client faults that are a behaviour rather than a flow of transactions.
func (g *Generator) faultJobs(d *dispatcher) (jobs []job) {
	for i, fault := range g.w.ClientFaults {
		fault.For = min(fault.For, workload.Seconds(g.w.Duration().Seconds())-fault.At)
		switch fault.Kind {
		case workload.Reconnect:
			jobs = append(jobs, func(ctx context.Context) error { return g.reconnect(ctx, i, fault) })
		case workload.ConnectStorm:
			jobs = append(jobs, func(ctx context.Context) error { return d.connectStorm(ctx, i, fault) })
		case workload.ReceiptLookup:
			jobs = append(jobs, func(ctx context.Context) error { return g.lookUp(ctx, i, fault) })
		case workload.Spam:
			jobs = append(jobs, g.spammers(i, fault)...)
		case workload.SlowReader:
			jobs = append(jobs, d.slowReaders(i, fault)...)
		}
	}
	return jobs
}

// reconnect gives each session its own beat, and on each beat drops it with the fault's share as the chance.
// A few sessions may stand for many clients here, so a fixed choice of sessions could not make up a small share.
func (g *Generator) reconnect(ctx context.Context, index int, fault workload.ClientFault) error {
	random, every := g.Scene.Random("reconnect", uint64(index), uint64(g.Part.Index)), fault.Every.Duration()
	var beats agenda.Agenda[*session]
	for _, here := range g.sites {
		if here == nil {
			continue
		}
		for _, s := range append(slices.Clip(here.traders), here.relay) {
			if s != nil {
				beats.Add(fault.Start()+time.Duration(random.Int64N(int64(every))), s)
			}
		}
	}
	for at, ok := beats.Next(); ok && at < fault.End() && g.clock.SleepUntil(ctx, at); at, ok = beats.Next() {
		s, _ := beats.Take(at)
		if beats.Add(at+every, s); random.Float64() < fault.Share {
			s.drop()
		}
	}
	return nil
}

func (g *Generator) lookUp(ctx context.Context, index int, fault workload.ClientFault) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	places := make(chan struct{}, maxLookups)
	for at, site := range g.plan.Clients(index, fault.Period, int(fault.PerS*float64(fault.For))) {
		if !g.clock.SleepUntil(ctx, at) {
			break
		}
		lookup, ok := g.book.recall(index)
		if !ok {
			g.book.note("receipt_lookup: at times there was no receipt of that period to ask about")
			continue
		}
		lookup.Asked, lookup.Answered = g.clock.Now(), record.Never
		select {
		case places <- struct{}{}:
			g.book.awaited.Add(1)
			asking.Go(func() {
				g.book.lookups.Write(g.ask(ctx, g.sites[site].asker, lookup))
				g.book.awaited.Add(-1)
				<-places
			})
		default:
			g.book.lookups.Write(lookup)
		}
	}
	return nil
}

func (g *Generator) ask(ctx context.Context, s *session, lookup record.Lookup) record.Lookup {
	var receipt *protocol.Receipt
	found, err := s.client.Find(ctx, lookup.ID)
	if lookup.Body = err == nil; lookup.Body {
		receipt = found.Receipt
	} else {
		receipt, err = s.client.Receipt(ctx, lookup.ID)
	}
	switch {
	case err == nil:
		lookup.Outcome, lookup.Answered, lookup.Found = record.Receipted, g.clock.Now(), placeOf(receipt.Entry)
		g.book.certificate(receipt.Certificate, lookup.Answered)
	case protocol.CodeOf(err) == protocol.CodeNotFound:
		lookup.Outcome, lookup.Answered = record.Refused, g.clock.Now()
	}
	return lookup
}

const (
	// stormShare is the part of a site's non-maker orders that the new sessions of a connect_storm carry.
	stormShare = 0.1
	// maxStormConnections bounds the sockets of a storm outside a crowd. Past it the oldest session leaves as a new one comes.
	maxStormConnections = 10_000
)

// storm holds the connected sessions of every connect_storm.
type storm struct {
	mu     sync.Mutex
	bySite map[int][]*session
	picked int
}

// carrier picks a new session for a transaction, or nil if it is not theirs to carry.
func (s *storm) carrier(tx *traffic.Tx) *session {
	if tx.Kind != record.Order || tx.Relayed || traffic.Lot(uint64(tx.Scheduled)) >= stormShare {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sessions := s.bySite[tx.Site]
	if len(sessions) == 0 {
		return nil
	}
	s.picked++
	return sessions[s.picked%len(sessions)]
}

func (s *storm) join(member *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySite == nil {
		s.bySite = map[int][]*session{}
	}
	s.bySite[member.site] = append(s.bySite[member.site], member)
}

func (s *storm) leave(member *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bySite[member.site] = slices.DeleteFunc(s.bySite[member.site], func(other *session) bool { return other == member })
}

func (d *dispatcher) connectStorm(ctx context.Context, index int, fault workload.ClientFault) error {
	var visits sync.WaitGroup
	var dismissals []context.CancelFunc
	defer visits.Wait()
	defer func() {
		for _, dismiss := range dismissals {
			dismiss()
		}
	}()
	for at, site := range d.plan.Clients(index, fault.Period, fault.NewSessions) {
		if !d.clock.SleepUntil(ctx, at) {
			return nil
		}
		s, err := d.openSession(site, 0)
		if err != nil {
			return err
		}
		s.alone = d.w.Crowd != nil
		stay, dismiss := context.WithCancel(ctx)
		visits.Go(func() { d.visit(ctx, stay, s) })
		if dismissals = append(dismissals, dismiss); d.w.Crowd == nil && len(dismissals)*d.w.Operators > maxStormConnections {
			d.book.note(fmt.Sprintf("connect_storm: at most %d sessions of a generator were open at once", len(dismissals)-1))
			dismissals[0]()
			dismissals = dismissals[1:]
		}
	}
	d.clock.SleepUntil(ctx, fault.End()+time.Second) // the last one gets to carry something too
	return nil
}

// visit has a session carry traffic until stay ends, and closes it once it has its answers.
func (d *dispatcher) visit(ctx, stay context.Context, s *session) {
	defer d.closeSession(s)
	if err := d.awaitConnected(stay, s); err != nil {
		if stay.Err() == nil {
			d.book.note("connect_storm: a new session reached no operator")
		}
		return
	}
	d.storm.join(s)
	<-stay.Done()
	d.storm.leave(s)
	// The first pause lets the dispatcher send what it has already given to this session.
	for waiting := true; waiting && d.clock.SleepUntil(ctx, d.clock.Now()+time.Second/2); {
		waiting = s.pending() > 0
	}
}
