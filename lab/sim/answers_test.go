package sim

import (
	"testing"
	"time"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
)

// Its door stays open for 2 s, and what it read then once expired without a word.
func TestWhatOnlyACutOffOperatorReadIsRefusedOnceItHasExpired(t *testing.T) {
	t.Parallel()
	// Its old chain is taken too late, its lane restarts, or it joins from a checkpoint as well.
	for _, length := range []time.Duration{1500 * ms, 4 * second, 20 * second} {
		outcome := direct(t, story(2*second+length), func(w *world) {
			w.clients.stopped = true
			w.runUntil(2 * second)
			w.machines[1].cutOff(Fault{Kind: Partition, Who: []int{1}, For: length})
			w.submit([]pool.Item{w.fresh(500 * ms), w.fresh(600 * ms)}, []int{1}, 0, false)
		})
		if refused := outcome.Seen["refusals of what was admitted"]; refused != 2 {
			t.Errorf("after %v, %d were refused", length, refused)
		}
	}
}

// A POST with wait=false is one forwarded frame. The operator is cut off before it comes, at each stage of its way, or never.
func TestWhatACutOffOperatorAcceptsWithoutWaitingIsOrdered(t *testing.T) {
	t.Parallel()
	for _, cutAfter := range []time.Duration{0, 60 * ms, 120 * ms, 200 * ms, 300 * ms, second} {
		var ordered bool
		outcome := direct(t, story(2*second), func(w *world) {
			w.clients.stopped = true
			w.runUntil(3 * second) // past the storm, in which doors shed
			item := w.fresh(4 * second)
			w.machines[1].process.dial(posters).submit([]pool.Item{item}, true)
			w.runUntil(w.now + cutAfter)
			w.machines[1].cutOff(Fault{Kind: Partition, Who: []int{1}, For: 6 * second})
			w.runUntil(11 * second)
			_, ordered = w.judge.positions[item.ID]
		})
		if accepted := outcome.Seen["posts accepted"] > 0; accepted && !ordered || cutAfter == second && !accepted {
			t.Errorf("cut off after %v: accepted is %v, and ordered %v", cutAfter, accepted, ordered)
		}
	}
}

// Without forwarding, the operator's report has only a stub. It is lost for good at the 202, with all that it was sending.
func TestA202OutlivesItsOperatorsDisk(t *testing.T) {
	t.Parallel()
	for _, withheld := range []time.Duration{0, 600 * ms} {
		direct(t, story(0), func(w *world) {
			w.clients.stopped = true
			w.runUntil(3 * second)
			item, posted := w.fresh(4*second), w.now
			w.network.loses = func(from, _ int, message []byte) bool {
				return from == 1 && message[0] == replica.TagSupply && w.now < posted+withheld
			}
			w.machines[1].process.dial(posters).submit([]pool.Item{item}, false)
			for w.outcome.Seen["posts accepted"] == 0 {
				if w.now > posted+2*second {
					t.Fatalf("with the body withheld for %v, it is not accepted", withheld)
				}
				w.runUntil(w.now + ms)
			}
			w.machines[1].lose()
			w.runUntil(w.now + orderWithin)
			if _, ordered := w.judge.positions[item.ID]; !ordered {
				t.Errorf("with the body withheld for %v, it was accepted and lost", withheld)
			}
			w.Storm = w.now
		})
	}
}

// The ledger forgets an expired ID, which must not be taken for one that has no position.
func TestWhatIsOrderedJustBeforeItExpiresIsNotRefused(t *testing.T) {
	t.Parallel()
	outcome := direct(t, story(12*second), func(w *world) {
		w.clients.stopped = true
		for w.runUntil(2 * second); w.now < 10*second; w.runUntil(w.now + 50*ms) {
			w.submit([]pool.Item{w.fresh(400 * ms)}, everyone, 0, false)
		}
	})
	mustSee(t, outcome, "positions", 160)
	if refused := outcome.Seen["refusals of what was admitted"]; refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// The block that orders them takes a checkpoint, at which the ledger forgets them. The archive has them only after a sync.
func TestWhatIsOrderedLongAfterItsExpiryIsNotRefusedWhileTheDiskIsSlow(t *testing.T) {
	t.Parallel()
	eachOverdue(t, orderLateOnASlowDisk)
}

func orderLateOnASlowDisk(t *testing.T, way overdue) {
	outcome := direct(t, story(3*second), func(w *world) {
		way.edition(w)
		w.clients.stopped = true
		w.runUntil(4 * second) // past the storm, in which doors shed
		for range 6 {
			// They are pending, and overdue, until their bodies can be fetched.
			w.withholdBodies()
			way.write(w, w.fresh(500*ms))
			w.runUntil(w.now + 3*second)
			w.network.loses = nil
			w.machines[1].slowDisk = spell{w.now + 6*second, 4 * second}
			w.runUntil(w.now + 14*second + 300*ms)
		}
	})
	mustSee(t, outcome, "positions", 6)
	if refused := outcome.Seen["refusals of what was admitted"]; refused > 0 {
		t.Errorf("%d were refused", refused)
	}
}

// Promise 4 counts no report after the expiry, so this rule is what keeps an operator from escaping it.
func TestTheJudgeNoticesThatWhatWasAdmittedIsListedLate(t *testing.T) {
	t.Parallel()
	w := newWorld(story(0), nil)
	v := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(3 * second)
		item := w.fresh(2 * second)
		w.submit([]pool.Item{item}, everyone, 0, false)
		w.runUntil(4 * second)
		w.judge.reports[2][item.ID] = item.ID.Expiry() + 1
		w.finish()
	}).Violation
	if v == nil || v.Rule != RuleInTime {
		t.Errorf("the judge says %v", v)
	}
}

// The operator's door admits a call that the other lanes have just ordered, so its lane leaves that out.
func TestARepeatInALaterFrameIsNoLateReport(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second, Fault{Kind: Partition, Who: []int{2}, At: 2 * second, For: 3 * second}), func(w *world) {
		w.clients.stopped, w.shedsNothing = true, true
		w.runUntil(3 * second)
		item := w.fresh(second)
		w.submit([]pool.Item{item}, []int{0, 1, 3, 4}, 0, false)
		w.runUntil(8 * second)
		w.machines[2].process.wire(0).admitted[item.ID] = true
		w.submit([]pool.Item{w.fresh(2 * second), w.fresh(2 * second), item}, everyone, 0, false)
		if w.runUntil(9 * second); w.judge.reports[2][item.ID] <= item.ID.Expiry() {
			t.Errorf("the lane has no late repeat of %s", w.judge.describe(item.ID, w.judge.reports))
		}
	})
}

// The operator's door was so slow that the call was dead before its lane could list it.
func TestADeadRepeatInALaterFrameIsNoLateReport(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second), func(w *world) {
		w.clients.stopped, w.shedsNothing = true, true
		w.runUntil(3 * second)
		item := w.fresh(second)
		w.runUntil(6 * second)
		w.machines[2].process.wire(0).admitted[item.ID] = true
		w.submit([]pool.Item{w.fresh(2 * second), w.fresh(2 * second), item}, everyone, 0, false)
		if w.runUntil(7 * second); w.judge.reports[2][item.ID] <= item.ID.Expiry() {
			t.Errorf("the lane has no late repeat of %s", w.judge.describe(item.ID, w.judge.reports))
		}
	})
}
