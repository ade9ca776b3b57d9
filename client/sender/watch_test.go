package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
)

// Operators pace a chain in silence, while the agreed time goes on.
func TestOnlyTheFirstBundleOfAChainThatWaitsIsAskedAbout(t *testing.T) {
	v := newVenue(t, 5, 20*time.Millisecond)
	v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return 0, false }
	v.run(300*time.Millisecond, 1)
	if v.run(time.Second, 0); v.Pending() < 20 || v.asked == 0 || v.asked > len(v.links) {
		t.Errorf("%d bundles wait, and nodes were asked about %d", v.Pending(), v.asked)
	}
}

func TestWatchesThatComeOneAtATimeAreGatheredOnceThereAreMany(t *testing.T) {
	const count = 5000
	s := newStage(t, 5, Config{IgnoreAdvice: true})
	s.start(s.calls(count, 1)...)
	s.read(0)
	frames := 0
	for f := s.queue.oldest; f != nil; f = f.newer {
		var w Load
		s.links[0].watchNow(f, &w, s.now)
		frames += len(w.Frames)
	}
	if most := int(watchBurst/watchCost) / leastWatch; frames == 0 || frames > most {
		t.Errorf("%d frames were written at once, where a loaded door reads %d", frames, most)
	}
}

func TestTheProofsOfADeadChainAreSoughtTogether(t *testing.T) {
	v := newVenue(t, 5, 20*time.Millisecond)
	v.config.IgnoreAdvice = true
	v.judge = func(int, protocol.Bundle) (protocol.Code, bool) { return 0, false }
	v.run(DefaultLifetime, 1)
	sent, seeking := v.Pending(), DefaultLifetime+time.Second
	v.askings = 0
	if v.run(seeking, 0); v.Pending() > 0 || v.askings > len(v.links)*int(seeking/protocol.Heartbeat) {
		t.Errorf("%d of %d bundles are open, after %d Watch frames", v.Pending(), sent, v.askings)
	}
}

// An overload can leave the budget minutes in debt, and the calls would end with no answer meanwhile.
func TestWhatHasExpiredIsAskedAboutOnceThoughTheBudgetIsSpent(t *testing.T) {
	const frames, size = 100, 10
	s := newStage(t, 5, Config{IgnoreAdvice: true})
	s.restraint.watches.Take(0, 1_000_000, 1)
	s.start(s.calls(frames, size)...)
	s.pass(stageLifetime - time.Second)
	s.watched = 0
	if s.pass(5 * time.Second); s.watched != frames*size {
		t.Errorf("nodes were asked about %d of %d calls", s.watched, frames*size)
	}
}
