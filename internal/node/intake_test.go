package node

import (
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

func framesOf(lengths ...int) (frames []desk.Frame) {
	for _, length := range lengths {
		items := make([]deskapi.Item, length)
		for i := range items {
			items[i].ID[31] = 1
		}
		frames = append(frames, desk.Frame{Source: new(desk.Source), Items: items})
	}
	return frames
}

func TestADraftIsUsedAgainOnlyOnceAllOfItIsListed(t *testing.T) {
	var in Intake
	first := in.Draft(framesOf(1, pool.MaxRun+2, 3))
	first.List(2, 1)
	first.TurnAway(0, 2)
	in.Draft(framesOf(4)).List(0, 3)
	first.List(1, 4)
	in.Draft(framesOf(5)).List(0, 5)
	want := []struct {
		length int
		stamp  protocol.Stamp
	}{{3, 1}, {1, 2}, {4, 3}, {pool.MaxRun, 4}, {2, 4}, {5, 5}}
	if len(in.Arrivals) != len(want) {
		t.Fatalf("%d arrive", len(in.Arrivals))
	}
	for i, a := range in.Arrivals {
		if a.Len() != want[i].length || a.Stamp != want[i].stamp || a.Late != (i == 1) {
			t.Errorf("arrival %d has %d at %d; late: %v", i, a.Len(), a.Stamp, a.Late)
		}
	}
}
