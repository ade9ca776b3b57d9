package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/internal/wait"
)

const (
	maxSubscriptions = 8 // of one socket
	limitExceeded    = -32005
)

// subscriptions serves newHeads on one socket. ethers waits for a receipt there in no other way, and dies of a refusal.
type subscriptions struct {
	view   view
	socket *socket

	mu   sync.Mutex
	ends map[rpc.ID]context.CancelFunc
}

// serve reports false unless the request begins or ends a subscription. One that it begins holds the request's room, and ends before serve returns.
func (s *subscriptions) serve(ctx context.Context, r *request) bool {
	var call struct {
		ID     json.RawMessage
		Method string
		Params []string
	}
	if !bytes.Contains(r.body, []byte("subscribe")) || json.Unmarshal(r.body, &call) != nil || call.ID == nil || len(call.Params) != 1 {
		return false
	}
	switch {
	case call.Method == "eth_unsubscribe" && s.end(rpc.ID(call.Params[0])):
		s.send(ctx, object{"id": call.ID, "result": true})
	case call.Method == "eth_subscribe" && call.Params[0] == "newHeads":
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		id, first := rpc.NewID(), s.view.chain.CurrentHeader().Number.Uint64()
		if err := s.add(id, cancel); err != nil {
			s.send(ctx, object{"id": call.ID, "error": object{"code": limitExceeded, "message": err.Error()}})
			break
		}
		s.send(ctx, object{"id": call.ID, "result": id})
		if err := s.notify(ctx, r.claim, id, first); err != nil && ctx.Err() == nil {
			s.socket.refuse(errBusy)
		}
	default:
		return false
	}
	return true
}

func (s *subscriptions) add(id rpc.ID, end context.CancelFunc) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ends) == maxSubscriptions {
		return fmt.Errorf("a WebSocket may have %d subscriptions", maxSubscriptions)
	}
	s.ends[id] = end
	return nil
}

func (s *subscriptions) end(id rpc.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	end, found := s.ends[id]
	if found {
		end()
		delete(s.ends, id)
	}
	return found
}

// notify gives each header from next on, while the gateway is current. An idle chain makes no further block, so a wallet must not miss its own.
// Hence next is the latest block and not the one after, and each header waits until ethers has dropped a null receipt from its cache.
func (s *subscriptions) notify(ctx context.Context, held *claim, id rpc.ID, next uint64) error {
	for {
		latest, behind := s.view.latest()
		if !wait.Sleep(ctx, shortestSend) {
			return nil
		}
		for ; behind == nil && next <= latest.Number.Uint64() && ctx.Err() == nil; next++ {
			var header json.RawMessage
			if err := held.inTurn(ctx, func() error {
				found, err := s.view.chain.Header(next)
				if err == nil {
					header, err = json.Marshal(found)
				}
				return err
			}); err != nil {
				return err
			}
			s.send(ctx, object{"method": "eth_subscription", "params": object{"subscription": id, "result": header}})
		}
	}
}

func (s *subscriptions) send(ctx context.Context, message object) {
	message["jsonrpc"] = "2.0"
	text, _ := json.Marshal(message) // its parts are valid JSON
	s.socket.send(ctx, text)
}
