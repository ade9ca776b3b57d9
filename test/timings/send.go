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
	Calls   int `help:"Post bundles of this many calls, in place of format 1."`
}

func (p *postCommand) Run(t *target) error {
	var w waits
	key, began := protocol.GenerateKey(), time.Now()
	for range p.Count {
		time.Sleep(rand.N(t.config.Genesis.Params.Tick.Duration())) // or each call would start just after a tick
		expiry := protocol.StampOf(time.Now().Add(10 * time.Second))
		field, unit, err := p.sign(t.config.Genesis.Network(), key, expiry)
		if err != nil {
			return err
		}
		sent := time.Now()
		w.add(sent, t.post(field, unit))
	}
	w.print("receipts", time.Since(began))
	return nil
}

func (p *postCommand) sign(network protocol.Hash, key *protocol.PrivateKey, expiry protocol.Stamp) (field string, unit []byte, err error) {
	if p.Calls == 0 {
		unit, err = protocol.SignTx(network, key, rand.Uint64(), expiry, make([]byte, p.Payload))
		return "transaction", unit, err
	}
	calls := make([]client.Call, p.Calls)
	for i := range calls {
		calls[i] = client.Call{Key: key, Nonce: rand.Uint64(), Payload: make([]byte, p.Payload)}
	}
	unit, err = protocol.SignBundle(network, expiry, protocol.ID{}, calls)
	return "bundle", unit, err
}

// post verifies the last receipt of the answer.
func (t *target) post(field string, unit []byte) error {
	body := strings.NewReader(fmt.Sprintf(`{"%s": "%x"}`, field, unit))
	request, err := http.NewRequestWithContext(context.Background(), http.MethodPost, t.url()+"/v1/"+field+"s", body)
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
	var bundle struct{ Receipts []json.RawMessage }
	if field == "bundle" && json.Unmarshal(text, &bundle) == nil && len(bundle.Receipts) > 0 {
		text = bundle.Receipts[len(bundle.Receipts)-1]
	}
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
