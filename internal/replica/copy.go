package replica

import (
	"crypto/sha256"
	"errors"
	"sync"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/protocol"
)

// A copy is a segment, a proposal or a vote that its author sends by a second route, in case a
// lost packet holds up the first. It can only bring a signed message early: the
// original is handled as if there had been no copy, and nobody is asked or blamed
// for anything on a copy's account.

// MaxCopied is the longest message that may be copied.
const MaxCopied = 32 << 10

// maxSecondRouteLag is the lag past which second routes are not used. The network is
// then more likely short of processors or bandwidth than losing packets, and they cost both.
const maxSecondRouteLag = 600 * protocol.Millisecond

func (r *Replica) secondRoutes() bool { return r.lag() <= maxSecondRouteLag }

// Copy returns a message in the form of a copy.
func Copy(message []byte) []byte { return append([]byte{tagCopy}, message...) }

// Copying says what a late message costs, and so what a copy of it is worth.
type Copying int

// The kinds of message, as to copying.
const (
	Never Copying = iota
	Vote          // a quorum can do without it
	Vital         // a segment or a proposal, without which the receiver cannot vote
)

// CopyingOf judges a message by its length and first bytes.
func CopyingOf(message []byte) Copying {
	switch {
	case len(message) == 0 || len(message) > MaxCopied:
		return Never
	case message[0] == TagSegment, message[0] == TagConsensus && consensus.IsProposal(message[1:]):
		return Vital
	case message[0] == TagConsensus && consensus.IsVote(message[1:]):
		return Vote
	}
	return Never
}

func (r *Replica) decodeCopy(from int, message []byte) (Event, error) {
	switch {
	case CopyingOf(message) == Never:
		return nil, errors.New("a copy is too long, or of a message that is never copied")
	case message[0] == TagSegment:
		return r.decodeSegment(from, message, true)
	}
	return r.decodeConsensus(from, message, true)
}

// receiveCopy takes in a segment, or lets it wait for runs that are asked for on
// other grounds. It waits apart, so that it takes no room from its original.
func (r *Replica) receiveCopy(p *lane.Packed, size int) {
	if !r.lanes.Wanted(&p.Header, p.Hash) {
		return
	}
	if p.Lookup(r.fromPeer) {
		r.accept(r.nobody(), p)
	} else {
		r.inbox.hold(r.nobody(), &waiting{Packed: p, size: size, since: r.now.Since, asks: allAsks})
	}
}

// nobody is the sender of a copied segment, as the inbox sees it.
func (r *Replica) nobody() int { return r.Genesis.N() }

// verifiedPerOperator is about two seconds of one operator's signed messages.
const verifiedPerOperator = 256

// verified remembers the latest messages whose signatures were good, so that one
// check serves an original and its copies. It holds twice its limit at most, and
// is safe from any goroutine.
type verified struct {
	mu           sync.Mutex
	young, older map[signed]bool
}

// signed names all of a message's bytes, so a doctored one displaces nothing.
type signed struct {
	author int // or anyAuthor, if the message names its own
	sum    protocol.Hash
}

const anyAuthor = -1

func nameSigned(author int, message []byte) signed {
	if CopyingOf(message) == Never {
		return signed{}
	}
	return signed{author, sha256.Sum256(message)}
}

func (v *verified) has(name signed) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.young[name] || v.older[name]
}

func (v *verified) add(name signed, limit int) {
	if name == (signed{}) {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.young == nil || len(v.young) >= limit {
		v.young, v.older = make(map[signed]bool, limit), v.young
	}
	v.young[name] = true
}
