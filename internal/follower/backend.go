package follower

import (
	"cmp"
	"time"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

// State implements desk.Backend. It gives no lag: shedding is the operators' to do.
func (f *follower) State() desk.State {
	return desk.State{Clock: protocol.StampOf(time.Now()), Behind: *f.behind.Load()}
}

// Positions implements desk.Backend.
func (f *follower) Positions(ids []protocol.ID, positions []uint64) {
	for i, id := range ids {
		positions[i] = desk.NoPosition
		if found, err := f.archive.Lookup(id); err == nil {
			positions[i] = found.Start()
		}
	}
}

// Draft implements desk.Backend. A follower has no lane, and sends each frame on at once.
func (f *follower) Draft(frames []desk.Frame) desk.Draft {
	for i := range frames {
		f.forward(&frames[i])
	}
	return nil
}

// forward sends a frame to every operator. Its receipts come back in the feed, so
// only refusals need passing back.
func (f *follower) forward(frame *desk.Frame) {
	var txs []protocol.Tx
	var full []protocol.Refusal
	for i, item := range frame.Items {
		if frame.Admitted(i) {
			txs, full = append(txs, item.Body), append(full, protocol.Refusal{ID: item.ID, Code: protocol.CodeBusy})
		}
	}
	if len(txs) == 0 {
		return
	}
	sender := frame.Client // the frame is only lent
	err := f.client.Send(client.Batch{Txs: txs, Done: func(outcomes []client.Outcome) {
		var refusals []protocol.Refusal
		for i := range outcomes {
			if outcome := &outcomes[i]; outcome.Err != nil {
				refusals = append(refusals, protocol.Refusal{ID: outcome.ID, Code: cmp.Or(protocol.CodeOf(outcome.Err), protocol.CodeBehind)})
			}
		}
		if len(refusals) > 0 {
			sender.Refuse(refusals)
		}
	}})
	if err != nil {
		sender.Refuse(full)
	}
}
