package main

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// closeClocks is the lead from which a pair must keep its positions although
// some operator may dispute it. That promise rests on the operators' clocks.
const closeClocks = 50 * time.Millisecond

// calmAfter is how long after an outage the door must be open. The docs say about 2 s.
const calmAfter = 3 * time.Second

// limits are the times that "bounded" stands for.
type limits struct {
	bound    time.Duration // with at most f operators faulty
	recovery time.Duration // after more than f were
	never    time.Duration // from an expiry to the proof of never
	// slow, if not zero, is the wait for a receipt that shows starved cores, and so excuses refusals.
	slow time.Duration
}

// evidence is all that the checks need. They make no calls, so tests can spoil it.
type evidence struct {
	*record
	limits
	feed   *feed
	stamps *stamps
}

func (e *evidence) judge(v *verdict) {
	placed := e.judgeFeed(v)
	e.judgeRoots(v)
	e.judgeSent(v, placed)
	e.judgePairs(v, placed)
	e.judgeTime(v, placed)
	e.judgeDoor(v)
	e.judgeAnswers(v, placed)
	e.judgeBursts(v, placed)
	e.judgeRequests(v, placed)
	e.judgeBundles(v)
	e.judgeTrades(v)
	e.judgeDenials(v)
	if e.stamps != nil {
		e.stamps.judge(v, e.g)
		e.judgeListed(v, placed)
	}
}

// judgeFeed returns the entries of the witness's own IDs.
func (e *evidence) judgeFeed(v *verdict) map[hash]entry {
	entries, placed := e.feed.entries, map[hash]entry{}
	order := make([]uint32, len(entries))
	for i, now := range entries {
		order[i] = uint32(i)
		if e.byID[now.ID] != nil || e.barriers[now.ID] != nil {
			placed[now.ID] = now
		}
		before := entries[max(i-1, 0)]
		if now.Position != e.feed.before.size+uint64(i) || now.Batch-before.Batch > 1 || now.Time < before.Time || now.Position == 0 && now.Batch != 0 {
			v.breach(checkSame, "%v follows %v", now, before)
		}
	}
	slices.SortFunc(order, func(a, b uint32) int { return bytes.Compare(entries[a].ID[:], entries[b].ID[:]) })
	for i := 1; i < len(order); i++ {
		if a, b := &entries[order[i-1]], &entries[order[i]]; a.ID == b.ID {
			v.breach(checkOnce, "ID %v has positions %d and %d", a.ID, a.Position, b.Position)
		}
	}
	v.count(checkOnce, len(entries))
	for position, claimed := range e.claims {
		if position < e.feed.before.size+uint64(len(entries)) && e.feed.at(position) != claimed {
			v.breach(checkSaved, "a client was shown %v, and the feed has %v", claimed, e.feed.at(position))
		}
	}
	v.count(checkSaved, len(e.claims))
	return placed
}

// judgeRoots holds every certificate that anyone showed against one tree.
func (e *evidence) judgeRoots(v *verdict) {
	commits := slices.SortedFunc(maps.Keys(e.commits), func(a, b commit) int { return cmp.Compare(a.Result.Height, b.Result.Height) })
	t, first := tree{e.feed.before.size, slices.Clone(e.feed.before.peaks)}, e.feed.before.size
	for i, c := range commits {
		now, before := c.Result, commits[max(i-1, 0)].Result
		if now.Height == before.Height {
			v.require(checkRoots, now == before && c.Block == commits[max(i-1, 0)].Block, "two certificates differ at height %d", now.Height)
		} else {
			v.require(checkRoots, now.Size >= before.Size && now.Time >= before.Time, "the size or the time falls at height %d", now.Height)
		}
		if now.Size <= first || now.Size < t.size || now.Size > first+uint64(len(e.feed.entries)) {
			continue
		}
		for t.size < now.Size {
			t.add(e.feed.entries[t.size-first].leaf())
		}
		v.require(checkRoots, t.root() == now.Root && e.feed.at(now.Size-1).Batch+1 == now.Batches, "the certificate at height %d is not of this feed", now.Height)
	}
}

func (e *evidence) judgeSent(v *verdict, placed map[hash]entry) {
	for id := range e.barriers {
		_, ordered := placed[id]
		v.require(checkRefusals, !ordered, "%v is for another network, and was ordered", id)
	}
	for _, tx := range e.sent {
		at, ordered := placed[tx.id]
		if !tx.receipted.IsZero() {
			v.require(checkSaved, ordered && at == tx.entry, "the receipt of %v says %v, and the feed %v", e.clock(tx.receipted), tx.entry, at)
		}
		if !tx.valid {
			v.require(checkRefusals, !ordered || at.Ref != tx.ref, "a transaction that is %s has position %d", tx.kind, at.Position)
		}
		if ordered && tx == e.byID[tx.id][0] {
			v.require(checkValid, slices.ContainsFunc(e.byID[tx.id], func(version *sent) bool { return version.valid && version.ref == at.Ref }),
				"position %d has a signature that its account did not make", at.Position)
			v.require(checkCausal, at.Position >= tx.finalSize, "position %d was sent after %d positions were final", at.Position, tx.finalSize)
		}
		for _, blackout := range e.blackouts {
			if tx.valid && tx == e.byID[tx.id][0] && tx.at.After(blackout.from) && tx.at.Before(blackout.to) {
				v.require(checkQuorum, tx.receipted.IsZero() || tx.receipted.After(blackout.to), "sent at %v and receipted at %v, with no quorum from %v to %v",
					e.clock(tx.at), e.clock(tx.receipted), e.clock(blackout.from), e.clock(blackout.to))
			}
		}
	}
}

func (e *evidence) judgePairs(v *verdict, placed map[hash]entry) {
	won, played := map[time.Duration]int{}, map[time.Duration]int{}
	for _, p := range e.pairs {
		a, firstOrdered := placed[p.first.id]
		b, secondOrdered := placed[p.second.id]
		ahead := e.receivers(p.first, p.second.at)
		if !secondOrdered || ahead < e.g.n-e.g.f {
			continue
		}
		byPosition := ahead == e.g.n || e.receivers(p.first, p.second.at.Add(-closeClocks)) >= e.g.n-e.g.f
		v.require(checkPairs, firstOrdered && a.Batch <= b.Batch && (a.Position < b.Position || !byPosition),
			"at %v, %d operators had read %v before %v was sent", e.clock(p.second.at), ahead, a, b)
		if played[p.lead]++; a.Position < b.Position {
			won[p.lead]++
		}
	}
	var rows []string
	for _, lead := range slices.Sorted(maps.Keys(played)) {
		rows = append(rows, fmt.Sprintf("%v %d/%d", lead, won[lead], played[lead]))
	}
	v.note("pairs that kept their positions, by lead: %s", strings.Join(rows, ", "))
}

// nearOutage reports whether something sent at a moment may have met more than f operators out, or just back.
func (e *evidence) nearOutage(at time.Time) bool {
	return slices.ContainsFunc(e.outages, func(o interval) bool { return at.After(o.from.Add(-time.Second)) && at.Before(o.to.Add(calmAfter)) })
}

// judgeDoor requires that a light load is admitted, and not advised against, once the network
// has been well for a while. Refusals are no sign of illness here, so a door that stays shut is caught.
func (e *evidence) judgeDoor(v *verdict) {
	unwell, advised := e.load.from, 0
	for _, tx := range e.sent {
		if tx.kind != "plain" {
			continue
		}
		if tx.advisers > e.g.f {
			advised++
		}
		if !e.nearOutage(tx.at) && tx.at.Sub(unwell) > calmAfter {
			refusers := 0
			for operator, code := range tx.refusals {
				if code != "expired" && !tx.frame.read[operator].IsZero() && e.stallEnd(door{operator, tx.frame.door}, tx.at, tx.frame.read[operator]).IsZero() {
					refusers++
				}
			}
			v.require(checkDoor, refusers <= e.g.f, "at %v: %v", e.clock(tx.at), tx.refusals)
			v.require(checkNoAdvice, tx.advisers <= e.g.f, "at %v, %d operators advise a rate", e.clock(tx.at), tx.advisers)
		}
		if e.slow > 0 && tx.receipted.Sub(tx.at) > e.slow && tx.receipted.After(unwell) && e.receivers(tx, tx.receipted) > e.g.f {
			unwell = tx.receipted
		}
	}
	v.note("plain transactions sent while f+1 operators advised a rate: %d", advised)
}

// judgeAnswers requires that what one honest operator read is ordered, unless that operator
// refused it. A lone report may come too late for a short life, and the refusal then takes a while.
func (e *evidence) judgeAnswers(v *verdict, placed map[hash]entry) {
	dropped, now := 0, time.Now()
	for _, tx := range e.sent {
		short, left := tx.kind == "short-lived", e.load.to.Sub(tx.at)
		if !tx.valid || left < time.Second || short && left < e.bound {
			continue
		}
		var silent []int
		for operator := range e.g.n {
			if e.admitted(tx, operator, now) && (!short || e.owesRefusal(tx, door{operator, tx.frame.door})) {
				silent = append(silent, operator)
			}
		}
		_, ordered := placed[tx.id]
		if silent != nil && !v.require(checkAnswered, ordered, "%s %v, sent at %v, was read and not refused by %v, and has no position (late refusals: %q)",
			tx.kind, tx.id, e.clock(tx.at), silent, tx.late) {
			dropped++
		}
	}
	v.note("read by an honest operator, and neither refused by it nor ordered: %d", dropped)
}

// owesRefusal reports whether a door never refused tx, though its stream lasted until that was due.
func (e *evidence) owesRefusal(tx *sent, at door) bool {
	// Its operator may have been cut off, and learns that it was too late only once it is back.
	due := e.due(tx.at).Add(readyLimit)
	return !slices.Contains(tx.lateFrom, at) && !slices.ContainsFunc(e.drops[at], func(t time.Time) bool { return t.After(tx.at) && t.Before(due) })
}

// due is when something that began at a moment must be over. e.outages is in order.
func (e *evidence) due(began time.Time) time.Time { return e.pastOutages(began.Add(e.bound)) }

// pastOutages puts off a time limit that meets an outage.
func (e *evidence) pastOutages(due time.Time) time.Time {
	for _, outage := range e.outages {
		if end := outage.to.Add(e.recovery); outage.from.Before(due) && end.After(due) {
			due = end
		}
	}
	return due
}

func (e *evidence) judgeTime(v *verdict, placed map[hash]entry) {
	var waits []time.Duration
	var received, refused int
	for _, tx := range e.sent {
		if len(tx.refusals) > e.g.f && tx.kind == "plain" && tx.receipted.IsZero() {
			refused++
		}
		admitted := e.receivers(tx, time.Now())
		if !tx.valid || admitted <= e.g.f {
			continue
		}
		// The wait runs from the sending, unless the frame lay unread, as it does at a paused operator.
		began := tx.at
		if e.receivers(tx, began.Add(e.bound)) <= e.g.f {
			began = slices.MaxFunc(tx.frame.read, time.Time.Compare)
		}
		received++
		at, ordered := placed[tx.id]
		if tx.receipted.IsZero() {
			v.breach(checkBounded, "%s %v, sent at %v and admitted by %d, got no receipt (ordered: %v, at %d; refusals: %v, and late %q)",
				tx.kind, tx.id, e.clock(tx.at), admitted, ordered, at.Position, tx.refusals, tx.late)
			continue
		}
		if waits = append(waits, tx.receipted.Sub(tx.at)); tx.receipted.After(e.due(began)) {
			v.breach(checkBounded, "%s at position %d was sent at %v and receipted at %v", tx.kind, at.Position, e.clock(tx.at), e.clock(tx.receipted))
		}
	}
	v.count(checkBounded, received)
	if slices.Sort(waits); len(waits) > 0 {
		rank := func(share float64) time.Duration {
			return waits[int(share*float64(len(waits)-1))].Round(time.Millisecond)
		}
		v.note("sent %d, refused %d, admitted by f+1 %d; their wait: median %v, p99 %v, longest %v", len(e.sent), refused, received, rank(.5), rank(.99), rank(1))
	}

	// Refusing everything would keep the bound, so something new must also get through.
	var soonest time.Time
	last := len(e.sent) - 1
	for moment := e.load.to; moment.After(e.load.from); moment = moment.Add(-100 * time.Millisecond) {
		for ; last >= 0 && e.sent[last].at.After(moment); last-- {
			if t := e.sent[last].receipted; !t.IsZero() && (soonest.IsZero() || t.Before(soonest)) {
				soonest = t
			}
		}
		due := e.due(moment)
		if served := !soonest.IsZero() && !soonest.After(due); served || due.Before(e.load.to) {
			v.require(checkProgress, served, "nothing sent after %v had a receipt by %v", e.clock(moment), e.clock(due))
		}
	}
}

// judgeListed checks promise 4 by the signed reports, which also show the receipt of what had no barrier.
func (e *evidence) judgeListed(v *verdict, placed map[hash]entry) {
	for id, row := range e.stamps.own {
		var honest []int64
		for _, operator := range e.honestOperators() {
			honest = append(honest, row[operator])
		}
		slices.Sort(honest)
		stamp, c := honest[e.g.f], checkBounded
		if v.count(checkListedLate, 1); stamp > id.expiry()*stampsPerMs {
			if c = checkListedLate; stamp == missing || !e.stamps.lingers(id) {
				continue
			}
		}
		at, ordered := placed[id]
		if due := e.due(timeOf(stamp)); due.Before(e.load.to) {
			v.require(c, ordered && at.Position < e.sizeAt(due), "%s %v was in f+1 lanes at %v, and not final by %v (ordered: %v)",
				e.byID[id][0].kind, id, e.clock(timeOf(stamp)), e.clock(due), ordered)
		}
	}
}
