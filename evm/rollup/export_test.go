package rollup

import (
	"testing"

	"tidewater/protocol"
)

// Junk returns made-up transactions, each under a key of its own.
func Junk(count int) []protocol.Call { return junk(count, freshKeys) }

// Execute makes the next block of some calls, and tells the observer.
func (c *Chain) Execute(t *testing.T, observer Observer, calls []protocol.Call) {
	r, first := readerOf(t, c), c.Cursor()
	r.report = func(p progress) error { return c.show(p, observer) }
	r.check(r.apply(r.decode(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i, call := range calls {
			yield(protocol.Entry{Position: first + uint64(i), Time: 1}, call)
		}
	})))
	r.check(r.settle(1 << 62))
}
