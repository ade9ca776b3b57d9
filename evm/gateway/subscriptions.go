package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"tidewater/internal/wait"
)

const (
	maxSubscriptions = 1024 // of one socket, on which ethers makes one for each event that a program listens to

	limitExceeded, methodNotFound = -32005, -32601
)

var errNoSuchSubscription = errors.New("the subscriptions are newHeads and logs")

// subscriptions serves newHeads and logs on one socket. ethers waits for a receipt there in no other way, and dies of a refusal.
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
		Params []json.RawMessage
	}
	var first string
	if !bytes.Contains(r.body, []byte("subscribe")) || json.Unmarshal(r.body, &call) != nil || call.ID == nil ||
		len(call.Params) == 0 || json.Unmarshal(call.Params[0], &first) != nil {
		return false
	}
	switch {
	case call.Method == "eth_unsubscribe" && s.end(rpc.ID(first)):
		s.send(ctx, object{"id": call.ID, "result": true})
	case call.Method == "eth_subscribe":
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		id := rpc.NewID()
		news, refusal := s.source(first, call.Params[1:])
		if refusal == nil {
			refusal = s.add(id, cancel)
		}
		if refusal != nil {
			code := limitExceeded
			if errors.Is(refusal, errNoSuchSubscription) {
				code = methodNotFound
			} else if news == nil {
				code = invalidParams{}.ErrorCode()
			}
			s.send(ctx, object{"id": call.ID, "error": object{"code": code, "message": refusal.Error()}})
			break
		}
		s.send(ctx, object{"id": call.ID, "result": id})
		if err := s.notify(ctx, r.claim, id, news); err != nil && ctx.Err() == nil {
			s.socket.refuse(errBusy)
		}
	default:
		return false
	}
	return true
}

// newsSource gives a subscription its next results up to a block, and none once it has given all.
type newsSource func(ctx context.Context, last uint64) ([]any, error)

func (s *subscriptions) source(kind string, params []json.RawMessage) (newsSource, error) {
	switch kind {
	case "newHeads":
		// An idle chain makes no further block, so a wallet must not miss its own. Hence this begins with the latest, and not the one after.
		next := s.view.chain.CurrentHeader().Number.Uint64()
		return func(_ context.Context, last uint64) ([]any, error) {
			if next > last {
				return nil, nil
			}
			header, err := s.view.chain.Header(next)
			if next++; err != nil {
				return nil, err
			}
			fields, err := extend(header, nil)
			return []any{fields}, err
		}, nil
	case "logs":
		var filter logFilter
		if len(params) > 0 {
			if err := json.Unmarshal(params[0], &filter); err != nil {
				return nil, err
			}
		}
		logs := logAPI{view: s.view}
		w, err := logs.watchLogs(filter)
		if err != nil {
			return nil, err
		}
		return func(ctx context.Context, last uint64) (results []any, err error) {
			for w.next <= min(last, numberOr(filter.ToBlock, last)) && len(results) == 0 && err == nil {
				var found []*types.Log
				found, err = logs.newLogs(ctx, w, w.next)
				for _, log := range found {
					results = append(results, log)
				}
			}
			return results, err
		}, nil
	}
	return nil, fmt.Errorf("%w, and not %.40q", errNoSuchSubscription, kind)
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

// notify gives the news while the gateway is current. Each block waits until ethers has dropped a null receipt from its cache.
func (s *subscriptions) notify(ctx context.Context, held *claim, id rpc.ID, news newsSource) error {
	for {
		latest, behind := s.view.latest()
		if !wait.Sleep(ctx, shortestSend) {
			return nil
		}
		for more := behind == nil; more && ctx.Err() == nil; {
			var err error
			if more, err = s.sendNext(ctx, held, id, news, latest.Number.Uint64()); err != nil {
				return err
			}
		}
	}
}

// sendNext reports whether there were any results. They hold room from when they are found until the wallet has taken them.
func (s *subscriptions) sendNext(ctx context.Context, held *claim, id rpc.ID, news newsSource, last uint64) (bool, error) {
	room := &request{claim: &claim{callers: held.callers, source: held.source, caller: held.caller}}
	defer room.release()
	var messages [][]byte
	size := 0
	err := held.inTurn(ctx, func() error {
		results, err := news(context.WithValue(ctx, batchKey{}, &batch{request: room}), last)
		for _, result := range results {
			message := encode(object{"method": "eth_subscription", "params": object{"subscription": id, "result": result}})
			messages, size = append(messages, message), size+len(message)
		}
		return err
	})
	if err != nil || len(messages) == 0 {
		return false, err
	}
	if err := room.cover(size); err != nil {
		return false, err
	}
	for i := 0; i < len(messages) && ctx.Err() == nil; i++ {
		s.socket.send(ctx, messages[i])
	}
	return true, nil
}

func (s *subscriptions) send(ctx context.Context, message object) {
	s.socket.send(ctx, encode(message))
}

func encode(message object) []byte {
	message["jsonrpc"] = "2.0"
	text, _ := json.Marshal(message) // its parts are valid JSON
	return text
}
