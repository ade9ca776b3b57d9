package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"tidewater/protocol/internal/verify"
)

// The sizes that a network may have. Between them, n must be 4f+1.
const (
	MinOperators = 5
	MaxOperators = 125
)

// Operator is one member of a network.
type Operator struct {
	Name        string    `json:"name"`
	Key         PublicKey `json:"key"`
	PeerAddress string    `json:"peer_address"`
	ClientURL   string    `json:"client_url"`
}

// Genesis defines a network. Get one from NewGenesis or ParseGenesis. Only the
// operators' addresses may be changed afterwards: they are not part of the
// network ID, so that an operator can move. It is safe for concurrent use.
//
// Its fields are the first committee's. It also remembers every later committee that
// it has been shown, and verifies certificates by them: see Learn and At.
type Genesis struct {
	Name      string     `json:"name"`
	Epoch     uint64     `json:"epoch"`
	Operators []Operator `json:"operators"`
	// Leaders lists every operator once, in order of succession.
	Leaders []int  `json:"leaders"`
	Params  Params `json:"params"`

	network Hash
	keys    []*verify.Key
	made    *made // nil but after Remembering
	chain   *chain

	// These are set only in what At returns for a later committee.
	root     *Genesis
	handover *Handover
	keyTerms []int
	moved    uint64
}

// genesisFields is Genesis without its methods.
type genesisFields Genesis

type genesisFile struct {
	Version int `json:"version"`
	genesisFields
	Handovers []*Handover `json:"handovers,omitempty"`
}

// NewGenesis validates a copy of draft, after giving Leaders and each zero
// parameter their defaults.
func NewGenesis(draft Genesis) (*Genesis, error) {
	g := &Genesis{
		Name:      draft.Name,
		Epoch:     draft.Epoch,
		Operators: slices.Clone(draft.Operators),
		Leaders:   slices.Clone(draft.Leaders),
		Params:    draft.Params.withDefaults(),
		chain:     new(chain),
	}
	if len(g.Leaders) == 0 {
		for operator := range g.Operators {
			g.Leaders = append(g.Leaders, operator)
		}
	}
	if err := errors.Join(g.checkKeys(), g.checkLeaders(), g.Params.validate()); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	g.network = g.hash()
	return g, nil
}

// ParseGenesis reads and validates a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) {
	var file genesisFile
	if err := DecodeStrictly(data, &file); err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	if file.Version != Version {
		return nil, fmt.Errorf("genesis: version is %d, and this program reads version %d", file.Version, Version)
	}
	g, err := NewGenesis(Genesis(file.genesisFields))
	if err != nil {
		return nil, err
	}
	if err := g.Learn(file.Handovers...); err != nil {
		return nil, fmt.Errorf("genesis: %w; handovers are signed, so an address in one changes only by tidewater committee propose", err)
	}
	return g, nil
}

// MarshalJSON writes the file that ParseGenesis reads, with the handovers learned so far.
func (g *Genesis) MarshalJSON() ([]byte, error) {
	return json.Marshal(genesisFile{Version, genesisFields(*g.first()), g.Handovers()})
}

// UnmarshalJSON is ParseGenesis.
func (g *Genesis) UnmarshalJSON(data []byte) error {
	parsed, err := ParseGenesis(data)
	if err == nil {
		*g = *parsed
	}
	return err
}

func (g *Genesis) checkKeys() error {
	if n := g.N(); n < MinOperators || n > MaxOperators || n%4 != 1 {
		return fmt.Errorf("%d operators: a network has 4f+1 of them (5, 9, 13, ... %d)", n, MaxOperators)
	}
	for i, operator := range g.Operators {
		if !soundKey(operator.Key) {
			return fmt.Errorf("operator %d: %s is not a usable Ed25519 key", i, operator.Key)
		}
		if first, _ := g.Index(operator.Key); first != i {
			return fmt.Errorf("operators %d and %d have the same key", first, i)
		}
		g.keys = append(g.keys, verify.NewKey(operator.Key))
	}
	return nil
}

// soundKey reports whether key could have come from a seed.
func soundKey(key PublicKey) bool {
	encoded := curve.CompressedEdwardsY(key)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&encoded)
	return err == nil && encoded.IsCanonicalVartime() && !point.IsSmallOrder() && point.IsTorsionFree()
}

func (g *Genesis) checkLeaders() error {
	valid := len(g.Leaders) == g.N()
	for i, leader := range slices.Sorted(slices.Values(g.Leaders)) {
		valid = valid && leader == i
	}
	if !valid {
		return fmt.Errorf("leaders must list each operator from 0 to %d once", g.N()-1)
	}
	return nil
}

func (g *Genesis) hash() Hash { return sha256.Sum256(g.AppendIdentity(slices.Clone(tagNetwork[:]))) }

// AppendIdentity appends the bytes that the network ID hashes after its tag.
func (g *Genesis) AppendIdentity(b []byte) []byte {
	g = g.first()
	b = appendText(b, g.Name)
	b = binary.BigEndian.AppendUint64(b, g.Epoch)
	b = append(b, byte(g.N()))
	for _, operator := range g.Operators {
		b = append(appendText(b, operator.Name), operator.Key[:]...)
	}
	return appendRules(b, g.Leaders, g.Params)
}

// Network returns the network ID, which every signature covers.
func (g *Genesis) Network() Hash { return g.network }

// N returns the number of operators.
func (g *Genesis) N() int { return len(g.Operators) }

// F returns how many operators may be faulty without harming fairness.
func (g *Genesis) F() int { return (g.N() - 1) / 4 }

// Quorum returns how many votes make a certificate.
func (g *Genesis) Quorum() int { return 2*g.N()/3 + 1 }

// Index returns the number of the operator that has key.
func (g *Genesis) Index(key PublicKey) (int, bool) {
	i := slices.IndexFunc(g.Operators, func(operator Operator) bool { return operator.Key == key })
	return i, i >= 0
}

// ValidateTx checks all of tx but its signature and its expiry. Its errors are *Error.
func (g *Genesis) ValidateTx(tx Tx) error {
	if err := tx.Validate(g.network); err != nil {
		return err
	}
	if len(tx)-TxOverhead > g.Params.MaxPayload {
		return errTxSize
	}
	return nil
}
