package sender

import (
	"errors"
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
	s.restraint.resends.Take(0, 100*advice.BudgetRate, 1)
	s.restraint.watches.Take(0, 100*advice.BudgetRate, 1)
	s.start(s.calls(3, size)...)
	s.pass(slowRetry + time.Second)
	if s.copied != nodes*4*size || s.watched == 0 || s.watched > 2*size {
		t.Errorf("%d copies and %d watches were written", s.copied, s.watched)
	}
}

// trade makes a call in each sweep for so long, and counts the transactions that are not sent. each runs in between.
func (s *stage) trade(d time.Duration, size int, each func()) (notSent int) {
	for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(SweepEvery) {
		s.Ended()
		s.start(s.calls(1, size)...)
		notSent += len(s.Ended().outcomes)
		s.Sweep(s.now)
		each()
	}
	return notSent
}

func TestAFullLinkHoldsNoMoreThanItCanSendInTimeEvenWithNoWindow(t *testing.T) {
	for slow, sheds := range map[int]bool{1: false, 2: true} {
		s, sweeps, longest := newStage(t, 5, Config{IgnoreAdvice: true}), 0, time.Duration(0)
		s.pass(SweepEvery)
		var w Load
		notSent := s.trade(15*time.Second, 150, func() {
			sweeps++
			for node := range s.links {
				if node >= slow || sweeps%25 == 0 { // under half of what is offered
					s.Take(node, &w, s.now)
				}
			}
			longest = max(longest, s.now.Sub(s.links[0].cursor.created))
		})
		if notSent > 0 != sheds || sheds && longest > stageLifetime/staleParts+time.Second {
			t.Errorf("with %d slow links, %d were not sent, and one waited for %v", slow, notSent, longest)
		}
	}
}

func (s *stage) cutOff() {
	for node := range s.links {
		s.Down(node, Broken, s.now)
	}
}

func TestAnOutageKeepsALightClientsCallsAndBoundsAHeavyOnes(t *testing.T) {
	for size, all := range map[int]bool{20: true, 200: false} {
		s := newStage(t, 5, Config{})
		s.cutOff()
		if notSent := s.trade(9*time.Second, size, func() {}); notSent == 0 != all || s.Pending() > 4*stalledCalls {
			t.Errorf("in calls of %d, %d were not sent and %d are kept", size, notSent, s.Pending())
		}
	}
}

func TestCallsThatLapsedInAnOutageHoldNothingBack(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.cutOff()
	s.trade(time.Second, 100, func() {})
	s.now = s.now.Add(stageLifetime)
	s.connect()
	s.pass(SweepEvery)
	if notSent := s.trade(5*time.Second, 1, func() { s.failAll(s.queue.newest, ErrFull) }); notSent > 0 {
		t.Errorf("%d were not sent", notSent)
	}
	s.Ended()
	s.pass(defaultPatience)
	if err := s.Ended().outcomes[0].Err; !errors.Is(err, ErrNotSent) || !errors.Is(err, ErrNoReceipt) {
		t.Errorf("a call that never left ended with %v", err)
	}
}

func TestAReceiptEndsAStall(t *testing.T) {
	s := newStage(t, 5, Config{})
	if s.trade(5*time.Second, 200, s.readAll) == 0 {
		t.Fatal("it held nothing back")
	}
	entry := protocol.Entry{ID: s.queue.oldest.items[0].id, Time: protocol.StampOf(s.now)}
	s.Hear(0, &protocol.Receipts{Proven: protocol.Proven{Entries: []protocol.Entry{entry}}}, s.now)
	if notSent := s.trade(time.Second, 200, s.readAll); notSent > 0 {
		t.Errorf("%d were not sent", notSent)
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

func TestASweepOfAVeryBusyClientIsBoundedAndComesRoundToAll(t *testing.T) {
	const frames, size = 2000, 100
	s := newStage(t, 5, Config{IgnoreAdvice: true})
	s.start(s.calls(frames, size)...)
	s.now = s.now.Add(time.Second)
	swept := func(since time.Time) (count int) {
		for f := s.queue.oldest; f != nil; f = f.newer {
			if !f.swept.Before(since) {
				count++
			}
		}
		return count
	}
	began := s.now
	for range 8 {
		s.now = s.now.Add(SweepEvery)
		if s.Sweep(s.now); swept(s.now)*size > sweepWork {
			t.Fatalf("one sweep went through %d frames", swept(s.now))
		}
	}
	if swept(began) != frames {
		t.Errorf("%d frames were swept", swept(began))
	}
}

func TestAConnectionWatchesNoMoreThanALoadedDoorWillRead(t *testing.T) {
	const frames, size, seconds = 1000, 100, 2
	s := newStage(t, 5, Config{IgnoreAdvice: true})
	for node := range 4 {
		s.Down(node+1, Broken, s.now)
	}
	s.pass(2 * regroupWait)
	s.start(s.calls(frames, size)...)
	s.read(0)
	for f := s.queue.oldest; f != nil; f = f.newer {
		f.ask(s.source, s.now)
	}
	if s.pass(seconds * time.Second); s.watched > 25_000+seconds*5_000+size {
		t.Errorf("%d IDs were watched in %d s", s.watched, seconds)
	}
	if s.pass(14 * time.Second); s.watched < frames*size {
		t.Errorf("only %d IDs were watched in the end", s.watched)
	}
}

// BenchmarkSweep is one sweep of a client with a million calls open, most of whose nodes have refused them.
func BenchmarkSweep(b *testing.B) {
	const nodes, frames, size = 21, 10_000, 100
	s := newStage(b, nodes, Config{IgnoreAdvice: true, Patience: time.Hour})
	for _, call := range s.calls(frames, size) {
		s.start(call)
		for node := range nodes {
			s.Take(node, new(Load), s.now)
		}
		s.refuse(call, protocol.CodeBusy, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	}
	s.now = s.now.Add(refusalGrace)
	for b.Loop() {
		s.now = s.now.Add(SweepEvery)
		s.Sweep(s.now)
	}
}

// A caller that paces itself by Pending would otherwise spin, until outcomes that it is slow to take filled MaxPending.
func TestWhatIsHeldBackIsPendingUntilItsOutcomeIsHandedOver(t *testing.T) {
	s := newStage(t, 5, Config{})
	s.cutOff()
	s.trade(9*time.Second, 200, func() {})
	s.Ended()
	before := s.Pending()
	s.start(s.calls(1, 200)...)
	during := s.Pending()
	if notSent := len(s.Ended().outcomes); notSent != 200 || during != before+200 || s.Pending() != before {
		t.Errorf("%d were not sent; %d were pending before, %d then, and %d once they were handed over", notSent, before, during, s.Pending())
	}
}
