package flat

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"

	"tidewater/protocol"
)

// These keep strangers from choosing keys that collide.
var (
	seed    = maphash.MakeSeed()
	secrets = [...]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}
)

// Hash returns a key's hash for an Index.
func Hash[K comparable](key *K) uint32 {
	if account, ok := any(key).(*protocol.PublicKey); ok {
		return HashWith(account, 0)
	}
	return uint32(maphash.Comparable(seed, *key))
}

// HashWith returns the hash of an account and a number. A call needs about six, which maphash is too slow for.
func HashWith(account *protocol.PublicKey, number uint64) uint32 {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(account[8*i:]) ^ secrets[i] }
	sum := fold(fold(word(0), word(1))^word(2), fold(word(3), number^secrets[4]))
	return uint32(fold(sum, secrets[5]))
}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// Same is == for accounts, without the call that the compiler makes for 32 bytes.
func Same(a, b *protocol.PublicKey) bool {
	return [16]byte(a[:]) == [16]byte(b[:]) && [16]byte(a[16:]) == [16]byte(b[16:])
}

func equal[K comparable](a, b *K) bool {
	if account, ok := any(a).(*protocol.PublicKey); ok {
		return Same(account, any(b).(*protocol.PublicKey))
	}
	return *a == *b
}
