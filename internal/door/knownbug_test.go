package door_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

// The others admit all, as they may if this door began to read the chain from its middle.
func TestAChainThatOnlyThisDoorRefusesIsNotFetchedForLong(t *testing.T) {
	s := newShedder(t, flooded)
	w, last := s.dial(1), s.rootWith(0.5, 1)
	for range 100 {
		w.send(last)
		s.pass(admit.Interval)
		last = s.sign(1, 1, last)
	}
	var seen error
	if admitted, held := s.taken(); len(admitted)+len(held) < 100 {
		seen = fmt.Errorf("only %d bundles of 100 reached the replica, which must fetch the rest", len(admitted)+len(held))
	}
	knownbug.Always(t, seen)
}

// A stream's purse applies only where under a quarter of chains win.
func TestAFloodThatHasFoundAWinningChainGetsOnlyItsShareInAMildOverload(t *testing.T) {
	const count = 500
	mild := flooded
	mild.Rest = 0.3
	s := newShedder(t, mild)
	w, root := s.dial(1), s.rootWith(0, mild.Rest)
	for _, b := range append([]protocol.Bundle{root}, s.chain(0, count, 1, root)...) {
		w.send(b)
		s.take()
	}
	var seen error
	if admitted, _ := s.taken(); len(admitted) > count/2 {
		seen = fmt.Errorf("%d bundles of %d are admitted at a chance of %v", len(admitted), count+1, mild.Rest)
	}
	knownbug.Always(t, seen)
}

// The door takes a frame from every stream, however long the desk needs for them all.
func TestAFloodOfWatchesAtAStarvedDoorGetsNoTraderRefused(t *testing.T) {
	r, link := newRig(t, nil), &tappedLink{tap: func(*deskapi.Batch) {}}
	r.door = door.New(r.config)
	link.line = r.desk.Attach(r.door.Join(link))
	maker := r.dial(1)
	r.prove(maker)
	watch := &protocol.Watch{IDs: slices.Repeat([]protocol.ID{{0xff}}, protocol.MaxFrameItems)}
	for address := range byte(100) {
		r.dial(2 + address).say(watch)
	}
	link.tap = func(batch *deskapi.Batch) {
		r.now += time.Duration(len(batch.IDs)) * 3 * time.Microsecond
		r.door.Tick()
	}
	r.now += millisecond
	maker.submit(r.Sign(5000, 8))
	r.run()
	var seen error
	if maker.refused(protocol.CodeBehind) > 0 {
		seen = errors.New("the trader was told that the node is behind")
	}
	knownbug.Always(t, seen)
}
