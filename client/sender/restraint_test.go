package sender

import (
	"math"
	"testing"
	"time"

	"tidewater/protocol"
)

func (v *venue) allow(rate float32, nodes ...int) {
	for _, node := range nodes {
		v.Hear(node, &protocol.Allowance{Rate: rate}, v.now)
	}
}

// forward has the client send through a node that gives it an allowance, while some others advise 50 calls a second.
func (v *venue) forward(rate float32, advisers ...int) {
	v.config.Forward = true
	v.allow(rate, v.source.number)
	for _, node := range advisers {
		v.Hear(node, &protocol.Advice{Rate: 50}, v.now)
	}
}

func TestAClientKeepsToTheLowestAllowanceThatAnHonestNodeGives(t *testing.T) {
	for name, c := range map[string]struct {
		tell func(*venue)
		rate int
	}{
		"a liar":            {func(v *venue) { v.allow(1, 0) }, 500},
		"all":               {func(v *venue) { v.allow(100, 0, 1, 2, 3, 4) }, 100},
		"a low liar":        {func(v *venue) { v.allow(100, 1, 2, 3, 4); v.allow(1e-9, 0) }, 100},
		"a boundless one":   {func(v *venue) { v.allow(100, 1); v.allow(float32(math.Inf(1)), 0) }, 500},
		"a lifted limit":    {func(v *venue) { v.allow(100, 0, 1); v.allow(0, 1) }, 500},
		"a lost door":       {func(v *venue) { v.allow(100, 0, 1); v.Down(1, Broken, v.now) }, 500},
		"a load test":       {func(v *venue) { v.config.IgnoreAdvice = true; v.allow(100, 0, 1) }, 500},
		"a lone forwarder":  {func(v *venue) { v.forward(100) }, 500},
		"a forwarder":       {func(v *venue) { v.forward(100, 1, 2) }, 100},
		"a lying forwarder": {func(v *venue) { v.forward(1e-9, 1, 2) }, 50},
		"release 0.6.0": {func(v *venue) {
			for node := range v.links {
				v.Hear(node, &protocol.Advice{Rate: 1}, v.now)
				v.Hear(node, &protocol.Cutback{Usual: 1, Rest: 1}, v.now)
			}
		}, 500},
	} {
		v := newVenue(t, 5, near)
		c.tell(v)
		if v.run(2*time.Second, 5); int(v.nonce)-v.notSent < 2*c.rate || int(v.nonce)-v.notSent > 2*c.rate+c.rate/4+5 {
			t.Errorf("%s: it sent %d calls in 2 s", name, int(v.nonce)-v.notSent)
		}
	}
}

func TestCancelsPassTheAllowanceAndComeOutOfIt(t *testing.T) {
	v := newVenue(t, 5, near)
	v.allow(100, 0, 1)
	for range 2 * time.Second / step {
		if err := v.AdmitUrgent(&v.chain, v.order(2), v.now); err != nil {
			t.Fatal(err)
		}
		v.run(step, 1)
	}
	if sent := len(v.copies[0]); sent > 25 {
		t.Errorf("beside 400 cancels it sent %d calls", sent)
	}
}

func TestCopiesKeepToTheAllowanceAndGoBeforeNewCalls(t *testing.T) {
	const rate, seconds = 100, 1.5
	v := newVenue(t, 5, 10*step)
	v.judge = shedAll
	v.run(v.trip, 10)
	v.allow(rate, 0, 1)
	before, other := len(v.copies[0]), 0
	for range time.Duration(seconds*float64(time.Second)) / step {
		if v.run(step, 10); v.Admit(new(Chain), v.order(1), v.now) == nil {
			other++
		}
	}
	if copied := 10 * (len(v.copies[0]) - before); copied < rate*seconds || copied+other > rate*(seconds+0.5)+10 {
		t.Errorf("it sent %d calls again, and %d of another chain", copied, other)
	}
}

func TestABusyAccountHoldsBackNoLightAccountOfItsClient(t *testing.T) {
	const tries = 20
	v, held := newVenue(t, 5, near), 0
	v.allow(100, 0, 1)
	light := []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{1})}}
	for range tries {
		if v.run(10*step, 5); v.Admit(new(Chain), light, v.now) != nil {
			held++
		}
	}
	if held > 0 {
		t.Errorf("%d of its %d calls were held back", held, tries)
	}
}
