package gateway_test

import (
	"testing"

	"tidewater/internal/admit"
	"tidewater/internal/gateway"
	"tidewater/internal/gateway/gatewaytest"
	"tidewater/protocol"
)

// cramped is a node whose lane has no room to speak of. The lane never moves, so the
// node learns no capacity, and a burst is too much for it whenever it comes.
type cramped struct{ gateway.Backend }

func (c *cramped) Strain() admit.Strain { return admit.Strain{Room: 1, Listed: 1} }

func (c *cramped) State() gateway.State {
	state := c.Backend.State()
	state.Lag = admit.MaxLag / 2
	return state
}

func TestAdviceGoesOnlyToStreamsThatAsk(t *testing.T) {
	network := gatewaytest.Start(t, func(config *gateway.Config) { config.Backend = &cramped{Backend: config.Backend} })
	asking, other := connectTo(t, network, "?advice=1"), connect(t, network)
	var txs []protocol.Tx
	for nonce := range uint64(protocol.MaxFrameItems) {
		txs = append(txs, network.Sign(nonce, 8))
	}
	connect(t, network).send(&protocol.Submit{Txs: txs})
	if advice := expect[*protocol.Advice](asking); advice.Rate <= 0 || advice.Rate >= protocol.MaxFrameItems {
		t.Fatalf("the advice is %v", advice.Rate)
	}
	for until, head := network.State().Clock, (&protocol.Head{}); head.Clock < until+protocol.Second/2; {
		frame, err := other.read(t.Context())
		if head, _ = frame.(*protocol.Head); head == nil {
			t.Fatalf("a stream that did not ask got %T: %v", frame, err)
		}
	}
}
