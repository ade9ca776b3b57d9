package catchup

import (
	"io"
	"slices"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/history"
	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// maxGaps bounds the holes that one copy leaves, since each costs another request.
const maxGaps = 4

// Followed is a follower's Reports. All of them are in volumes, so it neither reads the log nor writes to it.
// It may have the only copy once the operators have pruned, so each bundle is durable before it is held.
type Followed struct {
	*Reports
	store func(bundle []byte, blocks []history.Block) error
	// examined is the oldest block, when Earlier last read it.
	examined uint64
}

// OpenFollowed is OpenReports for a follower.
func OpenFollowed(log *wal.Log, feed *archive.Archive, g *protocol.Genesis, onLoss func(from, to uint64)) *Followed {
	r := newReports(log, feed, g, onLoss)
	r.current = true
	r.loadVolumes(nil)
	r.top = max(hull(r.held).To, hull(r.damaged).To, 1) - 1
	feed.SetReports(r)
	return &Followed{Reports: r, store: r.decodedStorer(0, feed.SecureBundle)}
}

// Want says that the follower has the feed of some blocks, and returns the holes that are worth filling.
func (f *Followed) Want(blocks archive.Range) []archive.Range {
	f.mu.Lock()
	f.top, f.floor = max(f.top, blocks.To-1), max(f.floor, blocks.From)
	f.mu.Unlock()
	return intersect(f.missing(), f.Mending().With(blocks))
}

// Last returns the last block whose reports are held, or 0. Top may be a later one that is only wanted.
func (f *Followed) Last() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(hull(f.held).To, 1) - 1
}

// Earlier takes a block that is not before an entry's own, and returns the one from which to want reports instead.
// A certificate may be that of any later block. So it goes back in steps, until it holds a block whose parent is older than the entry.
// Calls must not overlap.
func (f *Followed) Earlier(first uint64, entry protocol.Entry) uint64 {
	oldest := f.Held().Hull().From
	if oldest == f.examined {
		return first
	}
	_ = f.Walk(oldest, oldest, func(b history.Block) error { // After a failure it is asked again.
		f.examined = oldest
		if lead := b.Parent.Watermark() - entry.Time.WholeMilliseconds(); lead < 0 {
			first = oldest
		} else if oldest <= first {
			first = oldest - min(oldest-1, uint64(lead/f.genesis.Latest().Params.Tick)+1, mostCopyBlocks)
		}
		return nil
	})
	return first
}

// Overdue reports whether the draft has blocks in the older half of the window.
// It must be sealed before retention passes those, since that deletes only sealed volumes.
func (f *Followed) Overdue() bool {
	if f.retain == 0 || f.undurable() == 0 {
		return false
	}
	newer := f.Spared(f.retain / 2)
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.unsealed, func(p place) bool { return p.From < newer })
}

// Import stores what a copy proves of some blocks. The copy may have gaps. See history.Importer for strict.
// Calls must not overlap.
func (f *Followed) Import(source io.Reader, blocks archive.Range, strict bool) (stored bool, err error) {
	var importer history.Importer
	importer = history.Importer{Genesis: f.genesis, From: blocks.From, To: blocks.To - 1, Final: f.precedesHeld, Strict: strict, Gaps: maxGaps,
		Room: copyMemoryOf(f.Memory).largest,
		Store: func(bundle []byte) error {
			err := f.store(bundle, importer.Decoded())
			stored = stored || err == nil
			return err
		}}
	err = importer.Import(source)
	return stored, err
}
