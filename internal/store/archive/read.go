package archive

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

const (
	// FeedBytes bounds what Feed returns.
	FeedBytes = 1 << 20
	// maxReadPieces bounds the records that one read visits.
	maxReadPieces = 1024
	// cachedPieces stay decoded, in about 16 MiB at most. After a fault clients look up whole seconds of the feed, one bundle at a time.
	cachedPieces = 64
)

// budget is the room left in an answer. It goes by units, since an answer carries a whole bundle for
// any of its calls. The first unit always fits.
type budget struct {
	bytes  int
	bodies bool
	units  int // taken so far
	// single ends the answer with its first page or piece, or with a bundle that goes on past that.
	single bool
}

// portion is the wanted positions of one unit in one page or piece.
type portion struct {
	positions, bodyBytes int
	// resumed says that the answer has the bundle already, from the page or piece before.
	resumed bool
	// unfinished says that it is of a bundle which may go on in the next.
	unfinished bool
}

func (b *budget) take(p portion) bool {
	cost, units := p.positions*protocol.EntrySize, b.units
	if !p.resumed {
		if units++; b.bodies {
			cost += p.bodyBytes
		}
	}
	needed := cost
	if p.unfinished && !p.resumed {
		const leastCallBytes = 8 // its nonce
		needed += (min(p.bodyBytes/leastCallBytes, protocol.MaxBundleCalls) - p.positions) * protocol.EntrySize
	}
	if units > 1 && needed > b.bytes {
		return false
	}
	b.bytes, b.units = b.bytes-cost, units
	return true
}

// joins reports whether an answer that began under one certificate may take a portion of a later page or piece.
func (b *budget) joins(p portion, first, later *protocol.Certificate) bool {
	return !b.single || p.resumed && first.Result == later.Result
}

// Feed returns the entries from a position on, with their bodies: at least
// one, and at most FeedBytes.
func (a *Archive) Feed(from uint64) (*protocol.Proven, error) {
	return a.Read(Range{from, math.MaxUint64}, FeedBytes, true)
}

// At returns the entry at a position, with its body.
func (a *Archive) At(position uint64) (*protocol.Proven, error) {
	return a.Read(Range{position, position + 1}, 0, true)
}

// Read returns a first part of r under one certificate: at most maxBytes,
// counted as protocol.MaxProvenBytes is, or else the entries of one unit. The
// part may be shorter than both allow, but is never empty.
func (a *Archive) Read(r Range, maxBytes int, bodies bool) (*protocol.Proven, error) {
	return a.read(r, budget{bytes: maxBytes, bodies: bodies})
}

// ReadAsStored is Read, with bodies, for whoever will keep the answer and give receipts from it.
// Read joins blocks under the last one's certificate. Here each entry has the one that it was stored with.
func (a *Archive) ReadAsStored(r Range, maxBytes int) (*protocol.Proven, error) {
	return a.read(r, budget{bytes: maxBytes, bodies: true, single: true})
}

// ReadWhole returns all the entries of r under one certificate, without their bodies, or fails. It is for a bundle's calls.
func (a *Archive) ReadWhole(r Range) (*protocol.Proven, error) {
	return Whole(r, func(r Range) (*protocol.Proven, error) { return a.Read(r, FeedBytes, false) })
}

// Whole is ReadWhole for any reader of first parts.
func Whole(r Range, read func(Range) (*protocol.Proven, error)) (*protocol.Proven, error) {
	p, err := read(r)
	for err == nil && p.End() < r.To {
		var more *protocol.Proven
		if more, err = read(Range{p.End(), r.To}); err != nil {
			return nil, err
		}
		p = &protocol.Proven{Certificate: more.Certificate, Entries: slices.Concat(p.Entries, more.Entries),
			Proof: joinProofs(r.From, p.Proof, more.Start(), more.Proof)}
	}
	return p, err
}

func (a *Archive) read(r Range, b budget) (*protocol.Proven, error) {
	if r.From >= r.To {
		return nil, protocol.Errorf(protocol.CodeNotFound, "there is no position from %d up to %d", r.From, r.To)
	}
	b.bytes = min(b.bytes, protocol.MaxProvenBytes)
	p := a.readRecent(r, b)
	if p == nil {
		var err error
		if p, err = steadily(a, func() (*protocol.Proven, error) { return a.readDisk(r, b) }); err != nil {
			return nil, err
		}
	}
	if !b.bodies {
		p.Txs, p.Calls = nil, nil
	}
	return p, nil
}

// steadily repeats a read that failed while files were pruned: what it sought may have moved.
func steadily[T any](a *Archive, read func() (T, error)) (T, error) {
	for {
		first := a.log.First()
		if value, err := read(); err == nil || a.log.First() == first {
			return value, err
		}
	}
}

// Entries returns all the entries of [from, to), or fails. It works on several
// cores, and takes memory for the whole answer.
func (a *Archive) Entries(from, to uint64) ([]protocol.Entry, error) {
	if from >= to {
		return nil, nil
	}
	a.mu.Lock()
	var err error
	if holes := a.held.holes(Range{from, to}); len(holes) > 0 {
		err = a.absent(holes[0].From)
	}
	a.mu.Unlock()
	if err != nil {
		return nil, err
	}
	const share = pieceEntries
	entries := make([]protocol.Entry, to-from)
	var workers errgroup.Group
	workers.SetLimit(min(2*runtime.GOMAXPROCS(0), 16))
	for start := from; start < to; start += share {
		workers.Go(func() error {
			for r := (Range{start, min(start+share, to)}); r.From < r.To; {
				p, err := a.Read(r, FeedBytes, false)
				if err != nil {
					return err
				}
				r.From += uint64(copy(entries[r.From-from:], p.Entries))
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return entries, nil
}

// part is the whole groups of one piece that a read needs.
type part struct {
	Range
	piece *piece
	table *table
}

func (a *Archive) readDisk(r Range, b budget) (*protocol.Proven, error) {
	parts, end, err := a.plan(r, b)
	if err != nil {
		return nil, err
	}
	var room *[]byte
	if !b.bodies {
		room = rooms.Get().(*[]byte)
		defer rooms.Put(room)
	}
	p, span, err := a.load(parts, room)
	if errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrPruned) {
		// Find the parts to blame. The first may yet be served.
		for i := len(parts) - 1; i >= 0; i-- {
			if p, span, err = a.load(parts[i:i+1], room); err != nil {
				err = a.lose(parts[i].table, parts[i].piece.Range, err)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	end = min(end, p.End())
	low, high := r.From-p.Start(), end-p.Start()
	bodies := p.Bodies().Slice(int(low), int(high))
	p.Entries, p.Txs, p.Calls, p.Proof = p.Entries[low:high], bodies.Txs, bodies.Calls, span.ProveRange(r.From, end)
	return p, nil
}

// plan chooses the parts to load, and the position at which the answer ends.
func (a *Archive) plan(r Range, b budget) (parts []part, end uint64, err error) {
	// Bodies are read even if they are not returned, and take memory.
	shrink := max(a.options.Shrink, 1)
	reading := budget{bytes: protocol.MaxProvenBytes / shrink, bodies: true}
	for end = r.From; end < r.To && len(parts) < max(maxReadPieces/shrink, 1); {
		var next part
		next, err = a.locate(end)
		if err != nil || len(parts) > 0 && next.piece.From != parts[len(parts)-1].To {
			break
		}
		start := end
		for end < min(r.To, next.To) {
			unit := next.piece.portion(Range{end, min(r.To, next.To)}, end > r.From)
			joins := len(parts) == 0 || b.joins(unit, parts[0].piece.certificate, next.piece.certificate)
			if joins && b.take(unit) && reading.take(unit) {
				end += uint64(unit.positions)
			} else {
				r.To = end
			}
		}
		if end > start {
			first, _ := next.piece.group(start)
			last, _ := next.piece.group(end - 1)
			parts = append(parts, part{Range{first.From, last.To}, next.piece, next.table})
		}
		if b.single && !next.piece.slots[next.To-1-next.piece.From].bundled {
			break
		}
	}
	if len(parts) > 0 {
		err = nil // The next read meets it.
	}
	return parts, end, err
}

// locate returns the piece that holds position, and the range that it still serves.
func (a *Archive) locate(position uint64) (part, error) {
	a.mu.Lock()
	e, ok := a.held.find(position)
	if !ok {
		defer a.mu.Unlock()
		return part{}, a.absent(position)
	}
	a.mu.Unlock()
	d, err := a.directoryOf(e.table)
	if err != nil {
		return part{}, err
	}
	ref, ok := d.find(position)
	if !ok {
		return part{}, a.lose(e.table, e.Range, damagef("no piece is listed for position %d", position))
	}
	// The record is read every time, so that no damage is hidden.
	p, err := readRecord(a.log, ref.loc, wal.KindPiece, func(data []byte) (*piece, error) {
		return a.pieces.get(ref, func() (*piece, error) { return decodePiece(data) })
	})
	if err == nil && p.Range != ref.Range {
		err = damagef("the piece at log address %d holds other positions than its listing says", ref.loc)
	}
	if err != nil {
		return part{}, a.lose(e.table, ref.Range, err)
	}
	return part{Range{position, min(p.To, e.To)}, p, e.table}, nil
}

// load rebuilds the entries of adjoining parts and verifies them.
func (a *Archive) load(parts []part, room *[]byte) (*protocol.Proven, *protocol.Span, error) {
	p, err := a.rebuild(parts, room)
	if err != nil {
		return nil, nil, err
	}
	span, err := a.verifyEntries(p)
	if err == nil && a.foreign {
		err = a.verifyBundles(p)
	}
	if errors.Is(err, protocol.ErrUnknownCommittee) {
		return nil, nil, errors.Join(protocol.Errorf(protocol.CodeNotHeld, "this node has yet to learn the committee that signed position %d", p.Start()), err)
	} else if err != nil {
		return nil, nil, damagef("positions %d to %d: %w", p.Start(), p.End()-1, err)
	}
	return p, span, nil
}

func (a *Archive) rebuild(parts []part, room *[]byte) (*protocol.Proven, error) {
	first, last := parts[0], parts[len(parts)-1]
	slots := make([]slot, 0, last.To-first.From)
	for _, p := range parts {
		slots = append(slots, p.piece.slots[p.From-p.piece.From:p.To-p.piece.From]...)
	}
	for i := 1; i < len(slots); i++ {
		// A bundle that came in several pages is stored with each. One copy will do.
		if s, last := &slots[i], slots[i-1]; s.bundled && last.bundled && s.call == last.call+1 {
			s.loc, s.checksum = last.loc, last.checksum
		}
	}
	bodies, err := readBodies(a.log, slots, room)
	if err != nil {
		return nil, err
	}
	entries, name := make([]protocol.Entry, len(slots)), bodies.Name
	if room != nil && !a.foreign { // the bodies are not returned, and their checksums have shown any damage
		name = bodies.NameByHeaders
	}
	failed, err := name(a.genesis.Network(), func(i int, id protocol.ID, ref protocol.Ref) error {
		entries[i] = protocol.Entry{Position: first.From + uint64(i), Batch: slots[i].batch, Time: slots[i].time, ID: id, Ref: ref}
		return nil
	})
	if err != nil {
		return nil, damagef("the body of position %d, at log address %d: %s", first.From+uint64(failed), slots[failed].loc, err.Error())
	}
	_, firstProof := first.piece.proof(first.From)
	lastGroup, lastProof := last.piece.proof(last.To - 1)
	proof := joinProofs(first.From, firstProof, lastGroup.From, lastProof)
	return &protocol.Proven{Certificate: last.piece.certificate, Entries: entries, Txs: bodies.Txs, Calls: bodies.Calls, Proof: proof}, nil
}

func damagef(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", wal.ErrDamaged, fmt.Errorf(format, arguments...))
}

// lose turns a failed read of a table's range into the error for the reader.
// Damage becomes a hole. Other failures, such as too many open files, may pass.
func (a *Archive) lose(t *table, r Range, err error) error {
	switch {
	case errors.Is(err, wal.ErrPruned):
		return protocol.Errorf(protocol.CodePruned, "that part of the feed was just pruned")
	case !errors.Is(err, wal.ErrDamaged):
		return err
	}
	a.mu.Lock()
	for _, part := range a.held.forget(r, t) {
		a.damaged.set(part, anyTable)
	}
	a.mu.Unlock()
	if r == everything {
		t.gone.Store(true)
	}
	a.options.OnDamage(err)
	return protocol.Errorf(protocol.CodeNotHeld, "this node's copy of that part of the feed is damaged, and is being fetched again")
}

// everything is the range by which lose drops a whole table.
var everything = Range{0, math.MaxUint64}

func readRecord[T any](log *wal.Log, loc wal.Loc, kind wal.Kind, decode func([]byte) (*T, error)) (*T, error) {
	record, err := log.Read(loc)
	if err != nil {
		return nil, err
	}
	return decodeRecord(record, kind, decode)
}

func decodeRecord[T any](record wal.Record, kind wal.Kind, decode func([]byte) (*T, error)) (*T, error) {
	if record.Kind != kind {
		return nil, damagef("the record at log address %d has kind %d, not %d", record.Loc, record.Kind, kind)
	}
	value, err := decode(record.Data)
	if err != nil && !errors.Is(err, errVersion) {
		return nil, damagef("the record at log address %d: %w", record.Loc, err)
	}
	return value, err
}

// Around returns a page that holds position, whose Span proves any of its
// entries: the whole of a recent page, at no cost, or a few entries from disk.
// Such a page may end before its certificate does.
func (a *Archive) Around(position uint64) (Page, error) {
	if page, ok := a.Recent(position); ok {
		return page, nil
	}
	return steadily(a, func() (Page, error) { return a.around(position) })
}

func (a *Archive) around(position uint64) (Page, error) {
	found, err := a.locate(position)
	if err != nil {
		return Page{}, err
	}
	found.Range, _ = found.piece.group(position)
	p, span, err := a.load([]part{found}, nil)
	if err != nil {
		return Page{}, a.lose(found.table, found.piece.Range, err)
	}
	return new(unloggedPage(p, span)).withoutBodies(), nil
}
