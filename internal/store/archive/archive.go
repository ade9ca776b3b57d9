// Package archive keeps the final feed in a node's log, and serves it by
// position and by ID.
//
// It stores no body twice and nothing that a body implies: for each position
// only the body's address, the batch and the time. The calls of a bundle share those. Recent pages keep their
// entries and proofs in memory. Anything older is rebuilt from its bodies and checked against
// its certificate first; what fails becomes a hole, which Missing lists for
// refetching.
//
// What extends the feed goes into the log, and is durable after its owner's next Sync. What fills
// a hole goes into a volume, and is durable once that is sealed. So the log is in order, and
// retention unlinks whole files. The archive is a function of a prefix of the log and of whole
// volumes, so it is consistent after any crash.
//
// It starts no goroutine of its own that outlives a call. All methods
// are safe for concurrent use, and no lock is held across a disk read. Values
// passed in or returned are shared, and must not be changed.
//
// Errors that a client may see are *protocol.Error: CodePruned, CodeNotHeld
// for a hole that is being fetched, and CodeNotFound for what is not in the feed
// so far.
package archive

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"tidewater/internal/store/wal"
	"tidewater/protocol"
)

// FormatVersion is the version of the archive's records.
const FormatVersion = 1

// LeastRetainBytes is the smallest retained size that a user may set.
const LeastRetainBytes = 2 * wal.DefaultFileBytes

const (
	defaultRecentBytes = 64 << 20
	defaultTableSpan   = 256 << 20
)

// Options tune an archive. The zero value keeps everything.
type Options struct {
	// RetainBytes, unless zero, is the size beyond which Maintain prunes the log.
	RetainBytes int64
	// From is the lowest position that the owner ever fetches.
	From uint64
	// RecentBytes bounds the pages kept in memory, though the newest always is. Their bodies are the log's to keep.
	// The default is 64 MiB.
	RecentBytes int
	// TableEntries is how many positions one index table covers. The default
	// is the most, 262,144; tests choose fewer.
	TableEntries int
	// CachedTables is how many tables' directories are kept once read. The default is 64.
	CachedTables int
	// Shrink, unless zero, divides how much one read takes from the disk. It is for the simulator.
	Shrink int
	// Keep, if set, returns the lowest position and the lowest block that retention must not delete,
	// such as those that wait for an upload. It must not block.
	Keep func() (position, height uint64)
	// OnDamage, if set, is told of each damage found. It must not block.
	OnDamage func(error)
	// Logger, if set, is told when retention stops for lack of space.
	Logger *slog.Logger
	// Reserve has Maintain set aside the space that pruning a full disk would need.
	Reserve bool

	leastRetain int64 // Replaces LeastRetainBytes in tests.
}

// Range is the positions from From up to, but not including, To.
type Range struct{ From, To uint64 }

// Page is all the entries between one certificate and the next.
type Page struct {
	Certificate *protocol.Certificate
	// Entries end at or before the certificate's size. There may be none.
	Entries []protocol.Entry
	// Txs and Calls are each entry's body, as in protocol.Bodies, and Locs the address in the log of its unit.
	// Whoever gives a bundle to Append has verified its signatures. The archive keeps none of these,
	// and the pages that it returns lack them.
	Txs   []protocol.Tx
	Calls []protocol.BundledCall
	Locs  []wal.Loc
	// Span covers the entries and proves against the certificate.
	Span *protocol.Span

	units []unit // Only in the pages that the archive returns.
}

func (p *Page) bodies() *protocol.Bodies { return &protocol.Bodies{Txs: p.Txs, Calls: p.Calls} }

// unloggedPage returns the page of some proven entries, with room for their addresses.
func unloggedPage(p *protocol.Proven, span *protocol.Span) Page {
	return Page{Certificate: p.Certificate, Entries: p.Entries, Txs: p.Txs, Calls: p.Calls, Locs: make([]wal.Loc, len(p.Txs)), Span: span}
}

// Archive is the feed as one node holds it.
type Archive struct {
	log       *wal.Log
	genesis   *protocol.Genesis
	options   Options
	tableSpan wal.Loc // How far the log may grow before a table is sealed.
	seed      uint64
	foreign   bool // It is a Volume's.
	vanished  bool // See Vanished.

	directories  cache[wal.Loc, *directory]
	certificates cache[protocol.Hash, struct{}] // Those that verified.
	pieces       cache[pieceRef, *piece]
	verifiers    sync.Pool // Of *protocol.TxVerifier.

	// maintaining orders calls of Maintain, and guards the fields below.
	maintaining sync.Mutex
	reports     Reports
	release     func(wal.Floor) bool // See SetRelease.
	announced   bool                 // The log has said what room pruning will take.
	reserve     reserve
	lacking     int64        // The free space for want of which retention last stopped, or 0.
	hollowed    wal.Hollowed // Those files go whatever the size.

	// drafting orders the writers of the draft, and is held while they wait for the disk.
	drafting   sync.Mutex
	syncsLater bool // See enterDraft.

	// recording orders the writers of the inventory, and guards what they last stored.
	recording sync.Mutex
	recorded  []byte

	// writing orders the writers of the log, and guards the fields below.
	writing    sync.Mutex
	resume     wal.Loc // Where the open table's records start.
	nextHeight uint64  // Checkpoints below it are noted.
	cut        wal.Loc // The log below it is pruned, or about to be.
	accounted  wal.Loc // The tables that began below it are gone, and first and leftOut say so.
	upgrading  bool    // The mark stays on an earlier release's catalog, so that a start which fails is made again whole.
	need       needs
	scratch    []byte

	// mu guards the fields below, briefly. Changing open or shelves takes writing too, and changing draft takes drafting.
	mu          sync.Mutex
	head        atomic.Pointer[protocol.Certificate] // Written under mu. Every stream reads it, so they take no lock.
	held        holdings
	open        *table
	shelves     []*shelf  // Replaced, never changed.
	volumes     []*volume // In the order in which they were made. Replaced or appended to.
	inVolumes   bounds
	draft       *draft
	firstHeight uint64         // See Floor.
	first       uint64         // Retention deleted all below it.
	leftOut     extents        // Holes that retention made, here or at peers.
	unlogged    bool           // The last catalog lacks some of those.
	forgone     []Range        // See Forgo.
	damaged     extents        // See Damaged.
	afterHole   protocol.Entry // The entry that follows the last hole, as Maintain last found it.
	needed      uint64         // The position of the newest need.
	recent      recent
	inventory   inventory
	due         uint64 // From here on the feed fills half the retained size. It only rises.
	spared      uint64 // Retention deletes no position from here on. It is at most due.
	unweighed   uint64 // The bytes added since those were worked out.
	changed     chan struct{}
}

// Open loads the archive in a log. It reads the catalog and the records since
// the last sealed table, however long the log is, and each volume's summary. Damage does not fail it.
func Open(log *wal.Log, genesis *protocol.Genesis, options Options) (*Archive, error) {
	a := newArchive(log, genesis, options)
	if err := a.recover(); err != nil {
		return nil, err
	}
	return a, nil
}

func newArchive(log *wal.Log, genesis *protocol.Genesis, options Options) *Archive {
	options.RecentBytes = cmp.Or(options.RecentBytes, defaultRecentBytes)
	options.TableEntries = min(cmp.Or(options.TableEntries, maxTableEntries), maxTableEntries)
	options.leastRetain = cmp.Or(options.leastRetain, LeastRetainBytes)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.OnDamage == nil {
		options.OnDamage = func(error) {}
	}
	if options.Keep == nil {
		options.Keep = func() (uint64, uint64) { return math.MaxUint64, math.MaxUint64 }
	}
	a := &Archive{log: log, genesis: genesis, options: options, tableSpan: defaultTableSpan, needed: math.MaxUint64}
	if options.RetainBytes > 0 {
		a.tableSpan = min(a.tableSpan, wal.Loc(options.RetainBytes/8))
	}
	a.seed = newSeed()
	a.directories.limit, a.certificates.limit, a.pieces.limit = cmp.Or(options.CachedTables, 64), 1024, cachedPieces
	a.verifiers.New = func() any { return protocol.NewTxVerifier(genesis.Network()) }
	a.open = newTable(a.seed)
	a.cut, a.reports = log.First(), noReports{}
	a.release = func(wal.Floor) bool { return true }
	return a
}

// newSeed returns a number that only spreads IDs over buckets, out of a client's sight.
func newSeed() uint64 { return rand.Uint64() | 1 }

// Head returns the newest certificate, or nil if there is none. After a
// restart it may lack the last empty pages.
func (a *Archive) Head() *protocol.Certificate {
	return a.head.Load()
}

// Size returns the number of positions that Head certifies, held or not.
func (a *Archive) Size() uint64 {
	if head := a.Head(); head != nil {
		return head.Result.Size
	}
	return 0
}

// Holes returns the parts of r that are not held, pruned or not, in order.
func (a *Archive) Holes(r Range) []Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held.holes(r)
}

// RetainBytes returns the size beyond which the log is pruned, or 0.
func (a *Archive) RetainBytes() int64 { return a.options.RetainBytes }

// Backlog returns the bytes of the log that wait for a sync. A caller of
// Import should hold back while it is large.
func (a *Archive) Backlog() int64 {
	synced := a.log.Synced()
	return int64(a.log.End() - synced)
}

// Changed returns a channel that is closed when the archive next gains
// positions, held or only certified, or a later Head. Take it before reading.
func (a *Archive) Changed() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.changed == nil {
		a.changed = make(chan struct{})
	}
	return a.changed
}

func (a *Archive) announce() {
	if a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// Wait returns once Size is above position, or with the context's error.
func (a *Archive) Wait(ctx context.Context, position uint64) error {
	for {
		changed := a.Changed()
		if a.Size() > position {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// cache is a bounded map that forgets its oldest entry first.
type cache[K comparable, V any] struct {
	limit  int
	mu     sync.Mutex
	values map[K]V
	order  []K
}

func (c *cache[K, V]) get(key K, load func() (V, error)) (V, error) {
	c.mu.Lock()
	value, ok := c.values[key]
	c.mu.Unlock()
	if ok {
		return value, nil
	}
	value, err := load()
	if err != nil {
		return value, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.values == nil {
		c.values = map[K]V{}
	}
	if len(c.order) >= c.limit {
		delete(c.values, c.order[0])
		c.order = c.order[1:]
	}
	c.values[key], c.order = value, append(c.order, key)
	return value, nil
}
