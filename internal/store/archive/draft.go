package archive

import (
	"math"
	"slices"
	"sync"

	"tidewater/internal/store/wal"
)

const (
	// retainedVolumes is how many full volumes fit in the retained size at least, since one is deleted whole.
	retainedVolumes = 16
	// draftRounds is after how many calls of Maintain a draft with positions is sealed, however slowly it grows.
	draftRounds = 30
)

// draft is a volume that is being written. Its writer takes the lock only to change what readers see.
type draft struct {
	*volume
	out      *wal.Draft
	lock     sync.Locker
	open     *table
	runBytes uint64
	scratch  []byte
	// Maintain has found positions in it so many times, and the last time it ended at seen.
	rounds int
	seen   wal.Loc
}

func (a *Archive) newDraft(out *wal.Draft, lock sync.Locker) *draft {
	return &draft{volume: &volume{file: out.Span()}, out: out, lock: lock, open: newTable(newSeed()), runBytes: a.runBytes()}
}

// add writes some positions of a page with their bodies. It calls added, under the lock, for each piece that can be read.
func (d *draft) add(page *Page, r Range, added func(Range, *table)) {
	start := page.Entries[0].Position
	for low, end := int(r.From-start), int(r.To-start); low < end; low += pieceEntries {
		high := min(end, low+pieceEntries)
		if d.open.lacksRoom(high-low, maxTableEntries) {
			d.sealTable()
		}
		logBodies(d.out, page, low, high)
		d.scratch = appendPiece(d.scratch[:0], page, low, high)
		loc := d.out.Append(wal.KindPiece, d.scratch)
		if d.out.Err() != nil {
			return
		}
		if d.head == nil || d.head.Result.Height < page.Certificate.Result.Height {
			d.head = page.Certificate
		}
		bytes := weighPiece(len(d.scratch), page.bodies().Slice(low, high))
		d.lock.Lock()
		added(d.open.addPiece(loc, page.Entries[low:high], page.Locs[low], bytes, d.runBytes), d.open)
		d.lock.Unlock()
	}
}

// addBundle writes a bundle, and fills in where it is.
func (d *draft) addBundle(b Bundle, data []byte) Bundle {
	loc := d.out.Append(wal.KindReports, data)
	b.Record = wal.Span{From: loc, To: loc + wal.Loc(len(data))}
	d.bundles = append(d.bundles, b)
	return b
}

func (d *draft) sealTable() {
	t := d.open
	if t.entries == 0 {
		return
	}
	if d.scratch = t.log(d.out, d.scratch); d.out.Err() != nil {
		return
	}
	next := newTable(t.seed)
	d.lock.Lock()
	defer d.lock.Unlock()
	t.directory, t.keys = nil, nil
	d.open, d.tables = next, append(d.tables, t)
	d.include(t.bounds)
}

func (d *draft) seal() error {
	d.sealTable()
	return d.out.Seal(d.appendSummary(nil))
}

// write changes the archive's draft, which it begins if need be, and seals if it is then full.
// After a failure the draft stays, takes nothing more, and fails Maintain.
// Positions and reports have windows of their own, and so share no volume.
func (a *Archive) write(positions bool, change func(*draft)) error {
	if a.draft != nil && a.draft.hasPositions() != positions {
		if err := a.sealDraft(); err != nil {
			return err
		}
	}
	if a.draft == nil {
		d := a.newDraft(a.log.NewDraft(), &a.mu)
		a.mu.Lock()
		a.draft = d
		a.mu.Unlock()
	}
	a.draft.out.Paced = a.syncsLater
	change(a.draft)
	if file := a.draft.out.Span(); int64(file.To-file.From) >= a.volumeBytes() {
		return a.sealDraft()
	}
	return a.draft.out.Err()
}

func (a *Archive) volumeBytes() int64 {
	if retain := a.options.RetainBytes; retain > 0 {
		return min(a.log.FileBytes(), retain/retainedVolumes)
	}
	return a.log.FileBytes()
}

// fill puts into the draft what is wanted of a page. A failure is not the source's fault, and is left for Maintain.
func (a *Archive) fill(page *Page) {
	defer a.enterDraft()()
	lacked := len(a.Missing()) > 0 // Pages that come after retention has enough wait for sealIfStalled.
	for _, hole := range a.wanted(page) {
		_ = a.write(true, func(d *draft) {
			d.add(page, hole, func(r Range, t *table) {
				for _, still := range a.held.holes(r) { // Append may have come first.
					a.hold(still, t)
				}
			})
		})
	}
	if lacked && a.draft != nil && a.draft.hasPositions() && len(a.Missing()) == 0 {
		_ = a.sealDraft()
	}
}

// enterDraft takes the lock on drafting. leave lets the next writer in before it waits for the disk.
func (a *Archive) enterDraft() (leave func()) {
	a.drafting.Lock()
	a.syncsLater = true
	return func() {
		d := a.draft
		a.syncsLater = false
		if a.drafting.Unlock(); d != nil {
			d.out.Pace()
		}
	}
}

func (d *draft) hasPositions() bool { return d.head != nil }

// StoreBundle puts a bundle of reports into the draft, and fills in where it is. It waits for the disk.
func (a *Archive) StoreBundle(b Bundle, data []byte) (Bundle, error) {
	defer a.enterDraft()()
	err := a.write(false, func(d *draft) { b = d.addBundle(b, data) })
	return b, err
}

// Seal makes durable all that has been fetched. It waits for the disk.
func (a *Archive) Seal() error {
	a.drafting.Lock()
	defer a.drafting.Unlock()
	return a.sealDraft()
}

func (a *Archive) sealDraft() error {
	d := a.draft
	if d == nil {
		return nil
	}
	if err := a.lowerFloor(d); err != nil {
		return err
	}
	if err := d.seal(); err != nil {
		return err
	}
	a.mu.Lock()
	d.file, a.draft, a.volumes = d.out.Span(), nil, append(a.volumes, d.volume)
	a.inVolumes.include(d.bounds)
	a.expectBlocks(d.volume)
	a.mu.Unlock()
	return a.takeInventory()
}

// sealIfStalled seals positions that wait for others which do not come.
func (a *Archive) sealIfStalled() error {
	a.drafting.Lock()
	defer a.drafting.Unlock()
	d := a.draft
	if d == nil {
		return nil
	}
	if end := d.out.Span().To; d.hasPositions() {
		if d.rounds++; end == d.seen || d.rounds >= draftRounds || len(a.Missing()) == 0 {
			return a.sealDraft()
		}
		d.seen = end
	}
	return d.out.Err()
}

// Durable reports whether an address that StoreBundle returned is in a sealed volume.
func (a *Archive) Durable(loc wal.Loc) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.draft == nil || loc < a.draft.file.From
}

// Unsealed counts the fetched positions that are served already, but that a crash would lose.
func (a *Archive) Unsealed() (count uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.draft == nil {
		return 0
	}
	for _, t := range append(slices.Clip(a.draft.tables), a.draft.open) {
		count += uint64(t.entries)
	}
	return count
}

// lowerFloor keeps the next start from taking what a draft has for pruned, as it once was.
func (a *Archive) lowerFloor(d *draft) error {
	// The stored inventory may still have what only the floor excuses.
	if err := a.takeInventory(); err != nil {
		return err
	}
	lowest := wal.Floor{Position: math.MaxUint64, Height: math.MaxUint64}
	for _, b := range d.bundles {
		lowest.Height = min(lowest.Height, b.Blocks.From)
	}
	a.mu.Lock()
	for _, t := range append(slices.Clip(d.tables), d.open) {
		for _, u := range t.runs {
			lowest.Position = min(lowest.Position, max(u.From, a.first))
		}
	}
	a.firstHeight = min(a.firstHeight, lowest.Height)
	a.mu.Unlock()
	return a.log.LowerFloor(lowest)
}
