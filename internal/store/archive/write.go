package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// Append adds a page made on this node, whose bodies are in the log already
// and whose certificate the caller has verified. Positions that are held or
// pruned are passed over, so a replay is harmless, and skipped ones become a
// hole. An empty page only moves the head, and writes nothing. A page that ends before
// its certificate leaves the head to the rest, which must come next. Append never
// waits for the disk. It fails only for a page that contradicts itself.
func (a *Archive) Append(page Page) error {
	if err := page.complete(); err != nil {
		return fmt.Errorf("archive a page: %w", err)
	}
	kept := page.withoutBodies()
	page.units = kept.units
	a.writing.Lock()
	defer a.writing.Unlock()
	a.store(&page, a.undurable(&page))
	a.mu.Lock()
	a.recent.add(&kept, a.options.RecentBytes)
	if len(page.Entries) == 0 || page.Span.End() == page.Span.Size() {
		a.advance(page.Certificate)
	}
	a.mu.Unlock()
	a.sealIfOld()
	return nil
}

func (p *Page) complete() error {
	count := len(p.Entries)
	if p.Certificate == nil || len(p.Txs) != count || len(p.Locs) != count || p.Calls != nil && len(p.Calls) != count {
		return errors.New("it needs a certificate, and a body and an address for each entry")
	}
	if count == 0 {
		return nil
	}
	result, from := &p.Certificate.Result, p.Entries[0].Position
	if p.Span == nil || from+uint64(count) != p.Span.End() || p.Span.Start() > from || p.Span.Size() != result.Size || p.Span.Root() != result.Root {
		return fmt.Errorf("its %d entries from position %d do not lead to the result certified at height %d", count, from, result.Height)
	}
	if slices.Contains(p.Locs, 0) {
		return errors.New("a body is not in the log")
	}
	return nil
}

// Import verifies runs of entries with their bodies, from anywhere in the
// feed and from any source, and stores the part that is neither held nor
// pruned. It keeps their entries. It hashes for about a microsecond an entry, and
// waits for the disk if it fills a hole. It also checks the signatures of bundles. Any error is the
// source's fault, and leaves no trace, so another source may give the same positions.
func (a *Archive) Import(pages ...*protocol.Proven) error {
	var sound []Proved
	for _, p := range pages {
		if err := a.verifyBodies(p); err != nil {
			return err
		}
		proved, err := a.Prove(p)
		if err == nil {
			err = proved.VerifySignatures() // last, since it costs the most
		}
		if err != nil {
			return err
		}
		sound = append(sound, proved)
	}
	for _, proved := range sound {
		proved.Keep()
	}
	return nil
}

// ImportVerified is Import for a page whose bodies and signatures the caller has verified, as a client's Follow does.
func (a *Archive) ImportVerified(p *protocol.Proven) error {
	span, err := a.verifyEntries(p)
	if err == nil {
		a.keep(p, span)
	}
	return err
}

func (a *Archive) keep(p *protocol.Proven, span *protocol.Span) {
	page := unloggedPage(p, span)
	later := Range{p.End() - 1, math.MaxUint64}
	extends := a.Holes(later)[0] == later
	if extends {
		a.extend(&page)
	} else {
		a.fill(&page)
	}
	var kept Page
	if extends || p.End() >= a.Size() {
		kept = page.withoutBodies()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.recent.add(&kept, a.options.RecentBytes)
	a.advance(p.Certificate)
}

// extend logs a page that ends above all that is held.
func (a *Archive) extend(page *Page) {
	start := page.Entries[0].Position
	for _, hole := range a.wanted(page) {
		logBodies(a.log, page, int(hole.From-start), int(hole.To-start))
	}
	a.writing.Lock()
	defer a.writing.Unlock()
	a.store(page, a.wanted(page))
	a.mu.Lock()
	a.advance(page.Certificate)
	a.mu.Unlock()
	a.sealIfOld()
}

func (a *Archive) verifyBodies(p *protocol.Proven) error {
	if len(p.Txs) != len(p.Entries) || !p.Contiguous() {
		return errors.New("only a run of positions with their bodies can be imported")
	}
	for i := range p.Entries {
		if position := p.Entries[i].Position; position != p.Start()+uint64(i) {
			return fmt.Errorf("position %d is out of order", position)
		}
	}
	return p.VerifyBodies(a.genesis.Network())
}

func (a *Archive) verifyBundles(p *protocol.Proven) error {
	if p.Calls == nil {
		return nil
	}
	verifier := a.verifiers.Get().(*protocol.TxVerifier)
	defer a.verifiers.Put(verifier)
	return p.VerifyBundles(verifier)
}

func (a *Archive) verifyEntries(p *protocol.Proven) (*protocol.Span, error) {
	span, err := p.Span()
	if err == nil {
		_, err = a.certificates.get(sha256.Sum256(p.Certificate.Append(nil)), func() (struct{}, error) {
			return struct{}{}, p.Certificate.Verify(a.genesis)
		})
	}
	return span, err
}

// logBodies logs the units of entries [low, high), each whole and once.
func logBodies(out appender, page *Page, low, high int) {
	// Short records keep each hold on the log's lock short.
	const recordBodies = 256
	bodies, locs := page.bodies().Slice(low, high), page.Locs[low:high]
	firsts := make([]int, 0, len(locs)) // The first entry of each unit.
	for i := range locs {
		if !bodies.Continues(i) {
			firsts = append(firsts, i)
		}
	}
	parts := make([][]byte, 0, recordBodies)
	for record := range slices.Chunk(firsts, recordBodies) {
		parts = parts[:0]
		for _, i := range record {
			parts = append(parts, bodies.Unit(i))
		}
		loc := out.Append(wal.KindImported, parts...)
		for k, i := range record {
			locs[i], loc = loc, loc+wal.Loc(len(parts[k]))
		}
	}
	for i := range bodies.Calls {
		if bodies.Continues(i) {
			locs[i] = locs[i-1]
		}
	}
}

// wanted returns the parts of a page that are neither held nor pruned.
func (a *Archive) wanted(page *Page) []Range {
	if len(page.Entries) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	from := page.Entries[0].Position
	return a.held.holes(Range{max(from, a.first), from + uint64(len(page.Entries))})
}

// undurable is like wanted, but includes positions that only the draft has,
// because the owner's next sync must cover the whole page.
func (a *Archive) undurable(page *Page) []Range {
	if len(page.Entries) == 0 {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	r := Range{max(page.Entries[0].Position, a.first), page.Span.End()}
	var durable extents
	for _, e := range a.held.tables[a.held.tables.after(r.From):] {
		if e.From < r.To && (a.draft == nil || e.table.oldest < a.draft.file.From) {
			durable = append(durable, e)
		}
	}
	return durable.holes(r)
}

func (a *Archive) store(page *Page, parts []Range) {
	tableEntries := a.options.TableEntries
	for _, hole := range parts {
		start := page.Entries[0].Position
		for low, end := int(hole.From-start), int(hole.To-start); low < end; {
			high := min(end, low+min(pieceEntries, tableEntries))
			// Bodies that are pruned, or were held when Import looked, leave a hole.
			if oldest := slices.Min(page.Locs[low:high]); oldest >= a.cut {
				a.sealIfFull(high-low, tableEntries, 0)
				a.scratch = appendPiece(a.scratch[:0], page, low, high)
				a.index(a.log.Append(wal.KindPiece, a.scratch), len(a.scratch), page.Entries[low:high], page.bodies().Slice(low, high), oldest)
			}
			low = high
		}
	}
}

// index makes a logged piece visible.
func (a *Archive) index(loc wal.Loc, length int, entries []protocol.Entry, bodies protocol.Bodies, oldest wal.Loc) {
	bytes := weighPiece(length, bodies)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hold(a.open.addPiece(loc, entries, oldest, bytes, a.runBytes()), a.open)
}

// weighPiece returns the bytes of a piece with its bodies and its share of the index.
func weighPiece(length int, bodies protocol.Bodies) uint64 {
	return uint64(length + bodies.Size() + len(bodies.Txs)*cellBytes)
}

func (a *Archive) runBytes() uint64 { return uint64(a.tableSpan / tableRuns) }

// hold notes that a table has some positions, which are in its last run. The caller holds mu.
func (a *Archive) hold(r Range, t *table) {
	a.held.add(r, t)
	a.leftOut.set(r, nil)
	a.damaged.set(r, nil)
	if a.unweighed += t.runs[len(t.runs)-1].within(r).bytes; a.unweighed > uint64(a.options.RetainBytes/64) {
		a.weigh()
	}
	if r.From < a.Size() {
		a.announce()
	}
}

// advance moves the head forward. The caller holds mu.
func (a *Archive) advance(c *protocol.Certificate) {
	if head := a.Head(); c == nil || head != nil && c.Result.Height <= head.Result.Height {
		return
	}
	a.head.Store(c)
	a.announce()
}
