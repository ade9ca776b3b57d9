package desk

import "tidewater/internal/door/deskapi"

// window bounds what one door may have waiting for the backend. It grows by what the
// backend takes, so it doubles with each round. It never shrinks for a backend that is
// behind: a frame refused for credit misses the pool, and must be fetched at a greater cost.
// The counts run from the start of the session.
type window struct{ size, released, granted, told deskapi.Credit }

// A door is told of its credit once that has grown by one part in tellAfter of the window, since each word wakes it.
const tellAfter = 16

// release notes what waits no longer. It returns the door's new credit, or zero if that can wait.
func (w *window) release(freed deskapi.Credit, limits Limits, doors int) deskapi.Credit {
	if freed.Items == 0 {
		return deskapi.Credit{}
	}
	w.released.Items, w.released.Bytes = w.released.Items+freed.Items, w.released.Bytes+freed.Bytes
	credit := w.grant()
	first, share := limits.FirstWindow, uint64(doors)
	w.size.Items = min(w.size.Items+freed.Items, max(first.Items, limits.Window.Items/share))
	w.size.Bytes = min(w.size.Bytes+freed.Bytes, max(first.Bytes, limits.Window.Bytes/share))
	if credit.Items-w.told.Items < w.size.Items/tellAfter && credit.Bytes-w.told.Bytes < w.size.Bytes/tellAfter {
		return deskapi.Credit{}
	}
	w.told = credit
	return credit
}

func (w *window) grant() deskapi.Credit {
	w.granted.Items = max(w.granted.Items, w.released.Items+w.size.Items)
	w.granted.Bytes = max(w.granted.Bytes, w.released.Bytes+w.size.Bytes)
	return w.granted
}
