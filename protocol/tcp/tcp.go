// Package tcp is how clients and nodes alike use a TCP connection. It changes speed
// only, and programs that use the client need not import it.
package tcp

import "net"

// Congestion is the TCP congestion controller that a connection starts with. It never
// paces or pauses a sender, and Flow leaves it only when losses hold one back.
const Congestion = "cubic"

// Tune prepares a TCP connection for bursts both ways, and leaves alone any other, or one that is closed.
// The error is the kernel's refusal of an option, and the connection still works.
func Tune(conn net.Conn, congestion string) error {
	Widen(conn)
	return TuneSending(conn, congestion)
}
