package fetch

import (
	"cmp"
	"slices"
	"time"
)

// queue holds wants by when they are due. Thousands are stated and asked for together, so they
// wait in batches. One that has ended or moved stays in its batch, and is skipped when that is due.
type queue[Name comparable] []batch[Name] // the first due is last

type batch[Name comparable] struct {
	due   time.Duration
	wants []*want[Name]
}

func (q *queue[Name]) put(w *want[Name], due time.Duration) {
	at, found := slices.BinarySearchFunc(*q, due, func(b batch[Name], due time.Duration) int { return cmp.Compare(due, b.due) })
	if !found {
		*q = slices.Insert(*q, at, batch[Name]{due: due})
	}
	w.due, (*q)[at].wants = due, append((*q)[at].wants, w)
}

// take removes the wants that are due. The oldest come first, since relays may be listed in the order of the answers.
func (q *queue[Name]) take(now time.Duration) (due []*want[Name]) {
	for last := len(*q) - 1; last >= 0 && (*q)[last].due <= now; last-- {
		for _, w := range (*q)[last].wants {
			if w.due == (*q)[last].due {
				w.due, due = never, append(due, w)
			}
		}
		*q = slices.Delete(*q, last, last+1)
	}
	slices.SortFunc(due, func(a, b *want[Name]) int { return cmp.Compare(a.number, b.number) })
	return due
}
