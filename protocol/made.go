package protocol

import (
	"bytes"
	"sync"
)

// Remembering returns a copy of g that does not check again a signature that its
// own Sign made. Every verdict stays the same. It never forgets, so it is for
// simulations, where one process plays all the operators.
func (g *Genesis) Remembering() *Genesis {
	remembering := g.Keeping(nil)
	remembering.made = &made{signed: map[Signature]signed{}}
	return remembering
}

// made is the signatures that a Genesis has made. A nil one holds none.
type made struct {
	mutex  sync.Mutex
	signed map[Signature]signed
}

type signed struct {
	key       PublicKey
	statement []byte
}

func (m *made) note(key *PrivateKey, statement []byte, signature Signature) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.signed[signature] = signed{key.Public(), statement}
}

func (m *made) has(key PublicKey, statement []byte, signature Signature) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	known, ok := m.signed[signature]
	return ok && known.key == key && bytes.Equal(known.statement, statement)
}
