package main

// #include "exports.h"
import "C"

import (
	"errors"

	"tidewater/client"
	"tidewater/protocol"
)

// sent is a ticket, and a way to wait for it.
type sent struct {
	*client.Ticket
	ended chan struct{}
}

// fill gives C one value for each of a ticket's calls.
func fill[From, To any](ticket C.tw_ticket, first *To, count C.size_t, values func(*sent) ([]From, error), convert func(From) To) error {
	t, ticketErr := find[*sent]("ticket", ticket.id)
	to, err := array("the array", first, count)
	if err := errors.Join(ticketErr, err); err != nil {
		return err
	}
	if calls := len(t.Nonces()); calls != len(to) {
		return invalid("count is %d, but the ticket has %d calls", count, calls)
	}
	from, err := values(t)
	if err != nil {
		return err
	}
	for i := range to {
		to[i] = convert(from[i])
	}
	return nil
}

//export go_tw_ticket_nonces
func go_tw_ticket_nonces(ticket C.tw_ticket, nonces *C.uint64_t, count C.size_t, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		return fill(ticket, nonces, count,
			func(t *sent) ([]uint64, error) { return t.Nonces(), nil },
			func(nonce uint64) C.uint64_t { return C.uint64_t(nonce) })
	})
}

//export go_tw_ticket_ids
func go_tw_ticket_ids(ticket C.tw_ticket, ids *C.tw_hash, count C.size_t, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		return fill(ticket, ids, count,
			func(t *sent) ([]protocol.ID, error) { return t.IDs(), nil },
			func(id protocol.ID) C.tw_hash { return hashOf(id) })
	})
}

func wait(t *sent, timeout C.int64_t) ([]client.Outcome, error) {
	receive(t.ended, timeout)
	ctx, cancel := within(0)
	defer cancel()
	return t.Wait(ctx)
}

//export go_tw_wait
func go_tw_wait(ticket C.tw_ticket, timeout C.int64_t, entries *C.tw_entry, count C.size_t, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		return fill(ticket, entries, count,
			func(t *sent) ([]client.Outcome, error) { return wait(t, timeout) },
			func(outcome client.Outcome) C.tw_entry {
				entry := entryOf(outcome.Entry)
				entry.reached_too_few = C.bool(outcome.ReachedTooFew)
				return entry
			})
	})
}

//export go_tw_receipt
func go_tw_receipt(ticket C.tw_ticket, index C.size_t, text **C.char, out *C.tw_error) C.tw_status {
	return answer(out, func() error {
		t, err := find[*sent]("ticket", ticket.id)
		if err := errors.Join(err, needed("json", text)); err != nil {
			return err
		}
		outcomes, _ := wait(t, 0) // Receipt gives the error
		if index >= C.size_t(len(outcomes)) {
			return invalid("index is %d, but the ticket has %d calls", index, len(outcomes))
		}
		receipt, err := outcomes[index].Receipt()
		if err != nil {
			return err
		}
		return giveReceipt(receipt, text)
	})
}
