package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Like wire.go, the checks here are written from docs/wire-format.md.

const maxStatementIDs = 256

// statement is one operator's word that some IDs will get no position.
type statement struct {
	Epoch     uint64   `json:"epoch"`
	Operator  int      `json:"operator"`
	Signature hexBytes `json:"signature"`
	IDs       []hash   `json:"ids"`
	Index     uint32   `json:"index"`
	Lists     uint32   `json:"lists"`
	Path      []hash   `json:"path"`
}

type neverProof struct {
	ID         hash        `json:"id"`
	Statements []statement `json:"statements"`
}

func (c *cursor) statement() statement {
	return statement{c.u64(), int(c.u8()), c.take(ed25519.SignatureSize), c.hashes(), big.Uint32(c.take(4)), big.Uint32(c.take(4)), c.hashes()}
}

func (g *network) verifyStatement(s statement) error {
	b := big.AppendUint32(tag("never"), uint32(len(s.IDs)))
	for _, id := range s.IDs {
		b = append(b, id[:]...)
	}
	root, reached := climb(sha256.Sum256(b), uint64(s.Index), uint64(s.Lists), s.Path)
	if !reached || len(s.IDs) > maxStatementIDs || s.Epoch < g.Epoch || s.Operator < 0 || s.Operator >= g.n {
		return errors.New("a statement is malformed")
	}
	members, err := g.members(s.Epoch - g.Epoch)
	if err != nil {
		return err
	}
	if text := append(big.AppendUint64(append(append(tag("op"), 8), g.id[:]...), s.Epoch), root[:]...); !ed25519.Verify(members[s.Operator].Key[:], text, s.Signature) {
		return fmt.Errorf("operator %d's statement does not verify", s.Operator)
	}
	return nil
}

// verifyNever leaves out the rule for a retired committee: a proof may have been true when it came.
func (g *network) verifyNever(p neverProof) error {
	signers := map[int]bool{}
	for _, s := range p.Statements {
		if err := g.verifyStatement(s); err != nil {
			return err
		}
		if s.Epoch == p.Statements[0].Epoch && slices.Contains(s.IDs, p.ID) {
			signers[s.Operator] = true
		}
	}
	if len(signers) <= g.f {
		return fmt.Errorf("only %d operators of one epoch deny %v", len(signers), p.ID)
	}
	return nil
}

// denied keeps what an honest operator has signed, to be held against the feed. It reports whether the statement is valid.
func (r *record) denied(operator int, s statement) bool {
	err := r.g.verifyStatement(s)
	if r.require(checkNever, operator, err == nil, "%v", err) && r.honest(s.Operator) {
		r.with(func() {
			for _, id := range s.IDs {
				r.denials[id] = s.Operator
			}
		})
	}
	return err == nil
}

// inquire asks an operator, in whatever state it is, to deny IDs that have expired or are about to. Most have a position.
func (t *traffic) inquire(ctx context.Context, d *rand.Rand) {
	if !t.takesBundles.Load() {
		return
	}
	var ids []hash
	t.with(func() {
		for _, tx := range t.sent[max(0, len(t.sent)-20_000):] {
			if tx.id.expiry() < time.Now().UnixMilli()+200 && (tx.kind != "plain" && tx.kind != "cover" || d.IntN(10) == 0) {
				ids = append(ids, tx.id)
			}
		}
		// An operator with an old or empty disk would be wrong about the earliest.
		ids = ids[max(0, len(ids)-40):]
		for i := 0; i < 10 && len(t.sent) > 0; i++ {
			ids = append(ids, pick(d, t.sent...).id)
		}
	})
	if len(ids) == 0 {
		return
	}
	at := door{d.IntN(t.g.n), d.IntN(doorsEach)}
	ctx, cancel := context.WithTimeout(ctx, 400*time.Millisecond)
	defer cancel()
	s, err := t.dial(ctx, at, neverQuery)
	if err != nil {
		return
	}
	defer s.close()
	err = s.write(ctx, watchFrame(ids))
	t.askNever(ctx, at, pick(d, ids...))
	for err == nil {
		_, err = s.next(ctx)
	}
}

// unordered is an ID with no position, and when the witness got its proof of never or else stopped waiting.
type unordered struct {
	id    hash
	until time.Time
}

// awaitNever asks every door about a unit that is never sent, until f+1 operators have denied it.
func (t *traffic) awaitNever(ctx context.Context, d *rand.Rand) {
	if !t.takesBundles.Load() {
		return
	}
	id := pick(d, t.sign(d, t.keys[0], "unsent", 0, 8, nil), t.bundled(d, "unsent", time.Now(), hash{})[0]).id
	ctx, proved := context.WithCancel(ctx)
	defer proved()
	deniers := map[int]bool{}
	var group sync.WaitGroup
	for i := range t.g.n * doorsEach {
		at := door{i / doorsEach, i % doorsEach}
		group.Go(func() {
			for sleep(ctx, 100*time.Millisecond) {
				if t.askNever(ctx, at, id) {
					t.with(func() {
						if deniers[at.operator] = true; len(deniers) > t.g.f {
							proved()
						}
					})
					return
				}
			}
		})
	}
	group.Wait()
	t.with(func() { t.unordered = append(t.unordered, unordered{id, time.Now()}) })
}

// askNever reports whether a door gives its operator's valid statement on an ID.
func (t *traffic) askNever(ctx context.Context, at door, id hash) bool {
	var proof neverProof
	return call(ctx, fmt.Sprintf("%s/v1/never/%v", t.g.url(at), id), nil, &proof) == nil &&
		t.require(checkNever, at.operator, proof.ID == id && len(proof.Statements) == 1 && slices.Contains(proof.Statements[0].IDs, id), "asked after %v, it gave %v", id, proof) &&
		t.denied(at.operator, proof.Statements[0])
}

func (e *evidence) judgeDenials(v *verdict) {
	for _, u := range e.unordered {
		expiry := time.UnixMilli(u.id.expiry())
		v.require(checkNeverTime, !u.until.After(e.pastOutages(expiry.Add(e.never))), "%v expired at %v, and had no proof until %v", u.id, e.clock(expiry), e.clock(u.until))
	}
	for _, at := range e.feed.entries {
		if operator, denied := e.denials[at.ID]; denied {
			v.breach(checkNever, "operator %d signed that %v gets no position, and it has %d", operator, at.ID, at.Position)
		}
	}
	v.note("IDs that an honest operator denied: %d", len(e.denials))
}
