package order

import "slices"

const (
	// surveyPairs bounds the pairs sampled in one block, whatever its size.
	surveyPairs = 64
)

// Survey describes one block for monitoring. It is no part of the agreed state.
type Survey struct {
	// Lanes compares each lane with a sample of the neighbours in the output. It is empty if no
	// pair was sampled.
	Lanes []Agreement
	// Pending counts the transactions left, and Oldest is about the lowest key among them: Missing
	// if none is listed by enough lanes to have one.
	Pending int
	Oldest  Stamp
}

// Agreement counts the sampled pairs of which a lane listed one or both. Dissents are those where
// it had the second without the first before it, and Minority those that at most f lanes had so.
type Agreement struct{ Pairs, Dissents, Minority int }

// surveyor samples pairs at even steps through the output, so that all else costs one comparison.
type surveyor struct {
	next, stride  uint64 // in outputs
	first, second []Stamp
	lanes         []Agreement
}

// Survey describes the last Advance.
func (o *Order) Survey() Survey {
	return Survey{Lanes: slices.Clone(o.surveyor.lanes), Pending: o.Pending(), Oldest: o.lowestKey()}
}

// beginBlock drops half a pair: a slow lane may have listed it since, and would seem to dissent.
func (s *surveyor) beginBlock(outputs uint64, pending int) {
	s.first, s.lanes, s.stride = s.first[:0], s.lanes[:0], uint64(pending/surveyPairs)+1
	s.next = min(s.next, outputs+s.stride)
}

// sample takes the stamps of the transaction that is being output.
func (o *Order) sample(id entryID) {
	s := &o.surveyor
	s.second = append(s.second[:0], o.peek(id)...)
	if len(s.first) > 0 {
		s.compare(o.f)
		o.judgeLanes(s.first, s.second)
		if s.stride > 1 {
			s.first, s.next = s.first[:0], o.stats.Output+s.stride-1
			return
		}
	}
	s.first, s.second = s.second, s.first
}

func (s *surveyor) compare(f int) {
	if len(s.lanes) == 0 {
		s.lanes = append(s.lanes, make([]Agreement, len(s.first))...)
	}
	dissenters := 0
	for lane, first := range s.first {
		if s.second[lane] < first {
			dissenters++
		}
	}
	for lane, first := range s.first {
		a := &s.lanes[lane]
		if min(first, s.second[lane]) < Missing {
			a.Pairs++
		}
		if s.second[lane] < first {
			a.Dissents++
			if dissenters <= f {
				a.Minority++
			}
		}
	}
}
