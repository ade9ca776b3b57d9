// Package tune asks the kernel for what a busy process on long links needs. It
// changes speed only, and does nothing except on Linux.
package tune

import "net"

// Congestion is the TCP congestion controller that Tidewater asks for. BBR paces
// a sender by what it has sent lately, which holds back every burst.
const Congestion = "cubic"

// Listener returns l, with Socket applied to each connection that it accepts.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		_ = Socket(conn, Congestion) // only speed depends on it
	}
	return conn, err
}
