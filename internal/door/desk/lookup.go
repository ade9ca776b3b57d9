package desk

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"slices"

	"tidewater/internal/core/ledger"
	"tidewater/protocol"
)

// lookup asks for the receipt of an ID that may be final already.
type lookup struct {
	id protocol.ID
	// hint is where the backend says that it is, or NoPosition.
	hint uint64
	// orElse is the refusal to send if there is no receipt, or zero for none.
	orElse protocol.Code
	// beside says that it runs beside a watch, only to end that with a statement. It lapses with the watch.
	beside bool
}

// IDs sort by their expiries only within a format.
const formats = 2

func formatOf(id protocol.ID) int {
	if id.InBundle() {
		return 1
	}
	return 0
}

// horizonPatience is how long a follower's lookup waits for a proof of the horizon. Then it gets timeout.
const horizonPatience = 6 * protocol.Second

// decided has the expiries below which a lookup need not wait. passed is for format 1 below the crossover.
// gathered is for a client that takes statements from a follower.
type decided struct {
	horizon, passed, gathered protocol.Stamp
	crossover                 ledger.Crossover
}

func (d *decided) has(id protocol.ID) bool {
	if d.crossover.ByHorizon(id) {
		return id.UnitExpiry() < d.horizon
	}
	return id.UnitExpiry() < d.passed
}

// decided reports whether the client's lookup of an ID need not wait. It needs the desk's lock. A follower
// leaves statements to the operators, so it asks for them as soon as an ID has expired.
func (c *Client) decided(id protocol.ID) bool {
	d := c.line.desk
	return d.decided.has(id) || c.never && id.UnitExpiry() < d.decided.gathered
}

// soonest is a heap of lookups, since one that must wait for the feed may not hold up one that need not.
type soonest []lookup

func (h *soonest) Len() int      { return len(*h) }
func (h *soonest) Swap(a, b int) { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *soonest) Push(l any)    { *h = append(*h, l.(lookup)) }

// Less reads the expiries in place, which a heap of one format allows.
func (h *soonest) Less(a, b int) bool {
	return binary.BigEndian.Uint64((*h)[a].id[:]) < binary.BigEndian.Uint64((*h)[b].id[:])
}

func (h *soonest) Pop() any { return popLast((*[]lookup)(h)) }

// popLast lets go of a list's memory with its last item.
func popLast[T any](list *[]T) T {
	end := len(*list) - 1
	last := (*list)[end]
	*list = slices.Delete(*list, end, end+1)
	if end == 0 {
		*list = nil
	}
	return last
}

// lookUp posts a lookup. It needs the desk's lock.
func (c *Client) lookUp(l lookup, prompt bool) {
	if !c.openMail() {
		return
	}
	d := c.line.desk
	if prompt || l.orElse == protocol.CodeExpired && !c.decided(l.id) {
		if heap.Push(&c.prompt[formatOf(l.id)], l); !c.undecided {
			c.undecided, d.undecided = true, append(d.undecided, c)
		}
	} else {
		c.lookups = append(c.lookups, l)
	}
	c.posted()
}

func (c *Client) prompted() int { return len(c.prompt[0]) + len(c.prompt[1]) }

// promptDue returns a heap whose first lookup need wait no longer, or nil. It needs the desk's lock.
func (c *Client) promptDue() *soonest {
	for format := range c.prompt {
		if h := &c.prompt[format]; len(*h) > 0 && c.decided((*h)[0].id) {
			return h
		}
	}
	return nil
}

// lookupsDue needs the desk's lock.
func (c *Client) lookupsDue() bool {
	return (len(c.lookups) > 0 || !c.screened() && c.promptDue() != nil) && c.roomForDenials()
}

// takeLookups returns one permit's. It needs the desk's lock.
func (c *Client) takeLookups() (lookups []lookup) {
	if !c.lookupsDue() {
		return nil
	}
	if !c.screened() {
		lookups = c.takePrompt(lookupsPerPermit)
	}
	return slices.DeleteFunc(append(lookups, cut(&c.lookups, lookupsPerPermit-len(lookups))...), c.needless)
}

// takePrompt returns up to so many that need wait no longer. It needs the desk's lock.
func (c *Client) takePrompt(most int) (lookups []lookup) {
	for h := c.promptDue(); h != nil && len(lookups) < most; h = c.promptDue() {
		lookups = append(lookups, heap.Pop(h).(lookup))
	}
	return lookups
}

func (c *Client) needless(l lookup) bool { return l.beside && !c.line.desk.watches.has(c, l.id) }

// decidedBy returns the expiries below which an ID with no position is no longer on its way to one, unless it lingers.
// A node that is not ready has nothing to wait for, since it will say only that. Mere lag leaves a horizon worth the wait.
func (d *Desk) decidedBy(state State) decided {
	by := decided{horizon: state.Horizon, passed: d.passedBy(state), crossover: state.Crossover}
	if d.config.Gather != nil {
		by.horizon, by.gathered = max(state.Horizon, state.Final-horizonPatience), state.Final
		if state.Horizon == 0 {
			by.horizon = state.Final
		}
	}
	if d.unready(state) != "" {
		by.passed = protocol.MaxStamp
	}
	if state.Behind != "" {
		by.horizon = protocol.MaxStamp
	}
	return by
}

// passedBy is decidedBy for format 1 below the crossover, whether or not the node is ready.
func (d *Desk) passedBy(state State) protocol.Stamp {
	decided := cmp.Or(state.Final, state.Clock-protocol.SpanOf(state.lag())) - d.config.Genesis.Latest().Params.Deadline
	if state.Lingering != nil {
		return min(decided, state.Lingering.Time)
	}
	return decided
}

// wakeDecided starts the lookups that were waiting for the feed to pass their expiry.
func (d *Desk) wakeDecided() {
	state := d.state()
	decided := d.decidedBy(state)
	d.mu.Lock()
	d.decided = decided
	var due []*Client
	d.undecided = slices.DeleteFunc(d.undecided, func(c *Client) bool {
		if c.wake(); c.screened() && c.promptDue() != nil {
			due = append(due, c)
		}
		c.undecided = c.prompted() > 0
		return !c.undecided
	})
	d.mu.Unlock()
	for _, c := range due {
		c.denyAbsent(state)
	}
}

// resolve carries out a lookup in memory and on the disk, for a client that may take statements. It returns
// the receipt, or else denied, or the refusal to send, which may be zero. See worthSeeking for what comes next.
// near, unless nil, keeps what is read beside the receipt.
func (d *Desk) resolve(l lookup, statements bool, near *neighbours) (*protocol.Proven, protocol.Code) {
	var before State
	if l.orElse != 0 {
		before = d.state()
	}
	expired := l.orElse == protocol.CodeExpired
	deniable := statements && expired && d.deniable(before, l.id)
	var found *protocol.Proven
	var err error
	switch {
	case l.beside && !deniable:
		return nil, 0 // the sweep comes back to it
	case expired && before.Notary != nil && d.closed(before, l.id):
		found, err = d.findClosed(before.Notary, l.id, deniable)
	default:
		found, err = d.find(l.id, l.hint)
	}
	switch {
	case err == nil:
		if found, err = near.widen(d, found); err != nil && l.orElse != 0 {
			return nil, protocol.CodeNotHeld
		}
		return found, 0
	case l.orElse == 0:
		return nil, 0
	case deniable && (protocol.CodeOf(err) == protocol.CodeNotFound || d.config.Gather != nil):
		return nil, denied
	}
	decided := d.decidedBy(before)
	switch code := d.readFailure(before, err).Code; {
	case code != protocol.CodeNotFound:
		return nil, code
	case !expired:
	case !decided.has(l.id):
		return nil, protocol.CodeBehind
	case d.closed(before, l.id):
	case d.config.Gather != nil && (before.Horizon == 0 || !before.Crossover.ByHorizon(l.id)):
		return nil, denied // no horizon speaks of it, so it needs a proof of its own
	default:
		return nil, protocol.CodeTimeout // it is ordered whenever its body turns up, so the wait could be endless
	}
	return nil, l.orElse
}
