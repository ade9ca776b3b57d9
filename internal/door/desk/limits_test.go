package desk

import "testing"

// docs/errors.md gives the other limits for 4 GiB or more.
func TestOnlyTheWindowGrowsPastFourGiB(t *testing.T) {
	usual, large := limitsFor(4<<30), limitsFor(64<<30)
	if large.Window.Items != 1<<20 {
		t.Errorf("the window holds %d", large.Window.Items)
	}
	if large.Window = usual.Window; large != usual {
		t.Errorf("the limits are %+v, and not %+v", large, usual)
	}
}
