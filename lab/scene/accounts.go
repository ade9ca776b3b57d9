package scene

import (
	"encoding/binary"
	"sync/atomic"

	"tidewater/lab/workload"
	"tidewater/protocol"
)

// Account is the lab's number for an account: a family in the high bits and an index within it.
// The workload's ordinary accounts are family 0, indexed by rank.
type Account uint64

const (
	indexBits = 40

	makerFamily      = 1
	thiefFamily      = 2
	firstFaultFamily = 3
)

// MakerAccount is one of a maker's accounts.
func (s *Scene) MakerAccount(maker, index int) Account {
	return Account(makerFamily<<indexBits | (maker*s.Workload.Makers.AccountsEach + index))
}

// ThiefAccount is an account for the lying operators' own trades.
func ThiefAccount(index int) Account { return Account(thiefFamily<<indexBits | index) }

// FaultAccount is an account that only the given entry of client_faults uses.
func FaultAccount(fault, index int) Account {
	return Account((firstFaultFamily+fault)<<indexBits | index)
}

// keyCache holds the keys of the first accounts of each family, which send nearly everything.
// Deriving a key costs as much as thirty of its signatures.
type keyCache [firstFaultFamily + 1][1 << 17]atomic.Pointer[cachedKey]

type cachedKey struct {
	account Account
	key     *protocol.PrivateKey
}

// Key is an account's private key. Its signatures give it away: see QuickKey.
func (s *Scene) Key(account Account) *protocol.PrivateKey {
	family, index := uint64(account)>>indexBits, uint64(account)&(1<<indexBits-1)
	row := &s.keys[min(family, firstFaultFamily)]
	if index >= uint64(len(row)) {
		return s.deriveKey(account)
	}
	slot := &row[(index+family*8191)%uint64(len(row))] // the faults' families share a row
	cached := slot.Load()
	if cached == nil || cached.account != account {
		cached = &cachedKey{account, s.deriveKey(account)}
		slot.Store(cached)
	}
	return cached.key
}

func (s *Scene) deriveKey(account Account) *protocol.PrivateKey {
	return QuickKey(s.seed("account", uint64(account)))
}

// MakerKeys maps the public key of every account of the given makers to its maker.
func (s *Scene) MakerKeys(makers []int) map[protocol.PublicKey]int {
	keys := map[protocol.PublicKey]int{}
	for _, maker := range makers {
		for i := range s.Workload.Makers.AccountsEach {
			keys[s.Key(s.MakerAccount(maker, i)).Public()] = maker
		}
	}
	return keys
}

// Censored returns a test of whether a censor fault picks on an account.
func (s *Scene) Censored(fault workload.Fault) func(protocol.PublicKey) bool {
	makers := s.MakerKeys(fault.VictimMakers)
	return func(key protocol.PublicKey) bool {
		_, victim := makers[key]
		return victim || float64(binary.BigEndian.Uint32(key[:])) < fault.VictimAccountShare*(1<<32)
	}
}

// Trade is the first byte of every payload. The rest is noise.
type Trade byte

// The trades.
const (
	Take Trade = iota + 1
	Quote
	Cancel
	Spam
)

// TradeOf reads the kind of a payload, or gives 0.
func TradeOf(payload []byte) Trade {
	if len(payload) == 0 {
		return 0
	}
	return Trade(payload[0])
}
