package tcp

import (
	"net"
	"testing"
)

func TestOnlyTheKernelsRefusalIsAnError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	if Tune(conn, "no-such-thing") == nil {
		t.Error("an unknown controller was taken")
	}
	conn.Close()
	if err := Tune(conn, "no-such-thing"); err != nil {
		t.Errorf("a closed connection gave %v", err)
	}
}
