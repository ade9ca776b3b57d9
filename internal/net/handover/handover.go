// Package handover carries handovers between two processes that cannot yet trust each
// other, because one pins a key that the other has retired. A handover proves itself.
//
// The caller sends its term (2 bytes). The answer is each later handover after its
// length (4), up to maxAnswered of them, and then a length of zero. The two then swap
// roles, since the one that lacks a handover may know no address that is still in use.
package handover

import (
	"encoding/binary"
	"fmt"
	"io"

	"tidewater/protocol"
)

const maxAnswered = 8

// Ask has g and the other end learn from each other, and returns when that hangs up. The caller bounds the time.
func Ask(conn io.ReadWriter, g *protocol.Genesis) error {
	err := learn(conn, g)
	if err == nil && teach(conn, g) == nil {
		_, _ = conn.Read(make([]byte, 1))
	}
	return err
}

// Answer serves one Ask. The caller bounds the time, and hangs up.
func Answer(conn io.ReadWriter, g *protocol.Genesis) {
	if teach(conn, g) == nil {
		_ = learn(conn, g) // anyone may call
	}
}

func learn(conn io.ReadWriter, g *protocol.Genesis) error {
	if _, err := conn.Write(binary.BigEndian.AppendUint16(nil, uint16(g.Latest().Term()))); err != nil {
		return err
	}
	for range maxAnswered + 1 {
		var size uint32
		if err := binary.Read(conn, binary.BigEndian, &size); err != nil || size == 0 {
			return err
		}
		if int64(size) > int64(protocol.MaxChangeBytes) {
			return fmt.Errorf("a handover has %d bytes, and the limit is %d", size, protocol.MaxChangeBytes)
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(conn, data); err != nil {
			return err
		}
		in := protocol.NewReader(data)
		next := in.Handover()
		if err := in.Finish(); err != nil {
			return fmt.Errorf("handover: %w", err)
		}
		if err := g.Learn(next); err != nil {
			return err
		}
	}
	return fmt.Errorf("an answer has more than %d handovers", maxAnswered)
}

func teach(conn io.ReadWriter, g *protocol.Genesis) error {
	var term uint16
	if err := binary.Read(conn, binary.BigEndian, &term); err != nil {
		return err
	}
	handovers := g.Handovers()
	handovers = handovers[min(int(term), len(handovers)):]
	var answer []byte
	for _, h := range handovers[:min(maxAnswered, len(handovers))] {
		data := h.Append(nil)
		answer = append(binary.BigEndian.AppendUint32(answer, uint32(len(data))), data...)
	}
	_, err := conn.Write(binary.BigEndian.AppendUint32(answer, 0))
	return err
}
