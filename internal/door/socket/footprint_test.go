package socket

import (
	"slices"
	"testing"
)

// A release of Go that renames a field of crypto/tls would slow every read, and break nothing else.
func TestAFootprintFindsEveryPartOfTLS(t *testing.T) {
	conn, p := serve(t, kind{secure: true}, Config{}).raw(1)
	checkEcho(t, conn)
	p.loop.mu.Lock()
	defer p.loop.mu.Unlock()
	if read := p.readFootprint(); slices.Contains(read[:], 0) {
		t.Errorf("a read's footprint lacks a part: %x", read)
	}
	if write := p.forWrite; slices.Contains(write[:6], 0) || write[4] == p.readFootprint()[4] {
		t.Errorf("a write's footprint lacks a part, or has the cipher of reads: %x", write)
	}
}
