package advice

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"tidewater/protocol"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
)

// scenarios is testdata/window.json, which the other clients' tests play too. Its
// exact counts above zero are no targets: they show that the clients decide alike.
type scenarios struct {
	Windows  []windowScenario  `json:"windows"`
	Cutbacks []cutbackScenario `json:"cutbacks"`
	Budgets  []budgetScenario  `json:"budgets"`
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

// cutbackScenario is an account that offers Before calls a second for 10 s, and then During for 10 s of a cutback.
type cutbackScenario struct {
	Name   string  `json:"name"`
	Before int     `json:"before"`
	During int     `json:"during"`
	Usual  float32 `json:"usual"`
	Rest   float32 `json:"rest"`
	Sent   int     `json:"sent"`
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

func TestCutback(t *testing.T) {
	const goldenStep = 0x9e3779b9 // spreads the lots evenly
	for _, s := range readScenarios(t).Cutbacks {
		var throttle Throttle
		call, lot, sent := Share{Weight: 1}, uint32(0), 0
		for at := range 20_000 {
			switch now := time.Duration(at) * ms; {
			case at < 10_000 && at*s.Before%1000 < s.Before:
				throttle.PassAll(now, math.Inf(1), 0, call)
			case at >= 10_000 && at*s.During%1000 < s.During:
				if lot += goldenStep; !throttle.CutsBack(now, protocol.Cutback{Usual: s.Usual, Rest: s.Rest}, lot, call) && throttle.PassAll(now, AccountLimit, 0, call) {
					sent++
				}
			}
		}
		if sent != s.Sent {
			t.Errorf("%s: it sent %d, not %d", s.Name, sent, s.Sent)
		}
	}
}

// leaveHungDoors plays a maker whose doors hang once it has traded for so long, and says when a call was held back.
func leaveHungDoors(traded time.Duration) error {
	const every, wait = 5 * ms, 20 * ms
	const stall = 1500 * ms // leaving takes just over a second
	w := NewWindow(0, 20*ms)
	for now := every; now <= traded; now += every {
		w.Admit(now, 1, int(wait/every), wait)
		w.Receipts(now, 1, wait)
	}
	for hung := every; hung < stall; hung += every {
		if oldest := wait + hung; !w.Admit(traded+hung, 1, int(oldest/every), oldest) {
			return fmt.Errorf("a call is held back after %v", hung)
		}
	}
	return nil
}

func TestAMakerLosesNothingWhileItLeavesHungDoors(t *testing.T) {
	if err := leaveHungDoors(5 * time.Second); err != nil {
		t.Error(err)
	}
}
