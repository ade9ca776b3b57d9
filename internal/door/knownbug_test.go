package door_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/knownbug"
	"tidewater/protocol"
)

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
