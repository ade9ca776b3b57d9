package main

// #include "exports.h"
import "C"

import (
	"errors"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

//export go_tw_stream_open
func go_tw_stream_open(handle C.tw_client, lifetime C.uint32_t, stream *C.tw_stream, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		c, err := find[*session]("client", handle.id)
		if err := errors.Join(err, needed("stream", stream)); err != nil {
			return err
		}
		return open(&stream.id, func() (*client.Stream, error) {
			s, err := c.Stream(client.StreamConfig{Lifetime: time.Duration(lifetime) * time.Millisecond})
			if err != nil {
				return nil, invalidError{err}
			}
			return s, nil
		})
	})
}

//export go_tw_send
func go_tw_send(stream C.tw_stream, calls *C.const_call, count C.size_t, ticket *C.tw_ticket, out *C.tw_error) C.tw_status {
	return answer(out, func() error { return send(stream, calls, count, ticket, (*client.Stream).Send) })
}

//export go_tw_send_urgent
func go_tw_send_urgent(stream C.tw_stream, after C.tw_ticket, calls *C.const_call, count C.size_t, ticket *C.tw_ticket, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		var order *client.Ticket
		if after.id != 0 {
			earlier, err := find[*sent]("ticket", after.id)
			if err != nil {
				return err
			}
			order = earlier.Ticket
		}
		return send(stream, calls, count, ticket, func(s *client.Stream, done func([]client.Outcome), calls ...client.Call) (*client.Ticket, error) {
			return s.SendAfter(order, done, calls...)
		})
	})
}

func send(stream C.tw_stream, first *C.tw_call, count C.size_t, ticket *C.tw_ticket,
	method func(*client.Stream, func([]client.Outcome), ...client.Call) (*client.Ticket, error)) error {
	s, streamErr := find[*client.Stream]("stream", stream.id)
	calls, err := viewCalls(first, count)
	if err := errors.Join(streamErr, err); err != nil {
		return err
	}
	build := func() (*sent, error) {
		ended := make(chan struct{})
		t, err := method(s, func([]client.Outcome) { close(ended) }, calls...)
		if err != nil && (!errors.Is(err, client.ErrNotSent) || errors.Is(err, client.ErrTooLarge)) {
			return nil, invalidError{err}
		}
		return &sent{t, ended}, err
	}
	if ticket != nil {
		return open(&ticket.id, build)
	}
	_, err = build()
	return err
}

// viewCalls leaves the payloads in C's memory, since a Stream copies them.
func viewCalls(first *C.tw_call, count C.size_t) ([]client.Call, error) {
	if count > protocol.MaxBundleCalls {
		return nil, invalid("%w: %d calls are over its limit of %d; send fewer at a time", client.ErrTooLarge, count, protocol.MaxBundleCalls)
	}
	given, err := array("calls", first, count)
	calls := make([]client.Call, len(given))
	for i := range given {
		call := &given[i]
		key, keyErr := find[*protocol.PrivateKey]("key", call.key.id)
		var payload []byte
		var payloadErr error
		if call.payload_size > 0 { // or the pointer may be no address, on which Go's runtime aborts
			payload, payloadErr = array("payload", (*byte)(call.payload), call.payload_size)
		}
		if err := errors.Join(keyErr, payloadErr); err != nil {
			return nil, invalid("call %d: %w", i, err)
		}
		calls[i] = client.Call{Key: key, Nonce: uint64(call.nonce), Payload: payload}
	}
	return calls, err
}
