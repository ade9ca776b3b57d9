package sim

import (
	"slices"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

// liar is an operator that now and then signs whatever it likes. It looks for what
// stalls or breaks the others, or puts a bundle ahead of its predecessor. Each lie is
// told one time in its number, or never if that is zero.
type liar struct {
	*machine
	omit, phantom, acks, frontier, restart, stray, censor, invent, garble int
	bundleLies
	// As leader it proposes only once in each dawdle, and last did at proposed.
	dawdle, proposed time.Duration
	padding          padding
}

func (m *machine) newLiar() *liar {
	rate := func() int { return pick(dice{m.random}, 0, 0, 0, 1, 4, 30) }
	l := &liar{m, rate(), rate(), rate(), rate(), rate(), rate(), rate(), rate(), 4 * rate(), bundleLies{}, 0, 0, padding{}}
	if m.Bundles {
		l.bundleLies = m.drawBundleLies()
	}
	return l
}

func (l *liar) tells(lie int) bool { return lie > 0 && l.oneIn(lie) }

// List implements replica.Author.
func (l *liar) List(w *lane.Writer, run *pool.Run, stamp protocol.Stamp) {
	for _, tx := range run.Txs {
		l.judge.liarsHad[tx.ID] = true
	}
	if run.IsBundle() && l.tells(l.delay) {
		l.delayed = append(l.delayed, run)
		return
	}
	if !run.IsBundle() && l.tells(l.phantom) {
		l.judge.phantoms++
		bodiless := pool.Draft(phantomOf(run.Txs[0], l.oneIn(2), byte(1+l.random.IntN(255))))
		bodiless.Form = []pool.Form{pool.Short, pool.Named, bodiless.Spelling()}[l.random.IntN(3)]
		w.List(bodiless, stamp)
	}
	if !l.tells(l.omit) {
		w.List(run, stamp)
	}
}

// phantomOf returns something like a transaction that nobody has the body of.
func phantomOf(tx *pool.Tx, namesake bool, flip byte) pool.Item {
	id, ref, signature := tx.ID, tx.Ref, tx.Signature()
	switch {
	case !namesake:
		id[20] ^= flip
	case flip%4 != 0:
		signature[40] ^= flip
	default: // Its short name clashes with the real one's. That takes a segment of the first version.
		ref[20] ^= flip
		return pool.Item{Ref: ref}
	}
	return pool.Stub(id, signature)
}

func (l *liar) oddStamp(near protocol.Stamp) protocol.Stamp {
	return near + protocol.SpanOf(pick(dice{l.random}, l.upTo(time.Second), -l.upTo(10*time.Second), l.upTo(10*time.Second), time.Hour))
}

// Seal implements replica.Author.
func (l *liar) Seal(w *lane.Writer, horizon protocol.Stamp, acks []uint64) *lane.Segment {
	l.lieAboutBundles(w, horizon)
	if l.tells(l.acks) {
		i := l.random.IntN(len(acks))
		acks[i] = pick(dice{l.random}, 0, acks[i]+1+l.random.Uint64N(1000), 1<<61)
		if i == 0 {
			w.Mark(lane.Marks{Lost: horizon, Seen: horizon}, 0)
		}
	}
	if l.tells(l.frontier) {
		horizon = l.oddStamp(horizon)
	}
	if l.tells(l.restart) {
		w.Restart()
	}
	s := w.Seal(horizon, acks)
	if !l.tells(l.stray) {
		return s
	}
	h := lane.Header{Lane: s.Lane, Height: s.Height + l.random.Uint64N(600) - 300, Frontier: l.oddStamp(horizon), Acks: acks}
	if l.oneIn(2) {
		h.Parent = s.Parent
	}
	committee, _ := l.genesis.At(lane.TermOf(s.Height))
	stray := lane.Sign(l.genesis, l.keyOf(committee, l.operator), h, nil)
	w.Resume(&stray.Header)
	return stray
}

// Propose implements replica.Author.
func (l *liar) Propose(lanes *lane.Lanes, parent []consensus.Tip) ([]consensus.Tip, bool) {
	if l.now < l.proposed+l.dawdle {
		return nil, false
	}
	l.proposed = l.now
	cut, ok := lanes.Propose(parent)
	if i := l.random.IntN(len(parent)); ok && l.tells(l.censor) {
		cut[i] = parent[i]
	}
	if i := l.random.IntN(len(parent)); ok && l.tells(l.invent) {
		cut[i].Height += l.random.Uint64N(3)
		cut[i].Hash[0] ^= byte(l.random.IntN(2))
		cut[i].Frontier += protocol.Stamp(l.random.IntN(2))
	}
	return cut, ok
}

// Observe implements replica.Author.
func (l *liar) Observe(consensus.Status) {}

// tamper returns a message as one peer gets it, or nil.
func (l *liar) tamper(message []byte) []byte {
	if segment := message[0] == replica.TagSegment; segment && l.tells(l.forge) || !segment && l.tells(l.poison) {
		message = l.poisoned(message)
	}
	switch {
	case !l.tells(l.garble):
		return message
	case l.oneIn(2):
		return nil
	}
	message = slices.Clone(message)
	message[l.random.IntN(len(message))] ^= 1 << l.random.IntN(8)
	return message
}
