package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/protocol"
)

type passCommand struct {
	Issue passIssueCommand `cmd:"" help:"Sign a pass for an account, offline, and print it."`
	Check passCheckCommand `cmd:"" help:"Show a pass, and fail unless the network takes it now."`
}

// longestPass keeps a slip of the unit from making one that lasts for ever.
const longestPass = 366 * 24 * time.Hour

type passIssueCommand struct {
	genesisFlag
	Account protocol.PublicKey `arg:"" help:"The account's public key, as tidewater keygen prints it."`
	Key     string             `short:"k" default:"issuer.key" env:"TIDEWATER_ISSUER_KEY" placeholder:"FILE" help:"The issuer's private key (default ${default})."`
	Calls   uint64             `required:"" placeholder:"N" help:"The calls that it may send in a second."`
	Bytes   *uint64            `placeholder:"N" help:"The bytes that it may send in a second, signatures included (default: 512 for each call)."`
	For     time.Duration      `default:"24h" help:"How long it lasts. It cannot be taken back."`
}

func (*passIssueCommand) Help() string {
	return examples("tidewater pass issue --calls 100 ACCOUNT > account.pass", "tidewater submit --key account.key --pass account.pass hello")
}

func (c *passIssueCommand) Validate() error {
	switch {
	case c.Calls < 1 || c.Calls > math.MaxUint32:
		return fmt.Errorf("--calls must be from 1 to %d", uint32(math.MaxUint32))
	case c.Bytes != nil && (*c.Bytes < uint64(protocol.TxOverhead) || *c.Bytes > math.MaxUint32):
		return fmt.Errorf("--bytes must be from %d, which is one empty call, to %d", protocol.TxOverhead, uint32(math.MaxUint32))
	case c.For <= 0 || c.For > longestPass:
		return fmt.Errorf("--for must be above 0 and at most %.0fh", longestPass.Hours())
	}
	return nil
}

func (c *passIssueCommand) Run(out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	key, err := config.ReadKey(c.Key)
	if err != nil {
		return err
	}
	quota := config.QuotaOf(uint32(c.Calls), nil)
	if c.Bytes != nil {
		quota.Bytes = uint32(*c.Bytes)
	}
	_, err = fmt.Fprintln(out.out, protocol.SignPass(g.Network(), key, c.Account, quota, protocol.StampOf(time.Now().Add(c.For))))
	return err
}

type passCheckCommand struct {
	networkFlags
	File string `arg:"" help:"The pass, or - for standard input."`
}

func (c *passCheckCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	pass, err := config.ReadPass(c.File, g.Network())
	if err != nil {
		return err
	}
	if err := out.printJSON(map[string]any{"account": pass.Account, "issuer": pass.Issuer, "quota": pass.Quota, "expiry": pass.Expiry.Time().Format(time.RFC3339)}); err != nil {
		return err
	}
	session, err := c.dial(ctx, g)
	if err != nil {
		return err
	}
	defer session.Close()
	if fault := passFault(pass, session); fault != "" {
		return errors.New(fault)
	}
	return nil
}

// passFault says why a well-signed pass covers nothing, or is empty.
func passFault(pass protocol.Pass, session *client.Client) string {
	switch issuers := session.Issuers(); {
	case pass.Expiry < session.Now():
		return "the pass expired at " + pass.Expiry.Time().Format(time.RFC3339)
	case issuers != nil && len(issuers.List) == 0:
		return "the network names no issuers, so calls need no pass"
	case issuers != nil && !issuers.Names(pass.Issuer):
		return fmt.Sprintf("the network does not name the pass's issuer, %s; GET %s lists those that it does", pass.Issuer, protocol.IssuersPath)
	}
	return ""
}
