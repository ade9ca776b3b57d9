package standin

import (
	"sync"

	"tidewater/protocol"
)

// names finds runs by their names. It has many locks, since one core cannot enter all of a burst's.
type names [256]nameShard

type nameShard struct {
	mu      sync.Mutex
	byKey   map[key]run
	clashed map[protocol.Hash]run // those that lost their place in byKey
}

func newNames() *names {
	n := new(names)
	for i := range n {
		n[i].byKey, n[i].clashed = map[key]run{}, map[protocol.Hash]run{}
	}
	return n
}

func (n *names) lock(k key) *nameShard {
	s := &n[uint8(k)]
	s.mu.Lock()
	return s
}

func (n *names) add(f *frame) {
	for r := range f.runs {
		s := n.lock(r.key())
		if other, taken := s.byKey[r.key()]; taken {
			s.clashed[*other.digest()] = other
			other.frame.clashes.Store(true)
			f.clashes.Store(true)
		}
		s.byKey[r.key()] = r
		s.mu.Unlock()
	}
}

func (n *names) remove(f *frame) {
	for r := range f.runs {
		s := n.lock(r.key())
		if !f.clashes.Load() || s.byKey[r.key()] == r {
			delete(s.byKey, r.key())
		} else {
			delete(s.clashed, *r.digest())
		}
		s.mu.Unlock()
	}
}

func (n *names) find(m mention) (r run, found bool) {
	s := n.lock(m.key)
	defer s.mu.Unlock()
	if r, found = s.byKey[m.key]; m.digest != nil && (!found || *r.digest() != *m.digest) {
		r, found = s.clashed[*m.digest]
	}
	return r, found
}

// findListed is find for an entry of the subject's lane. The subject knows nothing of a clash with a frame
// that it has refused. So a short name stands for the last of its frames that was sent by the stamp.
func (n *names) findListed(m mention, stamp protocol.Stamp) (r run, found bool) {
	if r, found = n.find(m); !found || m.digest != nil || r.frame.sent <= stamp {
		return r, found
	}
	s := n.lock(m.key)
	defer s.mu.Unlock()
	for _, other := range s.clashed {
		if other.key() == m.key && other.frame.sent <= stamp && (r.frame.sent > stamp || other.frame.sent > r.frame.sent) {
			r = other
		}
	}
	return r, true
}
