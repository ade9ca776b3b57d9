package replica

import (
	"errors"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// The first byte of a message between operators. internal/core/lane/README.md has the layouts.
const (
	TagClock     = 1 // the node's own; Decode refuses it
	TagConsensus = 2
	TagSegment   = 3
	tagRequest   = 4 // for segments
	tagWant      = 5 // for runs
	TagSupply    = 6 // of runs
	tagUnclear   = 7 // a short name led to the wrong run
	tagFork      = 8
	tagConfirm   = 9 // of a long supply
	tagCatchup   = 10
	TagLevel     = 11 // of admission in release 0.6.0; the node drops it
	tagPulse     = 13 // in place of a segment
	TagReports   = 14 // copies of old reports; the node's own
	tagAnswered  = 15 // ends an answer of segments
	tagHandover  = 20
	tagTerm      = 21  // asks for the handover that follows it
	TagLease     = 129 // of agreement too; the number is that of 0.6.0
	TagWish      = 130 // of admission; the node's own too
	TagRelay     = 135 // of agreement too; 0.7.0 ignores it
	TagIssuers   = 140 // these three are the node's own as well
	TagPass      = 141
	TagWantPass  = 142 // 0.7.0 ignores it
	TagDoors     = 150 // whether they are late; 0.7.0 ignores it
)

// ClassOf returns the link on which a kind of message travels, and whose limits it obeys.
func ClassOf(tag byte) peer.Class {
	switch tag {
	case TagClock, TagConsensus, TagLease, TagRelay, TagLevel, TagWish, TagDoors, tagHandover, tagTerm:
		return peer.Urgent
	case tagCatchup, TagReports:
		return peer.Bulk
	}
	return peer.Lane
}

// Decode checks a peer's message and returns the Event of its arrival, or nil if
// nothing is left to do. It does the hashing and the signature checks, and is
// safe from any goroutine. No honest operator's message gives an error.
func (r *Replica) Decode(from int, message []byte) (Event, error) {
	event, err := r.decode(from, message)
	if errors.Is(err, protocol.ErrUnknownCommittee) {
		return nil, nil // it has outrun the handover, and is as good as lost
	}
	return event, err
}

func (r *Replica) decode(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message)
	switch in.Uint8() {
	case TagConsensus, TagLease, TagRelay:
		return r.decodeConsensus(from, message)
	case tagCatchup:
		return nil, r.execution.decodeCatchup(from, message[1:])
	case tagHandover:
		return r.decodeHandover(from, in)
	case tagTerm:
		term := int(in.Uint16())
		if err := in.Finish(); err != nil {
			return nil, err
		}
		return func() { r.serveHandovers(from, term) }, nil
	}
	return r.exchange.decode(from, message)
}

func (r *Replica) decodeConsensus(from int, message []byte) (Event, error) {
	m, err := consensus.Decode(message[1:])
	if err != nil {
		return nil, err
	}
	if !r.machine.Needs(m) {
		if late, ok := m.(*consensus.Finalized); ok {
			err = r.execution.certify(late.Certificate)
		}
		return nil, err
	}
	if err := consensus.Verify(r.Genesis, from, m); err != nil {
		return nil, err
	}
	return func() { r.machine.Step(r.now.Since, from, m) }, nil
}
