package traffic

import (
	"sort"
	"sync"
	"time"

	"tidewater/lab/scene"
	"tidewater/protocol"
)

// history keeps a sample of what well-behaved clients made in the last while, for replays.
type history[T any] struct {
	reach time.Duration
	kept  []dated[T]
}

type dated[T any] struct {
	made time.Duration
	item T
}

// A history has at most one transaction, or one bundle, from each step.
const (
	historyStep = 100 * time.Microsecond
	bundleStep  = 2 * time.Millisecond
)

func (h *history[T]) note(made, step time.Duration, item func() T) {
	if h.reach == 0 {
		return
	}
	if len(h.kept) == 0 || made >= h.kept[len(h.kept)-1].made+step {
		h.kept = append(h.kept, dated[T]{made, item()})
	}
	for h.kept[0].made < made-h.reach {
		h.kept = h.kept[1:]
	}
}

// near finds the last item made by a time, or else the oldest.
func (h *history[T]) near(at time.Duration) (item T, found bool) {
	if len(h.kept) == 0 {
		return item, false
	}
	after := sort.Search(len(h.kept), func(i int) bool { return h.kept[i].made > at })
	return h.kept[max(after-1, 0)].item, true
}

// signedBundles are those that this part's Streams have made. No schedule can tell their bytes.
type signedBundles struct {
	mu sync.Mutex
	history[signedBundle]
}

type signedBundle struct {
	bundle   protocol.Bundle
	accounts []scene.Account
}

// NoteBundle tells the plan of a bundle that a Stream made of some transactions. It is safe for concurrent use.
func (p *Plan) NoteBundle(bundle protocol.Bundle, txs []*Tx) {
	if p.signed.reach == 0 || !txs[0].Kind.WellBehaved() {
		return
	}
	p.signed.mu.Lock()
	defer p.signed.mu.Unlock()
	p.signed.note(txs[0].Scheduled, bundleStep, func() signedBundle { return signedBundle{bundle, Accounts(txs)} })
}

// Replay gives a replay the bytes and names of a bundle of its age, and reports whether there is any.
// It is safe for concurrent use.
func (p *Plan) Replay(tx *Tx) bool {
	p.signed.mu.Lock()
	old, found := p.signed.near(tx.content.made)
	p.signed.mu.Unlock()
	if !found {
		return false
	}
	if tx.Body = protocol.Unit(old.bundle); tx.variant.form == resigned {
		tx.Body = p.Resign(tx.Body, old.accounts, tx.variant.salt)
	}
	tx.ID, tx.Ref = tx.Body.Names(p.scene.Genesis.Network())
	return true
}

// Accounts returns the account of each transaction.
func Accounts(txs []*Tx) []scene.Account {
	accounts := make([]scene.Account, len(txs))
	for i, tx := range txs {
		accounts[i] = scene.Account(tx.Account)
	}
	return accounts
}
