package lane

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"unsafe"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const (
	// A segment of fewEntries is cheaper to leave to the pool's goroutine than to wait with.
	fewEntries = 128
	// So many runs lack only if the doors are late. They are too many to ask for one by one, so nobody needs their exact number.
	manyEntries = 1024
	guessSpan   = 128
)

// Packed is a segment as it travels: a header, and a mention for each entry. It becomes
// a Segment once the run of each is found, and the signed hash has confirmed them.
type Packed struct {
	stuck stuck
	Header
	Hash protocol.Hash
	Txs  int // how many units it lists

	reports []Report
	runs    []*pool.Run // of each entry, as far as they are found or drafted
	keys    []pool.Key  // of each entry, but zero if it was drafted as it was read
	drafts  []int       // the entries whose runs are drafts
	named   []named     // the entries that have whole names, in order
	namedAt []uint16    // each entry's place in named, from 1, or nil if none has
	shorts  int
	missing []int // the entries that lack a run, once looked
	looked  bool
	skipped bool       // missing has many that Guess has not looked for
	guessed *pool.Pool // in which Guess has looked, so there will be a triage
	bytes   int
	summer  *summer // nil until an entry is hashed
	room    *room   // has runs and keys, unless it is nil
	// The signed hash has confirmed the runs found, or has refuted them.
	confirmed, refuted bool
}

// stuck is the run at which the last Search ended, if so many are still lacking. Each pass asks about
// every segment that waits, and this answers without its entries or the pool's table being loaded.
type stuck struct {
	key     pool.Key
	lacks   int
	changes uint64 // of the pool, by then
}

type named struct {
	digest protocol.Hash
	entry  int
	stubs  []byte // of the message, if it spells them out, until the first look
}

// Pack appends s to b, mentioning each run in the form that the caller picks.
func (s *Segment) Pack(b []byte, form func(entry int) pool.Form) []byte {
	b = binary.AppendUvarint(s.Append(b), uint64(s.Entries.Len()))
	var next protocol.Stamp
	for i, e := range s.Entries.All() {
		// The low bit marks the cheapest case: one transaction, by its short name.
		gap := uint64(e.Stamp-next) << 1
		if f := form(i); f == pool.Short && e.Run.Len() == 1 {
			b = e.Run.Key().AppendShort(appendUvarint(b, gap|1))
		} else {
			b = e.Run.Append(binary.AppendUvarint(b, gap), f)
		}
		next = e.Stamp + protocol.Stamp(e.Run.Len())
	}
	return b
}

// ReadPacked reads what Pack wrote, and checks that the stamps rise to at most
// the frontier. It does not check the signature.
func ReadPacked(r *protocol.Reader, g *protocol.Genesis) *Packed {
	p := new(Packed)
	p.read(r, g, true)
	return p
}

// Read is ReadPacked in the room of an earlier Packed, whose Segment is not harmed.
func (p *Packed) Read(r *protocol.Reader, g *protocol.Genesis) { p.read(r, g, false) }

func (p *Packed) read(r *protocol.Reader, g *protocol.Genesis, forLanes bool) {
	keys := p.keys
	*p = Packed{bytes: r.Len(), named: p.named[:0], missing: p.missing[:0]}
	p.Header = ReadHeader(r, g)
	count := r.Fit(r.Uvarint(), 1+pool.ShortSize, MaxSegmentTxs)
	if p.reports = make([]Report, count); forLanes {
		p.room = newRoom(count)
		p.runs, p.keys = p.room.runs, p.room.keys
	} else {
		p.runs, p.keys = make([]*pool.Run, count), slices.Grow(keys[:0], count)[:count]
	}
	clear(p.keys)
	p.bytes += 48 * count
	var next uint64
	for i := 0; i < count && r.Err() == nil; i++ {
		var usual int
		next, usual = readUsual(r, p.reports[i:count-1], p.keys[i:], next) // the entry that follows those is checked for all
		i, p.Txs, p.shorts = i+usual, p.Txs+usual, p.shorts+usual
		gap := r.Uvarint()
		length, form := 1, pool.Short
		if gap&1 == 0 {
			length, form = pool.ReadTag(r)
		}
		p.reports[i].Stamp = protocol.Stamp(next + gap>>1)
		next, p.Txs = next+gap>>1+uint64(length), p.Txs+length
		if next > uint64(p.Frontier)+1 || p.Txs > MaxSegmentTxs {
			r.Fail(errors.New("a segment lists too much, or stamps above its frontier"))
		}
		switch form {
		case pool.Short:
			p.keys[i], p.shorts = pool.ReadShort(r, length), p.shorts+1
		case pool.Named:
			if i == 0 { // then mostly all are
				p.named = slices.Grow(p.named, min(count, 1+r.Len()/len(protocol.Hash{})))
			}
			p.setName(i, pool.ReadAfterTag(r, g, length, form).Name, nil)
		case pool.Stubs, pool.BundleStub:
			if name, stubs := pool.ReadStubs(r, g, length, form); stubs != nil {
				p.setName(i, name, stubs)
				p.bytes += (1 + length) * pool.RecordBytes
			}
		case pool.Refs, pool.Bodies, pool.BundleBody:
			if form < p.Spelling() {
				r.Fail(errors.New("a segment has references without their stubs"))
			}
			p.runs[i], p.drafts = pool.ReadAfterTag(r, g, length, form).Draft, append(p.drafts, i)
			p.bytes += (1 + length) * pool.RecordBytes
		}
	}
	p.Hash = p.Sum()
}

// setName gives an entry its whole name.
func (p *Packed) setName(entry int, name pool.Name, stubs []byte) {
	if p.bytes += 2 * int(unsafe.Sizeof(named{})); p.namedAt == nil {
		p.namedAt, p.bytes = make([]uint16, len(p.reports)), p.bytes+2*len(p.reports)
	}
	p.named, p.keys[entry] = append(p.named, named{name.Digest, entry, stubs}), name.Key
	p.namedAt[entry] = uint16(len(p.named))
}

// draftSpelled makes drafts of the stubs that were not found. Most are, since every
// lane spells out the same new connections' frames.
func (p *Packed) draftSpelled() {
	for i := range p.named {
		n := &p.named[i]
		if n.stubs != nil && !p.found(n.entry) {
			p.runs[n.entry], p.drafts = pool.DraftOfStubs(n.stubs), append(p.drafts, n.entry)
		}
		n.stubs = nil
	}
}

// Detach copies what p still needs of the bytes that it was read from. After Guess that is nothing.
func (p *Packed) Detach() {
	for i := range p.named {
		p.named[i].stubs = slices.Clone(p.named[i].stubs)
	}
}

// Len returns the number of entries.
func (p *Packed) Len() int { return len(p.reports) }

// Bytes returns about how much memory the segment takes.
func (p *Packed) Bytes() int { return p.bytes }

// BodyBytes returns the size of the bodies that it carries.
func (p *Packed) BodyBytes() (size int) {
	for _, i := range p.drafts {
		size += p.runs[i].BodyBytes()
	}
	return size
}

// Confirmed reports whether Guess has found every run, and the signed hash has confirmed them.
func (p *Packed) Confirmed() bool { return p.confirmed }

// False reports whether Guess has proved that the entries are not those that
// the header signs. It is false if any entry has a short name, because the
// guess may then be wrong.
func (p *Packed) False() bool { return p.refuted && p.shorts == 0 }

func (p *Packed) name(entry int) pool.Name {
	if p.namedAt != nil && p.namedAt[entry] > 0 {
		return pool.Name{Key: p.keys[entry], Digest: p.named[p.namedAt[entry]-1].digest}
	}
	return pool.Name{Key: p.keys[entry]}
}

// Guess does nearly all the work of unpacking, and is safe away from the pool's goroutine. At the first run that it misses in a long
// segment, it calls await, unless that is nil, and looks again. If very many still lack, it takes all the rest for lacking.
func (p *Packed) Guess(in *pool.Pool, await func()) {
	p.guessed = in
	p.sweep(0, func(from int) (goOn bool) {
		if await != nil && p.Len() > fewEntries {
			await()
		}
		p.skipped = p.lacksMany(from)
		return !p.skipped
	})
	if p.draftSpelled(); len(p.drafts) > 0 {
		p.missing = slices.DeleteFunc(p.missing, p.found)
	}
	p.looked = true
	p.checkAhead()
}

// sweep looks for the runs that lack from an entry on, and hashes until it misses one. The entries before must have
// theirs. At the first miss it calls missed, unless that is nil, with the start of the span that it may then look at again.
func (p *Packed) sweep(from int, missed func(from int) (goOn bool)) {
	var scout pool.Scout
	p.missing = p.missing[:0]
	for scout.Start(p.guessed, p.keys[from:], p.runs[from:]); from < p.Len(); from += pool.ScoutSpan {
		to := min(from+pool.ScoutSpan, p.Len())
		switch {
		case p.takeSpan(&scout, from, to) && len(p.missing) == 0: // while the runs are in the cache
			s := p.resume()
			s.add(p.reports[:from], p.runs[:from]) // again, if a generation has closed meanwhile
			s.addSpan(p.reports[from:], p.runs[from:to], scout.Step)
		case missed != nil:
			if missed(from) {
				p.sweep(from, nil)
			} else {
				p.noteMissing(to, p.Len())
			}
			return
		}
	}
}

// lacksMany reports whether over manyEntries from one on seem to lack their runs.
func (p *Packed) lacksMany(from int) bool {
	var keys [pool.ScoutSpan]pool.Key
	var runs [len(keys)]*pool.Run
	rest, lacking := p.Len()-from, 0
	if rest <= manyEntries {
		return false
	}
	for i := range keys {
		keys[i] = p.keys[from+i*rest/len(keys)]
	}
	p.guessed.Guess(keys[:], runs[:])
	for i, run := range runs {
		if run == nil && keys[i] != 0 {
			lacking++
		}
	}
	return lacking*rest/len(keys) > manyEntries
}

// takeSpan takes a scout's next runs, and reports whether all were found.
func (p *Packed) takeSpan(scout *pool.Scout, from, to int) (all bool) {
	before := len(p.missing)
	if !scout.Next() || p.namedAt != nil {
		for entry := from; entry < to && p.namedAt != nil; entry++ {
			p.offer(p.guessed, entry, p.runs[entry])
		}
		p.noteMissing(from, to)
	}
	return len(p.missing) == before
}

func (p *Packed) noteMissing(from, to int) {
	missing := slices.Grow(p.missing, to-from)
	for entry := from; entry < to; entry++ {
		if !p.found(entry) {
			missing = append(missing, entry)
		}
	}
	p.missing = missing
}

// offer gives an entry the pool's guess for its key, and reports whether the entry now has a run.
func (p *Packed) offer(in *pool.Pool, entry int, run *pool.Run) bool {
	if p.namedAt != nil && p.namedAt[entry] > 0 {
		run = in.Correct(run, p.name(entry))
	}
	p.runs[entry] = run
	return run != nil
}

func (p *Packed) found(entry int) bool { return p.runs[entry] != nil }

// guessFrom looks for the missing runs from the nth on.
func (p *Packed) guessFrom(in *pool.Pool, nth int) {
	var keys [guessSpan]pool.Key
	var runs [guessSpan]*pool.Run
	left := p.missing[:nth]
	for part := range slices.Chunk(p.missing[nth:], guessSpan) {
		in.Guess(p.keysOf(part, keys[:]), runs[:])
		for i, entry := range part {
			if !p.offer(in, entry, runs[i]) {
				left = append(left, entry)
			}
		}
	}
	p.missing = left
}

func (p *Packed) keysOf(entries []int, room []pool.Key) []pool.Key {
	for i, entry := range entries {
		room[i] = p.keys[entry]
	}
	return room[:len(entries)]
}

// GuessAll looks for every run that is still lacking. Like Guess, it is safe away from the pool's goroutine.
func (p *Packed) GuessAll(in *pool.Pool) {
	p.skipped = false
	p.guessFrom(in, 0)
}

// Sample looks up at most count of the lacking runs, evenly spread, and returns
// the names of those that the pool still lacks.
func (p *Packed) Sample(in *pool.Pool, count int) (lacking []pool.Name) {
	count = min(count, len(p.missing))
	entries, runs := make([]int, count), make([]*pool.Run, count)
	for i := range entries {
		entries[i] = p.missing[(i+1)*len(p.missing)/count-1]
	}
	in.Guess(p.keysOf(entries, make([]pool.Key, count)), runs)
	for i, run := range runs {
		if run == nil {
			lacking = append(lacking, p.name(entries[i]))
		}
	}
	return lacking
}

// GuessOn continues a Search that returned Laborious, away from the pool's
// goroutine. Both stop at the first lacking run, so repeated calls look up each
// entry about once.
func (p *Packed) GuessOn(in *pool.Pool) {
	for nth := len(p.missing); nth > 0 && nth == len(p.missing); {
		nth = max(nth-guessSpan, 0)
		if p.guessFrom(in, nth); p.skipped && nth > 0 && nth == len(p.missing) { // the doors have caught up
			p.skipped = false
			p.sweep(p.missing[0], nil)
			break
		}
	}
	p.checkAhead()
}

// Lookup offers every entry that lacks its run to find, which returns the run
// or nil. It reports whether all are now found.
func (p *Packed) Lookup(find func(pool.Name) *pool.Run) bool {
	p.listMissing()
	p.missing = slices.DeleteFunc(p.missing, func(i int) bool {
		p.runs[i] = p.Usable(find(p.name(i)))
		return p.runs[i] != nil
	})
	return len(p.missing) == 0
}

func (p *Packed) listMissing() {
	if !p.looked {
		p.draftSpelled()
		p.noteMissing(0, p.Len())
		p.looked = true
	}
}

// LookupIn is Lookup in an index, which finds many at once far sooner.
func (p *Packed) LookupIn(index *pool.Index) bool {
	p.listMissing()
	var names [guessSpan / 4]pool.Name
	var runs [len(names)]*pool.Run
	for part := range slices.Chunk(p.missing, len(names)) {
		for i, entry := range part {
			names[i] = p.name(entry)
		}
		index.FindEach(names[:len(part)], runs[:])
		for i, entry := range part {
			p.runs[entry] = p.Usable(runs[i])
		}
	}
	p.missing = slices.DeleteFunc(p.missing, p.found)
	return len(p.missing) == 0
}

// Finding is how a Search ends.
type Finding int

// The findings.
const (
	Complete  Finding = iota // the segment is ready for Unpack
	Lacking                  // a run has not arrived
	Laborious                // what is left is for GuessOn
)

// Search looks for the lacking runs in a pool, after Guess. It works backward
// from the last, which is the likeliest to be lacking still, and stops at the
// first that it cannot find. Unlike Guess, it finds a transaction that came
// within a longer frame.
func (p *Packed) Search(in *pool.Pool) Finding {
	if s := &p.stuck; s.lacks > 0 && s.lacks == len(p.missing) && !in.MayHaveLearnt(s.key, s.changes) {
		return Lacking
	}
	var keys [32]pool.Key
	for step := 0; len(p.missing) > 0; step++ {
		rest, last := p.missing[:len(p.missing)-1], p.missing[len(p.missing)-1]
		switch {
		case step%len(keys) == 0 && len(rest) > fewEntries:
			if p.guessFrom(in, len(rest)); p.found(last) {
				return Laborious
			}
		case step%len(keys) == 1: // most searches end at the first
			in.Warm(p.keysOf(p.missing[max(len(p.missing)-len(keys), 0):], keys[:]))
		}
		if p.runs[last] = p.Usable(in.Find(p.name(last))); !p.found(last) {
			p.stuck = stuck{p.keys[last], len(p.missing), in.Changes()}
			if in.Clashes(p.keys[last]) { // which may end with nothing learnt
				p.stuck.lacks = 0
			}
			return Lacking
		}
		p.missing = rest
	}
	if !p.confirmed && !p.refuted && p.unsummed() > fewEntries {
		return Laborious
	}
	return Complete
}

// Lacks counts the runs that are yet to be found.
func (p *Packed) Lacks() int { return len(p.missing) }

// Lacking returns the name of the nth of them.
func (p *Packed) Lacking(nth int) pool.Name { return p.name(p.missing[nth]) }

// LacksNamed reports whether any of them has a whole name.
func (p *Packed) LacksNamed() bool {
	return slices.ContainsFunc(p.named, func(n named) bool { return !p.found(n.entry) })
}

// LacksShort reports whether any of them has only a short name.
func (p *Packed) LacksShort() bool {
	return slices.ContainsFunc(p.missing, func(entry int) bool { return p.name(entry).Short() })
}

// LackingNames returns the names of them all.
func (p *Packed) LackingNames() []pool.Name {
	names := make([]pool.Name, len(p.missing))
	for i := range names {
		names[i] = p.Lacking(i)
	}
	return names
}

// Drafts yields the runs that the segment spells out, but for those that Guess has found.
func (p *Packed) Drafts() iter.Seq[*pool.Run] {
	return func(yield func(*pool.Run) bool) {
		p.draftSpelled()
		for _, i := range p.drafts {
			if !yield(p.runs[i]) {
				return
			}
		}
	}
}

// sumUpTo hashes the entries before one, and before the first that lacks its run.
// What is left once a late run has come is then mostly short, since those were the last to reach the author too.
func (p *Packed) sumUpTo(end int) {
	if len(p.missing) > 0 {
		end = min(end, p.missing[0])
	}
	p.resume().add(p.reports[:end], p.runs[:end])
}

// resume returns the summer, which is a new one if no entry is hashed or the triage has lapsed.
func (p *Packed) resume() *summer {
	if p.unsummed() == len(p.reports) {
		var triage *Triage
		if p.guessed != nil && p.room != nil {
			triage = newTriage(pool.NeedStubs, p.room.logged)
		}
		p.summer = newSummer(&p.Header, triage)
	}
	if p.summer.triage != nil {
		p.summer.triage.open = p.guessed.FirstOpen()
	}
	return p.summer
}

// checkAhead does as much of Check as it can.
func (p *Packed) checkAhead() {
	if !p.Check() && !p.refuted && p.missing[0] > 0 {
		p.sumUpTo(len(p.reports))
	}
}

// unsummed counts the entries that are left to hash. If their triage has lapsed that is all, so that a stage makes a new one.
func (p *Packed) unsummed() int {
	if p.summer == nil || p.summer.triage != nil && p.summer.triage.first < p.guessed.FirstOpen() {
		return len(p.reports)
	}
	return len(p.reports) - p.summer.done
}

// Check reports whether every run is found, the signed hash confirms them, and their calls fit a segment.
func (p *Packed) Check() bool {
	if len(p.missing) == 0 && !p.confirmed && !p.refuted {
		p.sumUpTo(len(p.reports))
		p.confirmed = p.summer.sum() == p.Entries && p.summer.calls <= MaxSegmentTxs
		p.refuted = !p.confirmed
	}
	return p.confirmed
}

// Unpack returns the segment, once every run is found. It fails if a short name led to the
// wrong one. Only then is adopt given the drafts, so a false segment leaves nothing behind.
func (p *Packed) Unpack(adopt func(draft *pool.Run) *pool.Run) (*Segment, error) {
	if !p.Check() {
		return nil, ErrMismatch
	}
	for _, i := range p.drafts {
		p.runs[i] = adopt(p.runs[i])
		p.reports[i].Number = p.runs[i].Number()
	}
	s := &Segment{Header: p.Header, Hash: p.Hash, Entries: Entries{reports: p.reports, runs: p.runs}, Txs: p.Txs, Calls: p.summer.calls, Triage: p.summer.triage, room: p.room}
	if p.room != nil { // which is the segment's now
		p.runs, p.keys, p.room = nil, nil, nil
	}
	return s, nil
}
