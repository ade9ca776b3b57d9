package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// session is one recording of a network, and its check.
type session struct {
	*record
	limits
	seed  uint64
	rate  int
	live  bool // also follow every operator's feed meanwhile, and trade through the Go client
	quiet bool // also keep a quiet stream at every door
}

// observe sends traffic while during runs, and then gathers the evidence.
func (s session) observe(ctx context.Context, during func(context.Context)) (*evidence, error) {
	connected, disconnect := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer disconnect()
	t := connect(connected, &group, s.record, s.seed)
	if !await(ctx, time.Minute, 50*time.Millisecond, func() bool { return s.countHeads(s.start, true) >= s.g.n-s.g.f }) {
		return nil, errors.New("fewer than n-f operators became ready in a minute")
	}
	firstHeight, firstPosition := s.vouchedHead()
	if firstPosition < stampBudget {
		firstHeight, firstPosition = 1, 0
	}
	if s.live {
		for operator := range s.g.n {
			group.Go(func() { s.readLive(connected, operator) })
		}
	}
	for i := 0; s.quiet && i < doorsEach*s.g.n; i++ {
		group.Go(func() { s.stayQuiet(connected, door{i / doorsEach, i % doorsEach}, dice(s.seed, uint64(500+i))) })
	}
	loading, stop := context.WithCancel(ctx)
	var load sync.WaitGroup
	if s.live {
		load.Go(func() {
			err := t.trade(loading, dice(s.seed, 4))
			s.verdict.require(checkOutcomes, err == nil, "the Go client: %v", err)
		})
	}
	load.Go(func() { t.run(loading, s.rate) })
	load.Go(func() { s.noteOutages(loading) })
	during(ctx)
	stop()
	load.Wait()

	e := &evidence{record: s.record, limits: s.limits}
	slices.SortFunc(s.outages, func(a, b interval) int { return a.from.Compare(b.from) })
	early, outlived := s.receiptedSince(0), time.After(durableAfter)
	s.lookUpReceipts(ctx, s.seed, early)
	<-outlived
	await(ctx, time.Until(e.due(s.load.to)), 100*time.Millisecond, s.drained)
	lastHeight, _ := s.vouchedHead()
	disconnect()
	group.Wait()

	// The reports must reach the block of the last position.
	end := s.sizeAt(time.Now())
	for c := range s.commits {
		lastHeight = max(lastHeight, c.Result.Height)
	}
	var err error
	if e.feed, err = s.readFeeds(ctx, firstPosition, end); err != nil {
		return nil, err
	}
	s.lookUpReceipts(ctx, s.seed, s.receiptedSince(len(early)))
	e.stamps, err = s.readReports(ctx, e.feed, firstHeight, lastHeight)
	s.verdict.require(checkReports, err == nil, "%v", err)
	return e, ctx.Err()
}

// vouchedHead returns a height and a size that some honest operator has reached.
func (r *record) vouchedHead() (height, size uint64) {
	var heights, sizes []uint64
	r.with(func() {
		for _, h := range r.heads {
			heights, sizes = append(heights, h.height), append(sizes, h.size)
		}
	})
	slices.Sort(heights)
	slices.Sort(sizes)
	return heights[r.g.n-r.g.f-1], sizes[r.g.n-r.g.f-1]
}

func (r *record) drained() (drained bool) {
	r.with(func() {
		now := time.Now()
		drained = !slices.ContainsFunc(r.sent, func(tx *sent) bool { return tx.valid && tx.receipted.IsZero() && r.receivers(tx, now) > r.g.f })
	})
	return drained
}

// fetchGenesis waits up to a minute for an operator to serve its genesis.
func fetchGenesis(ctx context.Context, url string) (*network, error) {
	var text json.RawMessage
	var err error
	if !await(ctx, time.Minute, 100*time.Millisecond, func() bool { err = call(ctx, url, nil, &text); return err == nil }) {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return parseNetwork(text)
}
