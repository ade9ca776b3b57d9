package ledger

import (
	"slices"

	"tidewater/internal/core/lane"
	"tidewater/protocol"
)

// To bound memory, the ledger bars a lane that has too many lonely IDs. If it
// skipped the lane's entry for A but counted a later entry for B, the lane
// would seem to have B first, which is false. So none of a barred lane's
// reports count until all that it listed meanwhile is ordered or dead. An
// honest lane keeps within its Room.

// bars has, for each lane, the latest expiry that an entry skipped under its bar can
// have, or zero. It is nil if no lane is barred. Checkpoints share it, so it is
// replaced and never changed.
type bars []protocol.Stamp

func (b bars) has(lane int) bool { return b != nil && b[lane] != 0 }

// lift ends the bars whose skipped entries can no longer be output.
func (b bars) lift(oldest protocol.Stamp) (left bars) {
	for lane, until := range b {
		if until != 0 && until >= oldest {
			left = left.raise(len(b), lane, until)
		}
	}
	return left
}

func (b bars) raise(lanes, lane int, until protocol.Stamp) bars {
	raised := make(bars, lanes)
	copy(raised, b)
	raised[lane] = max(raised[lane], until)
	return raised
}

// MaxRoom is the most lonely IDs that a lane may have and not be barred.
func MaxRoom(g *protocol.Genesis) int { return roomFactor * MaxLonely(g) }

const roomFactor = 2

// roomOf is negative if the lane's entries in the next block will not count.
func (o *Orderer) roomOf(lane int) int {
	if o.bars.has(lane) {
		return -1
	}
	return roomFactor*o.config.maxLonely - o.rule.Lonely(lane)
}

// Room is Ordered.Room for the block last ordered or restored.
func (o *Orderer) Room() []int {
	room := make([]int, len(o.frontiers))
	for lane := range room {
		room[lane] = o.roomOf(lane)
	}
	return room
}

// enforceBars skips the segments of lanes that have no room, and returns the rest.
// A barred lane's frontier still moves, like that of a lane which lists nothing.
func (o *Orderer) enforceBars(segments [][]*lane.Segment, out *Ordered) [][]*lane.Segment {
	counted := slices.Clone(segments)
	for i := range segments {
		if o.roomOf(i) >= 0 {
			continue
		}
		counted[i] = nil
		for _, segment := range segments[i] {
			o.frontiers[i] = max(o.frontiers[i], segment.Frontier)
			if segment.Entries.Len() > 0 {
				until := min(segment.Frontier+o.config.Genesis.Params.MaxExpiry, protocol.MaxStamp)
				o.bars = o.bars.raise(len(segments), i, until)
			}
			out.skip(i, segment, NoRoom)
		}
	}
	return counted
}
