package door_test

import (
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// A door checks nothing that follows a forgery on its stream. It must not take that for a pass when the same bytes come again.
func TestWhatWasLeftUncheckedIsCheckedWhenItComesAgain(t *testing.T) {
	r := newRig(t, func(c *door.Config, _ *desk.Config) { c.Limits.SmallBatch = 1 })
	forger, unchecked := r.dial(1), altered(r.bundle(1, 1, nil), -1)
	forger.say(&protocol.SubmitBundle{Bundle: altered(r.bundle(0, 1, nil), -1)})
	forger.say(&protocol.SubmitBundle{Bundle: unchecked})
	r.run()
	again := r.dial(2)
	again.say(&protocol.SubmitBundle{Bundle: unchecked})
	r.run()
	r.take()
	if forger.refused(protocol.CodeBadSignature) != 1 || again.refused(protocol.CodeBadSignature) != 1 || len(r.listed) > 0 {
		t.Errorf("%d frames are listed, the forger heard %v, and the next stream %v", len(r.listed), forger.heard, again.heard)
	}
}
