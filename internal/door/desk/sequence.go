package desk

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/seam"
	"tidewater/protocol"
)

// What this node refuses, another may admit, and this one then relays it. If it had listed the stream's
// next transaction meanwhile, a cancel would be ahead of its order. So on an ordered stream all later frames wait, in turn,
// until the refused one is relayed, is sent again and admitted, is released by its client, or expires.
// Accounts matter only when a wait runs out. A frame is then refused if it would pass a refusal of its own account,
// and otherwise goes on, or one account could shut out all the others of a gateway.
// All of this needs the desk's lock.

// accounts is a set of them, which may hold a few more than were put in.
type accounts uint64

const everyAccount = ^accounts(0)

func accountOf(tx protocol.Tx) accounts { return 1 << (tx.Account()[0] % 64) }

// sequence is an ordered stream's frames that were refused or wait, in the order in which it sent them.
type sequence struct {
	spots           []*spot
	refusals        map[protocol.ID]*spot
	held            accounts // whose next frames must wait
	refused         accounts // those of the refusals that stand
	bytes           int
	broken          bool          // it was dropped with a refusal standing, so nothing more is admitted
	listed, stirred bool          // among its line's sequenced, and stirred
	read            time.Duration // of the stream's last frame
	// recalled is shared by the frames that have been passed on since the backend last refused one.
	recalled *atomic.Bool
}

// spot is the place of one frame.
type spot struct {
	ids      []protocol.ID // that were refused
	standing int           // how many of those still hold others back
	refused  accounts
	lapses   protocol.Stamp
	late     bool // the backend refused them
	// outwaited means that a frame's wait for them has run out, so that they hold back only their own accounts.
	outwaited bool
	waiter    *waiter
}

// holds returns the accounts that its refusals keep waiting.
func (s *spot) holds() accounts {
	if s.standing > 0 && !s.outwaited {
		return everyAccount
	}
	return s.refused
}

// blocked reports whether it has a frame that must go on waiting, given what the spots before it hold.
func (s *spot) blocked(held accounts) bool {
	w := s.waiter
	return w != nil && (w.accounts&held != 0 || w.second && w.accounts&s.holds() != 0)
}

// behind returns the accounts that wait behind it, given what the spots before it hold.
func (s *spot) behind(held accounts) accounts {
	if s.blocked(held) {
		return everyAccount
	}
	return held | s.holds()
}

// waiter is a frame that admission has passed, and that waits for its turn.
type waiter struct {
	Frame
	accounts accounts // of what is admitted
	second   bool     // it also waits for the refusals of its own spot
	since    time.Duration
	bytes    int
}

func (c *Client) charge(bytes int) {
	c.sequence.bytes += bytes
	c.line.desk.sequenceBytes += bytes
}

// fits reports whether the sequence would be within so many eighths of its limits with more bytes.
func (c *Client) fits(more, eighths int) bool {
	q, d := c.sequence, c.line.desk
	return len(q.spots) < maxSpots*eighths/8 && q.bytes+more <= share(d.config.Limits.SequenceBytes, d.sequenceBytes-q.bytes)*eighths/8
}

func (c *Client) newSpot(at int) *spot {
	q, s := c.sequence, new(spot)
	q.spots = slices.Insert(q.spots, at, s)
	if c.charge(spotBytes); !q.listed {
		q.listed, c.line.sequenced = true, append(c.line.sequenced, c)
		c.line.reviewing.Store(true)
	}
	return s
}

// stand records a refusal in s, or in a new last spot if that is nil. One that stands already keeps its place.
func (c *Client) stand(s *spot, id protocol.ID, of accounts) *spot {
	q, d := c.sequence, c.line.desk
	if c.gone || q.refusals[id] != nil {
		return s
	}
	if s == nil {
		s = c.newSpot(len(q.spots))
	}
	if q.refusals == nil {
		q.refusals = map[protocol.ID]*spot{}
	}
	if d.refused == nil {
		d.refused = map[protocol.ID]*Client{}
		d.relayed.wanted.Store(true)
	}
	q.refusals[id], d.refused[id], q.held, q.refused = s, c, everyAccount, q.refused|of
	s.ids, s.standing, s.refused, s.lapses = append(s.ids, id), s.standing+1, s.refused|of, max(s.lapses, id.Expiry()+relayTime)
	if c.charge(refusalBytes); !c.fits(0, 8) {
		c.dismiss(errUnreleased)
	}
	return s
}

func (c *Client) lift(id protocol.ID) {
	q, d := c.sequence, c.line.desk
	if s := q.refusals[id]; s != nil {
		if delete(q.refusals, id); d.refused[id] == c {
			delete(d.refused, id)
		}
		if s.standing--; s.standing == 0 {
			s.refused = 0
		}
	}
}

// recall records the backend's refusal of what had been passed on, which is older than all that waits.
// The backend must refuse the frames that are on their way to it too.
func (c *Client) recall(refusals []protocol.Refusal) {
	q := c.sequence
	var s *spot
	for _, refusal := range refusals {
		if !refusal.Code.HoldsBack() {
			continue
		}
		if c.gone { // nothing can stand for it, so nothing more of its stream is listed
			q.recalled.Store(true)
			q.broken = true
			return
		}
		if s == nil {
			q.recalled.Store(true)
			q.recalled = new(atomic.Bool)
			at := 0
			for at < len(q.spots) && q.spots[at].late {
				at++
			}
			s = c.newSpot(at)
			s.late = true
		}
		c.lift(refusal.ID) // a later copy may have been refused first
		c.stand(s, refusal.ID, everyAccount)
	}
}

// dropSequence is for a client that has gone.
func (c *Client) dropSequence() {
	if q := c.sequence; q != nil {
		for _, s := range q.spots {
			if s.waiter != nil {
				s.waiter.Recalled.Store(true)
			}
		}
		for id := range q.refusals {
			c.lift(id)
		}
		c.charge(-q.bytes)
		q.spots, q.refusals, q.broken = nil, nil, q.broken || len(q.spots) > 0
	}
}

// holdsBack reports whether another node may have admitted what has this fate here, and not have told this one yet.
// What is forwarded goes to one node, so no nearer one has read it in time.
func (j *judge) holdsBack(id protocol.ID, fate fate, forward bool) bool {
	return protocol.Code(fate).HoldsBack() || fate == expired && !forward && id.Expiry()+relayTime >= j.state.Clock
}

// keepTurn records a frame's refusals, and changes the fate of the rest if that may not be listed yet.
func (j *judge) keepTurn(frame *Frame, items []seam.Item, fates []fate) {
	c, q := frame.Client, frame.Client.sequence
	frame.Recalled = q.recalled
	var admitted accounts
	var refused, second bool
	var former *spot // of all that is admitted, if this is another copy of what was refused
	bytes := 0
	for i := range items {
		bytes += len(items[i].Body) + itemBytes
		switch {
		case j.holdsBack(items[i].ID, fates[i], frame.Forward):
			refused = true
		case fates[i] == open:
			if s := q.refusals[items[i].ID]; admitted == 0 {
				former = s
			} else if s != former {
				former = nil
			}
			admitted, second = admitted|accountOf(items[i].Body), refused
		}
	}
	room := 4
	if admitted&q.refused == 0 {
		room++ // which a refused account cannot take from the others
	}
	var s *spot
	switch waits := second || admitted&q.held != 0; {
	case q.broken, waits && (c.gone || !c.fits(bytes, room)):
		replace(fates, open, fate(protocol.CodeBusy))
	case waits:
		w := &waiter{Frame: copyFrame(*frame, items, fates), accounts: admitted, second: second, since: j.now, bytes: bytes}
		if s = former; s != nil && s.waiter == nil {
			for i := range items {
				if fates[i] == open {
					c.lift(items[i].ID)
				}
			}
			w.second = true
		} else {
			s, frame.Recalled = c.newSpot(len(q.spots)), w.Recalled
			for i := range w.Items {
				frame.Waiting = append(frame.Waiting, w.Admitted(i))
			}
		}
		s.waiter, q.held = w, everyAccount
		c.charge(bytes)
		replace(fates, open, waiting)
	}
	for i := range items {
		if j.holdsBack(items[i].ID, fates[i], frame.Forward) {
			s = c.stand(s, items[i].ID, accountOf(items[i].Body))
		}
	}
	if former != nil {
		j.advance(c)
	}
}

func replace(fates []fate, old, next fate) {
	for i := range fates {
		if fates[i] == old {
			fates[i] = next
		}
	}
}

// copyFrame returns what submit would pass on, with nothing of the batch's memory.
func copyFrame(frame Frame, items []seam.Item, fates []fate) Frame {
	frame.Recalled = new(atomic.Bool)
	for i, item := range items {
		if fates[i] != tooFar {
			item.Body = slices.Clone(item.Body)
			frame.Items, frame.Refused = append(frame.Items, item), append(frame.Refused, fates[i] != open)
		}
	}
	return frame
}

// release answers a Release frame.
func (j *judge) release(c *Client, ids []protocol.ID, read time.Duration) {
	if c.sequence != nil {
		c.sequence.read = read
		for _, id := range ids {
			c.lift(id)
		}
		j.advance(c)
	}
}

// advance passes on the frames whose turn has come.
func (j *judge) advance(c *Client) {
	q := c.sequence
	q.held, q.refused = 0, 0
	q.spots = slices.DeleteFunc(q.spots, func(s *spot) bool {
		if w := s.waiter; w != nil && !s.blocked(q.held) {
			s.waiter, w.Recalled = nil, q.recalled
			c.charge(-w.bytes)
			j.entries = append(j.entries, entry{read: q.read, frame: int32(len(j.frames))})
			j.frames = append(j.frames, w.Frame)
		}
		q.held, q.refused = s.behind(q.held), q.refused|s.refused
		empty := s.standing == 0 && s.waiter == nil
		if empty {
			c.charge(-spotBytes - refusalBytes*len(s.ids))
		}
		return empty
	})
	if len(q.spots) == 0 {
		q.spots, q.refusals = nil, nil
	}
}

// reviewDue may be called without the desk's lock, by Hand.
func (l *Line) reviewDue(now time.Duration) bool {
	return l.stirring.Load() || l.reviewing.Load() && now >= l.reviewed+protocol.Heartbeat
}

// review sees to what relays and time have changed in a line's sequences. The door has handed over all that it read before complete.
func (j *judge) review(complete time.Duration) {
	l := j.line
	for _, c := range l.stirred {
		c.sequence.read, c.sequence.stirred = max(c.sequence.read, complete), false
		j.advance(c)
	}
	l.stirred = empty(l.stirred)
	if l.stirring.Store(false); !l.reviewDue(j.now) {
		return
	}
	l.reviewed = j.now
	l.sequenced = slices.DeleteFunc(l.sequenced, func(c *Client) bool {
		q := c.sequence
		q.read = max(q.read, complete)
		j.giveUp(c)
		j.advance(c)
		q.listed = len(q.spots) > 0
		return !q.listed
	})
	l.reviewing.Store(len(l.sequenced) > 0)
}

// giveUp lifts the refusals that have expired, and refuses what has waited too long and still cannot go. What its accounts
// have waiting behind that is refused with it. Otherwise each frame in turn would wait out its time for the release of the one before.
// Those refusals hardly outlast their cause, so a client that releases nothing is not held for ever.
func (j *judge) giveUp(c *Client) {
	q := c.sequence
	// A wait counts as lag, or what was admitted might not be final in time.
	patience := min(maxTurnWait, admit.MaxLag-j.desk.lateness(j.state))
	tired := func(s *spot) bool { return s.waiter != nil && j.now-s.waiter.since >= patience }
	outwaited := false
	for _, s := range slices.Backward(q.spots) {
		outwaited = outwaited || tired(s)
		s.outwaited = s.outwaited || outwaited
	}
	var held, failed accounts
	until := j.state.Clock + leastHold
	for _, s := range q.spots {
		if s.standing > 0 && s.lapses < j.state.Clock {
			for _, id := range s.ids {
				if q.refusals[id] == s {
					c.lift(id)
				}
			}
		}
		if s.standing > 0 {
			until = max(until, s.lapses)
		}
		if !c.gone && s.blocked(held) && (tired(s) || s.waiter.accounts&failed != 0) {
			failed |= s.waiter.accounts
			j.refuseWaiter(c, s)
			s.lapses = min(s.lapses, until)
		}
		held = s.behind(held)
	}
	j.sendRefusals(c)
}

func (j *judge) refuseWaiter(c *Client, s *spot) {
	w := s.waiter
	s.waiter = nil
	w.Recalled.Store(true)
	c.charge(-w.bytes)
	for i, item := range w.Items {
		if w.Admitted(i) {
			j.refuse(item.ID, protocol.CodeBusy)
			c.stand(s, item.ID, accountOf(item.Body))
		}
	}
}
