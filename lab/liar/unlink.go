package liar

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/core/pool"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	// defaultSlight is how late a slighted bundle is reported if the fault does not say.
	defaultSlight = 200 * time.Millisecond
	// maxForwarding bounds the bundles that wait for one door. The rest are not forwarded.
	maxForwarding = 256
)

// unlink tries to put bundles ahead of those that they follow. All liars slight the same half of the bundles, and
// favour the other half, so that one link in four has a favoured bundle after a slighted one.
func unlink(l *Liar, fault workload.Fault) *lie {
	told := new(lie)
	if slices.Contains(fault.What, successorsFirst) {
		delay := protocol.SpanOf(cmp.Or(fault.Delay.Duration(), defaultSlight))
		told.report = func(tx *pool.Tx, stamp protocol.Stamp) protocol.Stamp {
			if tx.IsBundle() && slighted(tx.ID) {
				return stamp + delay
			}
			return stamp
		}
	}
	if slices.Contains(fault.What, forwardEarly) {
		f := newForwarder(l, fault)
		told.listed, told.act = f.see, f.run
	}
	return told
}

func slighted(id protocol.ID) bool { return id[len(id)-1]%2 == 0 }

// forwarder hands successors to the honest operators' doors by a route with no delay, ahead of their predecessors.
type forwarder struct {
	*Liar
	fault  workload.Fault
	queues map[int]chan []byte // by operator
}

func newForwarder(l *Liar, fault workload.Fault) *forwarder {
	f := &forwarder{l, fault, map[int]chan []byte{}}
	for operator := range l.g.N() {
		if !slices.Contains(fault.Operators, operator) {
			f.queues[operator] = make(chan []byte, maxForwarding)
		}
	}
	return f
}

func (f *forwarder) see(run *pool.Run) {
	tx := run.Txs[0]
	if after, linked := tx.After(); !linked || !slighted(after) || slighted(tx.ID) || tx.Body == nil {
		return
	}
	frame := (&protocol.SubmitBundle{Bundle: tx.Body.Bundle()}).AppendFrame(nil)
	for _, queue := range f.queues {
		select {
		case queue <- frame:
		default:
		}
	}
}

func (f *forwarder) run(ctx context.Context) error {
	if !f.Scene.Clock.SleepUntil(ctx, f.fault.Start()-leadIn) {
		return nil
	}
	ctx, stop := context.WithDeadline(ctx, f.Scene.Clock.Wall(f.fault.End()))
	defer stop()
	var group errgroup.Group
	for operator, queue := range f.queues {
		group.Go(func() error {
			// A door may be down, or may drop it.
			for f.Scene.Clock.SleepUntil(ctx, f.Scene.Clock.Now()+leadIn/20) {
				f.feed(ctx, f.Scene.Doors[operator][0], queue)
			}
			return nil
		})
	}
	return group.Wait()
}

// feed writes frames to a door until the connection or ctx ends.
func (f *forwarder) feed(ctx context.Context, door string, frames <-chan []byte) {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: scene.ClientTLS(f.w)}}
	defer web.CloseIdleConnections()
	//nolint:bodyclose // The library closes the body.
	stream, _, err := websocket.Dial(ctx, f.Scene.URL(door)+protocol.StreamPath, &websocket.DialOptions{HTTPClient: web})
	if err != nil {
		return
	}
	defer func() { _ = stream.CloseNow() }()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stream.SetReadLimit(protocol.MaxServerFrame)
	go func() {
		defer stop()
		for err := error(nil); err == nil; {
			_, _, err = stream.Read(ctx)
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-frames:
			if stream.Write(ctx, websocket.MessageBinary, frame) != nil {
				return
			}
		}
	}
}
