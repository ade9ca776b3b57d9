package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// A run that is logged and held before any segment names it is routine in every
// lane, so the replica's goroutine loads it only once. The replica logs
// a frame as it lists it for that reason. It does the same for frames that it
// refuses or fetches, which other lanes will probably list, so that an operator
// that is behind has no more work than one in step.

const (
	// Junk could fill the disk that way, so such logging has a budget. Each unit
	// that all lanes list earns creditPerUnit bytes for what peers supply, whose size is not known until it comes.
	// Any client can get frames refused, so those have only as many bytes as lanes list.
	creditPerUnit     = 4 << 10
	maxForecastCredit = 64 << 20
	// The size of a lane's entries is averaged over about meanSamples segments.
	meanSamples = 8
)

// forecast logs drafts ahead of their segments. It is safe from any goroutine.
type forecast struct {
	log                   *wal.Log
	credit, refusedCredit atomic.Int64
	// entryBytes is the mean size of each lane's entries. It belongs to the replica's goroutine.
	entryBytes [protocol.MaxOperators]int64
	// behind says that the network goes on, and this operator refuses clients.
	behind atomic.Bool
	// clogged says that too much waits for the disk. The node then takes no segment, and catches up or joins afterwards.
	clogged atomic.Bool
}

// noteClogged sets forecast.clogged, and returns it.
func (c *common) noteClogged() bool {
	synced := c.Log.Synced()
	clogged := c.UnsyncedBytes > 0 && c.Log.End()-synced > wal.Loc(c.UnsyncedBytes)
	c.forecast.clogged.Store(clogged)
	return clogged
}

// earn takes a stored segment's units, in one of n lanes.
func (f *forecast) earn(units, n int) {
	f.credit.Add(min(int64(units*creditPerUnit/n), maxForecastCredit-f.credit.Load()))
}

// earnBytes takes a stored segment, in one of n lanes. It samples one entry, since loading each would undo the gain.
func (f *forecast) earnBytes(s *lane.Segment, n int) {
	listers := int64(n)
	if f.behind.Load() { // the own lane lists nothing
		listers = max(listers-1, 1)
	}
	if room := maxForecastCredit - f.refusedCredit.Load(); room > 0 && s.Entries.Len() > 0 {
		sample, mean := loggedBytes(s.Entries.Run(int(s.Height%uint64(s.Entries.Len())))), &f.entryBytes[s.Lane]
		*mean = (cmp.Or(*mean, sample)*(meanSamples-1) + sample) / meanSamples
		f.refusedCredit.Add(min((f.usualEntry(n)*int64(s.Entries.Len())+listers-1)/listers, room))
	}
}

// usualEntry returns the size of an entry in the median lane, since a liar can choose what is sampled of its own.
func (f *forecast) usualEntry(n int) int64 {
	all := f.entryBytes
	sampled := slices.DeleteFunc(all[:n], func(size int64) bool { return size == 0 })
	slices.Sort(sampled)
	return sampled[(len(sampled)-1)/2]
}

func loggedBytes(run *pool.Run) int64 { return int64(run.BodyBytes() + pool.RecordBytes) }

// affords charges for a draft that was refused, and reports whether it may be logged.
func (f *forecast) affords(draft *pool.Run) bool { return f.charge(&f.refusedCredit, draft) }

func (f *forecast) charge(credit *atomic.Int64, draft *pool.Run) bool {
	return !f.clogged.Load() && credit.Load() > 0 && draft.Whole() && credit.Add(-loggedBytes(draft)) >= 0
}

// logSupplied logs a peer's answer, as far as there is credit.
func (f *forecast) logSupplied(drafts []*pool.Run) {
	afforded := slices.DeleteFunc(slices.Clone(drafts), func(draft *pool.Run) bool { return !f.charge(&f.credit, draft) })
	history.NewRecorder(f.log).Runs(afforded)
}

// logAhead holds one of the pool's runs, and has the next flushAhead log it.
func (c *common) logAhead(run *pool.Run) {
	c.pool.Keep(run)
	c.ahead = append(c.ahead, run)
}

// flushAhead gives those runs their places in the log, which copies the bodies on another goroutine. It writes none twice.
func (c *common) flushAhead() {
	c.recorder.Runs(c.ahead)
	c.ahead = slices.Delete(c.ahead, 0, len(c.ahead))
}

// adopt is pool.Pool.Adopt, and holds a run whose draft was logged.
func (c *common) adopt(draft *pool.Run) *pool.Run {
	run := c.pool.Adopt(draft)
	if run == draft && run.Loc() != 0 {
		c.pool.Keep(run)
	}
	return run
}
