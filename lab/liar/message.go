package liar

import (
	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

// message is what the node says to one peer.
type message struct {
	to    int
	class peer.Class
	bytes []byte
}

func (m message) is(tag byte) bool { return m.bytes[0] == tag }

// agreement decodes a message of agreement, and gives nil for any other.
func (m message) agreement() consensus.Message {
	if !m.is(replica.TagConsensus) {
		return nil
	}
	decoded, _ := consensus.Decode(m.bytes[1:]) // the node has just encoded it
	return decoded
}

// saying returns m with other content.
func (m message) saying(content consensus.Message) message {
	m.bytes = consensus.Encode([]byte{replica.TagConsensus}, content)
	return m
}

// env passes what the node sends through the lies in force.
type env struct {
	replica.Env
	*Liar
}

func (l *Liar) wrapEnv(inner replica.Env) replica.Env { return env{inner, l} }

func (e env) Send(to int, class peer.Class, bytes []byte) {
	var next func(message)
	honest := func(m message) { e.Env.Send(m.to, m.class, m.bytes) }
	for _, told := range e.telling() {
		if rest := next; told.send != nil {
			if rest == nil {
				rest = honest
			}
			next = func(m message) { told.send(m, rest) }
		}
	}
	if next == nil {
		honest(message{to, class, bytes})
		return
	}
	for operator := range e.g.N() {
		if operator == to || to == replica.Everyone && operator != e.Self {
			next(message{operator, class, bytes})
		}
	}
}
