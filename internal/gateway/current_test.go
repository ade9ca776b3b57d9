package gateway_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"tidewater/internal/gateway"
	"tidewater/internal/gateway/gatewaytest"
	"tidewater/protocol"
)

// catchingUp runs a step, if one is set, the next time that it is asked how it is.
type catchingUp struct {
	gateway.Backend
	mu   sync.Mutex
	step func()
}

func (c *catchingUp) State() gateway.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.step != nil {
		c.step()
		c.step = nil
	}
	return c.Backend.State()
}

func TestANodeThatCatchesUpDuringALookupDoesNotSayNotFound(t *testing.T) {
	node := new(catchingUp)
	network := gatewaytest.Start(t, func(c *gateway.Config) {
		if node.Backend == nil {
			node.Backend = c.Backend
		}
		c.Backend = node
	})
	for nonce := range uint64(20) {
		tx := network.Sign(nonce, 10)
		node.mu.Lock()
		node.step = func() { network.Seal(tx) }
		node.mu.Unlock()
		get(t, network.URL()+"/v1/receipts/"+network.ID(tx).String(), nil)
	}
}

func TestANodeWhoseArchiveTrailsClaimsNothingAbsent(t *testing.T) {
	network := gatewaytest.Start(t, nil)
	network.SetState(gateway.State{ArchiveLag: 3 * time.Second})
	expired := network.SignUntil(1, 10, network.State().Clock-60*protocol.Second)
	for _, path := range []string{"/health/serving", "/v1/positions/0", "/v1/receipts/" + network.ID(expired).String()} {
		expectFailure(t, http.MethodGet, network.URL()+path, "", protocol.CodeBehind)
	}
	expectFailure(t, http.MethodPost, network.URL()+"/v1/transactions", bodyOf(expired), protocol.CodeBehind)
}
