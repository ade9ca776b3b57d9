package main

import (
	"io"
	"net"
	"sync"
	"syscall"
)

const (
	maxWallets = 50_000
	// ownFiles are for the store and the links to operators. An executor that cannot open a file stops.
	ownFiles = 768
	refusal  = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\nthe gateway has too many connections\n"
)

// limitWallets makes a listener refuse connections that would take the executor's files.
func limitWallets(listener net.Listener) (net.Listener, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	files := int(min(limit.Cur, maxWallets+ownFiles))
	return limited{listener, make(chan struct{}, max(files-ownFiles, files/4))}, err
}

type limited struct {
	net.Listener
	places chan struct{}
}

func (l limited) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		select {
		case l.places <- struct{}{}:
			return &placed{conn, sync.OnceFunc(func() { <-l.places })}, nil
		default:
			_, _ = io.WriteString(conn, refusal) // a new socket's buffer has room for it
			conn.Close()
		}
	}
}

type placed struct {
	net.Conn
	release func()
}

func (p *placed) Close() error {
	defer p.release()
	return p.Conn.Close()
}
