package door_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func TestABacklogIsTakenInPartsAndKeepsItsStamps(t *testing.T) {
	var stamps [2][]protocol.Stamp
	for way, limit := range []int{0, 3} {
		r := newRig(t, func(_ *door.Config, c *desk.Config) {
			window := deskapi.Credit{Items: 100, Bytes: 1 << 20}
			c.Limits = desk.Limits{FirstWindow: window, Window: window, Take: limit, Watches: 100, MailBytes: 1 << 20}
		})
		w, began := r.dial(1), r.clock()
		for _, tx := range signMany(r.sequencer, 0, 20, 0) {
			w.submit(tx)
			r.run()
			r.now += time.Millisecond
		}
		for frontier, more := protocol.Stamp(0), true; more; r.now += deskapi.MaxHold / 2 {
			before, last := len(r.listed), frontier
			frontier, more = r.take(), r.desk.Cut()
			if taken := r.listed[before:]; limit > 0 && len(taken) > limit || taken[0].stamp <= last || more != (len(r.desk.Framed()) > 0) {
				t.Fatalf("%d are taken from %d on, after a frontier of %d; more: %v", len(taken), taken[0].stamp, last, more)
			}
		}
		for _, listed := range r.listed {
			stamps[way] = append(stamps[way], listed.stamp-began)
		}
	}
	if len(stamps[0]) != 20 || !slices.Equal(stamps[0], stamps[1]) {
		t.Errorf("taken at once they have the stamps %v, and in parts %v", stamps[0], stamps[1])
	}
}
