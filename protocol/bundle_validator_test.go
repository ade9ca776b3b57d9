package protocol

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBundlesGetTheSameVerdictsTogetherAsAlone(t *testing.T) {
	g, random := sampleGenesis(5), rand.New(rand.NewPCG(3, 4))
	var good []Bundle
	for _, count := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 31, 100, 513, 1024} {
		good = append(good, sampleBundle(g, count, min(count, 3), 0, 14, 15, 718, 719, 1, 2, random.IntN(100)))
	}
	var v BundleValidator
	wrongRoots := 0
	for range 200 {
		bundles := make([]Bundle, random.IntN(20))
		for i := range bundles {
			b := slices.Clone(good[random.IntN(len(good))])
			switch random.IntN(4) {
			case 0:
				b[random.IntN(len(b))] ^= 1 << random.IntN(8)
			case 1:
				b = b[:random.IntN(len(b))]
			}
			bundles[i] = b
		}
		got := v.Validate(g, bundles)
		for i, b := range bundles {
			want := g.ValidateBundle(b)
			if (got[i] == nil) != (want == nil) || want != nil && got[i].Error() != want.Error() {
				t.Fatalf("bundle %d of %d gets %v, and alone %v", i, len(bundles), got[i], want)
			}
			if errors.Is(want, errBundleRoot) {
				wrongRoots++
			}
		}
	}
	if wrongRoots == 0 {
		t.Error("no bundle had a wrong root")
	}
}

func TestAFingerprintBindsEverySignatureWhateverItsBatch(t *testing.T) {
	good := sampleBundle(sampleGenesis(5), 20, 20, 1)
	bundles := []Bundle{good}
	for account := range 20 {
		forged := slices.Clone(good)
		forged[len(forged)-1-account*len(Signature{})] ^= 1
		bundles = append(bundles, forged)
	}
	ids := slices.Repeat([]ID{good.Header().ID()}, len(bundles))
	prints := AppendFingerprints(nil, bundles, ids)
	for i, together := range prints {
		if alone := AppendFingerprints(nil, bundles[i:i+1], ids)[0]; alone != together || slices.Index(prints, together) != i {
			t.Errorf("copy %d has the fingerprint %s, and %s alone", i, together, alone)
		}
	}
	if AppendFingerprints(nil, bundles[:1], []ID{{}})[0] == prints[0] {
		t.Error("it does not bind the ID")
	}
}

func TestAnAccountWithNoCallIsFoundInEveryPlace(t *testing.T) {
	const accounts = 130
	g := sampleGenesis(5)
	good := sampleBundle(g, accounts, accounts, 0)
	if err := good.checkLayout(MaxPayload); err != nil {
		t.Fatal(err)
	}
	for call := range accounts {
		b := slices.Clone(good)
		packed := b.packedCalls()
		copy(packed[call*CallOverhead:][:2], packed[(call+64)%accounts*CallOverhead:])
		if err := b.checkLayout(MaxPayload); !errors.Is(err, errBundleAccounts) {
			t.Fatalf("call %d has another's account, and gets %v", call, err)
		}
	}
}

func TestBundlesGetTheSameIDsTogetherAsAlone(t *testing.T) {
	g := sampleGenesis(5)
	var bundles []Bundle
	want := []ID{{1}}
	for count := range 40 {
		if got := AppendBundleIDs(want[:1:1], bundles); !slices.Equal(got, want) {
			t.Fatalf("%d bundles have the IDs %v", count, got)
		}
		b := sampleBundle(g, count+1, 1, count)
		bundles, want = append(bundles, b), append(want, b.Header().ID())
	}
}
