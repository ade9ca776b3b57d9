package replica

import (
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// A bundle that a client sends or another lane lists may follow some that the own lane lacks. This file brings those in first.

// pickUp lists the predecessors of a client's bundle that were kept while this operator was behind, and reports whether that gives it its turn.
// Every busy chain has such a hole then, and to hold them all until relays had filled those would cost several times as much as to list them.
func (in *intake) pickUp(run *pool.Run, stamp protocol.Stamp) bool {
	var chain []*pool.Run // newest first
	for last := run; in.gate.outOfTurn(last); {
		if last = in.gate.predecessor(last); last == nil || last.Relay&kept == 0 {
			return false
		}
		last.Relay &^= kept // so no later walk comes this way
		chain = append(chain, last)
	}
	for _, earlier := range slices.Backward(chain) {
		tooFar := func(int) bool { return in.Genesis.Params.TooFar(earlier.Txs[0].Expiry(), stamp) }
		if in.own.reporting() && in.conduct.affordsRun(earlier, tooFar) {
			in.own.list(earlier, stamp, pool.Short, tooFar)
		}
	}
	return !in.gate.outOfTurn(run)
}

// makeWay reports whether a run that another lane lists is in turn, once its unlisted predecessors have been brought in.
// If it is not, it is held on that lane's word. A predecessor with no body here is left to its own relay, or to the sweep.
//
// The word is the own lane's if an honest lane lists the run, and so vouches for the chain. Otherwise a lister must pay for each that was not kept.
func (rl *relay) makeWay(run *pool.Run, stamp protocol.Stamp, word int) bool {
	var chain []*pool.Run // newest first
	for last := run; rl.gate.outOfTurn(last); {
		// A walk ends at what an earlier one has left waiting, or a long chain would cost its square.
		last = rl.gate.predecessor(last)
		if last == nil || !last.Whole() || last.Relay&gated != 0 || word != rl.Self && last.Relay&kept == 0 && rl.prepare(last, rl.now.Clock) != prepared {
			break
		}
		chain = append(chain, last)
	}
	source := &rl.gate.words[word]
	for _, earlier := range slices.Backward(chain) {
		rl.bringIn(earlier, stamp, source)
	}
	return !rl.holdIfEarly(run, source)
}

func (rl *relay) holdIfEarly(run *pool.Run, word *pool.Source) bool {
	early := rl.gate.outOfTurn(run)
	if early && rl.gate.enabled {
		rl.gate.hold(run, word, nil)
	}
	return early
}

// bringIn lists a bundle on a lane's word, or holds it. If the own lane cannot take it now, the sweep will.
func (rl *relay) bringIn(run *pool.Run, stamp protocol.Stamp, word *pool.Source) {
	few := word != &rl.gate.words[rl.Self]
	if !rl.holdIfEarly(run, word) && rl.own.reporting() && rl.conduct.affordsEntry(1, few) {
		rl.listOnWord(run, stamp, few, func(int) bool { return rl.Genesis.Params.TooFar(run.Txs[0].Expiry(), stamp) })
	}
}
