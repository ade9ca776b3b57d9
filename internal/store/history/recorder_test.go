package history

import (
	"bytes"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/internal/core/pool/pooltest"
	"tidewater/protocol"
)

func TestAScanRebuildsABundleWhoseBodyCameAfterItsStub(t *testing.T) {
	s := newStory(t)
	bundle := pooltest.Bundle(t, s.g, protocol.Second, protocol.ID{}, 1, 9)
	s.Segment(s.seal([]pool.Item{pool.HeaderItem(bundle.Header())}), true)
	s.sync()
	if read := s.scan(0)[0]; read.Calls != 9 || read.Entries[0].Run.Whole() {
		t.Fatalf("the segment has %d calls", read.Calls)
	}
	s.Bodies([]*pool.Tx{s.items(1)[0].Tx(), s.pool.Adopt(pool.Draft(pool.VerifiedBundle(bundle))).Txs[0], s.items(1)[0].Tx()})
	s.sync()
	tx, stored := s.scan(0)[0].Entries[0].Run.Txs[0], make([]byte, len(bundle))
	s.must(s.log.ReadAt(stored, tx.Loc))
	if !bytes.Equal(tx.Body, bundle) || !bytes.Equal(stored, bundle) || tx.Check.Verdict() != pool.Valid {
		t.Error("the body is not where the recorder said, or has lost its verdict")
	}
}

// The archive keeps a checksum of the body with its place. With the place of another copy, every operator loses the position.
func TestAScanKeepsABundlesBodyWithItsPlaceWhenTwoCopiesDifferInSignature(t *testing.T) {
	s := newStory(t)
	bundle := pooltest.Bundle(t, s.g, protocol.Second, protocol.ID{}, 1, 9)
	s.Segment(s.seal([]pool.Item{pool.VerifiedBundle(bundle)}), true)
	other := bytes.Clone(bundle)
	other[len(other)-1] ^= 1 // a scan checks no signature
	s.Bodies([]*pool.Tx{pool.VerifiedBundle(other).Tx()})
	s.sync()
	tx, stored := s.scan(0)[0].Entries[0].Run.Txs[0], make([]byte, len(bundle))
	s.must(s.log.ReadAt(stored, tx.Loc))
	if !bytes.Equal(tx.Body, stored) {
		t.Error("the body is one copy, and its place that of the other")
	}
}
