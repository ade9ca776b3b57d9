package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

func TestOnlyLanesThatGoOnBreakingUpFramesArePutOut(t *testing.T) {
	const burst = 5000 // breaks in a block of 20 ms, when every frame is broken up
	const long = 10 * protocol.Second
	for name, c := range map[string]struct {
		breaks   []int
		length   protocol.Stamp
		out      []int
		refusing bool
	}{
		"f liars":             {[]int{0, 0, 0, burst, 0, 0, 0, burst / 10, 0}, long, []int{3, 7}, false},
		"until it can notice": {[]int{0, 0, 0, burst, 0, 0, 0, burst, 0}, maxLag, nil, false},
		"a trickle":           {[]int{0, 0, 0, burst / 20, 0, 0, 0, 0, 0}, long, nil, false},
		"more than f":         {[]int{0, burst, 0, burst, 0, 0, 0, burst * 3 / 4, 0}, long, nil, false},
		"its own":             {[]int{burst, 0, 0, 0, 0, 0, 0, 0, 0}, long, nil, true},
		"its own and f more":  {[]int{burst, burst, burst, 0, 0, 0, 0, 0, 0}, long, nil, false},
		"its own trickle":     {[]int{burst / 20, 0, 0, 0, 0, 0, 0, 0, 0}, long, nil, true},
	} {
		b := newBench(t)
		b.orderBreaks(c.length, func(int) []int { return c.breaks })
		if out := b.lanesOut(); !slices.Equal(out, c.out) || b.listing.breaking() != c.refusing {
			t.Errorf("%s: out %v, and refusing %v; want %v and %v", name, out, b.listing.breaking(), c.out, c.refusing)
		}
	}
}

func TestALaneThatGoesOnListingBundlesOutOfTurnIsPutOut(t *testing.T) {
	for length, out := range map[time.Duration][]int{maxLag.Duration(): nil, 5 * time.Second: {3}} {
		c := newBench(t).onChain()
		for range length / (100 * time.Millisecond) {
			chain := c.chain(strings.Repeat("A", 81))
			c.send(chain...)
			for author := 1; author < c.Genesis.N(); author++ {
				listed := slices.Clone(chain)
				if author == 3 {
					slices.Reverse(listed)
				}
				c.take(author, c.report(author, pool.Named, listed...))
			}
			c.commitFor(100 * time.Millisecond)
		}
		if got := c.lanesOut(); !slices.Equal(got, out) {
			t.Errorf("after %v lanes %v are out, want %v", length, got, out)
		}
	}
}

func TestASpellOfBreaksMayLastLongerWhileTheOrderWaitsForStrongEdges(t *testing.T) {
	for length, out := range map[protocol.Stamp][]int{5 * protocol.Second: nil, 7 * protocol.Second: {3}} {
		b := newBench(t)
		b.orderBreaks(length, func(block int) []int {
			if block == 50 {
				b.listing.overdue = b.execution.chain.result.Time
			}
			return []int{0, 0, 0, 5000, 0, 0, 0, 0, 0}
		})
		if got := b.lanesOut(); !slices.Equal(got, out) {
			t.Errorf("after %v lanes %v are out, want %v", length.Duration(), got, out)
		}
	}
}

// orderBreaks gives the blocks of a length of time all at once, as when an operator catches up.
func (b *bench) orderBreaks(length protocol.Stamp, breaks func(block int) []int) {
	const every = 20 * protocol.Millisecond
	for block := range int(length / every) {
		b.execution.chain.result.Time += every
		b.listing.chargeBreaks(breaks(block), b.execution.chain.result.Time)
	}
}

func TestAnOperatorThatBreaksFramesFirstRefusesOnlyTheSuspect(t *testing.T) {
	b := newBench(t).ready()
	b.orderBreaks(breakTrial, func(int) []int { return []int{5000, 0, 0, 0, 0, 0, 0, 0, 0} })
	b.read(Frame{Items: []pool.Item{signedItem(t, b.Genesis, 2)}, Source: &pool.Source{PartialUntil: suspicion}})
	b.read(Frame{Items: []pool.Item{b.frame}})
	if listed := b.listed(); !slices.Equal(listed, []protocol.Ref{b.frame.Ref}) {
		t.Errorf("it listed %v, want only the bystander's", listed)
	}
}

func TestTrapAClientThatPicksOnMoreThanFOperatorsInTurnMakesNoneRefuseAll(t *testing.T) {
	for victims := 3; victims <= 9; victims++ {
		b := newBench(t)
		b.orderBreaks(10*protocol.Second, func(block int) []int {
			breaks := make([]int, b.Genesis.N())
			breaks[block%victims] = 5000
			return breaks
		})
		if out := b.lanesOut(); out != nil || b.listing.breaking() {
			t.Errorf("with %d victims: out %v, and refusing %v", victims, out, b.listing.breaking())
		}
	}
}

func TestAClientThatGoesOnBreakingFramesGetsNoBystanderRefused(t *testing.T) {
	b := newBench(t).ready()
	b.orderBreaks(2*breakTrial, func(int) []int { return []int{5000, 0, 0, 0, 0, 0, 0, 0, 0} })
	b.read(Frame{Items: []pool.Item{b.frame}})
	var seen error
	if b.listed() == nil {
		seen = errors.New("the operator refuses a connection that has done nothing")
	}
	knownbug.Always(t, seen)
}
