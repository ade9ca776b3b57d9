package cli

import (
	"encoding/json"
	"errors"
	"fmt"

	"tidewater/internal/config"
	"tidewater/protocol"
)

type verifyCommand struct {
	genesisFlag
	File        string  `arg:"" help:"The receipt, alone or as /v1/transactions gives it with its call, or - for standard input."`
	Transaction *string `placeholder:"HEX" help:"Fail unless the file is about this signed transaction, or a call of this bundle."`
	Never       bool    `help:"The file is a proof that an ID will never have a position, as from receipt --never."`
}

func (*verifyCommand) Help() string {
	return examples("tidewater verify receipt.json", "tidewater submit hello | tidewater verify -", "tidewater verify --never proof.json")
}

func (c *verifyCommand) Run(out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	text, err := config.ReadText(c.File)
	if err != nil {
		return err
	}
	// Scripts take success to mean a position, so the opposite proof passes only if it is asked for.
	verify := c.verifyReceipt
	if c.Never {
		verify = c.verifyNever
	}
	id, summary, err := verify(g, text)
	if err != nil {
		return err
	}
	if c.Transaction != nil {
		first, calls, err := signedID(g, *c.Transaction)
		if err != nil {
			return fmt.Errorf("--transaction: %w", err)
		}
		index := 0
		for index < calls && first.Call(index) != id {
			index++
		}
		if index == calls {
			return fmt.Errorf("%s is the %s of %s, NOT of this transaction, %s", c.File, c.subject(), id, first)
		}
	}
	_, err = fmt.Fprintf(out.out, "valid: %s\n", summary)
	return err
}

func (c *verifyCommand) subject() string {
	if c.Never {
		return "proof of never"
	}
	return "receipt"
}

// judge explains why a proof failed to verify.
func (c *verifyCommand) judge(g *protocol.Genesis, err error) error {
	switch {
	case errors.Is(err, protocol.ErrUnknownCommittee):
		return fmt.Errorf("cannot tell whether %s is true or forged: %w", c.File, err)
	case err != nil:
		return fmt.Errorf("%s is NOT a valid %s of network %s: %w", c.File, c.subject(), g.Name, err)
	}
	return nil
}

func (c *verifyCommand) verifyReceipt(g *protocol.Genesis, text []byte) (id protocol.ID, summary string, err error) {
	var shape struct{ Version, Receipt, Statements, Error json.RawMessage }
	unversioned := json.Unmarshal(text, &shape) == nil && shape.Version == nil // what is wrong with the text is said below
	found, withBody := protocol.Found{Receipt: new(protocol.Receipt)}, unversioned && shape.Receipt != nil
	switch {
	case unversioned && shape.Statements != nil:
		return id, "", fmt.Errorf("%s is no receipt, and may be a proof that there will never be one: check it with --never", c.File)
	case withBody:
		err = protocol.DecodeStrictly(text, &found)
	case unversioned && shape.Error != nil:
		err = fmt.Errorf("it is a node's error: %#.300q", shape.Error)
	case unversioned:
		err = errors.New("it has no version")
	default:
		err = json.Unmarshal(text, found.Receipt)
	}
	if err != nil {
		return id, "", fmt.Errorf("%s is not a receipt: %w", c.File, config.ExplainJSON(text, err))
	}
	if withBody {
		err = found.VerifyBody(g.Network())
	}
	if err == nil {
		err = found.Receipt.Verify(g)
	}
	if err != nil {
		return id, "", c.judge(g, err)
	}
	if summary = summarize(g, found.Receipt); withBody {
		call := found.Body()
		summary += fmt.Sprintf("\naccount %s, nonce %d, payload %x", call.Account, call.Nonce, call.Payload)
	}
	return found.Receipt.Entry.ID, summary, nil
}

func (c *verifyCommand) verifyNever(g *protocol.Genesis, text []byte) (id protocol.ID, summary string, err error) {
	var proof protocol.NeverProof
	if err := protocol.DecodeStrictly(text, &proof); err != nil {
		return id, "", fmt.Errorf("%s is not a proof of never: %w", c.File, config.ExplainJSON(text, err))
	}
	if err := proof.Verify(g); err != nil {
		return id, "", c.judge(g, err)
	}
	return proof.ID, fmt.Sprintf("%s has NO position and will never have one, as %d of %d operators have signed", proof.ID, len(proof.Statements), g.N()), nil
}

// signedID returns the ID of a transaction or a bundle in hex, and counts its calls. The ID leaves out the signatures, so those are checked here.
func signedID(g *protocol.Genesis, text string) (id protocol.ID, calls int, err error) {
	var tx protocol.Tx
	if err := tx.UnmarshalText([]byte(bareHex(text))); err != nil {
		return id, 0, err
	}
	unit, validate, verify := protocol.Unit(tx), func() error { return g.ValidateTx(tx) }, tx.Verify
	if bundle := unit.Bundle(); bundle != nil {
		validate, verify = func() error { return g.ValidateBundle(bundle) }, bundle.Verify
	}
	if err := validate(); err != nil {
		return id, 0, err
	}
	if id, _ = unit.Names(g.Network()); !verify(g.Network(), id) {
		return id, 0, protocol.CodeBadSignature.Err()
	}
	return id, unit.Calls(), nil
}
