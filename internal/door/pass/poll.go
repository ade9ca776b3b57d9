package pass

import (
	"slices"
	"sync"

	"tidewater/protocol"
)

// Poll turns the operators' lists of issuers into the one that all apply: see protocol.MedianIssuers.
//
// An operator's last word stands while it is down. One that has said nothing, as release 0.6.0 does not, is taken to
// agree with this one. But once all but f have spoken, it is taken to name what over f of them do. So to restart while
// others are down loses no issuer that a majority named. A Poll is safe for concurrent use.
type Poll struct {
	self  int
	mu    sync.Mutex
	lists []*protocol.Issuers
}

// NewPoll returns one operator's poll of n.
func NewPoll(n, self int) *Poll {
	p := &Poll{self: self, lists: make([]*protocol.Issuers, n)}
	p.lists[self] = new(protocol.Issuers)
	return p
}

// Hear records an operator's valid list, which may be this one's own.
func (p *Poll) Hear(from int, list *protocol.Issuers) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lists[from] = list
}

// Own returns this operator's list.
func (p *Poll) Own() *protocol.Issuers {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lists[p.self]
}

// Agreed returns the list to apply.
func (p *Poll) Agreed() *protocol.Issuers {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, unsaid := len(p.lists), p.lists[p.self]
	lists := slices.DeleteFunc(slices.Clone(p.lists), func(list *protocol.Issuers) bool { return list == nil })
	if f := (n - 1) / 4; len(lists) < n && len(lists) >= n-f {
		unsaid = protocol.CommonIssuers(lists, f+1)
	}
	for len(lists) < n {
		lists = append(lists, unsaid)
	}
	return protocol.MedianIssuers(lists)
}
