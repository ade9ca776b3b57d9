package standing

import (
	"slices"
	"testing"
	"time"
)

// serve charges operator 0, waits until it is Good again, and returns how long that took.
func serve(t *Table, o Offence) time.Duration {
	began := t.now
	for t.Charge(0, o); t.Grade(0) != Good; {
		t.SetTime(t.now + 250*time.Millisecond)
	}
	return t.now - began
}

func TestTermsGrowUntilAnOperatorHasLongBehaved(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		offence Offence
		pause   time.Duration
		want    []time.Duration
	}{
		"a liar that waits between stalls": {Stalled, 30 * s, []time.Duration{s / 4, s, 4 * s, 16 * s, 60 * s, 60 * s}},
		"a stall now and then":             {Stalled, 61 * s, []time.Duration{s / 4, s / 4, s / 4}},
		"what a client can cause":          {Burdened, s, []time.Duration{15 * s, 60 * s, 60 * s}},
		"what only a liar does":            {Lied, 3 * time.Minute, []time.Duration{60 * s, 240 * s, 960 * s}},
	} {
		table, terms := New(5), []time.Duration(nil)
		for range c.want {
			terms = append(terms, serve(table, c.offence))
			table.SetTime(table.now + c.pause)
		}
		if !slices.Equal(terms, c.want) {
			t.Errorf("%s: served %v, want %v", name, terms, c.want)
		}
	}
}

func TestAnOffenceDuringATermIsNoSecondOffence(t *testing.T) {
	table := New(5)
	if !table.Charge(0, Stalled) || serve(table, Stalled) != Stalled.first {
		t.Error("two reports of one stall lengthened its term")
	}
	if table.Charge(0, Burdened); serve(table, Lied) != Lied.first {
		t.Error("a lesser term hid a graver offence")
	}
}

func TestALesserOffenceDoesNotClearTheRecord(t *testing.T) {
	table := New(5)
	serve(table, Stalled)
	serve(table, Stalled)
	if lesser, next := serve(table, Unacknowledged), serve(table, Stalled); lesser != Unacknowledged.longest || next != 4*time.Second {
		t.Errorf("served %v and then %v", lesser, next)
	}
}

func TestTheLeastOffendersAreLetOffAsTheWatermarkNeedsThem(t *testing.T) {
	table := New(9)
	table.Charge(0, Lied)
	table.Charge(1, Burdened)
	table.Charge(2, Stalled)
	for _, c := range []struct {
		late []int
		want []Grade
	}{
		{nil, []Grade{Out, Out, Good}},
		{[]int{8}, []Grade{Out, Good, Good}},
		{[]int{8, 1}, []Grade{Good, Good, Good}},
		{[]int{0, 1}, []Grade{Out, Out, Good}},
	} {
		table.Review(paceOf(c.late, Stopped))
		if got := []Grade{table.Grade(0), table.Grade(1), table.Grade(2)}; !slices.Equal(got, c.want) {
			t.Errorf("with %v late the grades are %v, want %v", c.late, got, c.want)
		}
	}
}

func paceOf(late []int, pace Pace) func(int) Pace {
	return func(operator int) Pace {
		if slices.Contains(late, operator) {
			return pace
		}
		return Current
	}
}

func TestASlowLaneLetsOffOnlyThoseThatMayBeHonest(t *testing.T) {
	for offence, want := range map[Offence]Grade{Forked: Out, Lied: Out, Burdened: Good} {
		table := New(5)
		table.Charge(0, offence)
		table.Charge(0, Stalled)
		if table.Review(paceOf([]int{4}, Trailing)); table.Grade(0) != want {
			t.Errorf("after %+v its grade is %v", offence, table.Grade(0))
		}
	}
}

func TestADeposedLeaderLosesItsStintsAndNothingElse(t *testing.T) {
	table := New(5)
	table.Charge(0, Deposed)
	table.Charge(1, Stalled)
	if table.Grade(0) != Good || table.Caught(0) || table.PassedOver(0) != time.Minute || table.PassedOver(1) != 0 {
		t.Errorf("it has grade %v, and is passed over for %v", table.Grade(0), table.PassedOver(0))
	}
}

func TestOnlyTheLatestOffendersAreKeptFromLeading(t *testing.T) {
	table := New(5)
	for operator := range 4 {
		table.Charge(operator, Burdened)
		table.SetTime(table.now + time.Minute)
	}
	for operator := range 5 {
		disqualified, passedOver := table.Disqualified(operator), table.PassedOver(operator) > 0
		if disqualified != (operator == 3) || passedOver != (operator == 2 || operator == 3) {
			t.Errorf("operator %d: disqualified %v, passed over %v", operator, disqualified, passedOver)
		}
	}
	table.SetTime(table.now + Deposed.longest)
	if table.Disqualified(3) || table.PassedOver(3) > 0 {
		t.Error("an offence is never forgiven")
	}
}
