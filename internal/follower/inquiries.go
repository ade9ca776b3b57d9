package follower

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

const (
	// maxInquiries bounds the open inquiries, plus those that ended unanswered since
	// the last refresh. It is under half of what the client may watch in a second, so that
	// inquiries never delay traders' receipts. An answer earns its watch back.
	maxInquiries = 2048
	// maxQueued bounds the inquiries that wait for a place, of 40 bytes each, but for one from each share.
	// They wait for at most waitRounds refreshes.
	maxQueued  = 1 << 17
	waitRounds = 10
	// An ID is old once it is oldAge past its expiry. Until then, operators answer from memory.
	oldAge = 10 * protocol.Second
	// Followers in a ring could ask each other for ever about an ID that no
	// operator answers for. So once an ID is ringAge past its expiry, a follower that got
	// no answer does not ask again for at least ringRounds refreshes.
	ringAge    = 600 * protocol.Second
	ringRounds = 120
)

// inquiries are the expired IDs that clients want proofs of. The follower asks
// upstream once for each, however many clients wait.
type inquiries struct {
	mu   sync.Mutex
	open map[protocol.ID][]*asker
	// held counts each share's places. spent counts those that the next refresh
	// will free.
	held, spent map[share]int
	total       int
	// Each refresh reserves places for the shares that were refused since the
	// last refresh, so that early askers cannot starve the others.
	refused  map[share]bool
	reserved map[share]int
	setAside int

	waiting map[share][]inquiry // oldest first
	queued  int
	round   int // counts the refreshes
	// unanswered has the IDs that ended so in this span of ringRounds, and in the last.
	unanswered [2]map[protocol.ID]bool
}

type inquiry struct {
	id    protocol.ID
	asker *asker
}

// share is whose places an inquiry takes. Operators may have pruned an old ID's time, and then its
// inquiry holds a place for 10 s. So those have their own, and delay no proof that a trader awaits.
type share struct {
	address uint32
	old     bool
}

// asker is one share's part of a call of gather.
type asker struct {
	share share
	done  func([]desk.Fate)
	round int // in which it began to wait
}

func newInquiries() *inquiries {
	return &inquiries{open: map[protocol.ID][]*asker{}, held: map[share]int{}, spent: map[share]int{},
		refused: map[share]bool{}, reserved: map[share]int{}, waiting: map[share][]inquiry{}, unanswered: [2]map[protocol.ID]bool{{}, {}}}
}

// enterAll is enter for both of an address's shares.
func (q *inquiries) enterAll(address uint32, ids []protocol.ID, done func([]desk.Fate), final protocol.Stamp) (fresh []protocol.ID, refused []desk.Fate) {
	for _, old := range []bool{false, true} {
		if part := slices.DeleteFunc(slices.Clone(ids), func(id protocol.ID) bool { return old != (id.UnitExpiry() < final-oldAge) }); len(part) > 0 {
			opened, refusals := q.enter(part, &asker{share: share{address, old}, done: done}, final)
			fresh, refused = append(fresh, opened...), append(refused, refusals...)
		}
	}
	return fresh, refused
}

// enter opens or queues an inquiry for each ID. It returns the IDs to ask upstream for, and the refusals.
func (q *inquiries) enter(ids []protocol.ID, a *asker, final protocol.Stamp) (fresh []protocol.ID, refused []desk.Fate) {
	q.mu.Lock()
	defer q.mu.Unlock()
	a.round = q.round
	for _, id := range ids {
		switch own := q.waiting[a.share]; {
		case id.UnitExpiry() < final-ringAge && (q.unanswered[0][id] || q.unanswered[1][id]):
			refused = append(refused, desk.Fate{ID: id, Code: protocol.CodeTimeout})
		case len(own) > 0 && len(own) >= maxQueued-q.queued:
			refused = append(refused, desk.Fate{ID: id, Code: protocol.CodeLimit})
		default:
			q.waiting[a.share], q.queued = append(own, inquiry{id, a}), q.queued+1
		}
	}
	return q.advance(a.share, nil), refused
}

// advance opens those of a share's waiting inquiries that have room, and appends the new IDs. It needs the lock.
func (q *inquiries) advance(of share, fresh []protocol.ID) []protocol.ID {
	q.dequeue(of, func(next inquiry) bool {
		added, first := q.add(next.id, next.asker)
		if first {
			fresh = append(fresh, next.id)
		}
		return added
	})
	return fresh
}

// dequeue removes a share's oldest waiting inquiries, for as long as take accepts them. It needs the lock.
func (q *inquiries) dequeue(of share, take func(inquiry) bool) {
	own := q.waiting[of]
	for len(own) > 0 && take(own[0]) {
		own[0], own, q.queued = inquiry{}, own[1:], q.queued-1
	}
	if q.waiting[of] = own; len(own) == 0 {
		delete(q.waiting, of)
	}
}

// add reports whether there was room, and whether the ID is new. A share
// gets another place only while it holds fewer than remain free. It needs the lock.
func (q *inquiries) add(id protocol.ID, a *asker) (added, first bool) {
	if q.reserved[a.share] > 0 {
		q.reserved[a.share]--
		q.setAside--
	} else if q.held[a.share] >= maxInquiries-q.total-q.setAside {
		if len(q.refused) < maxInquiries/2 {
			q.refused[a.share] = true
		}
		return false, false
	}
	q.held[a.share]++
	q.total++
	q.open[id] = append(q.open[id], a)
	return true, len(q.open[id]) == 1
}

// free gives back a share's places. It needs the lock.
func (q *inquiries) free(of share, count int) {
	if q.total, q.held[of] = q.total-count, q.held[of]-count; q.held[of] == 0 {
		delete(q.held, of)
	}
}

// end gives each asker all its fates at once, so that they can share statements. It returns the IDs to ask upstream for next.
func (q *inquiries) end(fates []desk.Fate) (fresh []protocol.ID) {
	byAsker := map[*asker][]desk.Fate{}
	defer tell(byAsker)
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, fate := range fates {
		for _, a := range q.open[fate.ID] {
			if byAsker[a] = append(byAsker[a], fate); fate.Code == 0 {
				q.free(a.share, 1)
			} else {
				q.spent[a.share]++
				q.unanswered[0][fate.ID] = true
			}
		}
		delete(q.open, fate.ID)
	}
	for a := range byAsker {
		fresh = q.advance(a.share, fresh)
	}
	return fresh
}

func tell(byAsker map[*asker][]desk.Fate) {
	for a, own := range byAsker {
		a.done(own)
	}
}

// refresh is called every second. It returns the IDs to ask upstream for next.
func (q *inquiries) refresh() (fresh []protocol.ID) {
	overdue := map[*asker][]desk.Fate{}
	defer tell(overdue)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.round++; q.round%ringRounds == 0 {
		q.unanswered = [2]map[protocol.ID]bool{{}, q.unanswered[0]}
	}
	q.reserve()
	for of := range q.waiting {
		fresh = q.advance(of, fresh)
		q.dequeue(of, func(next inquiry) bool {
			late := q.round-next.asker.round >= waitRounds
			if late {
				overdue[next.asker] = append(overdue[next.asker], desk.Fate{ID: next.id, Code: protocol.CodeLimit})
			}
			return late
		})
	}
	return fresh
}

// reserve frees the spent places, and sets some aside for the shares that lacked one. It needs the lock.
func (q *inquiries) reserve() {
	for of, count := range q.spent {
		q.free(of, count)
	}
	clear(q.spent)
	clear(q.reserved)
	q.setAside = 0
	for of := range q.refused {
		lacking := maxInquiries/2/len(q.refused) - q.held[of]
		q.reserved[of] = max(0, min(lacking, maxInquiries-q.total-q.setAside))
		q.setAside += q.reserved[of]
	}
	clear(q.refused)
}

// gather is desk.Config.Gather.
func (f *follower) gather(address uint32, ids []protocol.ID, done func([]desk.Fate)) {
	fresh, refused := f.inquiries.enterAll(address, ids, done, f.State().Final)
	if len(refused) > 0 {
		done(refused)
	}
	f.inquire(fresh)
}

func (f *follower) refreshInquiries() error {
	f.inquire(f.inquiries.refresh())
	return nil
}

// inquire asks upstream for the IDs of inquiries that have just opened.
func (f *follower) inquire(fresh []protocol.ID) {
	for ids := range slices.Chunk(fresh, protocol.MaxFrameItems) {
		if _, err := f.client.Watch(ids, f.endInquiries); err != nil {
			outcomes := make([]client.Outcome, len(ids))
			for i, id := range ids {
				outcomes[i] = client.Outcome{ID: id, Err: err}
			}
			f.endInquiries(outcomes)
		}
	}
}

func (f *follower) endInquiries(outcomes []client.Outcome) {
	fates := make([]desk.Fate, len(outcomes))
	for i := range outcomes {
		if fates[i] = fateOf(&outcomes[i]); fates[i].Code != 0 {
			fates[i].Code = whyUnanswered(&outcomes[i], f.State().Final)
		}
	}
	f.inquire(f.inquiries.end(fates))
}

// whyUnanswered passes on a node's word that it has pruned an ID's time, once no dead lane can be holding up the proof.
func whyUnanswered(outcome *client.Outcome, final protocol.Stamp) protocol.Code {
	if errors.Is(outcome.Err, protocol.CodePruned.Err()) && outcome.ID.UnitExpiry() < final-protocol.LanePatience {
		return protocol.CodePruned
	}
	return protocol.CodeTimeout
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
