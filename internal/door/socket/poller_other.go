//go:build !linux

package socket

import (
	"net"
	"time"
)

// poller has nothing to do on this system, where every stream has a goroutine.
type poller struct{}

func (*poller) start(*loop, func(time.Duration)) error { return nil }
func (*poller) stop()                                  {}

func (*poller) adopt(c *Conn, socket net.Conn) (wire, error) { return newBlockingWire(c, socket), nil }
