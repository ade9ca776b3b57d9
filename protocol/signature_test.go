package protocol

import (
	standard "crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func standardAccepts(network Hash, tx Tx) bool {
	id, _ := tx.Names(network)
	message := accountMessage(&tagTx, network, id)
	return standard.Verify(tx.accountBytes(), message[:], tx.signatureBytes())
}

// verdict checks tx alone and in batches of several sizes, and fails if they differ.
func verdict(t *testing.T, network Hash, tx Tx) bool {
	t.Helper()
	id, _ := tx.Names(network)
	alone := tx.Verify(network, id)
	good := must(SignTx(network, KeyFromSeed([32]byte{9}), 0, Second, nil))
	goodID, _ := good.Names(network)
	verifier := NewTxVerifier(network)
	for _, others := range []int{200, 20, 0, 1} {
		verifier.Add(tx, id)
		for range others {
			verifier.Add(good, goodID)
		}
		if got := verifier.Verify(); len(got) != 1+others || got[0] != alone || slices.Contains(got[1:], false) {
			t.Fatalf("alone it is %v, but a batch says %v", alone, got)
		}
	}
	return alone
}

func TestSignaturesAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for round := range 60 {
		var seed, network [32]byte
		payload := make([]byte, round*13) // on both sides of the size that name hashes in one call
		for _, b := range [][]byte{seed[:], network[:], payload} {
			_, _ = random.Read(b)
		}
		key := KeyFromSeed(seed)
		tx := must(SignTx(network, key, random.Uint64(), 1e9*Second, payload))
		id, _ := tx.Names(network)
		message := accountMessage(&tagTx, network, id)
		if !slices.Equal(tx.signatureBytes(), standard.Sign(standard.NewKeyFromSeed(seed[:]), message[:])) || !verdict(t, network, tx) {
			t.Fatalf("round %d: the signature is not the standard one", round)
		}
		tx[random.Uint64()%uint64(len(tx))] ^= 1 << (round % 8)
		if verdict(t, network, tx) || standardAccepts(network, tx) {
			t.Fatalf("round %d: a changed transaction passed", round)
		}
	}
}

// signatureCase is a transaction on which Ed25519 libraries may differ.
type signatureCase struct {
	Name        string `json:"name"`
	Transaction Tx     `json:"transaction"`
	Valid       bool   `json:"valid"`
	standard    bool   // the verdict of crypto/ed25519
}

func signatureCases(network Hash) []signatureCase {
	seed := [32]byte{7}
	honest := must(SignTx(network, KeyFromSeed(seed), 1, 1_800_000_000*Second, []byte("edge")))
	identity := [32]byte{1}
	orderTwo := [32]byte(must(hex.DecodeString("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")))
	identityPlusP := orderTwo
	identityPlusP[0] = 0xee

	anyMessage := slices.Clone(honest)
	copy(anyMessage.accountBytes(), identity[:])
	copy(anyMessage.signatureBytes(), append(identity[:], make([]byte, 32)...))

	largeS := slices.Clone(honest)
	s := largeS.signatureBytes()[32:]
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	slices.Reverse(s)
	order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s)
	slices.Reverse(s)

	// withR signs with the nonce zero, under an R of small order.
	withR := func(r [32]byte) Tx {
		tx := slices.Clone(honest)
		id, _ := tx.Names(network)
		message, secret := accountMessage(&tagTx, network, id), sha512.Sum512(seed[:])
		secret[0], secret[31] = secret[0]&248, secret[31]&127|64
		challenge := sha512.Sum512(slices.Concat(r[:], tx.accountBytes(), message[:]))
		s := scalar.New().Mul(must(scalar.NewFromBytesModOrderWide(challenge[:])), must(scalar.NewFromBytesModOrder(secret[:32])))
		copy(tx.signatureBytes(), append(r[:], must(s.MarshalBinary())...))
		return tx
	}
	noPoint := slices.Clone(honest)
	copy(noPoint.accountBytes(), append([]byte{2}, make([]byte, curve.CompressedPointSize-1)...))

	return []signatureCase{
		{"honest", honest, true, true},
		{"key of small order", anyMessage, false, true},
		{"key not on the curve", noPoint, false, false},
		{"S not reduced", largeS, false, false},
		{"R is the identity", withR(identity), true, true},
		{"R passes only with the cofactor", withR(orderTwo), true, false},
		{"R not canonical", withR(identityPlusP), false, false},
	}
}

func TestTheSignatureRuleIsTheSameAloneAndInBatches(t *testing.T) {
	for _, c := range signatureCases(Hash{1}) {
		if got, std := verdict(t, Hash{1}, c.Transaction), standardAccepts(Hash{1}, c.Transaction); got != c.Valid || std != c.standard {
			t.Errorf("%s: ours says %v and the standard library's %v", c.Name, got, std)
		}
	}
}

// Libraries disagree most on points with a small-order part. A batch multiplies
// them by random numbers, so each case is tried many times.
func TestTheSignatureRuleHoldsForPointsOfMixedOrder(t *testing.T) {
	network := Hash{1}
	secret, nonce := scalar.NewFromUint64(7), scalar.NewFromUint64(11)
	encode := func(multiple *scalar.Scalar, torsion int) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiple)
		return must(point.Add(point, curve.EIGHT_TORSION[torsion]).MarshalBinary())
	}
	sign := func(key, r []byte, nonce *scalar.Scalar) Tx {
		tx := must(SignTx(network, KeyFromSeed([32]byte{}), 0, Second, nil))
		copy(tx.accountBytes(), key)
		id, _ := tx.Names(network)
		message := accountMessage(&tagTx, network, id)
		challenge := sha512.Sum512(slices.Concat(r, key, message[:]))
		s := scalar.New().Mul(must(scalar.NewFromBytesModOrderWide(challenge[:])), secret)
		copy(tx.signatureBytes(), slices.Concat(r, must(s.Add(s, nonce).MarshalBinary())))
		return tx
	}
	for i := range 64 {
		if !verdict(t, network, sign(encode(secret, i/8), encode(nonce, i%8), nonce)) {
			t.Errorf("refused with torsion point %d in the key and %d in R", i/8, i%8)
		}
	}
	for _, torsion := range []int{0, 4} { // the points whose x is zero
		r := encode(scalar.New(), torsion)
		r[31] |= 0x80
		if verdict(t, network, sign(encode(secret, 0), r, scalar.New())) {
			t.Errorf("accepted R = %x, whose x is minus zero", r)
		}
	}
}

func TestASecondSignatureChangesOnlyTheRef(t *testing.T) {
	cases := signatureCases(Hash{1})
	id, ref := cases[0].Transaction.Names(Hash{1})
	otherID, otherRef := cases[4].Transaction.Names(Hash{1})
	if id != otherID || ref == otherRef || id.Expiry() != 1_800_000_000*Second || ref.Expiry() != id.Expiry() {
		t.Fatalf("IDs %v and %v, refs %v and %v", id, otherID, ref, otherRef)
	}
}

func TestASignatureHoldsOnOneNetworkOnly(t *testing.T) {
	tx := must(SignTx(Hash{1}, GenerateKey(), 0, Second, nil))
	if samePrefix := (Hash{0: 1, 31: 1}); tx.Validate(samePrefix) != nil || verdict(t, samePrefix, tx) {
		t.Fatal("the signature covers only the start of the network ID")
	}
}

func TestNamesDoesNotAllocate(t *testing.T) {
	for _, size := range []int{0, 4096} {
		tx := must(SignTx(Hash{}, GenerateKey(), 0, Second, make([]byte, size)))
		if got := testing.AllocsPerRun(10, func() { tx.Names(Hash{}) }); got > 0 {
			t.Errorf("%v allocations for a payload of %d", got, size)
		}
	}
}

func TestAnOperatorsSignatureIsGoodOnlyForWhatItSigned(t *testing.T) {
	g, keys := committee(21)
	for i := range 120 {
		operator, purpose, message := i%21, Purpose(1+i%5), make([]byte, 3*i)
		signature := g.Sign(keys[operator], purpose, message)
		switch i % 16 {
		case 1:
			operator = []int{-1, 21, (operator + 1) % 21}[i%3]
		case 2:
			purpose++
		case 3:
			message[0]++
		}
		if want := i%16 == 0 || i%16 > 3; g.Verify(operator, purpose, message, signature) != want {
			t.Fatalf("signature %d is not %v", i, want)
		}
	}
}

func committee(n int) (*Genesis, []*PrivateKey) {
	var draft Genesis
	var keys []*PrivateKey
	for i := range n {
		keys = append(keys, KeyFromSeed([32]byte{byte(i)}))
		draft.Operators = append(draft.Operators, Operator{Key: keys[i].Public()})
	}
	return must(NewGenesis(draft)), keys
}

func BenchmarkOperatorsSignatures(b *testing.B) {
	g, keys := committee(21)
	var c Certificate
	for i, key := range keys {
		c.Votes = append(c.Votes, Vote{i, g.Sign(key, PurposeCommit, c.Message())})
	}
	votes, message := c.Votes, c.Message()
	c.Votes = votes[:g.Quorum()]
	run := func(name string, valid func() bool) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !valid() {
					b.Fatal("refused")
				}
			}
		})
	}
	next := 0
	run("alone", func() bool {
		next = (next + 1) % len(votes)
		return g.Verify(next, PurposeCommit, message, votes[next].Signature)
	})
	run("certificate", func() bool { return c.Verify(g) == nil })
}
