package lane

import (
	"iter"
	"unsafe"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// Entry says that Run.Txs[i] arrived at Stamp+i.
type Entry struct {
	Stamp protocol.Stamp
	Run   *pool.Run
	// Number stands for Run's name, so that the ledger need not load it. It is the run's seat in a segment that
	// Lanes holds, and otherwise its own number. So a name may have several. Making a segment sets it.
	Number uint64
}

// Report is an Entry without its pointer.
type Report struct {
	Stamp  protocol.Stamp
	Number uint64
}

// Entries are a segment's. Those that Lanes holds have nothing for the collector to follow.
type Entries struct {
	reports []Report
	runs    []*pool.Run // until the rental gives them
	rental  pool.Rental
}

// EntriesOf copies a list, and sets the numbers.
func EntriesOf(list []Entry) Entries {
	es := unnumbered(list)
	for i, run := range es.runs {
		es.reports[i].Number = run.Number()
	}
	return es
}

// unnumbered loads no run.
func unnumbered(list []Entry) Entries {
	es := Entries{reports: make([]Report, len(list)), runs: make([]*pool.Run, len(list))}
	for i, e := range list {
		es.reports[i].Stamp, es.runs[i] = e.Stamp, e.Run
	}
	return es
}

// Len returns how many there are.
func (es *Entries) Len() int { return len(es.reports) }

// Reports returns them all without their runs. They must not be changed.
func (es *Entries) Reports() []Report { return es.reports }

// Run returns that of the ith.
func (es *Entries) Run(i int) *pool.Run {
	if es.runs != nil {
		return es.runs[i]
	}
	return es.rental.Run(pool.Seat(es.reports[i].Number))
}

// At returns the ith.
func (es *Entries) At(i int) Entry {
	return Entry{es.reports[i].Stamp, es.Run(i), es.reports[i].Number}
}

// From returns those from the ith on.
func (es *Entries) From(i int) Entries {
	rest := Entries{reports: es.reports[i:], rental: es.rental}
	if es.runs != nil {
		rest.runs = es.runs[i:]
	}
	return rest
}

// All yields them in order.
func (es *Entries) All() iter.Seq2[int, Entry] {
	return func(yield func(int, Entry) bool) {
		for i := range es.reports {
			if !yield(i, es.At(i)) {
				return
			}
		}
	}
}

// List returns a copy of them all.
func (es *Entries) List() []Entry {
	list := make([]Entry, es.Len())
	for i := range list {
		list[i] = es.At(i)
	}
	return list
}

// WarmAhead starts to load a run that a pass over them will soon reach.
func (es *Entries) WarmAhead(at int) {
	if at += 16; at < es.Len() {
		run := es.Run(at)
		run.WarmName()
		run.Warm()
	}
}

// Warm starts to load the runs of some entries.
func Warm(entries []Entry) { pool.WarmRuns(entries, unsafe.Offsetof(Entry{}.Run)) }
