package replica

import (
	"math"
	"slices"
	"time"

	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// Whatever one honest door admits, every operator must check and list. So a door that is late alone saves nothing by refusing:
// its operator then fetches the same calls, at several times the cost. To refuse helps only if the other doors are late too, or
// if the load comes to this door alone. This file tells those cases apart. See journal/late-alone.md.

const (
	// Doors are late from a wait of doorsLate, until it is under half of that.
	doorsLate = 100 * time.Millisecond
	// Loads are compared over about loadSpan, which is long against the time by which a door can be late.
	loadSpan = 2 * time.Second
	// Doors have a load of their own if they check over ownLoad times what prompt lanes list. Retries and refusals explain less.
	ownLoad = 2
	// Busy doors get up to backlogPatience to bring all but one in strayShare of a segment's runs. The rest may never come to them.
	backlogPatience = 2 * doorsPatience
	strayShare      = 8
)

// doors compares this operator's doors with its peers'.
type doors struct {
	late  [protocol.MaxOperators]bool    // as each last said. Release 0.7.0 never does.
	units [protocol.MaxOperators]float64 // that each peer has listed of late, and that the own doors have checked
	// checked is Moment.Checked, as of at.
	checked uint64
	at      time.Duration
	// shared says that f+1 prompt peers have the same load.
	shared bool
	// needed says that too few other lanes are growing for a block to do without the own one.
	needed bool
}

// compareDoors is called at each tick.
func (xc *exchange) compareDoors() {
	d := &xc.doors
	limit := doorsLate
	if d.late[xc.Self] {
		limit /= 2
	}
	if late := max(xc.now.DoorWait, xc.now.Trail.Duration()) > limit; late != d.late[xc.Self] {
		d.late[xc.Self] = late
		xc.tellDoors(Everyone)
	}
	d.units[xc.Self] += float64(xc.now.Checked - d.checked)
	left := math.Exp(-float64(xc.now.Since-d.at) / float64(loadSpan))
	d.checked, d.at = xc.now.Checked, xc.now.Since

	var room [protocol.MaxOperators]float64
	prompt, speaking := room[:xc.Genesis.N()], 0
	for l := range prompt {
		if d.units[l] *= left; l == xc.Self || !xc.speaks(l) {
			continue
		}
		if speaking++; !d.late[l] {
			prompt[l] = d.units[l]
		}
	}
	d.needed = speaking < len(prompt)-xc.Genesis.F()
	slices.Sort(prompt)
	// Of f+1 peers one is honest, so liars cannot keep a door from shedding.
	d.shared = d.units[xc.Self] < ownLoad*prompt[len(prompt)-1-xc.Genesis.F()]
}

// peersAdmit is Status.PeersAdmit.
func (xc *exchange) peersAdmit() bool { return xc.doors.shared || xc.state == Trailing }

// atTheDoors reports whether much of what a segment lacks is likely to lie in the doors' sockets, or to have waited for longer than the lane
// does. The doors will check it in any case, and to fetch it too would slow them further.
//
// One client can make its own socket look backlogged, and so raise DoorWait. An operator with ample processors therefore never waits.
func (xc *exchange) atTheDoors(w *waiting) bool {
	busy := xc.now.DoorWait > doorsLate || xc.now.Trail.Duration() > 2*doorsLate
	if !busy || xc.now.Ample || !xc.doors.shared || xc.hurriesAsLeader() || xc.now.Since-w.since > backlogPatience {
		return false
	}
	lacking := w.Lacks() * len(w.Sample(xc.pool, sampled)) / max(min(w.Lacks(), sampled), 1)
	return lacking*strayShare > w.Len()
}

// hurriesAsLeader reports whether this operator would lose its seat by waiting for its doors. If blocks need its lane, they wait in any case.
func (xc *exchange) hurriesAsLeader() bool {
	return xc.detour.leader == xc.Self && !xc.state.leftBehind() && !xc.doors.needed
}

func (xc *exchange) tellDoors(to int) {
	xc.Env.Send(to, peer.Urgent, protocol.AppendFlag([]byte{TagDoors}, xc.doors.late[xc.Self]))
}

// reconnectDoors starts afresh with a peer whose urgent link has come up.
func (xc *exchange) reconnectDoors(operator int) {
	if xc.doors.late[operator] = false; xc.doors.late[xc.Self] {
		xc.tellDoors(operator)
	}
}
