package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tidewater/client"
	settings "tidewater/internal/config"
	"tidewater/internal/door/pass"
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
	carried atomic.Pointer[protocol.Pass]
	issuers atomic.Pointer[protocol.Issuers] // as last heard
}

func (f passFlags) readPayer(g *protocol.Genesis) (p *payer, err error) {
	p = new(payer)
	if f.Pass == "" {
		return p, nil
	}
	p.path, p.network = f.Pass, g.Network()
	if p.key, err = settings.ReadKey(f.PassKey); err == nil {
		_, err = p.read()
	}
	return p, err
}

func (p *payer) read() (protocol.Pass, error) {
	pass, err := settings.ReadPass(p.path, p.network)
	if err == nil && pass.Account != p.key.Public() {
		err = fmt.Errorf("%s is for the account %s, and --pass-key is that of %s", p.path, pass.Account, p.key.Public())
	}
	return pass, err
}

func (p *payer) carry(network *client.Client) error {
	if p.key == nil {
		return nil
	}
	pass, err := p.read()
	if err == nil {
		err = network.Carry(pass)
	}
	if err == nil {
		p.note(pass)
	}
	return err
}

// note keeps the pass that operators count: of one issuer's, the first that they saw with the latest expiry.
func (p *payer) note(pass protocol.Pass) {
	if last := p.carried.Load(); last == nil || last.Issuer != pass.Issuer || last.Expiry < pass.Expiry {
		p.carried.Store(&pass)
	}
}

// covers is gateway.Config.Covers.
func (p *payer) covers(operators int, now protocol.Stamp, calls, bytes int) bool {
	return pass.Covers(cmp.Or(p.issuers.Load(), new(protocol.Issuers)), operators, *cmp.Or(p.carried.Load(), new(protocol.Pass)), now, calls, bytes)
}

// renew follows the file and the issuers until ctx ends.
func (p *payer) renew(ctx context.Context, network *client.Client) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for again := true; again; again = wait.Sleep(ctx, time.Second) {
		p.issuers.Store(cmp.Or(network.Issuers(), p.issuers.Load()))
		if err := p.carry(network); err != nil {
			warnings.Do(func() { slog.Warn("the pass cannot be read, so the last one stands", "error", err) })
		}
	}
}
