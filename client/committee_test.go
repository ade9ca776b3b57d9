package client_test

import (
	"testing"

	"tidewater/client"
	"tidewater/internal/committeetest"
	"tidewater/protocol"
)

func TestACacheForgetsWhatARetiredCommitteeSignedPastItsEnd(t *testing.T) {
	f := newFakeNetwork(t, 5)
	cache := client.NewCertificateCache(f.genesis)
	sign := func(height uint64) *protocol.Certificate {
		return committeetest.Certify(f.genesis, f.keys, protocol.Commit{Result: protocol.Result{Height: height, Size: height}})
	}
	within, past := sign(10), sign(11)
	if cache.Verify(within) != nil || cache.Verify(past) != nil {
		t.Fatal("a quorum's certificate is refused")
	}
	committeetest.Rotate(t, f.genesis, f.keys, within.Result)
	if cache.Verify(within) != nil || cache.Verify(past) == nil {
		t.Errorf("after the handover the verdicts are %v and %v", cache.Verify(within), cache.Verify(past))
	}
}
