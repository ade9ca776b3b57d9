package scene

import (
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"tidewater/protocol"
)

// preparedNonce is the part of a signature that does not depend on the key or the message, and is nearly all its cost.
type preparedNonce struct {
	secret scalar.Scalar
	point  curve.CompressedEdwardsY
}

const preparedNonces = 1 << 10

var nonces = sync.OnceValue(func() *[preparedNonces]preparedNonce {
	all := new([preparedNonces]preparedNonce)
	for i := range all {
		reduce(&all[i].secret, binary.BigEndian.AppendUint64([]byte("tidelab nonce"), uint64(i)))
		all[i].point.SetEdwardsPoint(new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &all[i].secret))
	}
	return all
})

func reduce(to *scalar.Scalar, text []byte) {
	sum := sha512.Sum512(text)
	_, _ = to.SetBytesModOrderWide(sum[:]) // it fails only for another length
}

// QuickKey returns a key that signs with prepared nonces, so that a few cores can sign for a whole crowd. The signatures
// are valid, depend only on the key and the message, and cost as much to check as any. Anyone can work the key out from
// one of them, but the lab's keys follow from the workload's seed anyway.
func QuickKey(seed [32]byte) *protocol.PrivateKey {
	key, digest := protocol.KeyFromSeed(seed), sha512.Sum512(seed[:])
	digest[0], digest[31] = digest[0]&248, digest[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(digest[:32]) // likewise
	public, prepared := key.Public(), nonces()
	return key.WithSigner(func(message []byte) (signature protocol.Signature) {
		// A message ends with an ID, and so with a hash.
		nonce := &prepared[(binary.BigEndian.Uint16(message[len(message)-2:])^binary.BigEndian.Uint16(public[:]))%preparedNonces]
		var s scalar.Scalar
		reduce(&s, append(append(append(make([]byte, 0, 160), nonce.point[:]...), public[:]...), message...))
		copy(signature[:], nonce.point[:])
		_ = s.Add(s.Mul(&s, secret), &nonce.secret).ToBytes(signature[32:]) // likewise
		return signature
	})
}
