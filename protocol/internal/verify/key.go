package verify

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Rule is the package's rule, as options for the library's check of one signature.
var Rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true}}

// Key checks one signature at a time under a key that signs often. Its first Verify
// builds tables, of about 100 kB at most. It is safe for concurrent use.
type Key struct {
	encoding [32]byte
	once     sync.Once
	tables   tables // nil if the key can have no valid signature
}

// tables is what an engine keeps to decide the rule for one key.
type tables interface {
	verify(message []byte, sig *[64]byte) bool
}

// NewKey takes any bytes.
func NewKey(encoding [32]byte) *Key { return &Key{encoding: encoding} }

// Verify reports whether sig is valid.
func (k *Key) Verify(message []byte, sig *[64]byte) bool {
	k.once.Do(func() { k.tables = newTables(&k.encoding) })
	return k.tables != nil && k.tables.verify(message, sig)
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
