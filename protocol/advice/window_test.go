package advice

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"tidewater/protocol"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
)

// scenarios is testdata/window.json, which the TypeScript client's tests play too. Its
// exact counts above zero are no targets: they show that both clients decide alike.
type scenarios struct {
	Windows []windowScenario `json:"windows"`
	Budgets []budgetScenario `json:"budgets"`
}

// windowScenario is a client with a window, and a network that is one queue.
type windowScenario struct {
	Name    string `json:"name"`
	Seconds int    `json:"seconds"`
	Tick    int    `json:"tick_ms"`
	// Each of Weather changes the fields that it names, at its time.
	Weather []json.RawMessage `json:"weather"`
	Expect  []expectation     `json:"expect"`
}

// weather is what a client meets in one step.
type weather struct {
	At       int `json:"at_ms"`
	Offered  int `json:"offered"`
	Capacity int `json:"capacity"`
	Trip     int `json:"trip_ms"` // the wait with no queue
	Busy     int `json:"busy"`    // refusals that it hears of
}

// expectation is of the seconds [From, To): the calls held back in all, and limits for each second.
type expectation struct {
	From          int  `json:"from"`
	To            int  `json:"to"`
	Held          *int `json:"held"`
	LeastReceipts int  `json:"least_receipts"`
	Longest       int  `json:"longest_ms"`
}

// budgetScenario earns Receipts in each step, and spends all that it may.
type budgetScenario struct {
	Name     string `json:"name"`
	Seconds  int    `json:"seconds"`
	Receipts int    `json:"receipts"`
	Cost     int    `json:"cost"`
	Credit   int    `json:"credit"`
	Spent    int    `json:"spent"`
}

// tally is what became of the calls of one second.
type tally struct {
	held, receipts int
	longest        time.Duration
}

func readScenarios(t *testing.T) (s scenarios) {
	t.Helper()
	text, err := os.ReadFile("testdata/window.json")
	if err == nil {
		err = protocol.DecodeStrictly(text, &s)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// changes returns the weather at each time at which it changes.
func (s *windowScenario) changes(t *testing.T) map[time.Duration]weather {
	t.Helper()
	changes, sky := map[time.Duration]weather{}, weather{}
	for _, change := range s.Weather {
		if err := protocol.DecodeStrictly(change, &sky); err != nil {
			t.Fatal(err)
		}
		changes[time.Duration(sky.At)*ms] = sky
	}
	return changes
}

func (s *windowScenario) play(changes map[time.Duration]weather) []tally {
	type call struct{ sent, due time.Duration }
	var open []call // the first served of them have left the queue
	var sky weather
	w, served, tallies := NewWindow(0, time.Duration(s.Tick)*ms), 0, make([]tally, s.Seconds)
	for now := time.Duration(0); now < time.Duration(s.Seconds)*time.Second; now += step {
		if changed, ok := changes[now]; ok {
			sky = changed
		}
		second := &tallies[now/time.Second]
		for range sky.Busy {
			w.Busy(now)
		}
		for range sky.Offered {
			var oldest time.Duration
			if len(open) > 0 {
				oldest = now - open[0].sent
			}
			if w.Admit(now, 1, len(open), oldest) {
				open = append(open, call{sent: now})
			} else {
				second.held++
			}
		}
		for end := min(served+sky.Capacity, len(open)); served < end; served++ {
			open[served].due = now + time.Duration(sky.Trip)*ms
		}
		for ; served > 0 && open[0].due <= now; open, served = open[1:], served-1 {
			wait, origin := now-open[0].sent, &tallies[open[0].sent/time.Second]
			w.Receipts(now, 1, wait)
			second.receipts++
			origin.longest = max(origin.longest, wait)
		}
	}
	return tallies
}

func (e expectation) check(t *testing.T, tallies []tally) {
	t.Helper()
	held := 0
	for i, got := range tallies[e.From:e.To] {
		held += got.held
		if got.receipts < e.LeastReceipts || e.Longest > 0 && got.longest > time.Duration(e.Longest)*ms {
			t.Errorf("second %d had %+v", e.From+i, got)
		}
	}
	if e.Held != nil && held != *e.Held {
		t.Errorf("%d calls were held back from second %d to %d, not %d", held, e.From, e.To, *e.Held)
	}
}

func TestWindow(t *testing.T) {
	for _, s := range readScenarios(t).Windows {
		t.Run(s.Name, func(t *testing.T) {
			tallies := s.play(s.changes(t))
			for _, e := range s.Expect {
				e.check(t, tallies)
			}
		})
	}
}

func TestBudget(t *testing.T) {
	for _, s := range readScenarios(t).Budgets {
		var b Budget
		spent := 0
		for now := time.Duration(0); now < time.Duration(s.Seconds)*time.Second; now += step {
			b.Earn(s.Receipts)
			for b.Take(now, s.Cost, s.Credit) {
				spent += s.Cost
			}
		}
		if spent != s.Spent {
			t.Errorf("%s: it paid for %d, not %d", s.Name, spent, s.Spent)
		}
	}
}

func TestTrapAChainStopsBeingWaryOnceItsQueueIsGone(t *testing.T) {
	const wait = 300 * time.Millisecond
	w := NewWindow(0, 100*time.Millisecond)
	for now := time.Duration(0); now < 30*time.Second; now += 250 * time.Millisecond {
		w.Admit(now, 10, 0, 0)
		w.Receipts(now, 10, wait)
		first := wait
		if now == 20*time.Second {
			first = 2 * time.Second
		}
		if w.Behind(now, 2*WindowFloor, 2*WindowFloor, first, time.Second) && now > 22*time.Second {
			t.Fatalf("%v after the last queue, a burst is held back", now-20*time.Second)
		}
	}
}

func TestTrapAChainWhoseRateHasOnlyRisenStopsBeingWaryToo(t *testing.T) {
	const wait = 300 * time.Millisecond
	w := NewWindow(0, 100*time.Millisecond)
	for now := time.Duration(0); now < 26*time.Second; now += 250 * time.Millisecond {
		calls, first := 10, wait
		if now >= 18*time.Second {
			calls = 30
		}
		if now == 20*time.Second {
			first = 2 * time.Second
		}
		w.Admit(now, calls, 0, 0)
		w.Receipts(now, calls, wait)
		if w.Behind(now, 4*WindowFloor, 4*WindowFloor, first, time.Second) && now > 22*time.Second {
			t.Fatalf("%v after the last queue, a burst is held back", now-20*time.Second)
		}
	}
}

func TestTrapAnOutageDoesNotPassForALongerWay(t *testing.T) {
	w := NewWindow(0, 100*time.Millisecond)
	w.Receipts(15*time.Second, 10, 11*time.Second)
	if !w.Behind(19*time.Second, 10, 10, 4*time.Second, time.Second) {
		t.Error("a chain goes on signing behind a bundle that has waited 4 s")
	}
}

func TestTrapASampleThatHasMetTheUsualWaitShortensNoQueue(t *testing.T) {
	const wait = 300 * time.Millisecond
	w := NewWindow(0, 100*time.Millisecond)
	for now := time.Duration(0); now <= 3*time.Second; now += 250 * time.Millisecond {
		w.Receipts(now, 100, wait)
	}
	if !w.Behind(3*time.Second, WindowFloor, WindowFloor, 2*time.Second, 0) {
		t.Fatal("a chain that is late is not held back")
	}
	if w.Behind(3*time.Second, 300, 300, 800*time.Millisecond, 0) {
		t.Error("a chain is held back with fewer calls than get receipts within its limit")
	}
}

func TestTrapAnOutageDoesNotPassForAQueue(t *testing.T) {
	w := NewWindow(0, 100*time.Millisecond)
	if !w.Behind(14*time.Second, 0, 10, 13*time.Second, time.Second) {
		t.Fatal("a chain is not held back in an outage")
	}
	if w.Behind(15*time.Second, 2*WindowFloor, 2*WindowFloor, 500*time.Millisecond, time.Second) {
		t.Error("a chain that is on time is held back after it")
	}
}
