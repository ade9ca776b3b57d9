package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"tidewater/client"
	settings "tidewater/internal/config"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

type passFlags struct {
	Pass    string `and:"pass" placeholder:"FILE" help:"A pass that covers all the wallets' transactions, on a network that has issuers. To renew it, replace the file."`
	PassKey string `and:"pass" placeholder:"FILE" help:"The private key of that pass's account."`
}

// payer is the account whose pass covers a gateway's bundles. The zero value is none.
type payer struct {
	key     *protocol.PrivateKey
	path    string
	network protocol.Hash
}

func (f passFlags) readPayer(g *protocol.Genesis) (p payer, err error) {
	if f.Pass == "" {
		return p, nil
	}
	p.path, p.network = f.Pass, g.Network()
	if p.key, err = settings.ReadKey(f.PassKey); err == nil {
		_, err = p.read()
	}
	return p, err
}

func (p payer) read() (protocol.Pass, error) {
	pass, err := settings.ReadPass(p.path, p.network)
	if err == nil && pass.Account != p.key.Public() {
		err = fmt.Errorf("%s is for the account %s, and --pass-key is that of %s", p.path, pass.Account, p.key.Public())
	}
	return pass, err
}

func (p payer) carry(network *client.Client) error {
	if p.key == nil {
		return nil
	}
	pass, err := p.read()
	if err != nil {
		return err
	}
	return network.Carry(pass)
}

// renew follows the file until ctx ends.
func (p payer) renew(ctx context.Context, network *client.Client) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for p.key != nil && wait.Sleep(ctx, time.Second) {
		if err := p.carry(network); err != nil {
			warnings.Do(func() { slog.Warn("the pass cannot be read, so the last one stands", "error", err) })
		}
	}
}
