package catchup

import (
	"maps"
	"slices"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/seam"
)

// anchors is the job of fetching the receipts that lead an answer to its seam, if retired keys could have
// forged it: see protocol.Prefix. Any peer may give them. Answers that wait for them keep their places
// in their peers' windows, so the job has a scheduler of its own.
type anchors struct {
	scheduler *scheduler
	waiting   []*doubtful
	proved    seam.Waymarks
	offered   map[uint64]waymark // By position. They have yet to be tried.
}

type waymark struct {
	receipt *protocol.Receipt
	source  int
}

// doubtful is an answer that waits. resume is called once, outside the lock.
type doubtful struct {
	doubts []protocol.Prefix
	since  time.Duration
	resume func(verdict error)
}

// unproved is the verdict on an answer that is shown neither true nor false. It stands for its peer's refusal with that code.
type unproved protocol.Code

func (unproved) Error() string {
	return "retired keys signed it, and no peer shows the way to their epoch's end"
}

func newAnchors(config Config) *anchors {
	config.Nonce += 1 << 63 // Its requests' IDs are apart from the others'.
	return &anchors{scheduler: newScheduler(config), offered: map[uint64]waymark{}}
}

// await reports whether an answer has doubts. If so, finish gets the verdict on them later.
func (s *Service) await(now time.Duration, from int, m *entries, finish func(verdict error) error) bool {
	doubts := seam.Doubts(s.config.Genesis, m.pages)
	if len(doubts) == 0 {
		return false
	}
	now = s.since(now)
	s.mu.Lock()
	s.anchors.waiting = append(s.anchors.waiting, &doubtful{doubts, now, func(verdict error) { s.later(from, func() error { return finish(verdict) }) }})
	s.mu.Unlock()
	s.settleDoubts(now)
	return true
}

func (s *Service) settleDoubts(now time.Duration) {
	s.mu.Lock()
	due := s.anchors.settle(now, func(peer int) { s.ban(now, peer) })
	s.mu.Unlock()
	for _, resume := range due {
		resume()
	}
}

func (s *Service) handleWaymark(now time.Duration, from int, r *request, m message, size int) error {
	var receipt *protocol.Receipt
	m, err := s.unpack(r, m)
	if err == nil {
		_, err = r.job.check(r.span, m)
	}
	if err == nil {
		receipt, err = m.(*entries).pages[0].Receipt(0)
	}
	s.mu.Lock()
	if s.anchors.scheduler.answered(now, from, r, r.To, size); err == nil && s.anchors.offered[r.From].receipt == nil {
		s.anchors.offered[r.From] = waymark{receipt, from}
	}
	s.mu.Unlock()
	defer s.settleDoubts(now)
	return s.handled(now, from, err)
}

// wanted has only each answer's next doubt, so that no answer crowds out the rest.
func (a *anchors) wanted() []span {
	var lacking [][]span
	for _, d := range a.waiting {
		lacking = append(lacking, a.lacking(d))
	}
	return common(lacking, 1)
}

func (a *anchors) lacking(d *doubtful) (spans []span) {
	for _, position := range slices.Backward(d.doubts[0].Positions()) {
		if a.proved.At(position) == nil && a.offered[position].receipt == nil {
			spans = append(spans, span{From: position, To: position + 1})
		}
	}
	return spans
}

func (*anchors) offeredBy(int) bool { return true }

func (*anchors) request(_ time.Duration, id uint64, free span) (message, span) {
	asked := lastPart(free, 1)
	return &getEntries{id, asked, false}, asked
}

// check leaves the receipt to narrow, since its certificate may be forged too.
func (*anchors) check(asked span, answer message) (uint64, error) {
	_, err := entriesOf(asked, answer)
	return asked.To, err
}

func (*anchors) accept(time.Duration, message) {}

// settle returns what is to be done with the answers that need wait no longer. It tells blame of each false receipt.
func (a *anchors) settle(now time.Duration, blame func(peer int)) (due []func()) {
	wanted := map[uint64]bool{}
	a.waiting = slices.DeleteFunc(a.waiting, func(d *doubtful) bool {
		verdict := a.narrow(d, blame)
		switch {
		case verdict != nil || len(d.doubts) == 0:
		case len(a.scheduler.denied(a, a.lacking(d))) > 0:
			verdict = unproved(protocol.CodeNotHeld)
		case now-d.since > lostAfter:
			verdict = unproved(protocol.CodeBusy)
		default:
			for _, position := range d.doubts[0].Positions() {
				wanted[position] = true
			}
			return false
		}
		due = append(due, func() { d.resume(verdict) })
		return true
	})
	maps.DeleteFunc(a.offered, func(position uint64, _ waymark) bool { return !wanted[position] })
	a.scheduler.run(now, a)
	return due
}

// narrow settles an answer's doubts as far as the receipts have come. It fails if the answer is forged.
func (a *anchors) narrow(d *doubtful, blame func(peer int)) error {
	for ; len(d.doubts) > 0; d.doubts = d.doubts[1:] {
		doubt := &d.doubts[0]
		for _, position := range doubt.Positions() {
			w := waymark{receipt: a.proved.At(position)}
			if w.receipt == nil {
				w = a.offered[position]
				delete(a.offered, position)
			}
			if w.receipt == nil {
				return nil
			} else if doubt.Step(w.receipt) != nil {
				blame(w.source)
				return nil //nolint:nilerr // It is no fault of the answer.
			}
			a.proved.Keep(w.receipt)
		}
		if err := doubt.Verify(nil); err != nil {
			return err
		}
	}
	return nil
}
