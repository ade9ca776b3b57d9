package admit

import (
	"testing"
	"time"

	"tidewater/internal/core/backlog"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// relayer is one operator whose clients keep to their grants, and whose peers relay its forwarded calls at some rate.
type relayer struct {
	*bench
	budget, relays float64 // the network's, and the peers' rate
	others         float64 // the rate that other lanes bring
	unasked        bool    // none of its clients asks for forwarding
	forwards       backlog.Forwards
	ends           [9]Connection // the first does not forward
	grants         [9]float64
	due            [9]float64
	recent         []float64 // forwards.Own at each step
}

const (
	relayerBound = 40_000
	directRate   = 400
)

func newRelayer(budget, relays float64) *relayer {
	r := &relayer{bench: newBench(open), budget: budget, relays: relays, forwards: backlog.Forwards{Bound: relayerBound, Lanes: 5}, recent: make([]float64, 100)}
	r.Controller = New(Config{Seed: 1, Agree: func(wish Wish) Wish { return Wish{r.budget, wish.Salt} }})
	for i := range r.ends {
		r.ends[i] = Connection{Door: r, Stream: deskapi.Stream(i)}
	}
	return r
}

// run offers a rate of forwarded calls. It returns the rates admitted by each route, and the most that waited.
func (r *relayer) run(length time.Duration, offered float64) (rates [routes]float64, most float64) {
	f := &r.forwards
	for end := r.now + length; r.now < end; r.now += step {
		for i := range r.ends {
			by, rate := forwarded, offered/float64(len(r.ends)-1)
			if i == 0 {
				by, rate = direct, directRate
			} else if r.unasked {
				by = direct
			}
			if r.grants[i] > 0 {
				rate = min(rate, r.grants[i])
			}
			r.due[i] += rate * step.Seconds()
			count := int(r.due[i])
			admitted := r.send(i, count, by)
			if r.due[i], rates[by] = r.due[i]-float64(count), rates[by]+admitted/length.Seconds(); by == forwarded {
				f.Own, f.Waiting = f.Own+admitted, f.Waiting+admitted
			}
		}
		// The watermark trails by 0.5 s.
		r.recent = append(r.recent[1:], f.Own)
		f.Waiting = max(f.Waiting-r.relays*step.Seconds(), f.Own-r.recent[40])
		f.Passed, f.Overdue = max(f.Waiting-f.Own+r.recent[50], 0), max(f.Waiting-f.Own+r.recent[0], 0)
		f.Relayed, most = f.Relayed+r.others*step.Seconds(), max(most, f.Waiting)
		if r.now%Interval == 0 {
			r.Observe(r.now, Load{Strain: Strain{Window: backlog.State{Forwards: *f}}})
		}
		if r.now%grantDelay == 0 {
			clear(r.grants[:])
			for _, grant := range r.Grants(r) {
				r.grants[grant.Stream] = float64(grant.Rate)
			}
		}
	}
	return rates, most
}

func (r *relayer) send(end, count int, by route) (admitted float64) {
	items, codes := r.frame(count, body(uint64(end), 200)), make([]protocol.Code, count)
	r.Judge(r.now, items, []Frame{{From: &r.ends[end], End: count, Forwarded: by == forwarded}}, codes)
	for _, code := range codes {
		if code == 0 {
			admitted++
		}
	}
	return admitted
}

func TestForwardedCallsAreHeldToWhatPeersRelay(t *testing.T) {
	t.Parallel()
	for _, relays := range []float64{relayerBound / 2, relayerBound / 10} {
		r := newRelayer(unlimited, relays)
		if fits, _ := r.run(3*second, 0.9*relays); fits[forwarded] < 0.89*relays {
			t.Errorf("%.0f a second are admitted, of %.0f that peers can relay", fits[forwarded], 0.9*relays)
		}
		if _, most := r.run(10*second, 3*relays); most > relayerBound {
			t.Errorf("%.0f waited", most)
		}
		held, most := r.run(5*second, 3*relays)
		if held[forwarded] < 0.9*relays || most > 2*relays || held[direct] < 0.99*directRate || r.grants[0] != 0 {
			t.Errorf("peers relay %.0f a second: %.0f are admitted, %.0f waited, and the direct client's grant is %.0f", relays, held, most, r.grants[0])
		}
		if r.run(3*second, relays/2); r.Status().Forwarding.Sheds() {
			t.Error("the limit outlasts the overload")
		}
	}
}

func TestOperatorsThatForwardShareOneBudget(t *testing.T) {
	t.Parallel()
	const budget = 10_000
	for _, c := range []struct{ others, left float64 }{{0, budget}, {0.5 * budget, 0.5 * budget}, {0.8 * budget, 0.2 * budget}, {10 * budget, 0.2 * budget}} {
		r := newRelayer(budget, relayerBound)
		r.others = c.others
		r.run(6*second, 2*budget)
		// However much a liar lists, this operator keeps an equal part.
		if held, _ := r.run(3*second, 2*budget); held[forwarded] > 1.1*c.left || held[forwarded] < 0.85*c.left {
			t.Errorf("beside %.0f a second from other lanes, it admits %.0f", c.others, held)
		}
	}
}
