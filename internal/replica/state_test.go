package replica

import (
	"testing"
	"time"
)

func TestTransitions(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name     string
		from, to State
		signs    signs
	}{
		{"blocks are published at once", InStep, InStep, signs{final: 400 * ms, published: 420 * ms}},
		{"a final block waits a little", InStep, InStep, signs{final: 400 * ms, published: 700 * ms, waited: 300 * ms}},
		{"a final block waits long", InStep, Trailing, signs{final: 400 * ms, published: 900 * ms, waited: 500 * ms}},
		{"it has made up only some of that", Trailing, Trailing, signs{final: 400 * ms, published: 700 * ms, waited: 300 * ms}},
		{"it has made up nearly all", Trailing, InStep, signs{final: 400 * ms, published: 500 * ms, waited: 100 * ms}},
		{"it wakes and hears of many blocks", Stalled, Trailing, signs{final: 400 * ms, published: 3400 * ms, silence: 3000 * ms}},
		{"it has found a checkpoint", Trailing, Joining, signs{joining: true}},
		{"the checkpoint is a second old", Joining, Trailing, signs{final: 400 * ms, published: 1400 * ms}},
		{"the whole network lags", InStep, Late, signs{final: 2100 * ms, published: 2150 * ms}},
		{"it trails a network that lags, which may need its relays", Trailing, Late, signs{final: 2100 * ms, published: 3000 * ms, waited: 900 * ms}},
		{"it is seconds behind a network that lags", Trailing, Trailing, signs{final: 2100 * ms, published: 4400 * ms, waited: 900 * ms}},
		{"and cannot get on", Trailing, Late, signs{stuck: true, final: 2100 * ms, published: 4400 * ms, waited: 900 * ms}},
		{"no block comes", Late, Stalled, signs{final: 3000 * ms, published: 3000 * ms, silence: 2500 * ms}},
		{"no block comes to anyone", Late, Late, signs{final: 3000 * ms, published: 3000 * ms, silence: 2500 * ms, hearsMost: true}},
		{"it has just started", InStep, Resuming, signs{unmoved: true}},
		{"all have restarted", Resuming, Resuming, signs{unmoved: true, rejoined: true, final: time.Minute, published: time.Minute, silence: time.Hour}},
		{"the first blocks are published", Resuming, InStep, signs{unmoved: true, rejoined: true, final: 400 * ms, published: 400 * ms}},
	} {
		if got := c.from.next(c.signs); got != c.to {
			t.Errorf("%s: %v became %v, not %v", c.name, c.from, got, c.to)
		}
	}
}
