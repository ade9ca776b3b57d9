package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/protocol"
)

type submitCommand struct {
	networkFlags
	Payload  string        `arg:"" help:"The payload as text, or - for the bytes of standard input."`
	Hex      bool          `xor:"form" help:"The payload is written in hex."`
	Signed   bool          `xor:"form" help:"The argument is a whole signed transaction in hex. Sending one again is safe."`
	SignOnly bool          `help:"Print the signed transaction in hex and send nothing."`
	Key      string        `short:"k" env:"TIDEWATER_ACCOUNT_KEY" placeholder:"FILE" help:"The account's private key (default: a new, throwaway account)."`
	Nonce    *uint64       `help:"The nonce (default: the time in microseconds, so that nonces rise)."`
	Expiry   time.Duration `default:"10s" help:"How long operators may admit it."`
}

func (*submitCommand) Help() string {
	return examples(`tidewater submit --key account.key "buy 10 at 99" > receipt.json`,
		"tidewater submit --key account.key - < order.bin",
		"tidewater submit --via http://127.0.0.1:7200 --hex c0ffee")
}

func (c *submitCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	tx, err := c.transaction(g, out.in)
	if err == nil {
		err = g.ValidateTx(tx)
	}
	if protocol.CodeOf(err) == protocol.CodeTooLarge {
		return fmt.Errorf("%w: this network takes payloads of up to %d bytes", err, g.Params.MaxPayload)
	}
	if err != nil {
		return err
	}
	if c.Key == "" && !c.Signed {
		out.warn(fmt.Sprintf("there is no --key, so this is signed by the throwaway account %s, whose key is not kept", tx.Account()))
	}
	if c.SignOnly {
		fmt.Fprintln(out.out, hex.EncodeToString(tx))
		return nil
	}
	session, err := c.dial(ctx, g)
	if err != nil {
		return err
	}
	defer session.Close()
	began := time.Now()
	receipt, err := session.Submit(ctx, tx)
	if client.Final(err) {
		return err
	}
	if err != nil {
		id, _ := tx.Names(g.Network())
		return fmt.Errorf("%w\nto learn the outcome later, run: tidewater receipt %s", err, id)
	}
	fmt.Fprintf(out.err, "%s, after %v\n", summarize(g, receipt), time.Since(began).Round(time.Millisecond))
	return out.printJSON(receipt)
}

func (c *submitCommand) transaction(g *protocol.Genesis, in io.Reader) (protocol.Tx, error) {
	payload, err := c.input(in)
	if err != nil || c.Signed {
		return payload, err
	}
	if limit := g.Params.MaxExpiry.Duration(); c.Expiry <= 0 || c.Expiry > limit {
		return nil, fmt.Errorf("--expiry must be above 0 and at most this network's cap of %v", limit)
	}
	key := protocol.GenerateKey()
	if c.Key != "" {
		if key, err = config.ReadKey(c.Key); err != nil {
			return nil, err
		}
	}
	nonce := uint64(time.Now().UnixMicro()) // a rollup may want rising nonces
	if c.Nonce != nil {
		nonce = *c.Nonce
	}
	return protocol.SignTx(g.Network(), key, nonce, protocol.StampOf(time.Now().Add(c.Expiry)), payload)
}

func (c *submitCommand) input(in io.Reader) ([]byte, error) {
	input := []byte(c.Payload)
	if c.Payload == "-" {
		const limit = 3 * protocol.MaxTxSize // room for hex and line ends
		var err error
		if input, err = io.ReadAll(io.LimitReader(in, int64(limit)+1)); err != nil {
			return nil, err
		}
		if len(input) > limit {
			return nil, protocol.CodeTooLarge.Err()
		}
	}
	if !c.Hex && !c.Signed {
		return input, nil
	}
	decoded, err := hex.DecodeString(bareHex(string(input)))
	if err != nil {
		return nil, fmt.Errorf("the argument is not hex: %w", err)
	}
	return decoded, nil
}
