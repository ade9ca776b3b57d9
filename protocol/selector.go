package protocol

import (
	"encoding/binary"
	"fmt"
)

// Selector names the calls of one account, or those of one topic. The zero value names none.
type Selector struct {
	key string // as it begins a record: see section_index.go
}

// ByAccount selects the calls that a key signed.
func ByAccount(account PublicKey) Selector {
	return Selector{string(append([]byte{accountRecord}, account[:]...))}
}

// ByTopic selects the calls that have a topic: see TopicOf.
func ByTopic(topic uint16) Selector {
	return Selector{string(binary.BigEndian.AppendUint16([]byte{topicRecord}, topic))}
}

const topicSize = 2

// TopicOf returns a payload's first two bytes as a big-endian number. A shorter payload has no topic.
func TopicOf(payload []byte) (topic uint16, has bool) {
	if len(payload) < topicSize {
		return 0, false
	}
	return binary.BigEndian.Uint16(payload), true
}

// Matches reports whether s selects a call.
func (s Selector) Matches(call *Call) bool {
	switch {
	case s.key == "":
		return false
	case s.key[0] == accountRecord:
		return s.key[1:] == string(call.Account[:])
	}
	return len(call.Payload) >= topicSize && s.key[1:] == string(call.Payload[:topicSize])
}

// String returns s as a query parameter of SelectionPath.
func (s Selector) String() string {
	switch {
	case s.key == "":
		return ""
	case s.key[0] == accountRecord:
		return fmt.Sprintf("account=%x", s.key[1:])
	}
	return fmt.Sprintf("topic=%d", binary.BigEndian.Uint16([]byte(s.key[1:])))
}

// at returns what the record of a selected call at an offset begins with.
func (s Selector) at(offset uint64) []byte {
	return binary.BigEndian.AppendUint16([]byte(s.key), uint16(offset))
}
