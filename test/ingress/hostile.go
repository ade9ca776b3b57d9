//go:build linux

package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"tidewater/protocol"
)

// hostileConns each send as fast as the door reads, from an address of their own, and come back when they are closed.
const hostileConns = 32

// runHostile floods the door from the moment that it starts.
func runHostile() {
	network := genesis().Network()
	var frames atomic.Int64
	for i := range hostileConns {
		go func() {
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(i))}}
			for round := uint64(0); ; round++ {
				frame := ws.NewBinaryFrame(hostileFrame(network, i, round))
				if flags.Hostile == "pings" {
					frame = ws.NewPingFrame(nil)
				}
				flood(must(dialer.Dial("tcp", address(0))), ws.MustCompileFrame(ws.MaskFrameInPlace(frame)), &frames)
			}
		}()
	}
	time.Sleep(warmUp + time.Duration(flags.Seconds)*time.Second)
	fmt.Printf("hostile: wrote %d frames\n", frames.Load())
}

func hostileFrame(network protocol.Hash, sender int, round uint64) []byte {
	if flags.Hostile == "junk" {
		return bytes.Repeat([]byte{byte(protocol.KindSubmitBundle)}, 300)
	}
	bundle := must(protocol.SignBundle(network, start+10*protocol.Second, protocol.ID{},
		[]protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{byte(sender), 'h'}), Nonce: round & 255, Payload: fmt.Append(make([]byte, 32), round)}}))
	if flags.Hostile == "forgeries" {
		bundle[len(bundle)-20]++
	}
	return (&protocol.SubmitBundle{Bundle: bundle}).AppendFrame(nil)
}

func flood(socket net.Conn, message []byte, frames *atomic.Int64) {
	defer socket.Close()
	conn := tls.Client(socket, quickTLS())
	if _, _, err := ws.DefaultDialer.Upgrade(conn, &url.URL{Host: address(0), Path: "/v1/stream", RawQuery: "quiet=1"}); err != nil {
		time.Sleep(10 * time.Millisecond)
		return
	}
	go func() {
		for op := ws.OpBinary; op != ws.OpClose; {
			header, err := ws.ReadHeader(conn)
			if _, _ = io.CopyN(io.Discard, conn, header.Length); err != nil {
				break
			}
			op = header.OpCode
		}
		socket.Close()
	}()
	for many, sent := bytes.Repeat(message, 50), 0; sent < cmp.Or(flags.Reconnect, math.MaxInt); sent += 50 {
		if _, err := conn.Write(many); err != nil {
			return
		}
		frames.Add(50)
	}
}
