package liar

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/protocol"
)

const (
	// lifetime is when a liar's own transactions expire. References start with the expiry, so a short one wins ties.
	lifetime = 4 * time.Second
	// leadIn is how long before a lie its client connects.
	leadIn = 2 * time.Second
	// reputation is how many transactions a client sends first, for operators to take it as an established one.
	reputation = 128
)

// The accounts of all liars.
var (
	thief   = scene.ThiefAccount(0) // takes ahead of victims
	planter = scene.ThiefAccount(1) // makes cycles
	filler  = scene.ThiefAccount(2) // makes work
	chainer = scene.ThiefAccount(3) // makes the searched chains
	chooser = scene.ThiefAccount(4) // makes twins
)

// ThiefKey returns the key of the account that lie_frontrun favours.
func ThiefKey(s *scene.Scene) *protocol.PrivateKey { return s.Key(thief) }

// trade signs tries versions of a liar's transaction, and returns the one with
// the lowest reference. It always uses format 1, whose references sort below
// every bundle's.
func (l *Liar) trade(account scene.Account, tries int) (best pool.Item) {
	expiry := protocol.StampOf(time.Now().Add(lifetime))
	for range max(tries, 1) {
		if tx := l.take(account, l.nonce.Add(1), expiry, byte(l.Self)); best.Body == nil || bytes.Compare(tx.Ref[:], best.Ref[:]) < 0 {
			best = tx
		}
	}
	return best
}

// take signs one whose payload ends with a note.
func (l *Liar) take(account scene.Account, nonce uint64, expiry protocol.Stamp, note ...byte) pool.Item {
	// The key is good and the payload short, so this cannot fail.
	tx, _ := protocol.SignTx(l.g.Network(), l.Scene.Key(account), nonce, expiry, append([]byte{byte(scene.Take)}, note...))
	id, ref := tx.Names(l.g.Network())
	return pool.Item{Body: protocol.Unit(tx), ID: id, Ref: ref}
}

// bundle signs a bundle of one call.
func (l *Liar) bundle(account scene.Account) pool.Item {
	call := protocol.UnsignedCall{Key: l.Scene.Key(account), Nonce: l.nonce.Add(1), Payload: []byte{byte(scene.Take), byte(l.Self)}}
	// Nor can this fail.
	bundle, _ := protocol.SignBundle(l.g.Network(), protocol.StampOf(time.Now().Add(lifetime)), protocol.ID{}, []protocol.UnsignedCall{call})
	return pool.VerifiedBundle(bundle)
}

// fillers signs transactions that are only there to be counted.
func (l *Liar) fillers(count int) (batch client.Batch) {
	for range count {
		batch.Txs = append(batch.Txs, l.trade(filler, 1).Body.Tx())
	}
	return batch
}

// connect opens a client at the liar's site shortly before a time. It returns nil if ctx ends first.
func (l *Liar) connect(ctx context.Context, before time.Duration) (*client.Client, error) {
	if !l.Scene.Clock.SleepUntil(ctx, before-leadIn) {
		return nil, nil
	}
	c, err := client.New(client.Config{Genesis: l.g, Unordered: true, TLS: scene.ClientTLS(l.w), Dial: func(ctx context.Context, operator int, _ string) (net.Conn, error) {
		conn, err := l.Network.Dial(ctx, l.w.SiteOf(l.Self), operator)
		if err != nil {
			return nil, err
		}
		return conn, nil
	}})
	if err != nil {
		return nil, err
	}
	if l.Scene.Clock.SleepUntil(ctx, before-leadIn/4) {
		err = c.Send(l.fillers(reputation))
	}
	return c, err
}

// nearest returns the one of the operators that hears first from a site.
func (l *Liar) nearest(site int, operators []int) int {
	all := l.w.Nearest(site)
	return all[slices.IndexFunc(all, func(operator int) bool { return slices.Contains(operators, operator) })]
}
