package standin

import (
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

const (
	// suspicion is how long a peer that a short name has misled gets longer ones.
	suspicion = 5 * protocol.Second
	// A supply is sent once it is this long.
	supplyBytes = 4 << 20
	shortSupply = 16 << 10
	// As a real operator does, a stand-in answers one request with so many transactions at most, and rations the
	// bytes of all its answers.
	maxServedTxs = 4 * maxSegmentTxs
	servedPerS   = 48 << 20
	servedBurst  = 16 << 20
)

// handle takes a message of the subject's as it is sent, and answers when it would have arrived.
// Catching up needs no answer.
func (s *standIn) handle(_ int, _ peer.Class, message []byte) {
	if len(message) == 0 {
		return
	}
	s.check(message, s.hear(message))
	var answer func(body []byte, now protocol.Stamp) error
	switch message[0] {
	case tagClock:
		answer = s.answerProbe
	case tagConsensus:
		if consensus.IsVote(message[1:]) || consensus.IsProposal(message[1:]) {
			return
		}
		answer = s.answerAsk
	case tagRequest:
		answer = s.answerRequest
	case tagWant:
		answer = s.answerWant
	case tagSupply:
		answer = s.confirmSupply
	case tagUnclear:
		answer = s.noteMisled
	case tagWish:
		answer = s.echoWish
	default:
		return
	}
	arrival := s.clock.Now() + s.delays[subject][s.self]
	s.post.at(arrival, func() { s.check(message, answer(message[1:], arrival)) })
}

func (s *standIn) check(message []byte, err error) {
	if err != nil {
		s.fail("the stand-ins cannot read operator 0's message with tag %d: %v", message[0], err)
	}
}

func (s *standIn) answerProbe(probe []byte, _ protocol.Stamp) error {
	reply, err := s.clock.Handle(subject, probe)
	if reply != nil {
		s.send(urgent, s.clock.Now(), append([]byte{tagClock}, reply...))
	}
	return err
}

// answerAsk lets the subject start, once all its links are up. It never gets help to change the view.
func (s *standIn) answerAsk(body []byte, now protocol.Stamp) error {
	m, err := consensus.Decode(body)
	if ask, ok := m.(*consensus.Ask); ok && s.linksToGo.Load() <= 0 {
		genesis := &consensus.Prepared{Name: consensus.GenesisBlock(s.genesis.N()).Name()}
		s.send(urgent, now, encode(&consensus.Answer{Nonce: ask.Nonce, High: genesis}))
	}
	return err
}

func (s *standIn) answerRequest(body []byte, now protocol.Stamp) error {
	in := protocol.NewReader(body)
	lane, from, to := int(in.Uint8()), in.Uint64(), in.Uint64()
	if in.Err() == nil && lane != subject && lane < s.genesis.N() {
		for _, held := range s.chains.serve(lane, from, to, now-s.delays[lane][s.self]) {
			if !s.served.AllowN(time.Now(), held.txs*refSize) {
				break
			}
			s.send(lanes, now, held.pack(s.leastForm(now), s.genesis.Network()))
		}
	}
	return in.Err()
}

func (s *standIn) confirmSupply(body []byte, now protocol.Stamp) error {
	if len(body) > shortSupply {
		s.send(lanes, now, []byte{tagConfirm})
	}
	return nil
}

func (s *standIn) answerWant(body []byte, now protocol.Stamp) error {
	in, wanted := protocol.NewReader(body), stubs
	if in.Uint8() > 0 {
		wanted = bodies
	}
	for in.Len() > 0 && in.Err() == nil {
		var runs []run
		supply := []byte{tagSupply}
		for in.Len() > 0 && in.Err() == nil && len(supply) < supplyBytes {
			if r, found := s.traffic.find(readMention(in, s.genesis.Network())); found {
				runs, supply = append(runs, r), appendMention(supply, r, wanted, s.genesis.Network())
			}
		}
		if len(runs) == 0 || !s.served.AllowN(time.Now(), len(supply)) {
			break
		}
		if arrival := s.send(lanes, now, supply); wanted == bodies {
			s.traffic.supplied(runs, now-s.delays[subject][s.self], arrival)
		}
	}
	return in.Err()
}

func (s *standIn) noteMisled(_ []byte, now protocol.Stamp) error {
	s.misledUntil.Store(int64(now + suspicion))
	return nil
}

// echoWish wishes to shed what the subject does, as a peer with the same machine would.
func (s *standIn) echoWish(wish []byte, now protocol.Stamp) error {
	s.send(urgent, now, append([]byte{tagWish}, wish...))
	return nil
}
