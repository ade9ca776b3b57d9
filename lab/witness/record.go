package main

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// sent is one transaction or call that the witness made, and what became of it.
type sent struct {
	kind    string
	body    []byte // for a call, its bundle
	call    int    // its index there
	id, ref hash
	valid   bool
	frame   *frame // the first that carried it, if a stream did

	at        time.Time      // just before it first left
	finalSize uint64         // the largest size certified by then
	advisers  int            // how many operators were advising a rate then
	refusals  map[int]string // the first code from each operator, other than a final one
	late      []string       // the refusals that are taken to be of a repeat or a watch
	lateFrom  []door         // that gave those
	receipted time.Time
	entry     entry
}

// frame is one Submit frame. A barrier follows it on each stream: a transaction
// for another network, whose refusal proves that the operator has read the frame.
type frame struct {
	txs  []*sent
	door int         // the number of the doors that it went to
	read []time.Time // by operator
}

// pair is two transactions: second left only after first's barrier was answered.
type pair struct {
	first, second *sent
	lead          time.Duration
}

type interval struct{ from, to time.Time }

type head struct {
	height, size uint64
	ready        bool
	heard        time.Time
}

type sizeAt struct {
	at   time.Time
	size uint64
}

// record is all that the witness's clients sent and got back.
type record struct {
	g       *network
	verdict *verdict
	liars   []int
	start   time.Time
	// rewatches rises when the streams should ask again for all that is pending.
	rewatches atomic.Int64
	// takesBundles becomes true with the first certificate that shows it.
	takesBundles atomic.Bool
	// plantedDelay is how long after its barrier a frame for a second door leaves: see holdBehindDoors.
	plantedDelay atomic.Int64

	mutex     sync.Mutex
	sent      []*sent
	byID      map[hash][]*sent
	receipted []*sent // oldest first
	barriers  map[hash]*frame
	pairs     []pair
	claims    map[uint64]entry // every position that was proved to a client
	commits   map[commit]bool
	sizes     []sizeAt // each time that the largest certified size rose
	view      uint64
	heads     []head
	advisers  int                  // the operators that are advising a rate
	drops     map[door][]time.Time // when each door's stream ended
	stalls    []stall
	bursts    [][]*sent        // each in the order sent
	requests  []*request       // in the order sent
	trades    []*trade         // in the order sent
	traders   []hash           // their accounts
	links     map[hash]hash    // what each of the witness's bundles follows
	callsOf   map[hash][]*sent // by bundle
	denials   map[hash]int     // an operator that signed never for the ID
	unordered []unordered
	outages   []interval // more than f operators were out
	blackouts []interval // no quorum could talk
	load      interval
}

func newRecord(g *network, liars []int, v *verdict) *record {
	return &record{g: g, verdict: v, liars: liars, start: time.Now(), byID: map[hash][]*sent{}, barriers: map[hash]*frame{},
		links: map[hash]hash{}, callsOf: map[hash][]*sent{}, denials: map[hash]int{},
		claims: map[uint64]entry{}, commits: map[commit]bool{}, heads: make([]head, g.n), drops: map[door][]time.Time{}, sizes: []sizeAt{{}}}
}

func (r *record) with(action func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	action()
}

func (r *record) honest(operator int) bool { return !slices.Contains(r.liars, operator) }

// expectNoQuorum notes windows that the witness cannot see. Each excuses waits
// for as long as it may have lasted, and forbids receipts while it surely did.
func (r *record) expectNoQuorum(windows []interval, slack time.Duration) {
	for _, w := range windows {
		r.outages = append(r.outages, interval{w.from.Add(-slack), w.to.Add(slack)})
		r.blackouts = append(r.blackouts, interval{w.from.Add(slack), w.to.Add(-slack)})
	}
}

// clock gives a moment as the time since the start.
func (r *record) clock(t time.Time) time.Duration { return t.Sub(r.start).Round(time.Millisecond) }

// require judges what one operator said. A liar may say anything.
func (r *record) require(c check, operator int, held bool, format string, details ...any) bool {
	if r.honest(operator) {
		r.verdict.require(c, held, "operator %d at %v: "+format, append([]any{operator, r.clock(time.Now())}, details...)...)
	}
	return held
}

// leaving notes transactions that are about to be sent for the first time.
func (r *record) leaving(txs []*sent, f *frame) {
	r.with(func() {
		for _, tx := range txs {
			tx.at, tx.finalSize, tx.frame = time.Now(), r.sizes[len(r.sizes)-1].size, f
			tx.advisers = r.advisers
			r.sent = append(r.sent, tx)
			r.byID[tx.id] = append(r.byID[tx.id], tx)
		}
	})
}

func (r *record) sizeAt(t time.Time) uint64 {
	later, _ := slices.BinarySearchFunc(r.sizes, t, func(s sizeAt, t time.Time) int { return s.at.Compare(t) })
	return r.sizes[max(later-1, 0)].size
}

func (r *record) certified(operator int, c *certificate) bool {
	err := r.g.verifyCertificate(c)
	if !r.require(checkProofs, operator, err == nil, "%v", err) {
		return false
	}
	if c.Result.settles() {
		r.takesBundles.Store(true)
	}
	r.with(func() {
		r.commits[c.commit], r.view = true, max(r.view, c.View)
		if c.Result.Size > r.sizes[len(r.sizes)-1].size {
			r.sizes = append(r.sizes, sizeAt{time.Now(), c.Result.Size})
		}
	})
	return true
}

// proved verifies entries whose certificate has been verified already.
func (r *record) proved(operator int, p *proven) bool {
	err := p.verify(r.g)
	return r.require(checkProofs, operator, err == nil, "%v", err)
}

// claim keeps verified entries, to be held against the feed afterwards. They
// count as receipts if they answer a submission or a watch.
func (r *record) claim(entries []entry, receipts bool) {
	r.with(func() {
		for _, e := range entries {
			if earlier, known := r.claims[e.Position]; !known {
				r.claims[e.Position] = e
			} else if r.verdict.count(checkSame, 1); earlier != e {
				r.verdict.breach(checkSame, "position %d was certified as %v and as %v", e.Position, earlier, e)
			}
			for _, tx := range r.byID[e.ID] {
				if !tx.receipted.IsZero() && tx.entry != e {
					r.verdict.breach(checkSaved, "a receipt moved from %v to %v", tx.entry, e)
				} else if receipts && tx.receipted.IsZero() {
					tx.receipted, tx.entry = time.Now(), e
					r.receipted = append(r.receipted, tx)
				}
			}
		}
	})
}

var codeNames = []string{1: "malformed", "unsupported_version", "too_large", "wrong_network", "bad_signature", "expired", "expiry_too_far",
	"busy", "rate_limited", "behind", "not_found", "pruned", "not_held", "limit", "timeout", "internal", "not_enabled",
	"no_pass", "over_pass", "over_issuer"}

func codeName(code byte) string {
	if int(code) < len(codeNames) {
		return codeNames[code]
	}
	return "unknown"
}

func isFinal(code string) bool { return slices.Contains(codeNames[1:6], code) }

func (r *record) refused(at door, id hash, code string) {
	operator := at.operator
	r.with(func() {
		if f := r.barriers[id]; f != nil {
			f.read[operator] = time.Now()
			return
		}
		txs := r.byID[id]
		if calls := r.callsOf[id]; calls != nil {
			txs = calls
		}
		if isFinal(code) {
			r.require(checkRefusals, operator, slices.ContainsFunc(txs, func(tx *sent) bool { return !tx.valid }),
				"the final refusal %s of %v, which is valid", code, id)
			return
		}
		for _, tx := range txs {
			if tx.refusals == nil {
				tx.refusals = map[int]string{}
			}
			if !r.mayAnswerFrame(tx, at, code) {
				tx.lateFrom = append(tx.lateFrom, at)
				tx.late = append(tx.late, fmt.Sprintf("%s from door %v at %v", code, at, r.clock(time.Now())))
			} else if tx.refusals[operator] == "" {
				tx.refusals[operator] = code
			}
		}
	})
}

// mayAnswerFrame reports whether a refusal may be of the frame that first carried tx. Repeats go to the other door.
// A door answers the barrier itself, so its core's refusal can come any time later. But a watch too can end
// with expired or limit, so those count only soon after, or if the door may have passed tx on late or past its expiry.
func (r *record) mayAnswerFrame(tx *sent, at door, code string) bool {
	if tx.frame == nil || tx.frame.door != at.number {
		return tx.frame == nil
	}
	read := tx.frame.read[at.operator]
	return code == "behind" || code == "busy" || read.IsZero() || time.Since(read) < refusalLag ||
		(code == "expired" || code == "not_held") && tx.id.expiry() <= read.UnixMilli() || !r.stallEnd(at, tx.at, read).IsZero()
}

const (
	// refusalLag is how long after a barrier's answer a refusal may still be of its frame.
	refusalLag = 500 * time.Millisecond
	// durableAfter is how long an operator must outlive a frame to answer for it.
	durableAfter = 2 * time.Second
	// staleAfter is how old a receipt must be for an operator that is "in step"
	// to know it. The docs allow such an operator's feed to be 2 s late.
	staleAfter = 3 * time.Second
)

// receivers counts the honest operators that had admitted tx by a moment, and lived on.
func (r *record) receivers(tx *sent, by time.Time) (count int) {
	for operator := range r.g.n {
		if r.received(tx, operator, by) {
			count++
		}
	}
	return count
}

// received is like admitted, but is false if the door stalled while it held the
// frame. Its operator then counts as faulty.
func (r *record) received(tx *sent, operator int, by time.Time) bool {
	return r.admitted(tx, operator, by) && r.stallEnd(door{operator, tx.frame.door}, tx.at, tx.frame.read[operator]).IsZero()
}

// admitted reports whether an honest operator's door had read tx by a moment, did not refuse it, and kept the stream.
func (r *record) admitted(tx *sent, operator int, by time.Time) bool {
	if tx.frame == nil {
		return false
	}
	at, read := door{operator, tx.frame.door}, tx.frame.read[operator]
	passed := read
	if end := r.stallEnd(at, tx.at, read); end.After(read) {
		passed = end
	}
	died := slices.ContainsFunc(r.drops[at], func(t time.Time) bool { return t.After(tx.at) && t.Sub(passed) < durableAfter })
	return r.honest(operator) && !read.IsZero() && !read.After(by) && tx.refusals[operator] == "" && !died
}

func (r *record) heard(operator int, h head, clock time.Time) {
	r.with(func() {
		r.heads[operator] = h
		// A head may have waited in a socket, so its age goes by the clock that it carries.
		if known := r.sizeAt(clock.Add(-staleAfter)); h.ready {
			r.require(checkCurrent, operator, h.size >= known, "it is ready with %d positions, though %d were certified %v before", h.size, known, staleAfter)
		}
	})
}

// countHeads counts the operators that were heard after a moment.
func (r *record) countHeads(since time.Time, ready bool) (count int) {
	r.with(func() {
		for _, h := range r.heads {
			if h.heard.After(since) && (h.ready || !ready) {
				count++
			}
		}
	})
	return count
}
