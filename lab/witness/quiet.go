package main

import (
	"context"
	"math/rand/v2"
	"time"
)

var probeFrame = watchFrame(nil)

// hush is what a quiet stream that only probes may still be sent.
type hush struct {
	owed    int  // Heads: the first, and one for each probe
	unwell  bool // the last Head said not ready
	greeted bool // a Tally or a Head has come
}

// allows reports whether "Heads" in docs/wire-format.md allows a frame.
func (h *hush) allows(kind byte, ready bool) bool {
	first := !h.greeted
	h.greeted = h.greeted || kind == kindTally || kind == kindHead
	if kind != kindHead {
		return kind == kindDoors || kind == kindAdvice || kind == kindTally && first
	}
	// The Head that says "ready again" may or may not be the answer to a probe, so it pays for none.
	recovered := h.unwell && ready
	if h.unwell = !ready; recovered {
		return true
	}
	h.owed--
	return h.owed >= 0
}

// stayQuiet keeps a quiet stream that sends only a probe now and then.
func (r *record) stayQuiet(ctx context.Context, at door, d *rand.Rand) {
	for sleep(ctx, 100*time.Millisecond) {
		s, err := r.dial(ctx, at, quietQuery)
		if err != nil {
			continue
		}
		open, cancel := context.WithCancel(ctx)
		heads, ended := make(chan struct{}, 1), make(chan struct{})
		h := &hush{owed: 1}
		go func() {
			defer close(ended)
			defer cancel()
			for _, err := s.next(open); err == nil; _, err = s.next(open) {
				r.with(func() {
					r.require(checkQuiet, at.operator, h.allows(s.kind, s.ready), "an idle quiet stream at door %d got a frame of kind %d", at.number, s.kind)
				})
				if s.kind == kindHead && len(heads) == 0 {
					heads <- struct{}{}
				}
			}
		}()
		for sleep(open, time.Duration(500+d.IntN(2500))*time.Millisecond) {
			for len(heads) > 0 {
				<-heads
			}
			r.with(func() { h.owed++ })
			if s.write(open, probeFrame) != nil {
				break
			}
			// The door may be paused, but no pause is as long as the silence that ends the read.
			select {
			case <-heads:
				r.verdict.count(checkQuiet, 1)
			case <-open.Done():
			case <-time.After(streamSilence / 2):
				r.require(checkQuiet, at.operator, false, "door %d did not answer a probe in %v", at.number, streamSilence/2)
			}
		}
		cancel()
		s.close()
		<-ended
	}
}

// listed judges a Doors frame.
func (s *stream) listed(urls []string) {
	if s.g.secondDoors != nil || !s.quiet {
		s.require(checkQuiet, s.operator, s.quiet && s.g.areDoorsOf(s.operator, urls), "a list of doors, %v, on a stream that is quiet: %v", urls, s.quiet)
	}
}
