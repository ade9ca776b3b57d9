package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	missing = math.MaxInt64
	// Past stampBudget positions, only stretches of the feed and the witness's own are judged.
	stampBudget = 1_000_000
	stretch     = 10_000

	oneHorizonEdition = 8
)

// stamps is when each operator says that it received some of the feed's entries.
type stamps struct {
	entries   []entry   // by position
	rows      [][]int64 // by entry, then by lane
	naming    int64     // see reportReader
	crossover int64     // likewise
	// doubts has the lanes whose report of a bundle may or may not have counted.
	doubts map[hash][]int
	// own has the row of each of the witness's valid units, ordered or not.
	own map[hash][]int64
}

func timeOf(stamp int64) time.Time { return time.Unix(0, stamp*100) }

// lingers reports whether an ID is owed a position even if it is listed after its expiry.
func (s *stamps) lingers(id hash) bool {
	return !id.inBundle() && (s.crossover == 0 || id.expiry()*stampsPerMs < s.crossover)
}

// sureRows returns the rows without the reports that are in doubt.
func (s *stamps) sureRows() [][]int64 {
	rows := slices.Clone(s.rows)
	for i, e := range s.entries {
		for _, lane := range s.doubts[e.ID] {
			rows[i] = slices.Clone(rows[i])
			rows[i][lane] = missing
		}
	}
	return rows
}

func (s *stamps) rowAt(position uint64) []int64 {
	if i, found := slices.BinarySearchFunc(s.entries, position, func(e entry, position uint64) int { return cmp.Compare(e.Position, position) }); found {
		return s.rows[i]
	}
	return nil
}

type reportReader struct {
	*record
	genesis   *protocol.Genesis
	rows      map[hash][]int64
	tracked   map[*pool.Run][]trackedRef
	frontiers []int64
	tips      []protocol.Hash
	parent    protocol.Hash
	next      uint64
	naming    int64 // the expiry from which transactions count by ID, as a stamp, or zero until a block sets it
	crossover int64 // the same for the expiry from which format 1 dies by the horizon
	forks     map[int]bool
	feed      *feed
	placed    map[hash]uint64 // the position of each bundle that has a row
	doubts    map[hash][]int
	final     result // by the last block that had a certificate
}

type trackedRef struct {
	offset int64
	ref    hash
	row    []int64
}

// readReports reads the blocks [from, to], each from the first honest operator that has it.
// A reader that starts late cannot know a foreign transaction's first stamps,
// unless it expires too late to have been admitted before.
func (r *record) readReports(ctx context.Context, f *feed, from, to uint64) (*stamps, error) {
	genesis, err := protocol.ParseGenesis(r.g.text)
	if err != nil {
		return nil, err
	}
	reader := &reportReader{record: r, genesis: genesis, rows: map[hash][]int64{}, tracked: map[*pool.Run][]trackedRef{},
		frontiers: make([]int64, r.g.n), tips: make([]protocol.Hash, r.g.n), next: from, forks: map[int]bool{},
		feed: f, placed: map[hash]uint64{}, doubts: map[hash][]int{}}
	s, every := &stamps{doubts: reader.doubts, own: map[hash][]int64{}}, uint64(len(f.entries)/stampBudget+1)
	for _, e := range f.entries {
		if e.ID.inBundle() && e.ID != e.Ref {
			continue // its bundle's first call stands for it
		}
		whole := from == 1 || e.ID.expiry()-r.g.maxExpiryMs() > r.load.from.Add(2*time.Second).UnixMilli()
		if r.byID[e.ID] != nil || whole && e.Position/stretch%every == 0 {
			row := slices.Repeat([]int64{missing}, r.g.n)
			s.entries = append(s.entries, e)
			if reader.rows[e.ID], reader.rows[e.Ref] = row, row; e.ID.inBundle() {
				reader.placed[e.ID] = e.Position
			}
		}
	}
	for _, tx := range r.sent {
		if !tx.valid || tx.call > 0 {
			continue
		}
		if reader.rows[tx.id] == nil {
			row := slices.Repeat([]int64{missing}, r.g.n)
			reader.rows[tx.id], reader.rows[tx.ref] = row, row
		}
		s.own[tx.id] = reader.rows[tx.id]
	}
	honest := r.honestOperators()
	var failures []error
	for attempt := 0; reader.next <= to; attempt++ {
		operator, began := honest[attempt%len(honest)], reader.next
		err := reader.read(ctx, operator, to)
		if failures = append(failures, fmt.Errorf("operator %d: %w", operator, err)); reader.next > began {
			failures = nil
		} else if len(failures) == len(honest) {
			return nil, fmt.Errorf("no honest operator serves the reports of block %d: %w", began, errors.Join(failures...))
		}
	}
	s.naming, s.crossover = reader.naming, reader.crossover
	for _, e := range s.entries {
		s.rows = append(s.rows, reader.rows[e.ID])
	}
	r.verdict.note("reports: blocks %d to %d, with the stamps of %d units in %d positions; forked lanes: %d", from, to, len(s.entries), len(f.entries), len(reader.forks))
	return s, nil
}

var errHole = errors.New("it lacks the block")

func (r *reportReader) read(ctx context.Context, operator int, to uint64) error {
	in, err := open(ctx, fmt.Sprintf("%s/v1/reports?from=%d&to=%d", r.g.Operators[operator].ClientURL, r.next, to), nil)
	if err != nil {
		return err
	}
	defer in.Close()
	if err := history.Read(in, r.genesis, r.block); err != nil {
		return err
	}
	return errHole
}

func (r *reportReader) block(b history.Block) error {
	if b.Block.Height != r.next {
		return errHole
	}
	name := b.Block.Hash()
	chained := r.parent == protocol.Hash{} || b.Block.Parent == r.parent
	r.verdict.require(checkReports, chained && (b.Certificate == nil || b.Certificate.Block == name), "block %d is not of the chain", r.next)
	if b.Certificate != nil {
		c := &cursor{rest: b.Certificate.Append(nil)}
		cert := c.certificate()
		if r.verdict.require(checkReports, r.g.verifyCertificate(cert) == nil, "block %d has a false certificate", r.next) {
			r.commits[cert.commit] = true
			defer func() { r.final = cert.Result }()
		}
	}
	if r.naming == 0 && slices.ContainsFunc(slices.Concat(b.Segments...), func(s *lane.Segment) bool { return s.ByID }) {
		r.beginNaming()
	}
	if r.crossover == 0 && b.Block.Edition >= oneHorizonEdition {
		r.crossover = max(slices.Sorted(slices.Values(r.frontiers))[r.g.f], 1)
	}
	for operator, segments := range b.Segments {
		for _, s := range segments {
			linked := s.Restarts() || r.tips[operator] == protocol.Hash{} || s.Parent == r.tips[operator]
			r.verdict.require(checkReports, linked && r.signed(s), "lane %d has a false segment in block %d", operator, r.next)
			r.tips[operator] = s.Hash
			r.segment(s)
		}
		if len(segments) > 0 && r.tips[operator] != b.Block.Cut[operator].Hash {
			r.verdict.breach(checkReports, "lane %d does not reach the cut of block %d", operator, r.next)
		}
	}
	for _, fork := range b.Forks {
		r.forks[fork.Low.Lane] = true
	}
	r.parent = name
	r.next++
	return nil
}

// beginNaming follows the rule of ledger.Naming. It gives 1 if the network has always counted by ID, as the witness demands.
func (r *reportReader) beginNaming() {
	const slackMs = 10_000
	r.naming = 1
	if frontier := slices.Sorted(slices.Values(r.frontiers))[3*r.g.f]; frontier > 0 {
		r.naming = frontier + (r.g.maxExpiryMs()+slackMs)*stampsPerMs
	}
}

// signed checks a sample of the signatures, since the hash chain ties every segment to a certified block.
func (r *reportReader) signed(s *lane.Segment) bool {
	if s.Hash[0] >= 16 {
		return true
	}
	header := s.Append(nil)
	sum := sha256.Sum256(append([]byte("tidewater/segment"), header[:len(header)-ed25519.SignatureSize]...))
	term := s.Height >> termHeightBits
	members, err := r.g.members(term)
	text := big.AppendUint64(append(append(tag("op"), 1), r.g.id[:]...), r.g.Epoch+term)
	return err == nil && ed25519.Verify(members[s.Lane].Key[:], append(text, sum[:]...), s.Signature[:])
}

// segment keeps the first stamps that count, by "Which reports count" in docs/protocol.md.
func (r *reportReader) segment(s *lane.Segment) {
	if len(r.tracked) > 100_000 {
		clear(r.tracked)
	}
	for _, e := range s.Entries.All() {
		refs, known := r.tracked[e.Run]
		if !known {
			for i, tx := range e.Run.Txs {
				name := hash(tx.Ref)
				if !tx.Bare() && r.naming != 0 && name.expiry()*stampsPerMs >= r.naming {
					name = hash(tx.ID) // any signature reports it
				}
				if row := r.rows[name]; row != nil {
					refs = append(refs, trackedRef{int64(i), hash(tx.Ref), row})
				}
			}
			r.tracked[e.Run] = refs
		}
		for _, t := range refs {
			stamp := int64(e.Stamp) + t.offset
			if t.row[s.Lane] == missing && stamp > r.frontiers[s.Lane] && (t.ref.expiry()-r.g.maxExpiryMs())*stampsPerMs <= stamp && r.inTurn(t.ref, s.Lane) {
				t.row[s.Lane] = stamp
			}
		}
	}
	r.frontiers[s.Lane] = max(r.frontiers[s.Lane], int64(s.Frontier))
}

// inTurn reports whether a lane may list a unit now. Reports show neither the horizon nor what a block with
// no certificate has output. Where that matters an honest lane is believed, and a liar's report is in doubt.
func (r *reportReader) inTurn(id hash, lane int) bool {
	after := r.feed.headers[id].after
	position, placed := r.placed[after]
	doubted := slices.Contains(r.doubts[after], lane)
	switch {
	case after == hash{} || placed && (r.rows[after][lane] != missing && !doubted || position < r.final.Size):
		return true
	case placed && !doubted && r.final.Height == r.next-1:
		return false
	case !r.honest(lane):
		r.doubts[id] = append(r.doubts[id], lane)
	}
	return true
}
