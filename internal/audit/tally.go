package audit

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"tidewater/protocol"
)

// maxTallied bounds the accounts in a tally.
const maxTallied = 2048

// tally counts something by account. When it is full it forgets the lower half, so its counts are lower
// bounds, and a crowd of fresh keys neither fills the memory nor pushes out an account that counts for more.
type tally[T any] map[protocol.PublicKey]*tallied[T]

type tallied[T any] struct {
	account protocol.PublicKey
	count   uint64
	more    T
}

func (t tally[T]) add(account protocol.PublicKey) *tallied[T] {
	if t[account] == nil {
		if len(t) == maxTallied {
			for _, low := range t.ranked()[maxTallied/2:] {
				delete(t, low.account)
			}
		}
		t[account] = &tallied[T]{account: account}
	}
	t[account].count++
	return t[account]
}

// ranked lists the highest count first.
func (t tally[T]) ranked() []*tallied[T] {
	return slices.SortedFunc(maps.Values(t), func(a, b *tallied[T]) int {
		return cmp.Or(cmp.Compare(b.count, a.count), bytes.Compare(a.account[:], b.account[:]))
	})
}
