package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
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
	TagLevel     = 11 // of admission; the node's own too
	tagPulse     = 13 // in place of a segment
	TagReports   = 14 // copies of old reports; the node's own
	tagAnswered  = 15 // ends an answer of segments
	tagHandover  = 20
	tagTerm      = 21 // asks for the handover that follows it
)

// ClassOf returns the link on which a kind of message travels, and whose limits it obeys.
func ClassOf(tag byte) peer.Class {
	switch tag {
	case TagClock, TagConsensus, TagLevel, tagHandover, tagTerm:
		return peer.Urgent
	case tagCatchup, TagReports:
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
	event, err := r.decode(from, message)
	if errors.Is(err, protocol.ErrUnknownCommittee) {
		return nil, nil // it has outrun the handover, and is as good as lost
	}
	return event, err
}

func (r *Replica) decode(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message)
	var event Event
	switch tag := in.Uint8(); tag {
	case TagConsensus:
		return r.decodeConsensus(from, message)
	case tagCatchup:
		return nil, r.decodeCatchup(from, message[1:])
	case TagSegment:
		return r.decodeSegment(from, message)
	case tagHandover:
		return r.decodeHandover(from, in)
	case tagTerm:
		term := int(in.Uint16())
		event = func() { r.serveHandovers(from, term) }
	case tagRequest:
		request := lane.Request{Peer: from, Lane: int(in.Uint8()), From: in.Uint64(), To: in.Uint64(), Blocking: in.Uint8() == 1, Tip: in.Hash()}
		read := in.Uint64()
		if request.Lane >= r.Genesis.N() {
			return nil, errors.New("a request names no lane")
		}
		event = func() { r.outlets[from].answers.read(read); r.serveSegments(request) }
	case tagAnswered:
		number := in.Uint64()
		event = func() { r.inbox.senders[from].answered = number }
	case tagWant:
		need, wanted := min(need(in.Uint8()), needBodies), r.readWanted(in)
		event = func() { r.serveRuns(from, wanted, need) }
	case TagSupply:
		bytes := in.Len()
		if drafts := r.readSupplied(from, in); drafts != nil {
			event = func() { r.supplied(from, drafts); r.confirm(from, bytes) }
		} else {
			r.confirm(from, bytes)
		}
	case tagConfirm:
		event = func() { r.confirmed(from) }
	case tagUnclear:
		event = func() { r.forms.namedUntil[from] = r.now.Since + suspicion }
	case tagPulse:
		pulse := lane.Pulse{Height: in.Uint64(), Hash: in.Hash()}
		event = func() { r.lanes.Hear(from, pulse) }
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

func (r *Replica) decodeSegment(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message[1:])
	packed := lane.ReadPacked(in, r.Genesis)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if _, err := r.Genesis.At(lane.TermOf(packed.Height)); err != nil {
		return nil, err
	}
	if !packed.Verify(r.Genesis) {
		return nil, errors.New("a segment is badly signed")
	}
	var await func()
	if r.AwaitFrames != nil {
		await = func() { r.AwaitFrames(from, packed.Frontier) }
	}
	if packed.Guess(r.pool, await); packed.False() {
		return nil, errors.New("a segment lists what its header does not sign")
	}
	unread := &r.inbox.senders[from].unread
	unread.Add(1)
	return func() {
		unread.Add(-1)
		r.receive(from, packed)
	}, nil
}

func (r *Replica) decodeConsensus(from int, message []byte) (Event, error) {
	m, err := consensus.Decode(message[1:])
	if err != nil || !r.machine.Needs(m) {
		return nil, err
	}
	if err := consensus.Verify(r.Genesis, from, m); err != nil {
		return nil, err
	}
	return func() { r.machine.Step(r.now.Since, from, m) }, nil
}

func (r *Replica) readWanted(in *protocol.Reader) (names []pool.Name) {
	for in.Len() > 0 && len(names) < maxMentions {
		count, form := pool.ReadTag(in)
		if form >= pool.Refs {
			in.Fail(errors.New("a want must have only names"))
		}
		names = append(names, pool.ReadAfterTag(in, r.Genesis, count, form).Name)
	}
	return names
}

// readSupplied reads no more transactions than the peer was asked for. An honest
// one has more only if this process did not ask, but the one before it.
func (r *Replica) readSupplied(from int, in *protocol.Reader) (drafts []*pool.Run) {
	for owed := &r.wants.owed[from]; in.Len() > 0 && len(drafts) < maxMentions; {
		switch count, form := pool.ReadTag(in); {
		case form < pool.Refs:
			in.Fail(errors.New("a supply must have only references, stubs or bodies"))
		case owed.Add(-int64(count)) < 0:
			owed.Add(int64(count))
			in.Bytes(in.Len())
		default:
			drafts = append(drafts, pool.ReadAfterTag(in, r.Genesis, count, form).Draft)
		}
	}
	return drafts
}

func encodeRequest(q lane.Request, answered uint64) []byte {
	b := binary.BigEndian.AppendUint64([]byte{tagRequest, byte(q.Lane)}, q.From)
	b = append(protocol.AppendFlag(binary.BigEndian.AppendUint64(b, q.To), q.Blocking), q.Tip[:]...)
	return binary.BigEndian.AppendUint64(b, answered)
}
