package follower

import (
	"cmp"
	"errors"
	"sync"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

const (
	// maxInquiries bounds the open inquiries, plus those answered since the last
	// refresh. It is under half of what the client may watch in a second, so that
	// inquiries never delay traders' receipts.
	maxInquiries = 2048
	// Followers in a ring could ask each other for ever about an ID that no
	// operator answers for. So a follower with several upstreams asks only until
	// ringMemory after the expiry.
	ringMemory = 600 * protocol.Second
)

// inquiries are the expired IDs that clients want proofs of. The follower asks
// upstream once for each, however many clients wait.
type inquiries struct {
	mu   sync.Mutex
	open map[protocol.ID][]*asker
	// held counts each address's places. spent counts those that the next refresh
	// will free.
	held, spent map[uint32]int
	total       int
	// Each refresh reserves places for the addresses that were refused since the
	// last refresh, so that early askers cannot starve the others.
	refused  map[uint32]bool
	reserved map[uint32]int
	setAside int
}

// asker is one call of gather.
type asker struct {
	address uint32
	done    func([]desk.Fate)
}

func newInquiries() *inquiries {
	return &inquiries{open: map[protocol.ID][]*asker{}, held: map[uint32]int{}, spent: map[uint32]int{},
		refused: map[uint32]bool{}, reserved: map[uint32]int{}}
}

// add reports whether there was room, and whether the ID is new. An address
// gets another place only while it holds fewer than remain free.
func (q *inquiries) add(id protocol.ID, a *asker) (added, first bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.reserved[a.address] > 0 {
		q.reserved[a.address]--
		q.setAside--
	} else if q.held[a.address] >= maxInquiries-q.total-q.setAside {
		if len(q.refused) < maxInquiries/2 {
			q.refused[a.address] = true
		}
		return false, false
	}
	q.held[a.address]++
	q.total++
	q.open[id] = append(q.open[id], a)
	return true, len(q.open[id]) == 1
}

// end gives each asker all its fates at once, so that they can share statements.
func (q *inquiries) end(fates []desk.Fate) {
	byAsker := map[*asker][]desk.Fate{}
	q.mu.Lock()
	for _, fate := range fates {
		for _, a := range q.open[fate.ID] {
			byAsker[a] = append(byAsker[a], fate)
			q.spent[a.address]++
		}
		delete(q.open, fate.ID)
	}
	q.mu.Unlock()
	for a, own := range byAsker {
		a.done(own)
	}
}

// refresh is called every second.
func (q *inquiries) refresh() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for address, count := range q.spent {
		if q.total, q.held[address] = q.total-count, q.held[address]-count; q.held[address] == 0 {
			delete(q.held, address)
		}
	}
	clear(q.spent)
	clear(q.reserved)
	q.setAside = 0
	for address := range q.refused {
		lacking := maxInquiries/2/len(q.refused) - q.held[address]
		q.reserved[address] = max(0, min(lacking, maxInquiries-q.total-q.setAside))
		q.setAside += q.reserved[address]
	}
	clear(q.refused)
	return nil
}

// gather is desk.Config.Gather.
func (f *follower) gather(address uint32, ids []protocol.ID, done func([]desk.Fate)) {
	a, forgotten := &asker{address, done}, f.State().Final-ringMemory
	var fresh []protocol.ID
	var refused []desk.Fate
	for _, id := range ids {
		if len(f.config.Upstreams) > 1 && id.UnitExpiry() < forgotten {
			refused = append(refused, desk.Fate{ID: id, Code: protocol.CodePruned})
		} else if added, first := f.inquiries.add(id, a); !added {
			refused = append(refused, desk.Fate{ID: id, Code: protocol.CodeLimit})
		} else if first {
			fresh = append(fresh, id)
		}
	}
	if len(refused) > 0 {
		done(refused)
	}
	if len(fresh) == 0 {
		return
	}
	ended := func(outcomes []client.Outcome) {
		fates := make([]desk.Fate, len(outcomes))
		for i := range outcomes {
			if fates[i] = fateOf(&outcomes[i]); fates[i].Code != 0 {
				fates[i].Code = protocol.CodeTimeout
			}
		}
		f.inquiries.end(fates)
	}
	if _, err := f.client.Watch(fresh, ended); err != nil {
		outcomes := make([]client.Outcome, len(fresh))
		for i, id := range fresh {
			outcomes[i] = client.Outcome{ID: id, Err: err}
		}
		ended(outcomes)
	}
}

func fateOf(outcome *client.Outcome) desk.Fate {
	if never, ok := errors.AsType[*client.NeverError](outcome.Err); ok {
		return desk.Fate{ID: outcome.ID, Never: never.Proof}
	}
	proven, err := proofOf(outcome)
	if err != nil {
		return desk.Fate{ID: outcome.ID, Code: cmp.Or(protocol.CodeOf(err), protocol.CodeBehind)}
	}
	return desk.Fate{ID: outcome.ID, Receipt: proven}
}
