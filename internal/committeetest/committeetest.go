// Package committeetest plays a quorum that changes its committee, for tests.
package committeetest

import (
	"testing"

	"tidewater/protocol"
)

// Certify has a committee, whose keys are given by seat, sign a commit.
func Certify(committee *protocol.Genesis, keys []*protocol.PrivateKey, commit protocol.Commit) *protocol.Certificate {
	c := &protocol.Certificate{Commit: commit}
	for seat, key := range keys[:committee.Quorum()] {
		c.Votes = append(c.Votes, protocol.Vote{Operator: seat, Signature: committee.Sign(key, protocol.PurposeCommit, c.Message())})
	}
	return c
}

// Rotate has g learn that its latest committee, which has keys, ended with a result and
// gave every seat a new key. It returns those.
func Rotate(t testing.TB, g *protocol.Genesis, keys []*protocol.PrivateKey, end protocol.Result) (fresh []*protocol.PrivateKey) {
	t.Helper()
	next := g.Latest().Successor()
	for seat := range keys {
		fresh = append(fresh, protocol.KeyFromSeed([32]byte{byte(seat), byte(next.Epoch), 'c'}))
		next.Operators[seat].Key = fresh[seat].Public()
	}
	HandOver(t, g, keys, next, end)
	return fresh
}

// HandOver has g learn that its latest committee, which has keys, ended with a result and named the next.
func HandOver(t testing.TB, g *protocol.Genesis, keys []*protocol.PrivateKey, next protocol.Committee, end protocol.Result) {
	t.Helper()
	last, h := g.Latest(), &protocol.Handover{Committee: next}
	h.Certificate = Certify(last, keys, protocol.Commit{View: last.FirstView(), Block: protocol.SeamHash(h.Block, &h.Committee), Result: end})
	if err := g.Learn(h); err != nil {
		t.Fatal(err)
	}
}
