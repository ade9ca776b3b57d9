package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAProbeReportsAQueueThatIsStuckOrFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p probe
		var queued []func()
		send := func(call func()) bool { queued = append(queued, call); return true }
		p.wait(send)
		time.Sleep(time.Second)
		if wait := p.wait(send); wait != time.Second || len(queued) != 1 {
			t.Fatalf("a stuck queue takes %v and holds %d probes", wait, len(queued))
		}
		queued[0]()
		p.wait(send)
		queued[1]()
		full := func(func()) bool { return false }
		if wait := p.wait(full); wait != 0 {
			t.Fatalf("an empty queue takes %v", wait)
		}
		if wait := p.wait(full); wait == 0 {
			t.Fatal("a full queue takes no time")
		}
	})
}
