package peer

import (
	"bytes"
	"sync"
	"testing"
)

// One goroutine writes to all peers, so it must leave a full socket to that connection's own.
func TestAFullSocketHoldsUpNoOtherPeerAndLosesNothing(t *testing.T) {
	n := newNetwork(t)
	resume := make(chan struct{})
	a, quick := n.start(0), n.start(1)
	slow := n.start(2, func(c *Config) {
		handle := c.Handle
		c.Handle = func(from int, class Class, message []byte) {
			<-resume
			handle(from, class, message)
		}
	})
	read := sync.OnceFunc(func() { close(resume) })
	defer read()
	joined(t, a, quick, slow)
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, maxFlushed/2+i%7) }
	sent := 0
	for ; a.Stats(2, Lane).Queued < 1<<20; sent++ {
		a.Broadcast(Lane, content(sent))
		if !bytes.Equal(quick.receive(t).message, content(sent)) {
			t.Fatalf("the quick peer's message %d is wrong", sent)
		}
	}
	read()
	for i := range sent {
		if !bytes.Equal(slow.receive(t).message, content(i)) {
			t.Fatalf("the slow peer's message %d of %d is wrong", i, sent)
		}
	}
}

func TestAHeldPongDoesNotLengthenTheRoundTrip(t *testing.T) {
	const sent, heard, written = 1000, 70_000, 95_000
	head := frame{kind: kindPong, number: answerTo(sent, heard)}.appendHead(nil, written)
	if want := (frame{kind: kindPing}).appendHead(nil, sent+written-heard); !bytes.Equal(head[1:], want[1:]) {
		t.Errorf("got %x, want %x", head[1:], want[1:])
	}
}
