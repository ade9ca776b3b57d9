package liar

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/core/pool"
	"tidewater/internal/replica"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const nonceOffset = 42 // in a transaction

// flood fills the lane with transactions that no client sent, all badly signed: forgeries, whose bodies go with the
// segment, and references, whose bodies are never given. forged_bundles and headers are the same of bundles.
// spam is well signed, with fresh keys and the largest payloads, and the allies list the same.
func flood(l *Liar, fault workload.Fault) *lie {
	var template pool.Item
	count := uint64(0)
	junk := func() pool.Item {
		if count++; count%pool.MaxRun == 1 {
			template = l.trade(filler, 1)
		}
		// With another nonce it is a new ID, stays well formed, and costs a whole check to refute.
		tx := slices.Clone(template.Body)
		binary.BigEndian.PutUint64(tx[nonceOffset:], tx.Tx().Nonce()+count)
		id, ref := tx.Names(l.g.Network())
		return pool.Item{Body: tx, ID: id, Ref: ref}
	}
	var inventors []func() []*pool.Run
	each := fault.TxPerS / float64(len(fault.Operators)*max(len(fault.What), 1))
	told := &lie{invent: func() (runs []*pool.Run) {
		for _, invent := range inventors {
			runs = append(runs, invent()...)
		}
		return runs
	}}
	badBundle := func() pool.Item {
		item := l.bundle(filler)
		spoil(item.Body)
		return item
	}
	for _, what := range fault.What {
		next, form := junk, pool.Bodies
		if what == headers || what == forgedBundles {
			next = badBundle
		}
		if what == spam {
			next = spammer(l, fault, each)
		}
		if what == headers || what == references {
			form = pool.Stubs
		}
		inventors = append(inventors, inventor(each, form, next))
	}
	if slices.Contains(fault.What, references) || slices.Contains(fault.What, headers) {
		told.send = func(m message, next func(message)) {
			if !m.is(replica.TagSupply) {
				next(m)
			}
		}
	}
	return told
}

// spammer makes the same bundles at each ally, since their expiries follow from their numbers.
func spammer(l *Liar, fault workload.Fault, perSecond float64) func() pool.Item {
	noise, made := l.Scene.Noise("liars' spam"), 0.0
	return func() pool.Item {
		made++
		expiry := protocol.StampOf(l.Scene.Clock.Wall(fault.Start() + time.Duration(made/perSecond*float64(time.Second)) + lifetime))
		bundle, _ := l.Scene.SpamBundle(1, l.g.Params.MaxPayload, expiry, noise) // it is within every limit
		return pool.VerifiedBundle(bundle)
	}
}

// inventor returns a lie's invent, which lists perSecond of what next makes.
func inventor(perSecond float64, form pool.Form, next func() pool.Item) func() []*pool.Run {
	pace := rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond/10))
	return func() (runs []*pool.Run) {
		var txs []*pool.Tx
		for now := time.Now(); pace.AllowN(now, 1); {
			tx := next().Tx()
			tx.Listed, txs = true, append(txs, tx)
		}
		length := pool.MaxRun
		if len(txs) > 0 && txs[0].IsBundle() {
			length = 1
		}
		for part := range slices.Chunk(txs, length) {
			run := pool.NewRun(part)
			run.Form = form
			run.SetListed(true)
			runs = append(runs, run)
		}
		return runs
	}
}
