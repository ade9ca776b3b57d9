package socket

import (
	"bytes"
	"sync"

	"github.com/gobwas/ws"
)

// buffer holds one write. Streams borrow them, so that an idle one has none.
type buffer struct {
	bytes.Buffer
	header [ws.MaxHeaderSize]byte
}

var buffers = sync.Pool{New: func() any {
	b := new(buffer)
	b.Grow(writeBytes + 4<<10) // with room for what TLS adds
	return b
}}

func newBuffer() *buffer { return buffers.Get().(*buffer) }

func (b *buffer) free() {
	b.Reset()
	buffers.Put(b)
}

// queue is the bytes that wait to be encrypted and written.
type queue struct {
	pieces [][]byte
	open   bool // the last piece is the queue's own, and may grow
}

func (q *queue) addCopy(p []byte) {
	if !q.open || len(q.pieces[len(q.pieces)-1]) >= maxCopied {
		q.pieces, q.open = append(q.pieces, nil), true
	}
	last := &q.pieces[len(q.pieces)-1]
	*last = append(*last, p...)
}

func (q *queue) add(p []byte) {
	if len(p) <= maxCopied {
		q.addCopy(p)
	} else {
		q.pieces, q.open = append(q.pieces, p), false
	}
}

// take moves up to writeBytes to b.
func (q *queue) take(b *buffer) {
	for len(q.pieces) > 0 {
		first := q.pieces[0]
		n, _ := b.Write(first[:min(len(first), writeBytes-b.Len())])
		if n < len(first) {
			q.pieces[0] = first[n:]
			return
		}
		q.pieces[0], q.pieces = nil, q.pieces[1:]
	}
	*q = queue{}
}
