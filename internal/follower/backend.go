package follower

import (
	"cmp"
	"time"

	"tidewater/client"
	"tidewater/internal/gateway"
	"tidewater/protocol"
)

// State implements gateway.Backend. It gives no lag: shedding is the operators' to do.
func (f *follower) State() gateway.State {
	return gateway.State{Clock: protocol.StampOf(time.Now()), Behind: *f.behind.Load()}
}

// Positions implements gateway.Backend.
func (f *follower) Positions(ids []protocol.ID, positions []uint64) {
	for i, id := range ids {
		positions[i] = gateway.NoPosition
		if found, err := f.archive.Lookup(id); err == nil {
			positions[i] = found.Start()
		}
	}
}

// Receive implements gateway.Backend.
func (f *follower) Receive() gateway.Ticket { return ticket{f.client, protocol.StampOf(time.Now())} }

type ticket struct {
	client *client.Client
	stamp  protocol.Stamp
}

func (t ticket) Stamp() protocol.Stamp { return t.stamp }

// Done sends the frame on to every operator. Its receipts come back in the feed,
// so only refusals need passing back.
func (t ticket) Done(submission gateway.Submission) {
	var txs []protocol.Tx
	var full []protocol.Refusal
	for i := range submission.Txs {
		if item := &submission.Txs[i]; item.Admit {
			txs, full = append(txs, item.Body), append(full, protocol.Refusal{ID: item.ID, Code: protocol.CodeBusy})
		}
	}
	if len(txs) == 0 {
		return
	}
	submission.Txs = nil // only lent
	err := t.client.Send(client.Batch{Txs: txs, Done: func(outcomes []client.Outcome) {
		var refusals []protocol.Refusal
		for i := range outcomes {
			if outcome := &outcomes[i]; outcome.Err != nil {
				refusals = append(refusals, protocol.Refusal{ID: outcome.ID, Code: cmp.Or(protocol.CodeOf(outcome.Err), protocol.CodeBehind)})
			}
		}
		if len(refusals) > 0 {
			submission.Refuse(refusals)
		}
	}})
	if err != nil {
		submission.Refuse(full)
	}
}
