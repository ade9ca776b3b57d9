package load

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/protocol"
)

const (
	// vandalQueue is how many frames wait for a connection that an operator has dropped. The rest are not sent.
	vandalQueue = 512
	maxVerdicts = 1024
)

// vandals send badly signed and malformed transactions to every operator, and reconnect as fast as they are dropped.
type vandals struct {
	all      map[vandalKey]*vandal
	filling  []*vandal
	verdicts chan struct{}
	running  sync.WaitGroup
}

type vandalKey struct{ fault, site int }

type vandal struct {
	queues []chan junk // by operator
	http   *http.Client
	due    []*traffic.Tx
	bytes  int
	asked  int
}

type junk struct {
	frame    []byte
	handOver *handOver
}

func (d *dispatcher) vandalAt(key vandalKey) *vandal {
	if v := d.vandals.all[key]; v != nil {
		return v
	}
	if d.vandals.all == nil {
		d.vandals.all, d.vandals.verdicts = map[vandalKey]*vandal{}, make(chan struct{}, maxVerdicts)
	}
	transport := &http.Transport{TLSClientConfig: d.trust.Clone(), DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		operator := slices.IndexFunc(d.Scene.Genesis.Operators, func(o protocol.Operator) bool { return o.ClientURL == d.Scene.URL(address) })
		if operator < 0 {
			return nil, fmt.Errorf("%s is not an operator", address)
		}
		return d.network.Dial(ctx, key.site, operator)
	}}
	context.AfterFunc(d.sidelines, transport.CloseIdleConnections)
	v := &vandal{http: &http.Client{Transport: transport, Timeout: socketTimeout}}
	for operator := range d.w.Operators {
		queue := make(chan junk, vandalQueue)
		v.queues = append(v.queues, queue)
		d.vandals.running.Go(func() {
			for d.sidelines.Err() == nil {
				d.pester(d.sidelines, key.site, operator, queue)
			}
		})
	}
	d.vandals.all[key] = v
	return v
}

// pester waits for a frame, connects, and sends frames until the connection breaks.
func (d *dispatcher) pester(ctx context.Context, site, operator int, queue <-chan junk) {
	var s *socket
	for {
		var next junk
		select {
		case next = <-queue:
		case <-ctx.Done():
			return
		}
		if s == nil {
			var err error
			if s, err = d.openSocket(ctx, site, operator); err != nil {
				d.clock.SleepUntil(ctx, d.clock.Now()+50*time.Millisecond)
				return
			}
			defer s.close()
			d.vandals.running.Go(s.discard)
		}
		if s.write(next.frame) != nil {
			return
		}
		s.conn.Mark(&next.handOver.moments[operator])
	}
}

// vandalize gathers bad signatures of format 1 into the tick's frame. A malformed transaction goes alone, since it may spoil
// its frame, and is also posted to one operator in turn, whose verdict is recorded.
func (d *dispatcher) vandalize(tx *traffic.Tx, now time.Duration) {
	v := d.vandalAt(vandalKey{tx.Fault, tx.Site})
	if tx.Kind == record.BadSignature {
		if d.w.Bundles() && len(v.due) > 0 || len(v.due) == protocol.MaxFrameItems || protocol.SubmitOverhead+v.bytes+len(tx.Body) > protocol.MaxClientFrame {
			d.flushForgeries()
		}
		if len(v.due) == 0 {
			d.vandals.filling = append(d.vandals.filling, v)
		}
		v.due, v.bytes = append(v.due, tx), v.bytes+len(tx.Body)
		return
	}
	txs := []*traffic.Tx{tx}
	d.broadcast(v, txs)
	v.asked++
	operator := v.asked % d.w.Operators
	if d.w.FaultyAt(operator, now) || len(d.vandals.verdicts) == maxVerdicts {
		d.book.settle(txs)
		return
	}
	d.vandals.verdicts <- struct{}{}
	d.vandals.running.Go(func() {
		d.askVerdict(v, operator, tx)
		d.book.settle(txs)
		<-d.vandals.verdicts
	})
}

func (d *dispatcher) flushForgeries() {
	for _, v := range d.vandals.filling {
		d.broadcast(v, v.due)
		d.book.settle(v.due)
		v.due, v.bytes = nil, 0
	}
	d.vandals.filling = d.vandals.filling[:0]
}

func (d *dispatcher) broadcast(v *vandal, txs []*traffic.Tx) {
	var frame protocol.Frame = &protocol.SubmitBundle{Bundle: protocol.Bundle(txs[0].Body)}
	if !d.w.Bundles() {
		submit := new(protocol.Submit)
		for _, tx := range txs {
			submit.Txs = append(submit.Txs, protocol.Tx(tx.Body))
		}
		frame = submit
	}
	next := junk{frame.AppendFrame(nil), d.newHandOver(0, txs, 0)}
	leave(txs, d.clock.Now())
	for _, queue := range v.queues {
		select {
		case queue <- next:
		default:
		}
	}
}

func (d *dispatcher) askVerdict(v *vandal, operator int, tx *traffic.Tx) {
	url := d.Scene.Genesis.Operators[operator].ClientURL + "/v1/transactions?wait=false"
	body := strings.NewReader(fmt.Sprintf(`{"transaction":"%x"}`, []byte(tx.Body)))
	request, err := http.NewRequestWithContext(d.sidelines, http.MethodPost, url, body)
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := v.http.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // so that the connection can be used again
	if response.StatusCode < http.StatusMultipleChoices {
		d.book.fail(fmt.Sprintf("operator %d accepted a malformed transaction", operator))
		return
	}
	tx.Outcome, tx.Answered = record.Refused, d.clock.Now()
}
