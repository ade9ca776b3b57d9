package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// settleLimit is how long an operator may take to serve its history once the faults are over.
	settleLimit = 30 * time.Second
	chunk       = 1 << 16
	// Past these budgets the operators share the work, and the verdict says so.
	feedBudget      = 8_000_000
	signatureBudget = 200_000
	lookupBudget    = 2_000
	maxPositions    = 100_000_000
)

// feed is the sequence as the operators serve it afterwards.
type feed struct {
	before  tree
	entries []entry

	mutex   sync.Mutex
	headers map[hash]header
	traded  map[uint64][]uint64 // the positions of the Stream's calls, by nonce
}

func (f *feed) at(position uint64) entry {
	if i := position - f.before.size; i < uint64(len(f.entries)) {
		return f.entries[i]
	}
	return entry{}
}

func (r *record) honestOperators() (honest []int) {
	for operator := range r.g.n {
		if r.honest(operator) {
			honest = append(honest, operator)
		}
	}
	return honest
}

// readFeeds reads positions [from, to) from the honest operators, and compares them.
func (r *record) readFeeds(ctx context.Context, from, to uint64) (*feed, error) {
	if to <= from || to-from > maxPositions {
		return nil, fmt.Errorf("cannot check the positions from %d to %d: there must be 1 to %d", from, to, maxPositions)
	}
	f, honest := &feed{entries: make([]entry, to-from), headers: map[hash]header{}, traded: map[uint64][]uint64{}}, r.honestOperators()
	copies := min(len(honest), max(1, feedBudget/len(f.entries)))
	stride := uint64(len(f.entries)/signatureBudget + 1)
	r.verdict.note("feed: positions %d to %d, each from %d of %d honest operators; 1 signature in %d checked", from, to, copies, len(honest), stride)
	locks := make([]sync.Mutex, len(f.entries)/chunk+1)
	var group sync.WaitGroup
	for shift, operator := range honest {
		group.Go(func() {
			for c := range locks {
				next := from + uint64(c)*chunk
				end := min(to, next+chunk)
				if next >= end || (c+shift)%len(honest) >= copies {
					continue
				}
				var err error
				visit := func(page *proven) bool {
					locks[c].Lock()
					defer locks[c].Unlock()
					if next == from {
						f.before = treeBefore(page)
					}
					count := min(uint64(len(page.Entries)), end-next)
					for i, e := range page.Entries[:count] {
						if kept := &f.entries[e.Position-from]; *kept == (entry{}) {
							if *kept = e; e.Position%stride == 0 && !e.ID.inBundle() {
								r.verdict.require(checkValid, r.g.wellSigned(page.Transactions[i]), "position %d is badly signed", e.Position)
							}
						} else if *kept != e {
							r.verdict.breach(checkSame, "operator %d has %v, and another has %v", operator, e, *kept)
						}
					}
					r.noteBundles(f, page, end, stride)
					r.verdict.count(checkSame, int(count))
					next += count
					return next < end
				}
				served := await(ctx, settleLimit, 200*time.Millisecond, func() bool {
					err = r.follow(ctx, operator, next, visit)
					return next == end
				})
				if !r.require(checkSaved, operator, served, "it does not serve position %d: %v", next, err) {
					return
				}
			}
		})
	}
	group.Wait()
	f.before.size = from
	if gap := slices.Index(f.entries, entry{}); gap >= 0 {
		return nil, fmt.Errorf("no operator served position %d", from+uint64(gap))
	}
	return f, ctx.Err()
}

func (r *record) receiptedSince(count int) (txs []*sent) {
	r.with(func() { txs = slices.Clone(r.receipted[count:]) })
	return txs
}

// lookUpReceipts asks for each receipt again at some honest operator, and for a sample at each.
func (r *record) lookUpReceipts(ctx context.Context, seed uint64, receipted []*sent) {
	honest := r.honestOperators()
	const callers = 4
	var group sync.WaitGroup
	for shift, operator := range honest {
		var failed atomic.Bool
		for caller := range callers {
			d := dice(seed, uint64(1000+operator*callers+caller))
			group.Go(func() {
				for i := caller; i < len(receipted) && !failed.Load(); i += callers {
					if i%len(honest) != shift && d.IntN(len(receipted)) >= lookupBudget {
						continue
					}
					tx, w := receipted[i], way(d.IntN(int(ways)))
					if !tx.valid {
						continue
					}
					var e entry
					var err error
					await(ctx, settleLimit, 200*time.Millisecond, func() bool {
						e, err = r.ask(ctx, operator, w, tx, tx.entry.Position)
						return !slices.Contains([]string{"behind", "not_held", "busy", "limit"}, codeOf(err))
					})
					if !r.require(checkLookups, operator, e == tx.entry, "%v for position %d gave position %d and error %v", w, tx.entry.Position, e.Position, err) {
						failed.Store(true)
					}
				}
			})
		}
	}
	group.Wait()
}
