package door_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"tidewater/internal/door"
	"tidewater/internal/door/admit"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// tapped is a connection that calls a function before each write.
type tapped struct {
	*wire
	before func()
}

func (t tapped) Send(frames ...[]byte) int {
	t.before()
	return t.wire.Send(frames...)
}

func TestAReceiptDoesNotWaitForARoundOfWritesToACrowd(t *testing.T) {
	const crowd, sealAt = 5000, 500
	r := newRig(t, nil)
	trader, tx := r.dial(1), r.call(0)
	trader.ask(tx)
	r.run()
	writes, waited := -crowd, 0 // each is first greeted
	count := func() {
		if writes++; writes == sealAt {
			r.Seal(tx)
			r.desk.Match()
		}
		if writes > sealAt && len(heard[*protocol.Receipts](trader)) == 0 {
			waited++
		}
	}
	for range crowd {
		r.door.Open(tapped{&wire{rig: r}, count}, netip.AddrFrom4([4]byte{10, 0, 0, 2}), 0, true).Read(new(protocol.Watch).AppendFrame(nil), r.now)
	}
	if r.run(); writes != crowd || waited > 100 {
		t.Errorf("the receipt waited for %d writes of %d", waited, writes)
	}
}

// slowNotary does not finish signing until the test ends.
type slowNotary struct {
	*notary
	signing chan struct{}
	done    <-chan struct{}
}

func (n slowNotary) State() desk.State {
	state := n.notary.State()
	state.Notary = n
	return state
}

func (n slowNotary) SignNevers([][]protocol.ID) []protocol.Never {
	close(n.signing)
	<-n.done
	return nil
}

func TestAdmissionIsSteeredWhileStatementsAreBeingSigned(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	n, wished := slowNotary{&notary{remembers: true}, make(chan struct{}), ctx.Done()}, make(chan struct{})
	n.rig = newRig(t, func(_ *door.Config, c *desk.Config) {
		n.rig, c.Backend = c.Backend.(*rig), n
		c.Admission.Agree = func(wish admit.Wish) admit.Wish {
			select {
			case wished <- struct{}{}:
			default:
			}
			return wish
		}
	})
	_, id := n.expiring(1, -time.Second)
	n.horizon = n.clock()
	n.dialNever(1).say(&protocol.Watch{IDs: []protocol.ID{id}})
	n.run()
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { n.desk.Run(ctx) })
	for _, step := range []chan struct{}{n.signing, wished} {
		select {
		case <-step:
		case <-ctx.Done():
			t.Fatal("no wish was made while a statement was being signed")
		}
	}
}
