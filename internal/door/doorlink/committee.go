package doorlink

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/net/handover"
	"tidewater/internal/net/mutual"
	"tidewater/protocol"
)

const (
	// forHandovers is a connection for package handover, on which a door takes any key from its core.
	forHandovers = "handovers"
	// learnEvery is how soon a door whose link never ends stops trusting a retired key.
	learnEvery = time.Minute
)

var errOtherKey = errors.New("what answers there does not hold the key of the operator")

// SetKey makes new connections use the key that the operator has in a new committee.
func (c *Core) SetKey(key *protocol.PrivateKey) error {
	certificate, err := mutual.Certificate(key)
	if err != nil {
		return err
	}
	c.tls.Store(mutual.Config(certificate, protocols(c.config.Versions, c.config.Genesis, forHandovers, forCalls, forLink), c.accepts))
	return nil
}

// learn asks the core for handovers. It leaves it to the link to say why the core cannot be reached.
func (d *Dialer) learn(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	if socket, secure, err := d.dialOnce(ctx, forHandovers); err == nil {
		context.AfterFunc(ctx, func() { socket.Close() })
		_ = handover.Ask(secure, d.config.Genesis)
	}
}
