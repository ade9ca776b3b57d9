package verify

import (
	"sync"
	"sync/atomic"
	"weak"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Rule is the package's rule, as options for the library's check of one signature.
var Rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true}}

// Key checks one signature at a time under a key that signs often. Its first Verify
// builds tables, of about 100 kB at most. It is safe for concurrent use.
type Key struct {
	encoding [32]byte
	held     atomic.Pointer[tables] // they are nil if the key can have no valid signature

	mu      sync.Mutex
	built   weak.Pointer[tables]
	retired bool
}

// tables is what an engine keeps to decide the rule for one key.
type tables interface {
	verify(message []byte, sig *[64]byte) bool
}

// NewKey takes any bytes.
func NewKey(encoding [32]byte) *Key { return &Key{encoding: encoding} }

// Verify reports whether sig is valid.
func (k *Key) Verify(message []byte, sig *[64]byte) bool {
	t := k.held.Load()
	if t == nil {
		t = k.build()
	}
	return *t != nil && (*t).verify(message, sig)
}

func (k *Key) build() *tables {
	k.mu.Lock()
	defer k.mu.Unlock()
	t := k.built.Value()
	if t == nil {
		t = new(newTables(&k.encoding))
		k.built = weak.Make(t)
	}
	if !k.retired {
		k.held.Store(t)
	}
	return t
}

// Retire lets the collector take the tables, now and whenever a later Verify has built them again.
func (k *Key) Retire() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.retired = true
	k.held.Store(nil)
}

type libraryTables struct{ key *ed25519.ExpandedPublicKey }

func newLibraryTables(encoding *[32]byte) tables {
	key, err := ed25519.NewExpandedPublicKey(encoding[:])
	if err != nil {
		return nil
	}
	return libraryTables{key}
}

func (t libraryTables) verify(message []byte, sig *[64]byte) bool {
	return ed25519.VerifyExpandedWithOptions(t.key, message, sig[:], Rule)
}
