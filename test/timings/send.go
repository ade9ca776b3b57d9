package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/protocol"
)

// usualPayload makes a transaction of 211 bytes.
const usualPayload = 211 - protocol.TxOverhead

type fillCommand struct {
	Rate int           `default:"10000" help:"Transactions a second."`
	For  time.Duration `default:"10s"`
}

func (f *fillCommand) Run(t *target) error {
	const signers, accounts, tick = 4, 64, 10 * time.Millisecond
	c, err := t.dial()
	if err != nil {
		return err
	}
	defer c.Close()
	var w waits
	var group errgroup.Group
	began := time.Now()
	for range signers {
		group.Go(func() (err error) {
			var keys [accounts]*protocol.PrivateKey
			for i := range keys {
				keys[i] = protocol.GenerateKey()
			}
			txs := make([]protocol.Tx, f.Rate/signers/int(time.Second/tick))
			for at := time.Duration(0); at < f.For && err == nil; at += tick {
				for i := range txs {
					if txs[i], err = c.Sign(keys[i%accounts], rand.Uint64(), make([]byte, usualPayload)); err != nil {
						return err
					}
				}
				due := began.Add(at)
				time.Sleep(time.Until(due))
				err = c.Send(client.Batch{Txs: txs, Done: func(outcomes []client.Outcome) {
					for i := range outcomes {
						w.add(due, outcomes[i].Err)
					}
				}})
			}
			return err
		})
	}
	err = group.Wait()
	for c.Pending() > 0 {
		time.Sleep(tick)
	}
	w.print("receipts", time.Since(began))
	return err
}

type postCommand struct {
	Count   int `default:"200"`
	Payload int `default:"87" help:"Bytes."`
}

func (p *postCommand) Run(t *target) error {
	var w waits
	key, began := protocol.GenerateKey(), time.Now()
	for range p.Count {
		time.Sleep(rand.N(t.config.Genesis.Params.Tick.Duration())) // or each call would start just after a tick
		expiry := protocol.StampOf(time.Now().Add(10 * time.Second))
		tx, err := protocol.SignTx(t.config.Genesis.Network(), key, rand.Uint64(), expiry, make([]byte, p.Payload))
		if err != nil {
			return err
		}
		sent := time.Now()
		w.add(sent, t.post(tx))
	}
	w.print("receipts", time.Since(began))
	return nil
}

func (t *target) post(tx protocol.Tx) error {
	body := strings.NewReader(fmt.Sprintf(`{"transaction": "%x"}`, []byte(tx)))
	request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, t.url()+"/v1/transactions", body)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	var receipt protocol.Receipt
	if json.Unmarshal(text, &receipt) != nil {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return receipt.Verify(t.config.Genesis)
}

type crowdCommand struct {
	Clients int           `default:"2500" help:"Each has a connection to every operator."`
	Every   time.Duration `default:"1s" help:"How often each sends, if its last receipt has come."`
	Settle  time.Duration `default:"10s" help:"The time for connecting, after which sending starts."`
	For     time.Duration `default:"10s"`
}

func (f *crowdCommand) Run(t *target) error {
	var dials, w waits
	var group errgroup.Group
	began := time.Now().Add(f.Settle)
	for range f.Clients {
		group.Go(func() error {
			time.Sleep(rand.N(f.Settle / 2))
			dialled := time.Now()
			c, err := t.dial()
			if dials.add(dialled, err); err != nil {
				return nil //nolint:nilerr // It is counted.
			}
			defer c.Close()
			key := protocol.GenerateKey()
			for due := began.Add(rand.N(f.Every)); due.Sub(began) < f.For && time.Since(began) < f.For; due = due.Add(f.Every) {
				time.Sleep(time.Until(due))
				tx, err := c.Sign(key, rand.Uint64(), make([]byte, usualPayload))
				if err != nil {
					return err
				}
				sent := time.Now()
				_, err = c.Submit(context.Background(), tx)
				w.add(sent, err)
			}
			time.Sleep(time.Until(began.Add(f.For + time.Second))) // hanging up would slow the others
			return nil
		})
	}
	err := group.Wait()
	dials.print("clients", f.Settle/2)
	w.print("receipts", f.For)
	return err
}
