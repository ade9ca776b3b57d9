package desk

import "tidewater/internal/door/deskapi"

// tally works out a door's deskapi.Delivery.Undecided. Its methods return that, or zero if it has not grown.
type tally struct {
	submits uint64 // the events that the door has handed over
	// listed is how many of those had left the merge at the last Take, and decided how many the door knows to be decided.
	listed, decided uint64
	// placing says that the backend may still refuse what the last Take listed.
	placing bool
}

// add counts a batch's events. queued says that frames wait in the merge.
func (t *tally) add(batch *deskapi.Batch, queued bool) uint64 {
	for i := range batch.Events {
		if batch.Events[i].Kind == deskapi.Submit {
			t.submits++
		}
	}
	if queued || t.placing {
		return 0
	}
	return t.decide(t.submits)
}

// take notes that Take lists the first count of entries.
func (t *tally) take(entries []entry, count int) uint64 {
	placed := t.listed
	t.listed, t.placing = t.submits, count > 0
	for i := count; i < len(entries); i++ {
		t.listed = min(t.listed, entries[i].number-1)
	}
	if t.placing {
		return t.decide(placed)
	}
	return t.decide(t.listed)
}

func (t *tally) decide(submits uint64) uint64 {
	if submits <= t.decided {
		return 0
	}
	t.decided = submits
	return submits + 1
}
