package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Like wire.go, this file is written from docs/wire-format.md.

const (
	bundleFormat      = 2
	bundleHeaderBytes = 88
	maxBundleCalls    = 1024
	maxBundleBytes    = 256 << 10
	formatBit         = 1 << 47
)

// inBundle reports whether an ID is a bundle's, or one of its calls'.
func (h hash) inBundle() bool { return h[0]&0x80 != 0 }

// nameUnder starts with a bundle's expiry and the format bit, and goes on with the hash of a text.
func nameUnder(expiry, text []byte) (h hash) {
	sum := sha256.Sum256(text)
	copy(h[:], expiry[:6])
	copy(h[6:], sum[:])
	h[0] |= 0x80
	return h
}

// callID takes a bundle's ID to that of one of its calls.
func (h hash) callID(i int) hash {
	if i == 0 {
		return h
	}
	return nameUnder(h[:], big.AppendUint16(append(tag("call"), h[:]...), uint16(i)))
}

type header struct {
	id, root, after         hash
	calls, accounts, length int
}

type bundledCall struct {
	account hash
	nonce   uint64
	payload []byte
}

func (c bundledCall) leaf() hash {
	return sha256.Sum256(append(big.AppendUint64(append([]byte{2}, c.account[:]...), c.nonce), c.payload...))
}

type bundle struct {
	header
	body       []byte
	accounts   []hash
	calls      []bundledCall
	signatures []byte
}

func callsRoot(calls []bundledCall) hash {
	var t tree
	for _, c := range calls {
		t.add(c.leaf())
	}
	return t.root()
}

func compareHashes(a, b hash) int { return bytes.Compare(a[:], b[:]) }

func (g *network) bundleText(id hash) []byte { return slices.Concat(tag("tx2"), g.id[:], id[:]) }

// signBundle takes the key of each call's account.
func (g *network) signBundle(calls []bundledCall, keys map[hash]ed25519.PrivateKey, expiry time.Time, after hash) *bundle {
	var accounts []hash
	for _, c := range calls {
		accounts = append(accounts, c.account)
	}
	slices.SortFunc(accounts, compareHashes)
	accounts = slices.Compact(accounts)
	var listed []byte
	for _, c := range calls {
		listed = big.AppendUint64(big.AppendUint16(listed, uint16(slices.Index(accounts, c.account))), c.nonce)
		listed = append(big.AppendUint32(listed, uint32(len(c.payload))), c.payload...)
	}
	root := callsRoot(calls)
	b := slices.Concat([]byte{bundleFormat, 1}, g.id[:8], big.AppendUint64(nil, uint64(expiry.UnixMilli()))[2:])
	b = big.AppendUint32(big.AppendUint16(big.AppendUint16(b, uint16(len(calls))), uint16(len(accounts))), uint32(len(listed)))
	b = slices.Concat(b, root[:], after[:])
	text := g.bundleText(g.header(&cursor{rest: b}).id)
	for _, account := range accounts {
		b = append(b, account[:]...)
	}
	b = append(b, listed...)
	for _, account := range accounts {
		b = append(b, ed25519.Sign(keys[account], text)...)
	}
	return g.bundle(&cursor{rest: b})
}

// header reads one. If that is not valid, the cursor remembers.
func (g *network) header(c *cursor) header {
	b := c.take(bundleHeaderBytes)
	h := header{nameUnder(b[10:], append(tag("id2"), b...)), hash(b[24:]), hash(b[56:]), int(big.Uint16(b[16:])), int(big.Uint16(b[18:])), int(big.Uint32(b[20:]))}
	linked := h.after == hash{} || h.after.inBundle() && h.after.expiry() <= h.id.expiry()
	if b[0] != bundleFormat || b[1] != 1 || !bytes.Equal(b[2:10], g.id[:8]) || b[10]&0x80 != 0 || !linked || h.accounts < 1 || h.accounts > h.calls || h.calls > maxBundleCalls {
		c.short, h.calls, h.accounts = true, 0, 0
	}
	return h
}

// bundle reads one, and checks all but its signatures.
func (g *network) bundle(c *cursor) *bundle {
	start := c.rest
	b := &bundle{header: g.header(c)}
	valid, used := true, map[int]bool{}
	for i := range b.header.accounts {
		b.accounts = append(b.accounts, c.hash())
		valid = valid && (i == 0 || compareHashes(b.accounts[i-1], b.accounts[i]) < 0)
	}
	listed := &cursor{rest: c.take(b.length)}
	for range b.header.calls {
		account, nonce, payload := listed.u16(), listed.u64(), listed.take(listed.count(1))
		if used[account] = true; account < len(b.accounts) && len(payload) <= int(g.Params["max_payload"]) {
			b.calls = append(b.calls, bundledCall{b.accounts[account], nonce, payload})
		}
	}
	b.signatures = c.take(len(b.accounts) * ed25519.SignatureSize)
	b.body = start[:len(start)-len(c.rest)]
	if !valid || listed.finish() != nil || len(b.calls) != b.header.calls || len(used) != len(b.accounts) || callsRoot(b.calls) != b.root || len(b.body) > maxBundleBytes {
		c.short = true
	}
	return b
}

func (g *network) bundleWellSigned(b *bundle) bool {
	for i, account := range b.accounts {
		if !ed25519.Verify(account[:], g.bundleText(b.id), b.signatures[i*ed25519.SignatureSize:][:ed25519.SignatureSize]) {
			return false
		}
	}
	return true
}

// verifyCall checks a call that comes without its bundle.
func (g *network) verifyCall(text []byte, e entry) error {
	c := &cursor{rest: text}
	h, index := g.header(c), c.u16()
	call := bundledCall{c.hash(), c.u64(), c.take(c.count(1))}
	signature := c.take(ed25519.SignatureSize)
	root, reached := climb(call.leaf(), uint64(index), uint64(h.calls), c.hashes())
	if c.finish() != nil || !reached || root != h.root || e.ID != h.id.callID(index) || e.Ref != h.id || !ed25519.Verify(call.account[:], g.bundleText(h.id), signature) {
		return fmt.Errorf("the call given for position %d is not its entry's", e.Position)
	}
	return nil
}

// placedBundle is a bundle of a page, with the position of its first call.
type placedBundle struct {
	Position uint64   `json:"position"`
	Bundle   hexBytes `json:"bundle"`
	parsed   *bundle
}

// bundleAt returns the bundle that a page has at a position, and which of its calls that is.
func (p *proven) bundleAt(position uint64) (*bundle, int) {
	i, exact := slices.BinarySearchFunc(p.Bundles, position, func(b placedBundle, position uint64) int { return int(b.Position - position) })
	if !exact {
		i--
	}
	if i < 0 || position-p.Bundles[i].Position >= uint64(len(p.Bundles[i].parsed.calls)) {
		return nil, 0
	}
	return p.Bundles[i].parsed, int(position - p.Bundles[i].Position)
}

func (p *proven) parseBundles(g *network) error {
	for i, b := range p.Bundles {
		if c := (&cursor{rest: b.Bundle}); b.parsed == nil {
			if p.Bundles[i].parsed = g.bundle(c); c.finish() != nil {
				return errors.New("a page holds a malformed bundle")
			}
		}
	}
	return nil
}

func (c *cursor) bundleReceipts() *proven {
	p := new(proven)
	for range c.count(58) {
		first, batch, stamp, id := c.u64(), c.u64(), c.u64(), c.hash()
		for i := range min(c.u16(), maxBundleCalls) {
			p.Entries = append(p.Entries, entry{first + uint64(i), batch, stamp, id.callID(i), id})
		}
	}
	p.Proof = c.hashes()
	return p
}

func (g *network) bundlePage(c *cursor) *proven {
	p := new(proven)
	first, count := c.u64(), int(big.Uint32(c.take(4)))
	next := first - uint64(c.u16())
	add := func(e entry, tx []byte) {
		if e.Position, next = next, next+1; e.Position >= first && len(p.Entries) < count {
			p.Entries, p.Transactions = append(p.Entries, e), append(p.Transactions, tx)
		}
	}
	for range c.count(16) {
		e, before := entry{Batch: c.u64(), Time: c.u64()}, len(p.Entries)
		if len(c.rest) > 0 && c.rest[0] == bundleFormat {
			b := g.bundle(c)
			p.Bundles = append(p.Bundles, placedBundle{next, b.body, b})
			for i := range b.calls {
				e.ID, e.Ref = b.id.callID(i), b.id
				add(e, nil)
			}
		} else {
			tx := c.transaction()
			e.ID, e.Ref = g.names(tx)
			add(e, tx)
		}
		c.short = c.short || len(p.Entries) == before
	}
	c.short = c.short || len(p.Entries) != count
	p.Proof = c.hashes()
	return p
}
