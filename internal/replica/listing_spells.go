package replica

import (
	"time"

	"tidewater/internal/core/settle"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// A mark releases takers. So after a spell in which cancels may not have got in, the lane marks no block of that time
// until a cancel that was kept going has come. See journal/spells-that-recur.md.

// maxSpells bounds the spells that are waited out at once. Past it the last two count as one.
const maxSpells = 64

// quiet is the unbroken time that makers get after a spell that may have caught them. In it a client notices that its
// connections have died and places another cancel, or sends a refused one again. It looks once in a Heartbeat.
const quiet = advice.ResendWithin + protocol.Heartbeat

// comeback follows the makers' way back after one spell.
type comeback struct {
	refused time.Duration // when the spell ended, plus what later ones have set it back
	// proven is when it could first prove never for each cancel that expired before it came again, or zero.
	proven time.Duration
	// upTo is the last watermark that was final before the next spell began.
	upTo protocol.Stamp
}

// over takes each final block's horizon, and reports whether the makers are back.
func (c *comeback) over(now Moment, horizon protocol.Stamp) bool {
	resent := c.refused + advice.ResendWithin
	switch {
	case horizon < now.trueClock()-protocol.SpanOf(now.Since-resent):
		c.proven = 0
	case c.proven < resent:
		c.proven = now.Since
	}
	return c.proven >= resent && now.Since >= c.proven+advice.ReplaceWithin
}

func (c *comeback) postpone(length time.Duration) {
	if c.refused += length; c.proven > 0 {
		c.proven += length
	}
}

// fullness follows the times in which a door has no room for cancels.
type fullness struct{ began, last time.Duration }

// note takes when a door was last full, and reports whether a cancel that it turned away may have yet to come again.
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

// reopening knows which blocks may be marked. Each spell holds the blocks that became final before the next began.
// A later spell may catch a maker on its way back, and sets it back by no more than it could have cost:
//
//   - If the operator refused all cancels, the makers' time starts again.
//   - If a cancel died, its maker gets the time to place another.
//   - If a connection ended or a door was full, the makers' time stands still for as long as the spell lasts.
//     It then lasts until they have had quiet.
type reopening struct {
	last    comeback
	earlier []comeback // oldest first
	// replacing is that of the last cancel to die in a spell. It is nil once the makers have had that time.
	replacing *comeback
	died      bool // in the present spell

	sighted  settle.Sightings // what the lane would mark if there had been no spell
	fullness fullness
	openFor  time.Duration // as of the last pass
	inSpell  bool
	counted  time.Duration // how far the spells' time has been counted
	caught   time.Duration // when a spell may last have caught a maker
	empty    time.Duration // when the feed was last empty, so that no maker had anything to cancel
}

// open takes each pass, and how long the operator has not refused all cancels. It reports whether it has since the last.
func (r *reopening) open(now, length time.Duration) (broke bool) {
	if broke = length == 0 || length < r.openFor; broke {
		r.earlier, r.replacing = nil, nil
	}
	r.last.refused, r.openFor = max(r.last.refused, now-length), length
	return broke
}

// extend takes each pass of a spell, and until when it may have kept cancels out.
func (r *reopening) extend(until time.Duration) {
	if !r.inSpell {
		r.last.upTo = r.sighted.Pass(0)
		r.earlier = append(r.earlier[:min(len(r.earlier), maxSpells-1)], r.last)
		r.inSpell, r.died = true, false
	}
	r.last.refused = max(r.last.refused, until)
}

// suspend takes some time of the present spell out of the time that the makers of earlier ones have had.
func (r *reopening) suspend(from, to time.Duration) {
	length := to - max(r.counted, from)
	for i := range r.earlier {
		r.earlier[i].postpone(length)
	}
	if r.replacing != nil && !r.died {
		r.replacing.postpone(length)
	}
	r.counted = to
}

// catch notes that the present spell may have cut a maker's way back at a time, so that it must begin again.
func (r *reopening) catch(at time.Duration) { r.caught = max(r.caught, at) }

// lose notes that a cancel may have died at a time in the present spell.
func (r *reopening) lose(at time.Duration) {
	if r.died = true; r.replacing == nil || r.replacing.refused < at-advice.ResendWithin {
		r.replacing = &comeback{refused: at - advice.ResendWithin}
	}
}

// rest takes each pass outside a spell, and the lane's frontier.
func (r *reopening) rest(frontier protocol.Stamp) {
	r.inSpell = false
	r.sighted.Pass(frontier)
}

// markable takes each final block, and returns the highest watermark whose makers are back, or zero.
func (r *reopening) markable(now Moment, horizon, watermark protocol.Stamp) protocol.Stamp {
	if r.last.refused <= r.empty || r.last.over(now, horizon) {
		r.earlier, r.replacing = nil, nil
		return watermark
	}
	if r.replacing != nil && r.replacing.over(now, horizon) {
		r.replacing = nil
	}
	back := -1
	for i := range r.earlier {
		if r.earlier[i].over(now, horizon) {
			back = i
		}
	}
	if back < 0 || r.replacing != nil || now.Since < r.caught+quiet {
		return 0
	}
	r.earlier = r.earlier[back:]
	return r.earlier[0].upTo
}
