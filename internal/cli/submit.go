package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/protocol"
)

type submitCommand struct {
	networkFlags
	Payload  string         `arg:"" help:"The payload as text, or - for the bytes of standard input."`
	Hex      bool           `xor:"form" help:"The payload is written in hex."`
	Signed   bool           `xor:"form" help:"The argument is a whole signed transaction in hex. Sending one again is safe."`
	NoWait   bool           `help:"Fail at once if operators refuse the transaction, although it may yet be ordered. The default sends it again each second, and waits for its receipt or for the proof that it never will be."`
	SignOnly bool           `help:"Print the signed transaction in hex and send nothing."`
	Key      string         `short:"k" env:"TIDEWATER_ACCOUNT_KEY" placeholder:"FILE" help:"The account's private key (default: a new, throwaway account)."`
	Pass     string         `env:"TIDEWATER_PASS" placeholder:"FILE" help:"The account's pass, on a network that has issuers."`
	Nonce    *uint64        `help:"The nonce (default: one that rises with the time, as in the clients)."`
	Expiry   *time.Duration `help:"How long operators may admit it (default 10s, or half the network's cap if that is less)."`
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
	tx, key, err := c.transaction(ctx, g, out.in)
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
		_, err := fmt.Fprintln(out.out, hex.EncodeToString(tx))
		return err
	}
	session, err := client.Dial(ctx, client.Config{Genesis: g, Relays: c.Via, Lifetime: c.lifetime(g), EndOnRefusal: true})
	if err != nil {
		return err
	}
	defer session.Close()
	if err := c.carry(session, g, tx.Account(), out); err != nil {
		return err
	}
	if key != nil { // sign again, by the operators' clocks
		if tx, err = session.Sign(key, tx.Nonce(), tx.Payload()); err != nil {
			return err
		}
	}
	began, id := time.Now(), tx.ID(g.Network())
	receipt, err := c.send(ctx, session, out, tx, id)
	switch {
	case errors.Is(err, client.ErrNever):
		return fmt.Errorf("%w\nfor the proof, run: tidewater receipt --never %s", err, id)
	case client.Final(err), errors.Is(err, client.ErrNotSent) && key != nil:
		return err
	case err != nil:
		return fmt.Errorf("%w\nto learn the outcome later, run: tidewater receipt --wait %s", err, id)
	}
	fmt.Fprintf(out.err, "%s, after %v\n", summarize(g, receipt), time.Since(began).Round(time.Millisecond))
	if receipt.ReachedTooFew {
		out.warn(tooFewWarning(g, session.Status()))
	}
	return out.printJSON(receipt)
}

func (c *submitCommand) carry(session *client.Client, g *protocol.Genesis, account protocol.PublicKey, out *console) error {
	if c.Pass == "" {
		return nil
	}
	pass, err := config.ReadPass(c.Pass, g.Network())
	if err != nil {
		return err
	}
	if pass.Account != account {
		return fmt.Errorf("%s is for the account %s, and this transaction is signed by %s", c.Pass, pass.Account, account)
	}
	out.warn(passFault(pass, session))
	return session.Carry(pass)
}

// send submits tx in format 1, which readers of every release can follow. After
// a refusal it waits for the final outcome, because one operator may still have
// admitted tx.
func (c *submitCommand) send(ctx context.Context, session *client.Client, out *console, tx protocol.Tx, id protocol.ID) (*protocol.Receipt, error) {
	receipt, err := session.Submit(ctx, tx)
	refused, _ := errors.AsType[*client.RefusedError](err)
	if c.NoWait || refused == nil || refused.Count == 0 || client.Final(err) || refused.Code == protocol.CodeExpiryTooFar {
		return receipt, err
	}
	fmt.Fprintf(out.err, "%v\nIt may yet be ordered. Waiting for its receipt, or for the proof that it never will be.\n", err)
	receipt, outcome := c.awaitResending(ctx, session, tx, id)
	if outcome != nil {
		return nil, fmt.Errorf("%w\n%w", err, outcome)
	}
	return receipt, nil
}

// resendEvery is how often a refused transaction is sent again.
const resendEvery = time.Second

// awaitResending is Await, but sends tx again while operators refuse it as busy or behind.
// Otherwise it would wait for the expiry, however soon they recovered.
func (c *submitCommand) awaitResending(ctx context.Context, session *client.Client, tx protocol.Tx, id protocol.ID) (*protocol.Receipt, error) {
	await := func(ctx context.Context) (*protocol.Receipt, error) {
		receipt, err := session.Await(ctx, id)
		if err == nil {
			receipt.ReachedTooFew = len(c.Via) == 0 // the operators refused its last copy
		}
		return receipt, err
	}
	for {
		pause, cancel := context.WithTimeout(ctx, resendEvery)
		receipt, err := await(pause)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return receipt, err
		}
		if receipt, err = session.Submit(ctx, tx); err == nil {
			return receipt, nil
		}
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || !refused.Code.Retry() {
			return await(ctx)
		}
	}
}

// tooFewWarning words the warning for ReachedTooFew. That is not an error,
// because an error might lead the caller to sign the ordered transaction again.
func tooFewWarning(g *protocol.Genesis, nodes []client.NodeStatus) string {
	lines := []string{fmt.Sprintf("the position is final, but may not be fair: fewer than %d of the %d operators confirmed that they took the transaction "+
		"from this machine, so those saw it first and could delay it", g.N()-g.F(), g.N())}
	for _, node := range nodes {
		if node.Err != nil {
			lines = append(lines, node.URL+": "+printable(node.Err.Error()))
		} else if !node.Counts {
			lines = append(lines, node.URL+": it runs 0.6.0 or earlier, so it cannot confirm what it has read")
		}
	}
	return strings.Join(lines, "\n  ")
}

func (c *submitCommand) lifetime(g *protocol.Genesis) time.Duration {
	if c.Expiry == nil || c.Signed {
		return g.Params.UsualLifetime()
	}
	return *c.Expiry
}

// transaction signs by this machine's clock. The key is nil if the transaction came signed.
func (c *submitCommand) transaction(ctx context.Context, g *protocol.Genesis, in io.Reader) (protocol.Tx, *protocol.PrivateKey, error) {
	lifetime := c.lifetime(g)
	if limit := g.Params.MaxExpiry.Duration(); lifetime <= 0 || lifetime > limit {
		return nil, nil, fmt.Errorf("--expiry must be above 0 and at most this network's cap of %v", limit)
	}
	payload, err := c.input(ctx, in)
	if err != nil || c.Signed {
		return payload, nil, err
	}
	key := protocol.GenerateKey()
	if c.Key != "" {
		if key, err = config.ReadKey(c.Key); err != nil {
			return nil, nil, err
		}
	}
	nonce := client.NextNonce()
	if c.Nonce != nil {
		nonce = *c.Nonce
	}
	tx, err := protocol.SignTx(g.Network(), key, nonce, protocol.StampOf(time.Now().Add(lifetime)), payload)
	return tx, key, err
}

// readInput gives up when ctx ends, so that an input which Ctrl-C cut short is not signed.
func readInput(ctx context.Context, in io.Reader) ([]byte, error) {
	const limit = 3 * protocol.MaxTxSize // room for hex and line ends
	var input []byte
	done := make(chan error, 1)
	go func() {
		var err error
		input, err = io.ReadAll(io.LimitReader(in, int64(limit)+1))
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case err := <-done:
		if len(input) > limit {
			return nil, protocol.CodeTooLarge.Err()
		}
		return input, cmp.Or(err, context.Cause(ctx))
	}
}

func (c *submitCommand) input(ctx context.Context, in io.Reader) ([]byte, error) {
	input := []byte(c.Payload)
	if c.Payload == "-" {
		var err error
		if input, err = readInput(ctx, in); err != nil {
			return nil, err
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
