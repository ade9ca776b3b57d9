package main

import (
	"io"
	"net"
	"testing"
)

func TestAWalletPastTheLimitIsRefusedUntilAnotherLeaves(t *testing.T) {
	l := limited{must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{}, 1)}
	defer l.Close()
	dial := func() net.Conn {
		conn := must(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial()
	first, next := must(l.Accept()), make(chan net.Conn)
	go func() { next <- must(l.Accept()) }()
	if got := must(io.ReadAll(dial())); string(got) != refusal {
		t.Errorf("the second got %q", got)
	}
	first.Close()
	dial()
	(<-next).Close()
}
