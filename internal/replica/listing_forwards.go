package replica

import (
	"slices"

	"tidewater/internal/core/backlog"
	"tidewater/internal/core/pool"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// What a client sends to one operator is ordered only once peers have relayed it, and they do so at relayRate.
// The watermark passes it all the same, so the lane's window does not show that queue. This file bounds it.

const (
	// relayTime is how long peers round the world may take to list a run, if they have no queue.
	relayTime = protocol.Second / 2
	// forwardPatience ends the wait for a run that peers will not relay, as when no pass covers it. outcomes.lonelyWeight then counts it.
	forwardPatience = 5 * protocol.Second
)

// forwards follows what the own lane has listed of forwarded frames, until it is output or dead.
type forwards struct {
	backlog.Forwards
	runs    []forwarded // oldest first. The bound limits them, since each weighs one or more.
	settled protocol.Stamp
}

type forwarded struct {
	stamp  protocol.Stamp
	weight float64
	txs    []*pool.Tx // those before them are done
}

// add takes a run of which so many units have just been listed.
func (fw *forwards) add(run *pool.Run, listed int, stamp protocol.Stamp) {
	weight := costOf(run) * float64(listed) / float64(len(run.Txs))
	fw.runs = append(fw.runs, forwarded{stamp, weight, run.Txs})
	fw.Own, fw.Waiting = fw.Own+weight, fw.Waiting+weight
}

// settle lets go of what the blocks up to a watermark have decided.
func (fw *forwards) settle(watermark protocol.Stamp) {
	if watermark == fw.settled {
		return
	}
	kept := fw.runs[:0]
	fw.settled, fw.Waiting, fw.Passed, fw.Overdue = watermark, 0, 0, 0
	for _, f := range fw.runs {
		if f.stamp <= watermark {
			open := slices.IndexFunc(f.txs, func(tx *pool.Tx) bool { return tx.Listed && !tx.Done })
			if open < 0 || f.stamp+forwardPatience < watermark {
				continue
			}
			if f.txs, fw.Passed = f.txs[open:], fw.Passed+f.weight; f.stamp+relayTime < watermark {
				fw.Overdue += f.weight
			}
		}
		kept, fw.Waiting = append(kept, f), fw.Waiting+f.weight
	}
	clear(fw.runs[len(kept):])
	fw.runs = kept
}

// overfull reports whether a frame may need relays, while too much waits for those already. Only a client's word shows
// that at once. The others show by what stays lonely. A frame may overdraw either bound, and urgent bundles have a quarter more.
// A cancel that its account has paid for has room beyond that.
func (in *intake) overfull(a *Arrival, run *pool.Run, source *pool.Source) bool {
	var filled float64
	if a.forward {
		filled = in.own.forwards.Waiting / in.own.forwards.Bound
	}
	if in.forms.exclusive(a, source) {
		filled = max(filled, in.outcomes.lonelyWeight(in.own.lonely, a.forward)/float64(in.own.mostLonely()))
	}
	if filled >= 1 && run.IsBundle() && advice.Urgent(run.Txs[0].Expiry()) {
		return filled >= 1.25 && (a.reprieve == nil || !a.reprieve())
	}
	return filled >= 1
}
