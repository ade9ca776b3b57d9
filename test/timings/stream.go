package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewater/client"
	"tidewater/protocol"
)

type streamCommand struct {
	Calls    int           `default:"1" help:"In each Send."`
	Open     int64         `default:"1" help:"Sends that may await their outcomes at once."`
	Accounts int           `default:"8"`
	Payload  int           `default:"87" help:"Bytes."`
	For      time.Duration `default:"5s"`
}

func (s *streamCommand) Run(t *target) error {
	c, err := t.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	stream, err := c.Stream(client.StreamConfig{})
	if err != nil {
		return err
	}
	keys := make([]*protocol.PrivateKey, s.Accounts)
	for i := range keys {
		keys[i] = protocol.GenerateKey()
	}
	var w waits
	open, calls, payload, began := semaphore.NewWeighted(s.Open), make([]client.Call, s.Calls), make([]byte, s.Payload), time.Now()
	for sent := 0; time.Since(began) < s.For; sent += len(calls) {
		for i := range calls {
			calls[i] = client.Call{Key: keys[(sent+i)%len(keys)], Payload: payload}
		}
		_ = open.Acquire(context.Background(), 1) // fails only when its context ends
		at := time.Now()
		end := func(err error) {
			w.add(at, err)
			open.Release(1)
		}
		if _, err := stream.Send(func(outcomes []client.Outcome) { end(outcomes[0].Err) }, calls...); err != nil {
			end(err)
			time.Sleep(time.Millisecond)
		}
	}
	err = open.Acquire(context.Background(), s.Open)
	w.print(fmt.Sprintf("sends of %d", s.Calls), time.Since(began))
	return err
}
