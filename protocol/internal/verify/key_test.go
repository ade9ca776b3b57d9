package verify

import (
	"math/rand/v2"
	"sync"
	"testing"
)

func expectAlone(t *testing.T, key *Key, c signed) {
	portable := newLibraryTables(&c.key)
	if key.Verify(c.message, &c.sig) != c.valid || (portable != nil && portable.verify(c.message, &c.sig)) != c.valid {
		t.Errorf("not %v: key %x, signature %x, message %x", c.valid, c.key, c.sig, c.message)
	}
}

func TestAKeysTablesGiveTheLibrarysVerdictsOnCraftedSignatures(t *testing.T) {
	for _, c := range crafted(t) {
		expectAlone(t, NewKey(c.key), c)
	}
}

// So many signatures read every row of the tables that a scalar can reach.
func TestAKeyIsSharedBetweenGoroutines(t *testing.T) {
	secret := randomScalar(rand.New(rand.NewPCG(11, 12)))
	encoding := encode(mixed(secret, 3))
	key := NewKey(encoding)
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 13))
			for i := range 200 {
				nonce := randomScalar(random)
				c := craft(encoding, encode(mixed(nonce, i%8)), secret, nonce, randomBytes(random, 3*i))
				expectAlone(t, key, c)
				c.sig[random.IntN(64)] ^= 1 << random.IntN(8)
				expectAlone(t, key, c.judged())
			}
		})
	}
	group.Wait()
}

func BenchmarkFirstUseOfAKey(b *testing.B) {
	c := crowd(1)[0]
	for b.Loop() {
		if !NewKey(c.key).Verify(c.message, &c.sig) {
			b.Fatal("refused")
		}
	}
}
