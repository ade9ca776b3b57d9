package ledger

import (
	"tidewater/internal/core/order"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// A lane breaks a frame where it parts two neighbours that most lanes list back to back. Every break
// costs the order about as much as a further frame, so the ledger estimates who makes them. It
// watches a sample of the neighbours in runs until one of the two is output,
// so a lane gains nothing by listing them early or late. None of this affects a result.
const (
	sampleStride = 4093 // reports of neighbours; a prime, to keep in step with no frame
	maxWatched   = 1024
	watchBlocks  = 256 // a pair that is pending for longer is given up
)

type breakWatch struct {
	untilSample   int
	watched       []neighbours
	first, second []protocol.Stamp
}

// neighbours are two transactions, with the lanes that had them together and apart when last seen.
type neighbours struct {
	first, second order.Name
	age, together int
	parted        set.Set
}

// sample takes one lane's report of a noted run.
func (o *Orderer) sample(note *note) {
	if o.breaks.untilSample -= countOf(note) - 1; o.breaks.untilSample < 0 {
		o.watch(o.namesOf(note))
	}
}

func (o *Orderer) watch(names []order.Name) {
	w := &o.breaks
	at := -w.untilSample
	w.untilSample += sampleStride
	if names[at-1] != done && names[at] != done && len(w.watched) < maxWatched {
		w.watched = append(w.watched, neighbours{first: names[at-1], second: names[at]})
	}
}

// countBreaks looks at the watched pairs once a block's reports are in, and returns Ordered.Breaks.
func (o *Orderer) countBreaks() (breaks []int) {
	w, kept := &o.breaks, 0
	for _, pair := range w.watched {
		if pair.age++; o.rule.Holds(pair.first) && o.rule.Holds(pair.second) && pair.age < watchBlocks {
			w.first, w.second = o.rule.Stamps(pair.first.Slot(), w.first[:0]), o.rule.Stamps(pair.second.Slot(), w.second[:0])
			pair.together, pair.parted = 0, set.Set{}
			for lane, at := range w.first {
				if w.second[lane] == at+1 && w.second[lane] != order.Missing {
					pair.together++
				} else if min(at, w.second[lane]) != order.Missing {
					pair.parted.Add(lane)
				}
			}
			w.watched[kept], kept = pair, kept+1
		} else if pair.together > max(o.config.Genesis.F(), pair.parted.Len()) {
			if breaks == nil {
				breaks = make([]int, len(o.frontiers))
			}
			for lane := range breaks {
				if pair.parted.Has(lane) {
					breaks[lane] += sampleStride / pair.together // each lane that had them together might have drawn them
				}
			}
		}
	}
	w.watched = w.watched[:kept]
	return breaks
}
