package protocol

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	// maxText bounds each name and address in a Committee.
	maxText = 310
	// MaxChangeBytes is more than the binary form of any Change or Handover takes.
	MaxChangeBytes = 1024 + MaxOperators*(3*(4+maxText)+len(PublicKey{})+1+voteSize)
)

// Committee is the operators and parameters of one epoch after the genesis. An
// operator's index is its seat, and stays the same when its key changes. An
// empty address keeps the seat's previous address, which a reader may have
// edited in its own genesis file.
type Committee struct {
	Network   Hash       `json:"network"`
	Epoch     uint64     `json:"epoch"`
	Operators []Operator `json:"operators"`
	Leaders   []int      `json:"leaders"`
	Params    Params     `json:"params"`
}

func appendText(b []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(text))), text...)
}

// Append appends c's binary form to b. It needs as many leaders as operators.
func (c *Committee) Append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(append(b, c.Network[:]...), c.Epoch), byte(len(c.Operators)))
	for _, o := range c.Operators {
		b = appendText(appendText(append(appendText(b, o.Name), o.Key[:]...), o.PeerAddress), o.ClientURL)
	}
	return appendRules(b, c.Leaders, c.Params)
}

func appendRules(b []byte, leaders []int, params Params) []byte {
	for _, leader := range leaders {
		b = append(b, byte(leader))
	}
	for _, value := range params.file().values() {
		b = binary.BigEndian.AppendUint32(b, value)
	}
	return b
}

// Committee reads what Committee.Append wrote. It does not validate it.
func (r *Reader) Committee() Committee {
	text := func() string { return string(r.Bytes(r.Count(1, maxText))) }
	c := Committee{Network: r.Hash(), Epoch: r.Uint64()}
	for range r.Fit(uint64(r.Uint8()), len(PublicKey{}), MaxOperators) {
		c.Operators = append(c.Operators, Operator{text(), PublicKey(r.Hash()), text(), text()})
	}
	for range c.Operators {
		c.Leaders = append(c.Leaders, int(r.Uint8()))
	}
	c.Params = paramsFile{r.Uint32(), r.Uint32(), r.Uint32(), r.Uint32(), r.Uint32()}.params()
	return c
}

// Hash names c. Unlike the network ID it covers the addresses, since a reader gets them from a node.
func (c *Committee) Hash() Hash { return sha256.Sum256(c.Append(slices.Clone(tagCommittee[:]))) }

// Members returns c's operators, with empty addresses filled in from the
// previous committee.
func (c *Committee) Members(last *Genesis) []Operator {
	members := slices.Clone(c.Operators)
	for seat, was := range last.Operators {
		o := &members[seat]
		o.PeerAddress, o.ClientURL = cmp.Or(o.PeerAddress, was.PeerAddress), cmp.Or(o.ClientURL, was.ClientURL)
	}
	return members
}

// before returns the committee that c is to follow.
func (c *Committee) before(g *Genesis) (*Genesis, error) {
	first := g.first()
	if c.Network != g.network {
		return nil, fmt.Errorf("the committee is for network %s, and this is %s", c.Network, g.network)
	}
	if c.Epoch <= first.Epoch || c.Epoch-first.Epoch > MaxHandovers {
		return nil, fmt.Errorf("epoch %d is not one of the %d that may follow the genesis", c.Epoch, MaxHandovers)
	}
	return g.At(int(c.Epoch - first.Epoch - 1))
}

// Validate checks that c may follow the committee of the epoch before it.
func (c *Committee) Validate(g *Genesis) error {
	_, err := c.seat(g)
	return err
}

// seat validates c, and returns it as a Genesis, which can sign and verify.
func (c *Committee) seat(g *Genesis) (*Genesis, error) {
	last, err := c.before(g)
	if err != nil {
		return nil, err
	}
	if len(c.Operators) != last.N() {
		return nil, fmt.Errorf("the committee has %d operators, and the network must keep %d", len(c.Operators), last.N())
	}
	next := &Genesis{Name: last.Name, Epoch: c.Epoch, Operators: c.Members(last), Leaders: c.Leaders, Params: c.Params,
		network: last.network, made: last.made, root: g.first(), keyTerms: make([]int, last.N())}
	if err := errors.Join(next.checkKeys(), next.checkLeaders(), c.Params.validate(), next.checkSeats(c.Operators, last)); err != nil {
		return nil, err
	}
	// Doors, clients and stored transactions all judge a transaction without knowing its epoch.
	if c.Params.MaxExpiry != last.Params.MaxExpiry || c.Params.MaxPayload != last.Params.MaxPayload {
		return nil, errors.New("max_expiry_ms and max_payload say which transactions are valid, and cannot change")
	}
	return next, nil
}

// checkSeats checks each proposed operator against the seat's previous holder.
// It records in g.keyTerms the term in which each key began.
func (g *Genesis) checkSeats(proposed []Operator, last *Genesis) error {
	replaced := 0
	for seat, o := range proposed {
		for _, text := range []string{o.Name, o.PeerAddress, o.ClientURL} {
			if len(text) > maxText || !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
				return fmt.Errorf("operator %d has a name or address that is not printable text of up to %d bytes", seat, maxText)
			}
		}
		was := last.Operators[seat]
		if o.Name != was.Name {
			replaced++
		}
		if g.keyTerms[seat] = last.KeyTerm(seat); o.Key == was.Key && o.Name == was.Name {
			continue
		}
		g.keyTerms[seat] = g.Term()
		for term := range g.Term() {
			earlier, _ := g.At(term)
			if _, used := earlier.Index(o.Key); used {
				return fmt.Errorf("operator %d needs a new key: %s served in epoch %d", seat, o.Key, earlier.Epoch)
			}
		}
	}
	if replaced > g.F() {
		return fmt.Errorf("the committee replaces %d operators, and one change may replace %d", replaced, g.F())
	}
	return nil
}
