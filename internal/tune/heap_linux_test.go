package tune

import "testing"

func TestTheHeapGetsRoomOnlyWhenBusyAndNeverThrashes(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ live, room, goal uint64 }{
		{50, 3400, 100}, {400, 3400, 1600}, {900, 3400, 3400}, {3000, 3400, 4500}, {150, 100, 300}, {900, 500, 1350},
	} {
		if goal := goalFor(c.live*mib, c.room*mib) / mib; goal != c.goal {
			t.Errorf("with %d MiB live and room for %d, the goal is %d, not %d", c.live, c.room, goal, c.goal)
		}
	}
}
