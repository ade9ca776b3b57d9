package catchup

import "tidewater/internal/store/archive"

// Ranges are sorted and disjoint. No method changes them.
type Ranges []archive.Range

// With returns these and one more.
func (r Ranges) With(more archive.Range) Ranges { return add(r, more) }

// Without returns what is in these and not in others.
func (r Ranges) Without(others Ranges) Ranges { return without(r, others) }

// Held returns the blocks whose reports are whole.
func (r *Reports) Held() Ranges {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.held
}

// Missing returns the holes that are worth filling.
func (r *Reports) Missing() []archive.Range { return r.missing() }
