//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"time"
)

// Datagrams show what repair could gain at best: they have no congestion control, encryption or real
// payload. Each group is followed by a packet that stands for its parity, and so mends any one loss
// in it. The receiver asks again for what a group still lacks.
const (
	datagramSize = 1400
	group        = 16
	askAgain     = 300 * time.Millisecond
)

// ends returns how many datagrams, parity aside, there are up to the end of each frame.
func (t trial) ends() (ends []int) {
	total := 0
	for i := range t.frames() {
		total += (t.size(i) + datagramSize - 1) / datagramSize
		ends = append(ends, total)
	}
	return ends
}

func (t trial) sendDatagrams(address string) error {
	conn, err := net.Dial("udp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	send := func(number uint32) {
		_, _ = conn.Write(binary.BigEndian.AppendUint32(make([]byte, 0, datagramSize), number)[:datagramSize])
	}
	go func() {
		for asked := make([]byte, 4); ; {
			if _, err := conn.Read(asked); err != nil {
				return
			}
			send(binary.BigEndian.Uint32(asked))
		}
	}()
	ends, sent := t.ends(), 0
	t.play(func(frame int, _ []byte) {
		for ; sent < ends[frame]; sent++ {
			number := uint32(sent + sent/group)
			if send(number); sent%group == group-1 {
				send(number + 1)
			}
		}
	})
	time.Sleep(patience)
	return nil
}

func (t trial) receiveDatagrams(address string, arrived []time.Time) error {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	ends := t.ends()
	groups := ends[len(ends)-1]/group + 1
	came, asked, counts := make([]time.Time, groups*(group+1)), make([]time.Time, groups), make([]int, groups)
	_ = conn.SetDeadline(time.Now().Add(t.length() + 2*patience))
	for whole, packet := 0, make([]byte, datagramSize); ; {
		_, from, err := conn.ReadFrom(packet)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			return err
		}
		number, now := int(binary.BigEndian.Uint32(packet)), time.Now()
		if number >= len(came) || !came[number].IsZero() {
			continue
		}
		of := func(g int) []time.Time { return came[g*(group+1):][:group+1] }
		g := number / (group + 1)
		came[number] = now
		if counts[g]++; counts[g] == group {
			of(g)[slices.IndexFunc(of(g), time.Time.IsZero)] = now
		}
		for whole < g && counts[whole] >= group {
			whole++
		}
		for short := whole; short < g; short++ {
			for i, at := range of(short) {
				if at.IsZero() && now.Sub(asked[short]) > askAgain {
					_, _ = conn.WriteTo(binary.BigEndian.AppendUint32(nil, uint32(short*(group+1)+i)), from)
				}
			}
			if now.Sub(asked[short]) > askAgain {
				asked[short] = now
			}
		}
	}
	next := 0
	for frame, end := range ends {
		for ; next < end; next++ {
			at := came[next+next/group]
			if at.IsZero() {
				return nil
			}
			if at.After(arrived[frame]) {
				arrived[frame] = at
			}
		}
	}
	return nil
}
