package replica

import (
	"slices"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/set"
	"tidewater/protocol"
)

// fewWants are cheap enough to be asked for one by one.
const fewWants = 64

// frames finds the runs in which a format 1 output's transactions came. A want costs
// about as much as a frame does, so an operator that lacks many asks for whole frames.
type frames struct {
	singles int // how many it has lacked
	read    int // how many steps' segments have been looked through
	listers map[*pool.Run]set.Set
	// of has only runs that f+1 lanes list. An honest operator holds such a run whole.
	of map[protocol.Ref]*pool.Run
}

// chaseBodies wants what the oldest outputs that are not sealed still lack. At least f+1
// honest operators hold a copy of each.
func (ex *execution) chaseBodies() {
	c, txs := &ex.chain, 0
	for _, s := range c.steps[c.sealing:c.ordered] {
		if txs >= windowTxs {
			return
		}
		if ex.now.Since < s.wantAt {
			txs += s.calls
			continue
		}
		var names []pool.Name
		s.calls = 0
		for i := s.whole; i < len(s.ordered.Txs); i++ {
			pool.WarmAhead(s.ordered.Txs, i)
			tx := ex.pool.Best(s.ordered.Txs[i])
			if s.calls += tx.Calls(); tx.Body != nil {
				continue
			}
			if run := ex.frameOf(tx); run != nil {
				names = append(names, run.Name())
			} else {
				names = append(names, tx.Name())
			}
		}
		s.wantAt, txs = ex.exchange.wantOutput(slices.Compact(names)), txs+s.calls
	}
}

// frameOf returns the run to ask for in place of a transaction, or nil.
func (ex *execution) frameOf(tx *pool.Tx) *pool.Run {
	c, f := &ex.chain, &ex.chain.frames
	if tx.IsBundle() {
		return nil
	}
	if f.singles++; f.singles <= fewWants {
		return nil
	}
	for ; f.read < c.ordered; f.read++ {
		block := c.steps[f.read].block
		segments, _ := ex.lanes.Between(c.parentOf(f.read).Cut, block.Cut, consensus.Leader(ex.Genesis, block.View))
		for lister, path := range segments {
			for _, s := range path {
				for _, e := range s.Entries.All() {
					f.note(e.Run, lister, ex.Genesis.F())
				}
			}
		}
	}
	longest := maxParcel / (protocol.TxOverhead + ex.Genesis.Params.MaxPayload) // that is sure to be supplied whole
	if run := f.of[tx.Ref]; run != nil && run.Len() <= longest && ex.pool.Find(run.Name()) == run {
		return run
	}
	return nil
}

func (f *frames) note(run *pool.Run, lister, faulty int) {
	if run.Len() == 1 || run.Listed() || run.Whole() {
		return
	}
	if f.listers == nil {
		f.listers, f.of = map[*pool.Run]set.Set{}, map[protocol.Ref]*pool.Run{}
	}
	listers := f.listers[run]
	if listers.Len() > faulty {
		return
	}
	listers.Add(lister)
	if f.listers[run] = listers; listers.Len() > faulty {
		for _, tx := range run.Txs {
			f.of[tx.Ref] = run
		}
	}
}
