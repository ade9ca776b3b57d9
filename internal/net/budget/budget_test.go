package budget

import (
	"testing"
	"time"
)

var hundred = Rate{PerSecond: 100, Burst: 100}

func TestAMeterGivesItsBurstAndThenItsRate(t *testing.T) {
	var m Meter
	taken := 0
	for now := time.Duration(0); now <= 10*time.Second; now += time.Millisecond {
		for m.Take(hundred, now, 7) {
			taken += 7
		}
	}
	if taken < 1100 || taken > 1107 {
		t.Fatalf("took %d", taken)
	}
}

func TestNoCostIsTooLargeAndNoDebtEndless(t *testing.T) {
	var m Meter
	if !m.Take(hundred, 0, 1<<30) || m.Left(0) {
		t.Fatal("a large cost was refused, or was free")
	}
	for range 1000 {
		m.Fine(hundred, 0, 100)
	}
	if m.Left(900*time.Millisecond) || !m.Left(1100*time.Millisecond) {
		t.Fatal("the debt is not one burst")
	}
}

func TestARationStaysDry(t *testing.T) {
	var r Ration
	if !r.Take(hundred, 0, 100) || r.Take(hundred, 0, 1) || r.Take(hundred, drySpell-1, 1) || !r.Take(hundred, drySpell, 1) {
		t.Fatal("the dry spell is wrong")
	}
}
