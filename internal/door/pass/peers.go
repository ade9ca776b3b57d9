package pass

import (
	"encoding/binary"
	"time"

	"tidewater/internal/net/budget"
	"tidewater/protocol"
)

// A pass goes ahead of the first call that needs it on each link. An operator that lacks one all the same asks for it.

// Peers is an operator's way to the others. Its methods must not block, or call the Book.
type Peers interface {
	// Tell sends a peer a pass, ahead of whatever the own lane lists next.
	Tell(peer int, p protocol.Pass)
	// Ask has a peer's Book Answer for some accounts.
	Ask(peer int, accounts []protocol.PublicKey)
}

// maxAsked is the most accounts in one question.
const maxAsked = protocol.MaxBundleCalls

// AppendQuestion appends the accounts of Peers.Ask.
func AppendQuestion(b []byte, accounts []protocol.PublicKey) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(accounts)))
	for _, account := range accounts {
		b = append(b, account[:]...)
	}
	return b
}

// ReadQuestion reads what AppendQuestion appends.
func ReadQuestion(r *protocol.Reader) (accounts []protocol.PublicKey) {
	for range r.Count(len(protocol.PublicKey{}), maxAsked) {
		accounts = append(accounts, protocol.PublicKey(r.Hash()))
	}
	return accounts
}

var (
	// askRate counts the accounts that one peer is asked about for its lane, and askAllRate those that all are for the feed.
	askRate    = budget.Rate{PerSecond: 1000, Burst: maxAsked}
	askAllRate = budget.Rate{PerSecond: 200, Burst: maxAsked}
	// answerRate has room for both, and for a link that delivers in bunches.
	answerRate = budget.Rate{PerSecond: 1500, Burst: 4 * maxAsked}
)

// An honest lane may list so much of its share at once, after a stall.
const laneBurst = lumps

// peer is what a Book keeps of another operator.
type peer struct {
	lane            Source
	forgot          uint32 // the round from which it has what it was told
	asked, answered budget.Meter
	// unpaid is when its share of the free part will have paid for what it lists, and this node declines.
	unpaid time.Duration
}

// Forgot says that a peer may lack the passes that it was told, as when its link has just opened.
func (b *Book) Forgot(peer int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.round++
	b.peers[peer].forgot = b.round
}

// Share sends the passes of a unit's accounts wherever the unit goes from here. One that has expired still earns a class of the free part.
func (b *Book) Share(body protocol.Unit) {
	if b == nil || len(b.Issuers().List) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.share(body)
}

func (b *Book) share(body protocol.Unit) {
	b.findCharges(body, 0)
	for _, c := range b.charges {
		switch h := c.holder; {
		case c.issuer == nil:
		case b.config.Carry != nil:
			b.config.Carry(b.passOf(c.issuer, c.account, h))
		case b.config.Peers != nil && h.told != b.round:
			for to := range b.config.Operators {
				if h.told == 0 || h.told < b.peers[to].forgot {
					b.config.Peers.Tell(to, b.passOf(c.issuer, c.account, h))
				}
			}
			h.told = b.round
		}
	}
}

func (b *Book) passOf(book *issuer, account protocol.PublicKey, h *holder) protocol.Pass {
	return protocol.Pass{Network: [8]byte(b.config.Network[:]), Issuer: book.Key, Account: account, Quota: h.quota, Expiry: h.expiry, Signature: h.signature}
}

// Answer tells a peer the passes that it has for some accounts, unless that peer asks more than an honest one does.
func (b *Book) Answer(peer int, accounts []protocol.PublicKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.peers[peer].answered.Take(answerRate, b.now, len(accounts)) {
		return
	}
	for _, account := range accounts {
		for _, book := range b.books {
			if h := book.holders.get(b.hash(account)); h != nil {
				b.config.Peers.Tell(peer, b.passOf(book, account, h))
			}
		}
	}
}

// askAll asks every peer for the passes of a unit's accounts.
func (b *Book) askAll(body protocol.Unit) {
	if accounts := b.question(&b.askedAll, askAllRate, body); accounts != nil {
		for to := range b.config.Operators {
			b.config.Peers.Ask(to, accounts)
		}
	}
}

// question returns a unit's accounts, or nil if a meter has no room to ask about them.
func (b *Book) question(asked *budget.Meter, rate budget.Rate, body protocol.Unit) []protocol.PublicKey {
	if b.config.Peers == nil || !asked.Left(b.now) {
		return nil
	}
	accounts := accountsOf(body)
	asked.Fine(rate, b.now, len(accounts))
	return accounts
}

// Vouch is Take for a well-signed unit that f or fewer lanes list, on the word of one. It says yes if calls need no passes.
// If no pass pays, it asks that lane's operator for those that it has.
func (b *Book) Vouch(lane int, body protocol.Unit, ref protocol.Ref) bool {
	if !b.Enforced() {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	p := &b.peers[lane]
	p.lane.Address = uint32(lane)
	v := b.take(Offer{Body: body, Ref: ref, From: &p.lane}, true)
	if v.Cost > 0 {
		if accounts := b.question(&p.asked, askRate, body); accounts != nil {
			b.config.Peers.Ask(lane, accounts)
		}
	}
	return v.Code == 0
}

// Excuses takes a unit that Vouch has declined, and reports whether an honest lane could have listed it. Each
// operator has its own share of the free part, and takes a pass's whole quota until the feed shows what the others took.
func (b *Book) Excuses(lane int, body protocol.Unit) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	fits := func(paid *time.Duration, cost time.Duration) bool {
		next := max(*paid, b.now) + cost
		if next > b.now+laneBurst {
			return false
		}
		*paid = next
		return true
	}
	n := time.Duration(b.config.Operators)
	b.findCharges(body, b.now)
	for _, c := range b.charges {
		if fits(&c.holder.declined, costOf(c.holder.quota, body.Calls(), body)/n) {
			return true
		}
	}
	return len(b.books) == 0 || fits(&b.peers[lane].unpaid, n*costOf(b.free.quota, body.Calls(), body))
}
