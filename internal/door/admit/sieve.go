package admit

import (
	"encoding/binary"
	"iter"
	"slices"

	"tidewater/internal/door/seam"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// Sieve returns what doors should refuse unchecked: the frames that Judge would refuse, whoever signed them.
//
// A node keeps no body of what it catches, and fetching one costs far more than a check. So the mesh follows
// the agreed level even while this node is shut, and narrows a little late, since others hear of a change at other times.
func (c *Controller) Sieve() seam.Sieve {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.level.Rest >= 1 {
		return seam.Sieve{Salt: c.level.Salt, Spared: c.spared}
	}
	return seam.Sieve{Usual: max(float32(c.mesh.usual), seam.LeastMesh), Rest: max(float32(c.mesh.rest), seam.LeastMesh),
		Salt: c.level.Salt, Known: c.known, Spared: c.spared}
}

// fitSieve moves the meshes towards the best chances of an account with a usual rate, and of one
// without. They are never below those. Usual rates stand still in an overload, so one look at them lasts.
func (c *Controller) fitSieve() {
	fit := func(mesh *float64, best float32) {
		follow(mesh, float64(best), Interval)
		*mesh = max(*mesh, float64(best))
	}
	fit(&c.mesh.usual, c.level.chance(0, 1))
	fit(&c.mesh.rest, c.level.chance(0, 0))
	if c.calm() {
		c.known = nil
	} else if c.known == nil && c.level.Rest < 1 {
		c.known = newFilter(c.hasher, c.accounts.known())
	}
}

// Sift returns the lot of a frame of whole transactions, and the lot from which it is not worth checking. A frame that
// is always checked has lot 0. Sift keeps no state, so a forgery changes no other frame's answer.
func Sift(sieve *seam.Sieve, network protocol.Hash, txs []byte) (lot, mesh float32) {
	mesh, spared := meshFor(sieve, func(yield func(protocol.Tx) bool) {
		for tx, rest := protocol.Tx(nil), txs; len(rest) > 0; {
			if tx, rest, _ = protocol.CutTx(rest); !yield(tx) {
				return
			}
		}
	})
	if spared {
		return 0, 1
	}
	first, _, _ := protocol.CutTx(txs)
	id := first.ID(network)
	return draw(sieve.Salt, &id), mesh
}

// meshFor returns the best chance that a frame can have, by the accounts that it names. Like Judge
// it takes the mean, or a flood could have every frame checked by adding one known account to it.
func meshFor(sieve *seam.Sieve, txs iter.Seq[protocol.Tx]) (mesh float32, spared bool) {
	var all, strangers float32
	for tx := range txs {
		if spares(sieve, tx) {
			return 1, true
		}
		weight := advice.Weigh(tx)
		if all += weight; !filter(sieve.Known).has(tx.Account()) {
			strangers += weight
		}
	}
	if sieve.Rest == 0 {
		return 1, false
	}
	return sieve.Rest + (sieve.Usual-sieve.Rest)*(1-strangers/all), false
}

func spares(sieve *seam.Sieve, tx protocol.Tx) bool {
	_, found := slices.BinarySearch(sieve.Spared, prefix(tx.Account()))
	return found
}

func prefix(account protocol.PublicKey) uint32 { return binary.BigEndian.Uint32(account[:]) }

func spare(reserved map[protocol.PublicKey]float32) (prefixes []uint32) {
	for account := range reserved {
		prefixes = append(prefixes, prefix(account))
	}
	slices.Sort(prefixes)
	return prefixes
}
