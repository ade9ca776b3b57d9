package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

const bundleEdition, marksEdition, oneHorizonEdition = protocol.BaseEdition + 1, protocol.BaseEdition + 2, protocol.BaseEdition + 3

// newBundleScript is for a network that takes bundles from its first block.
func newBundleScript(config Config, seed uint64) *script {
	s := newScript(config, seed)
	s.stubsFrom, s.bundlesFrom, s.allStubs = 1, 1, true
	return s
}

// randomHeader returns a valid header whose calls nobody knows.
func randomHeader(random *rand.Rand, network protocol.Hash, expiry protocol.Stamp, after protocol.ID, calls int) *protocol.BundleHeader {
	root := randomName(random, expiry)
	b := slices.Concat([]byte{protocol.BundleFormat, protocol.SchemeEd25519}, network[:8], root[:6])
	b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(calls)), 1)
	b = binary.BigEndian.AppendUint32(b, uint32(calls*protocol.CallOverhead))
	header := (*protocol.BundleHeader)(slices.Concat(b, root[:], after[:]))
	if err := header.Validate(network); err != nil {
		panic(err)
	}
	return header
}

func (s *script) newItem(item pool.Item) protocol.Ref {
	s.facts[item.Ref] = fact{id: item.ID, verdict: pool.Valid, stub: item, leads: true}
	return item.Ref
}

func (s *script) newBundle(expiry protocol.Stamp, after protocol.ID, calls int) protocol.Ref {
	return s.newItem(pool.HeaderItem(randomHeader(s.random, s.network, expiry, after, calls)))
}

// newChain returns bundles that mostly follow the one before. Others follow an old one, a later call or nothing, or are old.
func (s *script) newChain(now protocol.Stamp) (chain []protocol.Ref) {
	expiry := now + protocol.Stamp(s.random.Int64N(int64(3*second))) - 200*ms
	for range 1 + s.random.IntN(5) {
		var after protocol.ID
		if len(s.bundles) > 0 {
			old := s.bundles[len(s.bundles)-1-s.random.IntN(min(len(s.bundles), 100))]
			switch s.random.IntN(12) {
			case 0:
				chain = append(chain, old)
			case 1, 2, 3:
				after = protocol.ID(old).Call(max(0, s.random.IntN(6)-3))
			case 4, 5, 6:
			default:
				after = protocol.ID(s.bundles[len(s.bundles)-1])
			}
		}
		bundle := s.newBundle(max(expiry, after.UnitExpiry()), after, 1+s.random.IntN(3))
		chain, s.bundles = append(chain, bundle), append(s.bundles, bundle)
	}
	if s.random.IntN(10) == 0 {
		slices.Reverse(chain)
	}
	return chain
}
