package replica

import (
	"slices"
	"time"
)

// rivalSilence is how long another process with this operator's key must have been
// silent before this one takes over. Otherwise the two would displace each other in turn.
const rivalSilence = 3 * time.Second

// maxGaps bounds the restarts of the lane that are remembered.
const maxGaps = 64

// rival is what this process knows of another that signs with its key.
type rival struct {
	height  uint64 // the highest that the own lane has been final to, beyond what was signed here
	waiting bool   // for it to stop, and then for the start-up exchange
	// A process that wakes may restart its lane, above the other's heights, before it has seen a
	// block that takes those. So it remembers the gaps, and the highest final tip in one.
	gaps  []gap
	inGap uint64
	// wholeLog says that the heights which a start skips are a gap too, as far as is known.
	wholeLog bool
	// taken and joins are the lane's final height and the count of joins, as of the last pass.
	taken, joins uint64
}

// gap is the heights between two that this process signed one after the other.
type gap struct{ after, before uint64 }

func (v *rival) skip(after, before uint64) {
	v.gaps = append(v.gaps[max(len(v.gaps)+1-maxGaps, 0):], gap{after, before})
}

// noteTaken takes the height of a final block's tip of the own lane.
func (sg *signer) noteTaken(height uint64) {
	if slices.ContainsFunc(sg.rival.gaps, func(g gap) bool { return g.after < height && height < g.before }) {
		sg.rival.inGap = max(sg.rival.inGap, height)
	}
}

// noteJoins asks the peers as at a start if a join has taken the lane past a gap, since no
// block will then show whether another process signed there.
func (sg *signer) noteJoins(taken uint64) {
	v := &sg.rival
	if v.joins != sg.counts.Joins && sg.own.rejoined &&
		slices.ContainsFunc(v.gaps, func(g gap) bool { return v.taken < g.before && g.before <= taken }) {
		sg.suspend()
		sg.machine.Seat(sg.now.Since, sg.seat.key)
	}
	v.taken, v.joins = taken, sg.counts.Joins
}

// noteRival stops all signing if a final block takes heights of the own lane that this
// process has not signed. Another has then used the key, and has voted with it too.
func (sg *signer) noteRival() {
	height := sg.lanes.Taken().Height
	if sg.noteJoins(height); height <= sg.own.writer.Height() {
		height = sg.rival.inGap
	}
	if sg.SharesKey || sg.seat.key == nil || height <= max(sg.rival.height, sg.leastHeight()) {
		return
	}
	if sg.rival.height = height; !sg.rival.waiting {
		if !sg.own.rejoined || sg.own.stale {
			return // a stale disk explains it, and is being dealt with
		}
		sg.Logger.Error("another process has signed with this operator's key; this one signs nothing until that one stops")
	}
	sg.rival.waiting, sg.own.rejoined = true, false
	sg.distrustOwnLane()
	sg.machine.Displaced(sg.now.Since + rivalSilence)
}
