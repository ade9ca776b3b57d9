package consensus

import (
	"encoding/binary"

	"tidewater/protocol"
)

// Limits on messages.
const (
	// MaxEvidence bounds what Host.Latest returns.
	MaxEvidence = 16 << 10
	// MaxMessage bounds every encoded message.
	MaxMessage = 256 << 10
)

// Message is a pointer to one of the types in this file. It is never changed
// once sent. A healthy network sends only Proposal, Prepare and Commit.
type Message interface {
	kind() kind
	append(b []byte) []byte
	verify(g *protocol.Genesis, from int) error
}

// Proposal is the leader's next block, with its prepare vote.
type Proposal struct {
	Block     *Block
	Signature protocol.Signature
}

// Prepare says that the sender found a block valid and holds its segments.
type Prepare struct {
	Name
	Signature protocol.Signature
}

// Commit says what result the sender computed for a certified block.
type Commit struct {
	protocol.Commit
	Signature protocol.Signature
}

// Prepared is a prepare certificate. The genesis block's has no votes.
type Prepared struct {
	Name
	Votes []protocol.Vote
}

// Finalized carries a commit certificate to a peer that lacks it.
type Finalized struct{ Certificate *protocol.Certificate }

// Wish says that the sender would like to move to view Next. It binds nobody,
// and lapses unless repeated. One for view 0 withdraws the last.
type Wish struct{ Next uint64 }

// Renew is a wish to move from View to the same leader's next view. Unlike a
// Wish, it does not count for the views in between: it is no complaint against
// the leader, and any liar can provoke one with a Rejoin.
type Renew struct{ View uint64 }

// Pledge is the signed part of a timeout: its author will never again vote in a
// view below Next, and has committed nothing that outranks High.
type Pledge struct {
	Next      uint64
	High      Rank
	Signature protocol.Signature
}

// Message returns the bytes that a pledge signs with protocol.PurposeTimeout.
func (p Pledge) Message() []byte { return p.High.append(binary.BigEndian.AppendUint64(nil, p.Next)) }

// Timeout is a pledge with the certificate that it names.
type Timeout struct {
	Pledge
	Certificate *Prepared
}

// Opening is a timeout certificate: a quorum has left every view below View.
// The view's blocks descend from High, which no pledge outranks.
type Opening struct {
	View    uint64
	High    *Prepared
	Pledges []OperatorPledge
}

// OperatorPledge is a pledge and its author.
type OperatorPledge struct {
	Operator int
	Pledge
}

// Rejoin asks for View to be renewed under the same leader, because the sender
// may not vote in it.
type Rejoin struct {
	View      uint64
	Signature protocol.Signature
}

// Message returns the bytes that the request signs with protocol.PurposeRejoin.
func (r *Rejoin) Message() []byte { return binary.BigEndian.AppendUint64(nil, r.View) }

// Progress says how far the sender has come, and asks for any later certificates.
type Progress struct {
	View  uint64
	High  Rank
	Final uint64
	// Past is as in an Answer.
	Past Past
	// HasRun says that the sender knows the network to have certified a block.
	HasRun bool
}

// Fetch asks for a block and its ancestors that are higher than Above.
type Fetch struct {
	Block protocol.Hash
	Above uint64
}

// Blocks answers a Fetch. Each block is the parent of the one before it.
type Blocks struct{ Chain []*Block }

// Ask opens the start-up exchange.
type Ask struct{ Nonce uint64 }

// Answer tells a starting operator where the sender stands, and what that
// operator last signed as far as the sender knows.
type Answer struct {
	Nonce uint64
	// TimedOut is the Next of the sender's own latest timeout.
	TimedOut uint64
	High     *Prepared
	Opening  *Opening // or nil

	// The asker checks these itself. Each may be absent.
	Prepare *Prepare
	Commit  *Commit
	Pledge  *Pledge
	Lane    []byte

	// Past is the sender's own. Unless it is Known, the lack of evidence means nothing.
	Past Past
	// HasRun says that the sender knows the network to have certified a block, or that its
	// disk is blank and its key is not new. Either forbids a first block.
	HasRun bool
	// Taken is the height to which the sender's last final block takes the asker's lane.
	Taken uint64
}

// Claim names the process that now speaks for the sender's seat.
type Claim struct{ Process uint64 }

// Lease says that in the views From to To the sender vouches for one process of the receiver's seat, and for no other.
// If From is above To, it has reached To and vouches for nothing yet.
type Lease struct{ Process, From, To uint64 }

// Relay goes by way of a third operator. With no Lease, it asks Voucher for its lease of Seat. With one, it is the answer.
type Relay struct {
	Seat, Voucher int
	Lease         *Lease
}
