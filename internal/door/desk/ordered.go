package desk

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/inorder"
	"tidewater/protocol"
)

// On an ordered stream, frames wait behind a refused one until that is relayed, is sent again and admitted,
// is released by its client, or can no longer be ordered: see package inorder. All of this needs the desk's lock.

// streamQueue is what waits of one stream.
type streamQueue struct {
	*inorder.Queue[*Frame]
	broken               bool          // it was dropped with a refusal standing, so nothing more is admitted
	listed, stirred, due bool          // among its line's queueing, stirred and due
	read                 time.Duration // of the stream's last frame
	// outwaited is when a frame first waited in vain since the last Release, or zero.
	outwaited protocol.Stamp
	stalled   time.Duration          // until when a wait may have begun before the node was ready
	waiting   map[protocol.ID]*Frame // by each ID that is admitted
	// recalled is shared by the frames that have been passed on since the backend last refused one.
	recalled *atomic.Bool
}

func (c *Client) openQueue() {
	c.queue = &streamQueue{Queue: inorder.New[*Frame](&c.line.desk.queues, c.stir), recalled: new(atomic.Bool), broken: c.gone}
}

// stir has the line's next batch pass on what may now go.
func (c *Client) stir() {
	if !c.queue.stirred {
		c.queue.stirred, c.line.stirred = true, append(c.line.stirred, c)
		c.line.stirring.Store(true)
	}
}

// fits reports whether the queue would be within so many eighths of its limits with more bytes.
func (c *Client) fits(more, eighths int) bool {
	q, d := c.queue, c.line.desk
	return q.Len() < maxPlaces*eighths/8 && q.Bytes()+more <= share(d.config.Limits.QueueBytes, d.queues.Bytes()-q.Bytes())*eighths/8
}

// marked sees to a queue that has gained a mark.
func (c *Client) marked() {
	if !c.fits(0, 8) {
		c.dismiss(errUnreleased)
		return
	}
	c.line.desk.relayed.wanted.Store(true)
	c.enlist()
}

// enlist has the queue reviewed for as long as it is not empty.
func (c *Client) enlist() {
	if !c.queue.listed {
		c.queue.listed, c.line.queueing = true, append(c.line.queueing, c)
		c.line.reviewing.Store(true)
	}
}

// mark keeps the stream's later frames waiting for ids, which are of one frame.
func (c *Client) mark(ids []protocol.ID, of inorder.Accounts) {
	if len(ids) > 0 && c.ordered && !c.gone {
		c.queue.Mark(refusalOf(ids, of))
		c.marked()
	}
}

func refusalOf(ids []protocol.ID, of inorder.Accounts) inorder.Refusal {
	var last protocol.Stamp
	for i := range ids {
		last = max(last, ids[i].Expiry())
	}
	return inorder.Refusal{IDs: ids, Accounts: of, Lapses: last}
}

// recall records the backend's refusal of what had been passed on. The backend must refuse the frames that are on their way to it too.
func (c *Client) recall(refusals []protocol.Refusal) {
	var ids []protocol.ID
	for _, refusal := range refusals {
		if refusal.Code.HoldsBack() && !refusal.ID.InBundle() {
			ids = append(ids, refusal.ID)
		}
	}
	if len(ids) == 0 {
		return
	}
	q := c.queue
	q.recalled.Store(true)
	if c.gone { // nothing can stand for it, so nothing more of its stream is listed
		q.broken = true
		return
	}
	q.recalled = new(atomic.Bool)
	q.MarkPassed(refusalOf(ids, inorder.EveryAccount))
	c.marked()
}

// dropQueue is for a client that has gone.
func (c *Client) dropQueue() {
	q := c.queue
	if q == nil {
		return
	}
	if q.Len() > 0 {
		q.broken, q.waiting = true, nil
		q.Empty(func(f *Frame) { f.Recalled.Store(true) })
	}
}

// keepTurn marks what is refused of a frame, and changes the fate of the rest if that may not be listed yet.
// No call waits only for one that comes after it.
func (j *judge) keepTurn(frame *Frame, items []deskapi.Item, fates []fate) {
	c, q := frame.Client, frame.Client.queue
	var admitted inorder.Accounts
	late := j.giveWay(frame, items, fates)
	refused, second := false, late.followed // second means that something admitted follows a mark
	bytes, lead := 0, len(items)            // lead is how many items come before the first mark
	for i := range items {
		account := inorder.AccountOf(items[i].Body.Tx())
		bytes, frame.Accounts = bytes+max(itemBytes, len(items[i].Body)/bodyShare), frame.Accounts|account
		switch {
		case fates[i] == open:
			admitted, second = admitted|account, second || refused
		case protocol.Code(fates[i]).HoldsBack():
			refused, lead = true, min(lead, i)
		case len(late.ids) > 0 && items[i].ID == late.ids[0]:
			lead = min(lead, i)
		}
	}
	if !second || q.broken || q.Len() > 0 {
		lead = 0 // the frame goes or waits whole
	}
	frame.Recalled = q.recalled
	resent := q.firstMarked(items, fates)
	if resent != nil || q.hasWaitingCopy(items) || j.allLapsed(items) {
		frame.Accounts = 0
	}
	room := 4
	if admitted&q.Refused() == 0 {
		room++ // which a refused account cannot take from the others
	}
	waits := admitted != 0 && (second || q.Holds(admitted))
	// Only a refusal, of which its client hears, may cost a frame its place.
	unwarned := !second && !q.Marked() && !j.hasRoom()
	if q.broken || waits && (c.gone || unwarned || !c.fits(bytes, room)) {
		decideOpen(fates[lead:], fate(protocol.CodeBusy))
		waits, refused = false, true
	}
	if second {
		c.markExpired(late)
		j.markRefused(frame, items, fates)
	}
	if waits && !c.gone {
		j.wait(frame, resent, inorder.Waiter[*Frame]{Frame: copyFrame(*frame, items, fates, lead), Accounts: admitted, Since: j.now, Bytes: bytes})
	}
	if waits {
		decideOpen(fates[lead:], waiting)
	}
	if !second && (refused || len(late.ids) > 0) {
		c.markExpired(late)
		j.markRefused(frame, items, fates)
	}
}

func (j *judge) markRefused(frame *Frame, items []deskapi.Item, fates []fate) {
	var accounts inorder.Accounts
	j.part = j.part[:0]
	for i := range items {
		if protocol.Code(fates[i]).HoldsBack() {
			j.part, accounts = append(j.part, items[i].ID), accounts|inorder.AccountOf(items[i].Body.Tx())
		}
	}
	frame.Client.mark(j.part, accounts)
}

// wait queues w, which is a copy of frame, and tells the client. Meanwhile frame goes to the backend, to be held.
func (j *judge) wait(frame *Frame, resent *protocol.ID, w inorder.Waiter[*Frame]) {
	c := frame.Client
	j.desk.metrics.queued.Add(float64(len(w.Frame.Items)))
	resumed := resent != nil && j.resume(c.queue, *resent, w)
	if !resumed {
		c.queue.Wait(w)
		frame.Withdrawn, frame.Waiting = w.Frame.Recalled, make([]bool, len(w.Frame.Items))
		for i := range frame.Waiting {
			frame.Waiting[i] = w.Frame.Admitted(i)
		}
	}
	held, _ := j.admittedOf(w.Frame)
	j.out.add(c, (&protocol.Held{IDs: held}).AppendFrame(nil), nil)
	c.queue.noteWaiting(w.Frame)
	c.enlist()
	c.stir()
}

// firstMarked returns the first of a frame's IDs for which a mark stands, or nil. Only a frame that is sent again has one.
// Its expired calls may have a mark of their own, which counts only if no other does.
func (q *streamQueue) firstMarked(items []deskapi.Item, fates []fate) (first *protocol.ID) {
	for i := 0; i < len(items) && q.Len() > 0; i++ {
		switch id := &items[i].ID; {
		case !q.Awaits(*id):
		case fates[i] != expired:
			return id
		case first == nil:
			first = id
		}
	}
	return first
}

func (q *streamQueue) hasWaitingCopy(items []deskapi.Item) bool {
	return len(q.waiting) > 0 && slices.ContainsFunc(items, func(item deskapi.Item) bool { return q.waiting[item.ID] != nil })
}

// allLapsed reports whether it is too late for a frame to be ordered. It may be a copy whose mark has lapsed,
// and a peer may still list it. With a turn, it would then bring later calls forward, past refused ones.
func (j *judge) allLapsed(items []deskapi.Item) bool {
	return !slices.ContainsFunc(items, func(item deskapi.Item) bool { return item.ID.Expiry() >= j.state.lapsed() })
}

// resume gives w the place of its refused copy, and reports whether it has nothing new that rules that out.
func (j *judge) resume(q *streamQueue, first protocol.ID, w inorder.Waiter[*Frame]) bool {
	admitted, _ := j.admittedOf(w.Frame)
	return q.Replace(w, first, admitted)
}

func (j *judge) admittedOf(f *Frame) (ids []protocol.ID, accounts inorder.Accounts) {
	j.part = j.part[:0]
	for i := range f.Items {
		if f.Admitted(i) {
			j.part, accounts = append(j.part, f.Items[i].ID), accounts|inorder.AccountOf(f.Items[i].Body.Tx())
		}
	}
	return j.part, accounts
}

// decideOpen gives all that is open another fate.
func decideOpen(fates []fate, next fate) {
	for i := range fates {
		if fates[i] == open {
			fates[i] = next
		}
	}
}

// copyFrame returns what submit would pass on, but admits none of the first lead items, which do not wait.
// Of the batch's memory it keeps only the bodies that are admitted.
func copyFrame(frame Frame, items []deskapi.Item, fates []fate, lead int) *Frame {
	frame.Recalled, frame.Items, frame.Refused = new(atomic.Bool), make([]deskapi.Item, 0, len(items)), make([]bool, 0, len(items))
	for i, item := range items {
		if fates[i] == tooFar {
			continue
		}
		if fates[i] != open {
			item.Body = slices.Clone(item.Body)
		}
		frame.Items, frame.Refused = append(frame.Items, item), append(frame.Refused, fates[i] != open || i < lead)
	}
	return &frame
}

// release answers a Release frame.
func (j *judge) release(c *Client, ids []protocol.ID, read time.Duration) {
	if !c.ordered {
		return
	}
	q := c.queue
	q.read, q.outwaited = read, 0
	j.withdraw(c, ids)
	q.Lift(ids)
	j.passInTurn(q)
}

func (j *judge) passInTurn(q *streamQueue) {
	for _, inTurn := q.Next(); inTurn && j.hasRoom(); _, inTurn = q.Next() {
		j.pass(q.Take())
	}
}

// pass takes a frame whose turn has come.
func (j *judge) pass(f *Frame) {
	q := f.Client.queue
	q.endWait(f)
	f.Recalled = q.recalled
	j.handOn(*f, entry{number: max(j.submitted, 1), read: q.read})
}

// giveUp refuses a frame that has waited in vain.
func (j *judge) giveUp(f *Frame) inorder.Refusal {
	q, refusal := f.Client.queue, j.refuseWaiting(f)
	q.outwaited = cmp.Or(q.outwaited, j.state.Clock)
	j.desk.metrics.outwaited.Add(float64(len(refusal.IDs)))
	return refusal
}

// refuseWaiting returns what must stand in f's place.
func (j *judge) refuseWaiting(f *Frame) inorder.Refusal {
	f.Recalled.Store(true)
	f.Client.queue.endWait(f)
	ids, accounts := j.admittedOf(f)
	j.refuseAll(ids, protocol.CodeBusy)
	return refusalOf(ids, accounts)
}

// reviewDue may be called without the desk's lock, by Hand.
func (l *Line) reviewDue(now time.Duration) bool {
	return l.stirring.Load() || l.pacing.Load() && l.desk.merge.room.left() > 0 || l.reviewing.Load() && now >= l.reviewed+protocol.Heartbeat
}

// review sees to what relays and time have changed in a line's queues. The door has handed over all that it read before complete.
func (j *judge) review(complete time.Duration) {
	l := j.line
	if j.now >= l.reviewed+protocol.Heartbeat {
		l.reviewed = j.now
		l.queueing = slices.DeleteFunc(l.queueing, func(c *Client) bool {
			j.reviewQueue(c, complete)
			j.sendRefusals(c)
			c.queue.listed = c.queue.Len() > 0
			return !c.queue.listed
		})
		l.reviewing.Store(len(l.queueing) > 0)
	}
	for _, c := range l.stirred {
		c.queue.stirred = false
		j.noteDue(c)
	}
	l.stirred = empty(l.stirred)
	l.stirring.Store(false)
	j.pace(complete)
}

func (j *judge) reviewQueue(c *Client, complete time.Duration) {
	// A wait counts as lag, or what was admitted might not be final in time.
	patience := min(maxTurnWait, maxTurnLag-j.desk.lateness(j.state))
	c.queue.read = max(c.queue.read, complete)
	if j.desk.unready(j.state) != "" {
		c.queue.stalled = j.now + maxTurnWait
	}
	c.queue.Review(inorder.Review[*Frame]{Lapsed: j.state.lapsed(), Stale: j.now - patience, Stalled: j.now < c.queue.stalled,
		Pass: j.pass, Refuse: j.giveUp})
	j.noteDue(c)
	j.sendRefusals(c)
	// Each frame that waits in vain holds up the next, so a client that releases nothing would be refused for ever.
	switch q := c.queue; {
	case q.Len() == 0:
		q.outwaited = 0
	case q.outwaited != 0 && j.state.lapsed()-q.outwaited > j.desk.config.Genesis.Params.MaxExpiry:
		c.dismiss(errUnreleased)
	}
}
