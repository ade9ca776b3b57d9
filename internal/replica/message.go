package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/consensus"
	"tidewater/internal/lane"
	"tidewater/internal/peer"
	"tidewater/internal/pool"
	"tidewater/protocol"
)

// The first byte of a message between operators. docs/lanes.md has the layouts.
const (
	TagClock     = 1 // the node's own; Decode refuses it
	TagConsensus = 2
	TagSegment   = 3
	tagRequest   = 4 // for segments
	tagWant      = 5 // for runs
	TagSupply    = 6 // of runs
	tagUnclear   = 7 // a short name led to the wrong run
	tagFork      = 8
	TagVouch     = 9
	tagCatchup   = 10
	TagLevel     = 11 // of admission; the node's own too
	tagCopy      = 12 // of a message that also comes by another route
)

// ClassOf returns the link on which a kind of message travels, and whose limits it obeys.
func ClassOf(tag byte) peer.Class {
	switch tag {
	case TagClock, TagConsensus, TagLevel:
		return peer.Urgent
	case tagCatchup, tagCopy:
		return peer.Bulk
	}
	return peer.Lane
}

// maxMentions bounds the runs in one want or supply.
const maxMentions = 8192

// Decode checks a peer's message and returns the Event of its arrival, or nil if
// nothing is left to do. It does the hashing and the signature checks, and is
// safe from any goroutine. No honest operator's message gives an error.
func (r *Replica) Decode(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message)
	var event Event
	switch tag := in.Uint8(); tag {
	case TagConsensus:
		return r.decodeConsensus(from, message, false)
	case tagCopy:
		return r.decodeCopy(from, message[1:])
	case TagVouch:
		return nil, r.checker.Vouch(from, message[1:])
	case tagCatchup:
		return nil, r.decodeCatchup(from, message[1:])
	case TagSegment:
		return r.decodeSegment(from, message, false)
	case tagRequest:
		request := lane.Request{Peer: from, Lane: int(in.Uint8()), From: in.Uint64(), To: in.Uint64(), Blocking: in.Uint8() == 1, Tip: in.Hash()}
		if request.Lane >= r.Genesis.N() {
			return nil, errors.New("a request names no lane")
		}
		event = func() { r.serveSegments(request) }
	case tagWant:
		bodies, wanted := in.Uint8() == 1, r.readMentions(in)
		event = func() { r.serveRuns(from, wanted, bodies) }
	case TagSupply:
		runs := r.readMentions(in)
		for i := range runs {
			runs[i] = runs[i].Drafted()
		}
		event = func() { r.supplied(from, runs) }
	case tagUnclear:
		event = func() { r.own.namedUntil[from] = r.now.Since + suspicion }
	case tagFork:
		fork := lane.ReadFork(in, r.Genesis)
		if in.Err() == nil {
			in.Fail(fork.Verify(r.Genesis))
		}
		event = func() { r.accuse(fork) }
	default:
		return nil, fmt.Errorf("unknown message %d", tag)
	}
	if err := in.Finish(); err != nil {
		return nil, err
	}
	return event, nil
}

func (r *Replica) decodeSegment(from int, message []byte, copied bool) (Event, error) {
	name := nameSigned(anyAuthor, message)
	known := r.verified.has(name)
	if known && copied {
		return nil, nil
	}
	in := protocol.NewReader(message[1:])
	packed := lane.ReadPacked(in, r.Genesis)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if copied && packed.Lane != from {
		return nil, errors.New("a copy is of another operator's segment")
	}
	if !known && !packed.Verify(r.Genesis) {
		return nil, errors.New("a segment is badly signed")
	}
	r.verified.add(name, verifiedPerOperator*r.Genesis.N())
	if copied {
		return func() { r.receiveCopy(packed, len(message)) }, nil
	}
	return func() { r.receive(from, packed, len(message)) }, nil
}

func (r *Replica) decodeConsensus(from int, message []byte, copied bool) (Event, error) {
	m, err := consensus.Decode(message[1:])
	if err != nil || !r.machine.Needs(m) {
		return nil, err
	}
	if name := nameSigned(from, message); !r.verified.has(name) {
		if err := consensus.Verify(r.Genesis, from, m); err != nil {
			return nil, err
		}
		r.verified.add(name, verifiedPerOperator*r.Genesis.N())
	} else if copied {
		return nil, nil
	}
	return func() { r.machine.Step(r.now.Since, from, m) }, nil
}

func (r *Replica) readMentions(in *protocol.Reader) (mentions []pool.Mention) {
	for in.Len() > 0 && len(mentions) < maxMentions {
		mentions = append(mentions, pool.ReadMention(in, r.Genesis))
	}
	return mentions
}

func encodeRequest(q lane.Request) []byte {
	b := binary.BigEndian.AppendUint64([]byte{tagRequest, byte(q.Lane)}, q.From)
	return append(protocol.AppendFlag(binary.BigEndian.AppendUint64(b, q.To), q.Blocking), q.Tip[:]...)
}

func encodeWant(runs []pool.Mention, bodies bool) []byte {
	b := protocol.AppendFlag([]byte{tagWant}, bodies)
	for _, m := range runs {
		b = m.AppendName(b)
	}
	return b
}
