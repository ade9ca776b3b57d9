package gateway

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/admit"
	"tidewater/protocol"
)

// intake takes in the frames of one client. It belongs to one goroutine.
type intake struct {
	server *Server
	source *Source
	box    *inbox
	door   door
	*frameWork
}

// frameWork is lent to an intake for one frame, so idle connections hold no memory.
type frameWork struct {
	receipts  bool
	reply     mail
	items     []Item
	whole     []Item // before the final and the expired are taken out
	wants     []want
	picked    []int
	ids       []protocol.ID
	positions []uint64
	requests  []admit.Request
}

var frameWorks = sync.Pool{New: func() any { return new(frameWork) }}

// submit judges a frame's transactions, finishes the ticket and posts the
// answers. It returns false if one was badly signed.
func (in *intake) submit(ticket Ticket, frame *protocol.Submit) (wellSigned bool) {
	in.frameWork = frameWorks.Get().(*frameWork)
	in.receipts, wellSigned = frame.Receipts, true
	items := in.validate(frame.Txs)
	// Checking repeats too costs more, but gives a bad copy its proper answer.
	if in.door.strict {
		items, wellSigned = in.checkSignatures(items)
	}
	in.whole = append(in.whole, items...)
	items = in.checkTime(in.dropFinal(items), ticket.Stamp())
	if !in.door.strict {
		items, wellSigned = in.checkSignatures(items)
	}
	in.admit(items, ticket.Stamp())
	if wellSigned && len(items) < len(in.whole) {
		items = in.restore(items, ticket.Stamp())
	}
	detach(items, frame.Txs)
	ticket.Done(Submission{Source: in.source, Forward: frame.Forward, Txs: items, box: in.box, metrics: in.server.metrics})
	clear(in.items)
	clear(in.whole)
	in.whole = in.whole[:0]

	in.server.metrics.received.Add(float64(len(frame.Txs)))
	in.finish()
	return wellSigned
}

// watch answers a Watch frame.
func (in *intake) watch(ids []protocol.ID) {
	in.frameWork = frameWorks.Get().(*frameWork)
	final := in.server.head().Time
	horizon := in.server.backend.State().Clock + in.server.genesis.Params.MaxExpiry + watchGrace
	for _, id := range ids {
		switch {
		case id.Expiry() > horizon:
			in.refuse(id, protocol.CodeExpiryTooFar)
		case lapsed(id, final):
			in.reply.lookups = append(in.reply.lookups, lookup{id, NoPosition, protocol.CodeExpired})
		default:
			in.wants = append(in.wants, want{id, forever})
		}
	}
	in.startWatches(final)
	in.finish()
}

func (in *intake) refuse(id protocol.ID, code protocol.Code) {
	in.reply.refusals = append(in.reply.refusals, protocol.Refusal{ID: id, Code: code})
}

func (in *intake) validate(txs []protocol.Tx) []Item {
	in.items = slices.Grow(in.items[:0], len(txs))[:len(txs)]
	items := in.items[:0]
	for _, tx := range txs {
		id, ref := tx.Names(in.server.network)
		if err := in.server.genesis.ValidateTx(tx); err != nil {
			in.refuse(id, protocol.CodeOf(err))
		} else {
			items = append(items, Item{Body: tx, ID: id, Ref: ref})
		}
	}
	return items
}

// checkSignatures keeps only what it verified once it finds a forgery.
func (in *intake) checkSignatures(items []Item) ([]Item, bool) {
	in.picked = in.door.pick(in.picked[:0], len(items))
	if in.server.verify(items, in.picked) {
		return items, true
	}
	for _, i := range in.picked {
		if !items[i].Verified {
			in.refuse(items[i].ID, protocol.CodeBadSignature)
		}
	}
	return slices.DeleteFunc(items, func(item Item) bool { return !item.Verified }), false
}

// locate asks the backend for the positions of in.ids.
func (in *intake) locate() []uint64 {
	in.positions = slices.Grow(in.positions[:0], len(in.ids))[:len(in.ids)]
	if len(in.ids) > 0 {
		in.server.backend.Positions(in.ids, in.positions)
	}
	return in.positions
}

// dropFinal answers the repeats of transactions that have a final position.
func (in *intake) dropFinal(items []Item) []Item {
	in.ids = in.ids[:0]
	for i := range items {
		in.ids = append(in.ids, items[i].ID)
	}
	positions := in.locate()
	if !slices.ContainsFunc(positions, func(position uint64) bool { return position != NoPosition }) {
		return items
	}
	size, kept := in.server.head().Size, items[:0]
	for i, position := range positions {
		if position >= size {
			kept = append(kept, items[i])
		} else if in.receipts {
			in.reply.lookups = append(in.reply.lookups, lookup{items[i].ID, position, protocol.CodeNotHeld})
		}
	}
	return kept
}

func (in *intake) checkTime(items []Item, now protocol.Stamp) []Item {
	return slices.DeleteFunc(items, func(item Item) bool {
		switch expiry := item.ID.Expiry(); {
		case in.tooFar(item, now):
			in.refuse(item.ID, protocol.CodeExpiryTooFar)
		case expiry >= now:
			return false
		case in.receipts:
			// It may have been ordered long ago, or be on its way through the others.
			queue := &in.reply.lookups
			if justExpired(item.ID, now) {
				queue, in.wants = &in.reply.prompt, append(in.wants, want{item.ID, now + refusedWatch})
			}
			*queue = append(*queue, lookup{item.ID, NoPosition, protocol.CodeExpired})
		default:
			in.refuse(item.ID, protocol.CodeExpired)
		}
		return true
	})
}

func (in *intake) tooFar(item Item, now protocol.Stamp) bool {
	return item.ID.Expiry() > now+in.server.genesis.Params.MaxExpiry
}

// justExpired reports whether id has expired, but other operators may have had it in time.
func justExpired(id protocol.ID, now protocol.Stamp) bool {
	return id.Expiry() < now && now-id.Expiry() < refusedWatch
}

// restore puts the final and the expired back among items, not admitted. Operators
// name a frame by a digest of it all, and see these cross the line at different
// times. Without them, each would have to fetch every other's version of the frame.
func (in *intake) restore(items []Item, now protocol.Stamp) []Item {
	if len(items) == 0 && !slices.ContainsFunc(in.whole, func(item Item) bool { return justExpired(item.ID, now) }) {
		return nil // no operator can list anything new from it
	}
	whole := in.whole[:0]
	for _, item := range in.whole {
		if len(items) > 0 && &items[0].Body[0] == &item.Body[0] {
			whole, items = append(whole, items[0]), items[1:]
		} else if !in.tooFar(item, now) {
			whole = append(whole, item)
		}
	}
	return whole
}

func (in *intake) admit(items []Item, now protocol.Stamp) {
	if len(items) == 0 {
		return
	}
	in.requests = in.requests[:0]
	for i := range items {
		in.requests = append(in.requests, admit.Request{Account: items[i].Body.Account(), ID: items[i].ID})
	}
	if since := time.Since(in.server.started); in.server.backend.State().Behind == "" {
		in.server.admission.Decide(since, in.requests)
	} else {
		in.server.admission.Note(since, in.requests)
		for i := range in.requests {
			in.requests[i].Refusal = protocol.CodeBehind
		}
	}
	for i := range items {
		until := forever
		if code := in.requests[i].Refusal; code == 0 {
			items[i].Admit = true
		} else {
			in.refuse(items[i].ID, code)
			until = now + refusedWatch
		}
		if in.receipts {
			in.wants = append(in.wants, want{items[i].ID, until})
		}
	}
}

// detach copies the admitted bodies out of a frame that is largely refused. The
// feed's cache counts only them, and would keep all the rest alive with them.
func detach(items []Item, frame []protocol.Tx) {
	var admitted, all int
	for _, tx := range frame {
		all += len(tx)
	}
	for i := range items {
		if items[i].Admit {
			admitted += len(items[i].Body)
		}
	}
	if admitted > all*3/4 {
		return
	}
	copies := make([]byte, 0, admitted)
	for i := range items {
		if items[i].Admit {
			copies = append(copies, items[i].Body...)
			items[i].Body = slices.Clip(copies[len(copies)-len(items[i].Body):])
		}
	}
}

// startWatches watches in.wants, and looks up those that are final already. It
// asks for positions after it has started to watch, so that none slips between.
// The backend may have forgotten IDs that expired before final.
func (in *intake) startWatches(final protocol.Stamp) {
	if len(in.wants) == 0 {
		return
	}
	cursor, refusals := in.server.watches.add(in.box, in.wants)
	in.reply.refusals = append(in.reply.refusals, refusals...)
	in.ids = in.ids[:0]
	for i := range in.wants {
		in.ids = append(in.ids, in.wants[i].id)
	}
	for i, position := range in.locate() {
		if id := in.ids[i]; position < cursor || position == NoPosition && id.Expiry() < final {
			in.reply.lookups = append(in.reply.lookups, lookup{id: id, hint: position})
		}
	}
	in.wants = in.wants[:0]
}

func (in *intake) finish() {
	in.startWatches(0)
	in.server.metrics.countRefusals(in.reply.refusals)
	if in.reply.bytes() > 0 {
		in.box.post(in.reply)
	}
	in.reply = mail{lookups: in.reply.lookups[:0], prompt: in.reply.prompt[:0], refusals: in.reply.refusals[:0]}
	frameWorks.Put(in.frameWork)
	in.frameWork = nil
}
