package liar

import (
	"slices"
	"sync"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// maxRemembered bounds each of a censor's two generations of IDs.
const maxRemembered = 1 << 20

// censor leaves the victims out of the lane, and gives peers none of their
// bodies. It cannot leave them out of a cut, but can starve the lanes that list
// them. To fake an acknowledgement, it accepts a transaction and a request for
// its receipt, and then never answers.
func censor(l *Liar, fault workload.Fault) *lie {
	victim := l.Scene.Censored(fault)
	censored := func(unit protocol.Unit) bool {
		return hasCall(unit, func(call protocol.Call) bool { return victim(call.Account) })
	}
	var seen idSet
	told := &lie{
		starves: true,
		report: func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			if !censored(tx.Body) {
				return stamp
			}
			seen.add(tx.ID)
			return never
		},
		send: func(m message, next func(message)) {
			if m.is(replica.TagSupply) {
				m = l.editSupply(m, func(units []protocol.Unit, mention []byte) []byte {
					if slices.ContainsFunc(units, censored) {
						return nil
					}
					return mention
				})
			}
			next(m)
		},
	}
	if fault.FakeAck {
		told.hides = seen.has
	}
	return told
}

// idSet remembers the latest IDs. It is safe for concurrent use.
type idSet struct {
	mu         sync.RWMutex
	young, old map[protocol.ID]bool
}

func (s *idSet) add(id protocol.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.young == nil || len(s.young) == maxRemembered {
		s.young, s.old = map[protocol.ID]bool{}, s.young
	}
	s.young[id] = true
}

func (s *idSet) has(id protocol.ID) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.young[id] || s.old[id]
}
