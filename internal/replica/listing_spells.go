package replica

import (
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A mark releases takers. So after a spell in which cancels may not have got in, the lane marks nothing until a cancel
// that was kept going has come. A maker can be caught again on its way back, unseen, so every spell gives it the whole
// time anew. See journal/one-wait-for-makers.md.

// reopening follows the makers' way back after the last spell.
type reopening struct {
	// resent is by when each cancel that a spell kept out has come again, or has expired.
	resent time.Duration
	// proven is when the operator could first prove never for those that expired, or zero.
	proven  time.Duration
	spell   time.Duration // when the last one ended
	empty   time.Duration // when the feed was last empty, so that no maker had anything to cancel
	openFor time.Duration // as of the last pass
}

// keptOut notes a spell that lasted until a time, after which a client may leave its cancel for a pause.
func (r *reopening) keptOut(until, pause time.Duration) {
	r.spell, r.resent = max(r.spell, until), max(r.resent, until+pause)
}

// open takes each pass, and how long the operator has not refused all cancels. It reports whether it has since the last.
func (r *reopening) open(now, length time.Duration) (broke bool) {
	broke, r.openFor = length == 0 || length < r.openFor, length
	r.keptOut(now-length, advice.ResendWithin)
	return broke
}

// over takes each final block's horizon, and reports whether the makers are back.
func (r *reopening) over(now Moment, horizon protocol.Stamp) bool {
	switch {
	case r.spell <= r.empty:
		return true
	case horizon < now.trueClock()-protocol.SpanOf(now.Since-r.resent):
		r.proven = 0
	case r.proven < r.resent:
		r.proven = now.Since
	}
	return r.proven >= r.resent && now.Since >= r.proven+advice.ReplaceWithin
}

// fullness follows the times in which the operator has no room for some cancel.
type fullness struct{ began, last time.Duration }

// note takes when it last had none, and reports whether a cancel that it turned away may have yet to come again.
func (f *fullness) note(now, last time.Duration) bool {
	if now-last >= advice.ReofferWithin {
		return false
	}
	if last-f.last >= advice.ReofferWithin {
		f.began = last
	}
	f.last = last
	return true
}

// pause is how long a client may leave a cancel that was turned away. One of 0.7.0 doubles that with each refusal.
func (f *fullness) pause() time.Duration {
	return min(max(f.last-f.began, advice.ReofferWithin), advice.ResendWithin)
}
