package tune

import (
	"net"
	"time"

	"tidewater/protocol/tcp"
)

// keepAlive finds a client that has vanished within seven minutes. At Go's default
// of 15 seconds, an idle crowd of 100,000 would cost 13,000 packets a second.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Minute, Interval: 30 * time.Second, Count: 4}

// Client prepares a connection that was accepted from a client, on any system. It
// still works if the kernel refuses an option. Its window stays narrow until tcp.Widen.
func Client(conn net.Conn) {
	_ = tcp.TuneSending(conn, tcp.Congestion)
	if socket, ok := conn.(*net.TCPConn); ok {
		_ = socket.SetKeepAliveConfig(keepAlive)
	}
}
