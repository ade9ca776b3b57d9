package replica

import (
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// The voter and the order pay for each entry of each lane, so a lane that lists frames as single
// transactions can cost more than all the rest. A lane may have entryFactor times the middle lane's entries
// for each transaction. Any more are a debt, which time repays. Neither load nor lag changes that share.
// An honest lane keeps its own debt low, and so is never put out for it.
const (
	entryFactor = 2
	// entryRepayment is how much of a debt each second repays.
	entryRepayment = 5000
	// An operator stops listing when its debt reaches ownDebt of a limit. Up to
	// neededDebt it still lists what f+1 lanes list, so that no client can stop
	// it listing what the order needs.
	ownDebt, neededDebt = 0.75, 0.875
	// A lane's share is a mean over shareSpan of a limit, in transactions. So when
	// traffic changes, the middle lane follows before the first has much debt.
	shareSpan = 0.125
)

// A lane is put out when its debt reaches either limit. The first is about a
// tick of the voter's work. A few thousand single transactions from a client
// can raise every lane's share in the first account, so the second is too large
// for them to move.
var entryLimits = [...]float64{1 << 15, 1 << 19}

// entries has a book for each limit.
type entries [len(entryLimits)]entryBook

type entryBook struct {
	lanes [protocol.MaxOperators]entryAccount
	// usual is the middle lane's share, or zero until most have listed something.
	usual float64
	// peaks has the highest usual share in this period of maxLag, and in the one before.
	// A peer's lane is judged by those, since it may be that much later than the middle one.
	peaks  [2]float64
	peakAt time.Duration
}

type entryAccount struct {
	share float64 // entries for each transaction
	txs   float64 // that the share is of
	debt  float64
	// repaid is by the lane's own stamps, so segments that a link held up are no burst.
	repaid protocol.Stamp
}

func (a *entryAccount) debtAt(now protocol.Stamp) float64 {
	return max(a.debt-entryRepayment*max(now-a.repaid, 0).Duration().Seconds(), 0)
}

func (a *entryAccount) charge(now protocol.Stamp, excess, limit float64) {
	a.debt, a.repaid = min(max(a.debtAt(now)+excess, 0), limit), max(a.repaid, now)
}

// excessOf returns the entries beyond what a usual share allows, which may be negative.
func excessOf(entries, txs int, usual float64) float64 {
	if usual == 0 {
		return 0
	}
	return float64(entries) - entryFactor*usual*float64(txs)
}

// chargeEntries takes each segment once: as it is stored, or as it is passed over because its lane is out.
func (cn *conduct) chargeEntries(h *lane.Header, entries, txs int) {
	if txs == 0 {
		return
	}
	for i, limit := range entryLimits {
		book := &cn.entries[i]
		a := &book.lanes[h.Lane]
		a.share += (float64(entries) - a.share*float64(txs)) / (a.txs + float64(txs))
		a.txs = min(a.txs+float64(txs), shareSpan*limit)
		book.findUsual(cn.Genesis.N(), cn.now.Since)
		if h.Lane == cn.Self {
			continue // see chargeOwnEntry
		}
		a.charge(min(h.Frontier, cn.now.trueClock()), excessOf(entries, txs, max(book.peaks[0], book.peaks[1])), limit)
		if a.debt == limit {
			cn.putOut(h.Lane, standing.Burdened, "it lists frames in far more entries than most lanes")
		}
	}
}

func (b *entryBook) findUsual(n int, now time.Duration) {
	var room [protocol.MaxOperators]float64
	shares := room[:n]
	for i := range shares {
		shares[i] = b.lanes[i].share
	}
	slices.Sort(shares)
	if now-b.peakAt > maxLag.Duration() {
		b.peaks, b.peakAt = [2]float64{0, b.peaks[0]}, now
	}
	b.usual = shares[n/2]
	b.peaks[0] = max(b.peaks[0], b.usual)
}

func (cn *conduct) chargeOwnEntry(run *pool.Run) {
	for i, limit := range entryLimits {
		book := &cn.entries[i]
		if own, excess := &book.lanes[cn.Self], excessOf(1, len(run.Txs), book.usual); excess > 0 || own.debt > 0 {
			own.charge(cn.now.Clock, excess, limit)
		}
	}
}

// entriesAreFree reports whether the own lane has no debt, and no entry would give it one.
func (cn *conduct) entriesAreFree() bool {
	for i := range cn.entries {
		if book := &cn.entries[i]; excessOf(1, 1, book.usual) > 0 || book.lanes[cn.Self].debt > 0 {
			return false
		}
	}
	return true
}

// affordsEntry reports whether the own lane may have another entry of so many transactions, which few or many others list.
func (cn *conduct) affordsEntry(txs int, few bool) bool {
	most := neededDebt
	if few {
		most = ownDebt
	}
	for i, limit := range entryLimits {
		book := &cn.entries[i]
		if excessOf(1, txs, book.usual) > 0 && book.lanes[cn.Self].debtAt(cn.now.Clock) >= most*limit {
			return false
		}
	}
	return true
}

// affordsRun is affordsEntry for what list would make of a run. Nor can the lane afford a suspect's.
func (cn *conduct) affordsRun(run *pool.Run, skip func(int) bool) bool {
	few := run.Listers.Len() <= cn.Genesis.F()
	if few && cn.suspect(run) {
		return false
	}
	if cn.affordsEntry(1, few) {
		return true
	}
	fresh := 0
	for i, tx := range run.Txs {
		if !tx.Listed && !tx.Done && !skip(i) {
			fresh++
		}
	}
	return fresh == 0 || fresh == len(run.Txs) && cn.affordsEntry(fresh, few)
}
