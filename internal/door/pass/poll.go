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

	applying sync.Mutex
	informed bool // all but f had spoken at the last Apply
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

// Apply puts Agreed in force, and reports whether that is a change. An operator that has just started, and only learns
// what was in force already, gives no notice.
func (p *Poll) Apply(book *Book) bool {
	p.applying.Lock()
	defer p.applying.Unlock()
	giveNotice := p.informed
	var lists []*protocol.Issuers
	lists, p.informed = p.spoken()
	agreed := p.Agreed()
	// Most may want passes and agree on no issuer, as midway through a change. That opens nothing.
	if closed := slices.DeleteFunc(lists, func(list *protocol.Issuers) bool { return len(list.List) == 0 }); len(agreed.List) == 0 && len(closed) > len(p.lists)/2 {
		return false
	}
	return book.setIssuers(agreed, giveNotice)
}

// Agreed returns the list to apply.
func (p *Poll) Agreed() *protocol.Issuers {
	lists, enough := p.spoken()
	unsaid := p.Own()
	if enough && len(lists) < len(p.lists) {
		unsaid = protocol.CommonIssuers(lists, p.f()+1)
	}
	for len(lists) < len(p.lists) {
		lists = append(lists, unsaid)
	}
	return protocol.MedianIssuers(lists)
}

// spoken returns the lists that it has heard, and whether those are of all but f.
func (p *Poll) spoken() (lists []*protocol.Issuers, enough bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lists = slices.DeleteFunc(slices.Clone(p.lists), func(list *protocol.Issuers) bool { return list == nil })
	return lists, len(lists) >= len(p.lists)-p.f()
}

func (p *Poll) f() int { return (len(p.lists) - 1) / 4 }
