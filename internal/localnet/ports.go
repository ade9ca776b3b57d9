package localnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// claims are never closed: see FreePorts. There is one for each port handed out.
var claims struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FreePorts returns the first of count free loopback ports in a row. They lie
// below the range of outgoing connections, which could otherwise take the port
// of an operator while it restarts.
//
// Until this process ends, no other call on the machine returns them, even while
// nothing listens there. The claim is a UDP socket with the port's number, which
// is exclusive and leaves the TCP port free.
func FreePorts(count int) (first int, err error) {
	for range 200 {
		first = 10100 + rand.N(19900) // browsers and Node refuse to call port 10080
		if err = claim(first, count); err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("found no %d free ports in a row: %w", count, err)
}

func claim(first, count int) (err error) {
	var sockets []net.PacketConn
	for port := first; port < first+count && err == nil; port++ {
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", loopback(port)); err == nil {
			sockets = append(sockets, socket)
		}
	}
	if err == nil {
		err = probe(first, count)
	}
	if err != nil {
		for _, socket := range sockets {
			socket.Close()
		}
		return err
	}
	claims.Lock()
	defer claims.Unlock()
	claims.sockets = append(claims.sockets, sockets...)
	return nil
}

func probe(first, count int) error {
	for port := first; port < first+count; port++ {
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return fmt.Errorf("ports %d to %d are needed (choose others with --port): %w", first, first+count-1, err)
		}
		listener.Close()
	}
	return nil
}
