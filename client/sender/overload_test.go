package sender

import (
	"testing"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

func TestAStallDrawsResendsAndWatchesFromABudget(t *testing.T) {
	const nodes, frames, size, seconds = 9, 400, 100, 6
	s := newStage(t, nodes, Config{})
	s.start(s.calls(frames, size)...)
	s.pass(seconds * time.Second)
	earned, oldest := seconds*advice.BudgetRate, nodes*size
	if resent := s.copied/nodes - frames*size; resent < size || resent > earned {
		t.Errorf("%d of %d were sent again", resent, frames*size)
	}
	if s.watched < frames*size || s.watched > frames*size+earned+oldest {
		t.Errorf("%d were asked for %d more times", frames*size, s.watched)
	}
}

func TestTheOldestFrameIsSentAgainThoughTheBudgetIsSpent(t *testing.T) {
	const nodes, size = 5, 10
	s := newStage(t, nodes, Config{})
	s.resends.Take(0, 100*advice.BudgetRate, 1)
	s.watches.Take(0, 100*advice.BudgetRate, 1)
	s.start(s.calls(3, size)...)
	s.pass(slowRetry + time.Second)
	if s.copied != nodes*4*size || s.watched == 0 || s.watched > 2*size {
		t.Errorf("%d copies and %d watches were written", s.copied, s.watched)
	}
}

// BenchmarkRefusal is the whole cost of a transaction that 21 operators refuse, with their Releases.
func BenchmarkRefusal(b *testing.B) {
	const nodes, frames, size = 21, 500, 100
	s := newStage(b, nodes, Config{IgnoreAdvice: true})
	calls, answers := s.calls(frames, size), make([]protocol.Refusals, frames)
	for i, call := range calls {
		for _, id := range call.IDs {
			answers[i].Items = append(answers[i].Items, protocol.Refusal{ID: id, Code: protocol.CodeBusy})
		}
	}
	var w Load
	write := func() {
		for node := range nodes {
			for w.More = true; w.More; {
				s.Take(node, &w, s.now)
			}
		}
	}
	for b.Loop() {
		s.start(calls...)
		for i := range answers {
			write()
			for node := range nodes {
				s.Hear(node, &answers[i], s.now)
			}
			s.Ended()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*frames*size), "ns/tx")
}
