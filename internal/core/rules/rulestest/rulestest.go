// Package rulestest stands in for the rules of other releases.
package rulestest

import (
	"slices"

	"tidewater/internal/core/rules"
)

// Later returns the release's book with one more edition. That counts no time, which
// changes every checkpoint, so whoever orders a block by the wrong edition is found out.
func Later() rules.Book {
	later := rules.Known[len(rules.Known)-1]
	later.CountsTime = false
	return append(slices.Clone(rules.Known), later)
}

// Earlier returns the book of the release whose newest edition was this one, and which traded under it.
func Earlier(edition int) rules.Book {
	book := slices.Clone(rules.Known[:edition])
	book[edition-1].Admits = true
	return book
}
