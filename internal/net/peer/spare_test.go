package peer

import (
	"bytes"
	"testing"
)

func TestAMessageThatIsKeptOutlastsThoseThatAreRecycled(t *testing.T) {
	n := newNetwork(t)
	sender, receiver := n.start(0), n.start(1)
	joined(t, sender, receiver)
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1<<(leastSpareBits-1+i%10)+i%3-1) }
	kept := map[int][]byte{}
	for i := range 200 {
		sender.Send(1, Lane, content(i))
		message := receiver.receive(t).message
		if !bytes.Equal(message, content(i)) {
			t.Fatalf("message %d is wrong", i)
		}
		if i%7 == 0 {
			kept[i] = message
		} else {
			Recycle(message)
		}
	}
	for i, message := range kept {
		if !bytes.Equal(message, content(i)) {
			t.Errorf("message %d has changed", i)
		}
	}
}
