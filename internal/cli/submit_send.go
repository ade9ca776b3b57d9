package cli

import (
	"context"
	"errors"
	"fmt"

	"tidewater/client"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// submission is one call to send. If key is not nil, tx is signed anew by the operators' clocks.
type submission struct {
	session *client.Client
	genesis *protocol.Genesis
	console *console
	key     *protocol.PrivateKey
	tx      protocol.Tx
}

// takesBundles reports whether a certificate shows that the network does. If none does, format 1 still works.
func takesBundles(ctx context.Context, session *client.Client, g *protocol.Genesis) bool {
	for range 3 { // a block that takes a checkpoint does not tell
		certificate, err := session.Certificate(ctx, 0)
		if err != nil || !certificate.Result.HasCheckpoint() {
			return err == nil && certificate.Result.Settled() != 0
		}
		wait.Sleep(ctx, 2*g.Latest().Params.Tick.Duration())
	}
	return false
}

func (c *submitCommand) sendOnStream(ctx context.Context, s submission) (protocol.ID, *protocol.Receipt, error) {
	stream, err := s.session.Stream(client.StreamConfig{Lifetime: c.lifetime(s.genesis)})
	if err != nil {
		return protocol.ID{}, nil, err
	}
	outcomes, _ := stream.Submit(ctx, client.Call{Key: s.key, Nonce: s.tx.Nonce(), Payload: s.tx.Payload()}) // its error is the outcome's
	receipt, err := outcomes[0].Receipt()
	return outcomes[0].ID, receipt, err
}

// sendAlone sends in format 1, where a refusal ends the call although one operator may have admitted it.
func (c *submitCommand) sendAlone(ctx context.Context, s submission) (id protocol.ID, receipt *protocol.Receipt, err error) {
	if s.key != nil {
		if s.tx, err = s.session.Sign(s.key, s.tx.Nonce(), s.tx.Payload()); err != nil {
			return id, nil, err
		}
	}
	id = s.tx.ID(s.genesis.Network())
	receipt, err = s.session.Submit(ctx, s.tx)
	refused, _ := errors.AsType[*client.RefusedError](err)
	if c.NoWait || refused == nil || refused.Count == 0 || client.Final(err) || refused.Code == protocol.CodeExpiryTooFar {
		return id, receipt, err
	}
	fmt.Fprintf(s.console.err, "%v\nIt may yet be ordered. Waiting for its receipt, or for the proof that it never will be.\n", err)
	receipt, outcome := s.session.Await(ctx, id)
	if outcome != nil {
		return id, nil, fmt.Errorf("%w\n%w", err, outcome)
	}
	return id, receipt, nil
}
