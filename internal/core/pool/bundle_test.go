package pool

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/core/pool/pooltest"
	"tidewater/protocol"
)

func bundleGenesis(tb testing.TB) *protocol.Genesis {
	var draft protocol.Genesis
	for i, name := range []string{"a", "b", "c", "d", "e"} {
		draft.Operators = append(draft.Operators, protocol.Operator{Name: name, Key: protocol.KeyFromSeed([32]byte{byte(i)}).Public()})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		tb.Fatal(err)
	}
	return g
}

func readBack(g *protocol.Genesis, mention []byte) (*Run, error) {
	in := protocol.NewReader(mention)
	draft := ReadMention(in, g).Draft
	if draft != nil && NewChecker(g, 0).TakeBundles(New(), slices.Values([]*Run{draft})) {
		return draft, protocol.CodeBadSignature.Err()
	}
	return draft, in.Finish()
}

func TestABundlesStubAndBodyTellTheSame(t *testing.T) {
	g := bundleGenesis(t)
	first := pooltest.Bundle(t, g, protocol.Second, protocol.ID{}, 1, 1).Header().ID()
	run := Draft(VerifiedBundle(pooltest.Bundle(t, g, protocol.Second, first, 2, 300)))
	for _, form := range []Form{Stubs, Bodies} {
		mention := run.Append(nil, form)
		got, err := readBack(g, mention)
		if err != nil || got.Name() != run.Name() || len(mention) != run.MentionBytes(form) || got.Whole() != (form == Bodies) {
			t.Fatalf("form %d is read as another run: %v", form, err)
		}
		for _, tx := range []*Tx{got.Txs[0], got.Txs[0].Stub().Tx()} {
			if after, _ := tx.After(); after != first || tx.Calls() != 300 || got.Calls() != 300 || tx.Expiry() != protocol.Second {
				t.Errorf("form %d has %d calls after %v, expiring at %d", form, tx.Calls(), after, tx.Expiry())
			}
		}
	}
}

func TestTrapABadSignatureIsNotRememberedAgainstABundle(t *testing.T) {
	g, p := bundleGenesis(t), New()
	bundle := pooltest.Bundle(t, g, protocol.Second, protocol.ID{}, 1, 2)
	tx, mention := p.Adopt(Draft(HeaderItem(bundle.Header()))).Txs[0], Draft(VerifiedBundle(bundle)).Append(nil, Bodies)
	forged := slices.Clone(mention)
	forged[len(forged)-40] ^= 1
	if draft, err := readBack(g, forged); p.Adopt(draft).Whole() || protocol.CodeOf(err) != protocol.CodeBadSignature {
		t.Fatalf("the forgery gave %v", err)
	}
	draft, err := readBack(g, mention)
	if err != nil || tx.Check.Verdict() != Unknown {
		t.Fatalf("the stub has verdict %d, and the true copy gave %v", tx.Check.Verdict(), err)
	}
	p.Adopt(draft)
	if !bytes.Equal(tx.Body, bundle) || tx.Check.Verdict() != Valid {
		t.Errorf("the bundle has verdict %d", tx.Check.Verdict())
	}
}

func FuzzReadBundleMention(f *testing.F) {
	g := bundleGenesis(f)
	run := Draft(VerifiedBundle(pooltest.Bundle(f, g, protocol.Second, protocol.ID{}, 1, 3)))
	f.Add(run.Append(nil, Stubs))
	f.Add(run.Append(nil, Bodies))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := readBack(g, data)
		if err != nil || got == nil || !got.IsBundle() {
			return
		}
		again, err := readBack(g, got.Append(nil, Stubs))
		if err != nil || again.Name() != got.Name() || got.Calls() < 1 || got.Calls() > protocol.MaxBundleCalls {
			t.Errorf("a bundle of %d calls has a stub that gives %v", got.Calls(), err)
		}
	})
}

func TestAPoolsLoadWeighsBundlesByTheirBytes(t *testing.T) {
	g, p := bundleGenesis(t), New()
	early, late := pooltest.Bundle(t, g, protocol.Second, protocol.ID{}, 1, 1000), pooltest.Bundle(t, g, protocol.Second, protocol.ID{}, 2, 500)
	run := p.Adopt(Draft(VerifiedBundle(early)))
	p.Adopt(Draft(HeaderItem(late.Header())))
	for range 2 {
		p.Adopt(Draft(VerifiedBundle(late)))
	}
	if want := 2 + (len(early)+len(late))/unitBytes; p.Load() != want {
		t.Errorf("the load is %d, want %d", p.Load(), want)
	}
	p.Tick(2 * linger)
	if p.Hold(run); p.Load() != 1+len(early)/unitBytes {
		t.Errorf("with one held again, the load is %d", p.Load())
	}
	if p.Release(run); p.Load() != 0 {
		t.Errorf("an empty pool's load is %d", p.Load())
	}
}

// BenchmarkTakeBundles is a link that reads 256 bundles of two accounts.
func BenchmarkTakeBundles(b *testing.B) {
	const count = 256
	g, known := bundleGenesis(b), New()
	var supply []byte
	for nonce := range uint64(count) {
		supply = known.Adopt(Draft(VerifiedBundle(pooltest.Bundle(b, g, protocol.Second, protocol.ID{}, nonce, 2)))).Append(supply, Bodies)
	}
	run := func(name string, p *Pool, batch int) {
		b.Run(name, func(b *testing.B) {
			checker := NewChecker(g, 0)
			for b.Loop() {
				var drafts []*Run
				for in := protocol.NewReader(supply); in.Len() > 0; {
					drafts = append(drafts, ReadMention(in, g).Draft)
				}
				for part := range slices.Chunk(drafts, batch) {
					if checker.TakeBundles(p, slices.Values(part)) {
						b.Fatal("a forgery")
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/bundle")
		})
	}
	run("alone", New(), 1)
	run("together", New(), count)
	run("known", known, count)
}
