//go:build !linux

package peer

import "net"

// setCongestion does nothing: only Linux chooses a controller per socket.
func setCongestion(*net.TCPConn, string) error { return nil }
