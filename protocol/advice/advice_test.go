package advice

import (
	"os"
	"testing"
	"time"

	"tidewater/protocol"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
)

// scenarios is testdata/scenarios.json, which the other clients' tests play too, to show that the clients decide alike.
type scenarios struct {
	ResendWithin    time.Duration    `json:"resend_within_ms"`
	RedialWithin    time.Duration    `json:"redial_within_ms"`
	LeastCancelLife time.Duration    `json:"least_cancel_life_ms"`
	Expiries        []expiryScenario `json:"expiries"`
	Buckets         []bucketScenario `json:"buckets"`
	Budgets         []budgetScenario `json:"budgets"`
}

// expiryScenario has the arguments of ExpiryAfter and its result, in milliseconds.
type expiryScenario struct {
	Name     string `json:"name"`
	After    int64  `json:"after"`
	Wanted   int64  `json:"wanted"`
	Furthest int64  `json:"furthest"`
	Urgent   bool   `json:"urgent"`
	Expiry   int64  `json:"expiry"`
}

// bucketScenario offers so many urgent calls, new calls and copies in each step of 10 s, in that order.
type bucketScenario struct {
	Name       string  `json:"name"`
	Rate       float64 `json:"rate"`
	Urgent     int     `json:"urgent"`
	Calls      int     `json:"calls"`
	Copies     int     `json:"copies"`
	CallsSent  int     `json:"calls_sent"`
	CopiesSent int     `json:"copies_sent"`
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

func readScenarios(t *testing.T) (s scenarios) {
	t.Helper()
	text, err := os.ReadFile("testdata/scenarios.json")
	if err == nil {
		err = protocol.DecodeStrictly(text, &s)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAllClientsAreHeldToTheSameTimes(t *testing.T) {
	if s := readScenarios(t); s.ResendWithin*ms != ResendWithin || s.RedialWithin*ms != RedialWithin || s.LeastCancelLife*ms != LeastCancelLife {
		t.Errorf("the scenarios give %d, %d and %d ms", s.ResendWithin, s.RedialWithin, s.LeastCancelLife)
	}
}

func TestExpiryAfter(t *testing.T) {
	stamp := func(count int64) protocol.Stamp { return protocol.Stamp(count) * protocol.Millisecond }
	for _, s := range readScenarios(t).Expiries {
		if got := ExpiryAfter(stamp(s.After), stamp(s.Wanted), stamp(s.Furthest), s.Urgent); got != stamp(s.Expiry) {
			t.Errorf("%s: it expires at %v", s.Name, got.Duration())
		}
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

func TestBucket(t *testing.T) {
	for _, s := range readScenarios(t).Buckets {
		var b Bucket
		b.SetRate(0, s.Rate)
		offer := func(now time.Duration, count int, burst time.Duration) (sent int) {
			for sent < count && b.Take(now, 1, burst) {
				sent++
			}
			return sent
		}
		calls, copies := 0, 0
		for now := time.Duration(0); now < 10*time.Second; now += step {
			b.Force(now, float64(s.Urgent))
			calls += offer(now, s.Calls, CallBurst)
			copies += offer(now, s.Copies, ResendBurst)
		}
		if calls != s.CallsSent || copies != s.CopiesSent {
			t.Errorf("%s: it sent %d calls and %d copies", s.Name, calls, copies)
		}
	}
}

func TestAChangeOfAllowanceAtMostDoublesADebt(t *testing.T) {
	for _, rate := range []float64{0, 1, 1e6} {
		var b Bucket
		b.SetRate(0, 10)
		if !b.Take(0, 1000, CallBurst) || b.Take(time.Minute, 1, CallBurst) {
			t.Fatal("a large group was held back, or cost nothing")
		}
		paid := time.Minute + MaxDebt
		if rate == 1 {
			paid = time.Minute + 80*time.Second
		}
		if b.SetRate(time.Minute, rate); !b.Take(paid, 1, CallBurst) {
			t.Errorf("at %v a second it is still held back", rate)
		}
	}
}
