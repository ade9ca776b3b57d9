package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// MaxHandovers is how often a network can change its committee.
	MaxHandovers = 1000
	// CommitteesPath is where an operator takes a Change. Below it, a node serves each epoch's Handover.
	CommitteesPath = "/v1/committees"
	// termViewBits gives each committee 2^40 views, so that a certificate's view says who signed it.
	termViewBits = 40
)

// ErrUnknownCommittee means that something is signed, or claims to be, by a committee
// that the Genesis has not learned yet. Any node that serves it has the handovers.
var ErrUnknownCommittee = errors.New("it needs a committee that the genesis has not learned; tidewater committee fetch adds those to a genesis file")

// Handover proves that a committee took over: the one before it made final a block that names it.
// That block is the seam, and the last of its epoch.
type Handover struct {
	Committee Committee `json:"committee"`
	// Block is what SeamHash needs, beside the committee, to give the certificate's block.
	Block       Hash         `json:"block"`
	Certificate *Certificate `json:"certificate"`
}

// SeamHash returns the hash of a block that names the next committee, from that of its bytes.
func SeamHash(block Hash, next *Committee) Hash {
	committee := next.Hash()
	return sha256.Sum256(slices.Concat(tagSeam[:], block[:], committee[:]))
}

// Append appends h's binary form to b.
func (h *Handover) Append(b []byte) []byte {
	return h.Certificate.Append(append(h.Committee.Append(b), h.Block[:]...))
}

// Handover reads what Handover.Append wrote. It does not verify it.
func (r *Reader) Handover() *Handover { return &Handover{r.Committee(), r.Hash(), r.Certificate()} }

// chain is the committees that a Genesis has learned. It only grows.
type chain struct {
	learning sync.Mutex
	keep     func(*Handover) error // or nil
	later    atomic.Pointer[[]*Genesis]
}

// first returns the genesis itself, even from a later committee.
func (g *Genesis) first() *Genesis {
	if g.root != nil {
		return g.root
	}
	return g
}

func (g *Genesis) later() []*Genesis {
	if chain := g.first().chain; chain != nil {
		if later := chain.later.Load(); later != nil {
			return *later
		}
	}
	return nil
}

// Keeping returns a copy of g that learns apart from it, and that gives keep each new
// handover before it believes it. If keep fails, so does Learn. It may be nil.
func (g *Genesis) Keeping(keep func(*Handover) error) *Genesis {
	own := *g.first()
	own.chain = &chain{keep: keep}
	var later []*Genesis
	for _, committee := range g.later() {
		copied := *committee
		copied.root = &own
		later = append(later, &copied)
	}
	if later != nil {
		own.chain.later.Store(&later)
	}
	return &own
}

// Learn verifies handovers in turn, and adds their committees for good. One that is known already
// changes nothing, and one that leaves a gap fails with ErrUnknownCommittee.
func (g *Genesis) Learn(handovers ...*Handover) error {
	for _, h := range handovers {
		if h == nil || h.Certificate == nil {
			return errors.New("a handover has no certificate")
		}
		if err := g.first().learn(h); err != nil {
			return fmt.Errorf("the handover to epoch %d: %w", h.Committee.Epoch, err)
		}
	}
	return nil
}

func (g *Genesis) learn(h *Handover) error {
	g.chain.learning.Lock()
	defer g.chain.learning.Unlock()
	last, err := h.Committee.before(g)
	if err != nil {
		return err
	}
	if TermOfView(h.Certificate.View) != last.Term() || h.Certificate.Block != SeamHash(h.Block, &h.Committee) {
		return errors.New("its certificate does not name its committee")
	}
	known, _ := g.At(last.Term() + 1)
	if known != nil && known.Seam().Block == h.Certificate.Block {
		return nil
	}
	if err := last.VerifyQuorum(PurposeCommit, h.Certificate.Message(), h.Certificate.Votes); err != nil {
		return err
	}
	if known != nil {
		return errors.New("another committee is known to have taken over, so a quorum of retired keys has been misused")
	}
	next, err := h.Committee.seat(g)
	if err == nil && g.chain.keep != nil {
		err = g.chain.keep(h)
	}
	if err != nil {
		return err
	}
	next.handover, next.moved = h, last.moved
	if !slices.EqualFunc(next.Operators, last.Operators, func(a, b Operator) bool { return a.ClientURL == b.ClientURL }) {
		next.moved = next.Epoch
	}
	later := append(slices.Clone(g.later()), next)
	g.chain.later.Store(&later)
	for _, key := range last.keys {
		key.Retire()
	}
	return nil
}

// Handovers returns those that g has learned, in order. The caller must not change them.
func (g *Genesis) Handovers() (handovers []*Handover) {
	for _, committee := range g.later() {
		handovers = append(handovers, committee.handover)
	}
	return handovers
}

// At returns the committee of a term, which counts the handovers before it. Its fields, and
// its methods that sign, verify or look up a key, are that committee's own.
func (g *Genesis) At(term int) (*Genesis, error) {
	if term == 0 {
		return g.first(), nil
	}
	if later := g.later(); term > 0 && term <= len(later) {
		return later[term-1], nil
	}
	return nil, ErrUnknownCommittee
}

// atEpoch is At for an epoch, which may be any number.
func (g *Genesis) atEpoch(epoch uint64) (*Genesis, error) {
	return g.At(int(min(epoch-g.first().Epoch, MaxHandovers+1)))
}

// retired reports whether a seat's key of an epoch has left the latest committee that g knows.
func (g *Genesis) retired(seat int, epoch uint64) bool {
	return epoch < g.first().Epoch+uint64(g.Latest().KeyTerm(seat))
}

// Latest is At for the last term that g has learned.
func (g *Genesis) Latest() *Genesis {
	if later := g.later(); later != nil {
		return later[len(later)-1]
	}
	return g.first()
}

// Moved returns the latest epoch in which an operator's client URL changed, or zero.
func (g *Genesis) Moved() uint64 { return g.Latest().moved }

// AtView is At for the term that a view belongs to.
func (g *Genesis) AtView(view uint64) (*Genesis, error) { return g.At(TermOfView(view)) }

// TermOfView returns the term that a view belongs to.
func TermOfView(view uint64) int { return int(view >> termViewBits) }

// Term counts the handovers before g's own committee.
func (g *Genesis) Term() int { return int(g.Epoch - g.first().Epoch) }

// FirstView returns the view in which g's own committee begins, under the first of its leaders.
func (g *Genesis) FirstView() uint64 { return FirstViewOfTerm(g.Term(), g.N()) }

// FirstViewOfTerm is FirstView for any term of a network with that many operators.
func FirstViewOfTerm(term, operators int) uint64 {
	n := uint64(operators)
	return (uint64(term)<<termViewBits + n - 1) / n * n
}

// Seam returns the certificate with which g's own committee took over, or nil if it is the first.
func (g *Genesis) Seam() *Certificate {
	if g.handover == nil {
		return nil
	}
	return g.handover.Certificate
}

// KeyTerm returns the term in which a seat got the key that it has in g's own committee.
func (g *Genesis) KeyTerm(seat int) int {
	if g.keyTerms == nil {
		return 0
	}
	return g.keyTerms[seat]
}

// Seat returns the number of the operator that has or had key, in any committee that g has learned.
func (g *Genesis) Seat(key PublicKey) (int, bool) {
	for _, committee := range g.later() {
		if seat, ok := committee.Index(key); ok {
			return seat, true
		}
	}
	return g.first().Index(key)
}

// Successor returns a committee for the epoch after g's own that changes nothing.
func (g *Genesis) Successor() Committee {
	c := Committee{Network: g.network, Epoch: g.Epoch + 1, Leaders: slices.Clone(g.Leaders), Params: g.Params}
	for _, o := range g.Operators {
		c.Operators = append(c.Operators, Operator{Name: o.Name, Key: o.Key})
	}
	return c
}
