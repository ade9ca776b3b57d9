package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/core/lane"
	"tidewater/internal/core/pool"
	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// decode is Replica.Decode for the messages about segments and runs. It keeps no part of one, since the link reads another into its bytes.
func (xc *exchange) decode(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message)
	var event Event
	switch tag := in.Uint8(); tag {
	case TagSegment:
		if xc.forecast.clogged.Load() {
			return func() {}, nil
		}
		return xc.decodeSegment(from, message)
	case tagRequest:
		request := lane.Request{Peer: from, Lane: int(in.Uint8()), From: in.Uint64(), To: in.Uint64(), Blocking: in.Uint8() == 1, Tip: in.Hash()}
		read := in.Uint64()
		if request.Lane >= xc.Genesis.N() {
			return nil, errors.New("a request names no lane")
		}
		event = func() { xc.outlets[from].answers.read(read); xc.serveSegments(request) }
	case tagAnswered:
		number := in.Uint64()
		event = func() { xc.inbox.senders[from].answered = number }
	case tagWant:
		need, wanted := min(need(in.Uint8()), needBulk), xc.readWanted(in)
		event = func() { xc.serveRuns(from, wanted, need) }
	case TagSupply:
		bytes := in.Len()
		if drafts := xc.readSupplied(from, in); drafts != nil && in.Err() == nil {
			event = xc.checkSupply(from, drafts, bytes)
		}
		xc.confirm(from, bytes)
	case TagDoors:
		late := in.Uint8() == 1
		event = func() { xc.doors.late[from] = late }
	case tagConfirm:
		event = func() { xc.confirmed(from) }
	case tagUnclear:
		event = func() { xc.stopHints(from) }
	case tagPulse:
		pulse, at := lane.Pulse{Height: in.Uint64(), Hash: in.Hash()}, protocol.Stamp(in.Uint64())
		event = func() { xc.lanes.Hear(from, pulse); xc.noteRead(from, at) }
	case tagFork:
		fork := lane.ReadFork(in, xc.Genesis)
		if in.Err() == nil {
			in.Fail(fork.Verify(xc.Genesis))
		}
		event = func() { xc.accuse(fork) }
	default:
		return nil, fmt.Errorf("unknown message %d", tag)
	}
	if err := in.Finish(); err != nil {
		return nil, err
	}
	return event, nil
}

// blameForger puts out a peer that has sent a badly signed bundle. No honest operator has one to send.
func (xc *exchange) blameForger(from int, forged bool) {
	if forged {
		xc.putOut(from, standing.Lied, "it supplies badly signed bundles")
	}
}

// decodeSegment accepts bundles even before the rules allow them, since this
// operator may be the last to learn of the new rules.
func (xc *exchange) decodeSegment(from int, message []byte) (Event, error) {
	in := protocol.NewReader(message[1:])
	packed := lane.ReadPacked(in, xc.Genesis)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if _, err := xc.Genesis.At(lane.TermOf(packed.Height)); err != nil {
		return nil, err
	}
	if !packed.Verify(xc.Genesis) {
		return nil, errors.New("a segment is badly signed")
	}
	var await func()
	if xc.AwaitFrames != nil {
		await = func() { xc.AwaitFrames(from, packed.Frontier) }
	}
	sender := &xc.inbox.senders[from]
	if from == packed.Lane {
		sender.heard.Store(int64(packed.Frontier))
	}
	guessed := (from != packed.Lane || !sender.ignored.Load()) && !xc.skips(&packed.Header)
	if guessed {
		packed.Guess(xc.pool, await)
	} else {
		packed.Detach()
	}
	if packed.False() {
		return nil, errors.New("a segment lists what its header does not sign")
	}
	forged := guessed && xc.checker.TakeBundles(xc.pool, packed.Drafts())
	sender.unread.Add(1)
	return func() {
		xc.blameForger(from, forged)
		sender.unread.Add(-1)
		xc.receive(from, packed, guessed)
	}, nil
}

// maxMentions bounds the runs in one want or supply.
const maxMentions = 8192

func (xc *exchange) readWanted(in *protocol.Reader) (names []pool.Name) {
	for in.Len() > 0 && len(names) < maxMentions {
		count, form := pool.ReadTag(in)
		if form >= pool.Refs {
			in.Fail(errors.New("a want must have only names"))
		}
		names = append(names, pool.ReadAfterTag(in, xc.Genesis, count, form).Name)
	}
	return names
}

// readSupplied reads no more transactions than the peer was asked for. An
// honest peer sends more only in answer to a request from before this node's
// restart.
func (xc *exchange) readSupplied(from int, in *protocol.Reader) (drafts []*pool.Run) {
	for owed := &xc.wants.suppliers[from].owed; in.Len() > 0 && len(drafts) < maxMentions; {
		switch count, form := pool.ReadTag(in); {
		case form < pool.Refs:
			in.Fail(errors.New("a supply must have only references, stubs or bodies"))
		case owed.Add(-int64(count)) < 0:
			owed.Add(int64(count))
			in.Bytes(in.Len())
		default:
			drafts = append(drafts, pool.ReadAfterTag(in, xc.Genesis, count, form).Draft)
		}
	}
	return drafts
}

func encodeRequest(q lane.Request, answered uint64) []byte {
	b := binary.BigEndian.AppendUint64([]byte{tagRequest, byte(q.Lane)}, q.From)
	b = append(protocol.AppendFlag(binary.BigEndian.AppendUint64(b, q.To), q.Blocking), q.Tip[:]...)
	return binary.BigEndian.AppendUint64(b, answered)
}
