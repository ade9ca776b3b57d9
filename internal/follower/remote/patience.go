package remote

import (
	"sync"
	"time"
)

// restFactor is how many times as long a node rests as it was waited for in vain.
const restFactor = 30

// patience is how long a node has for one copy of reports. It follows what honest nodes need, since
// it grows only once more than f have run out of time. It is safe for concurrent use.
type patience struct {
	mu        sync.Mutex
	doublings int
	late      map[string]bool // the nodes that have run out of it, since a copy last came whole
	resting   sync.Map        // by URL: until when the node gets no more than the limit
}

func (p *patience) limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return leastCopyTime << p.doublings
}

// noteLate reports whether it has grown, which takes enough nodes.
func (p *patience) noteLate(node string, enough int) (grown bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.late == nil {
		p.late = map[string]bool{}
	}
	if p.late[node] = true; len(p.late) < enough || leastCopyTime<<p.doublings >= copyTime {
		return false
	}
	p.doublings, p.late = p.doublings+1, nil
	return true
}

func (p *patience) noteWhole(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.late = nil; p.doublings > 0 && 4*took < leastCopyTime<<p.doublings {
		p.doublings--
	}
}

// mayInsist reports whether a node that ran out of time may have all of copyTime.
func (p *patience) mayInsist(node string) bool {
	until, rests := p.resting.Load(node)
	return p.limit() < copyTime && (!rests || time.Now().After(until.(time.Time)))
}

func (p *patience) noteVain(node string, took time.Duration) {
	p.resting.Store(node, time.Now().Add(restFactor*took))
}
