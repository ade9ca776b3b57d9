package protocol

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

var (
	sampleIssuer = KeyFromSeed(Hash{0xe1})
	sampleFree   = Quota{2000, 1_024_000}
)

func samplePass(network Hash) Pass {
	return SignPass(network, sampleIssuer, KeyFromSeed(Hash{0xa0}).Public(), Quota{100, 51_200}, 1_800_000_000*Second)
}

type invalidPass struct {
	Pass string `json:"pass"`
	Code Code   `json:"code"`
}

// TestPassesMatchTheVectors uses the genesis of vectors.json.
func TestPassesMatchTheVectors(t *testing.T) {
	network := sampleGenesis(5).Network()
	pass := samplePass(network)
	changed := func(change func(*Pass)) string {
		other := pass
		change(&other)
		return other.String()
	}
	invalid := []invalidPass{
		{pass.String()[2:], CodeMalformed}, {pass.String() + "00", CodeMalformed}, {"02" + pass.String()[2:], CodeMalformed},
		{samplePass(Hash{1}).String(), CodeWrongNetwork},
		{changed(func(p *Pass) { p.Quota.Calls++ }), CodeBadSignature}, {changed(func(p *Pass) { p.Account[0]++ }), CodeBadSignature},
		{changed(func(p *Pass) { p.Expiry++ }), CodeBadSignature},
	}
	for _, v := range invalid {
		parsed, err := ParsePass(v.Pass)
		if err == nil {
			err = parsed.Verify(network)
		}
		if CodeOf(err) != v.Code {
			t.Errorf("%s gives %v, not %v", v.Pass, err, v.Code)
		}
	}
	if parsed, err := ParsePass(byteOrderMark + pass.String() + "\r\n"); err != nil || parsed != pass || parsed.Verify(network) != nil {
		t.Errorf("a good pass is read as %v: %v", parsed, err)
	}
	issuers := &Issuers{sampleFree, []Issuer{{pass.Issuer, Quota{400_000, 204_800_000}, "https://venue.example/passes"}}}
	matchFile(t, "testdata/passes.json", map[string]any{"pass": pass.String(), "invalid": invalid, "frames": frameVectors(&ShowPass{pass}, issuers, new(Issuers))})
}

func FuzzPassFrames(f *testing.F) {
	f.Add((&ShowPass{samplePass(Hash{})}).AppendFrame(nil))
	f.Add((&Issuers{sampleFree, []Issuer{{PublicKey{1}, Quota{1, 1}, "u"}, {PublicKey{2}, Quota{1, 1}, ""}}}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, read := range []func([]byte) (Frame, error){DecodeClientFrame, new(StreamDecoder).Decode} {
			if frame, err := read(data); err == nil && (data[0] == byte(KindShowPass) || data[0] == byte(KindIssuers)) && !bytes.Equal(frame.AppendFrame(nil), data) {
				t.Fatalf("%x is written back as %x", data, frame.AppendFrame(nil))
			}
		}
	})
}

func randomIssuers(random *rand.Rand) *Issuers {
	list := new(Issuers)
	for _, key := range random.Perm(2 * MaxIssuers)[:random.IntN(MaxIssuers+1)] {
		list.Free = Quota{LeastFree.Calls + random.Uint32N(1e9), LeastFree.Bytes + random.Uint32N(1e9)}
		list.List = append(list.List, Issuer{PublicKey{byte(key)}, Quota{1 + random.Uint32N(1e9), 1 + random.Uint32N(1e9)}, fmt.Sprint(random.IntN(2))})
	}
	list.Sort()
	return list
}

func TestLiarsChangeNothingOfTheIssuersThatTheRestName(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		f, honest := 1+random.IntN(5), randomIssuers(random)
		lists := slices.Repeat([]*Issuers{honest}, 2*f+1)
		for range 2 * f { // as many again have yet to edit their files
			lists = append(lists, randomIssuers(random))
		}
		if agreed := MedianIssuers(lists); !agreed.Equal(honest) {
			t.Fatalf("%d of %d name %v, and %v is in force", 2*f+1, len(lists), honest, agreed)
		}
		if agreed := MedianIssuers(lists[2*f:]); agreed.Validate() != nil {
			t.Fatalf("lists that differ give %v: %v", agreed, agreed.Validate())
		}
	}
}

func TestABatchJudgesPassesAsEachDoesAlone(t *testing.T) {
	network, random := Hash{7}, rand.New(rand.NewPCG(3, 4))
	verifier := NewTxVerifier(network)
	var want []bool
	for i := range 200 {
		p := SignPass(network, sampleIssuer, PublicKey{byte(i)}, sampleFree, Second)
		if spoilt := []*byte{&p.Network[0], &p.Issuer[1], &p.Account[2], &p.Signature[3], &p.Signature[40]}; random.IntN(8) == 0 {
			*spoilt[random.IntN(len(spoilt))]++
		}
		verifier.AddPass(&p)
		want = append(want, p.Verify(network) == nil)
	}
	if got := verifier.Verify(); !slices.Equal(got, want) || !slices.Contains(want, false) {
		t.Errorf("together they give %v, and alone %v", got, want)
	}
}

func BenchmarkPass(b *testing.B) {
	var passes []Pass
	for i := range 64 {
		passes = append(passes, SignPass(Hash{}, sampleIssuer, PublicKey{byte(i)}, sampleFree, Second))
	}
	b.Run("alone", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_ = passes[i%len(passes)].Verify(Hash{})
		}
	})
	for _, size := range []int{4, len(passes)} {
		b.Run(fmt.Sprint("among ", size), func(b *testing.B) {
			verifier := NewTxVerifier(Hash{})
			for i := 1; b.Loop(); i++ {
				if verifier.AddPass(&passes[i%len(passes)]); i%size == 0 {
					verifier.Verify()
				}
			}
		})
	}
}
