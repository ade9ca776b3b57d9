package follower

import (
	"cmp"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/protocol"
)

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

// forward sends a frame on. Its receipts come back in the feed, so only refusals need passing back.
func (f *follower) forward(frame *desk.Frame) {
	var fresh, repeated []protocol.Tx
	var refusals []protocol.Refusal
	for i, item := range frame.Items {
		if !frame.Admitted(i) {
			continue
		}
		copies := 1
		if len(f.config.Upstreams) > 1 {
			copies = f.copies.count(item.ID, f.now())
		}
		// Upstreams may be followers that send it back. The second copy goes to all of them,
		// so that it gets out of any ring, and a third goes nowhere. It shares the fate of the
		// others: a refusal of its own would go back round the ring, to the one who sent the first.
		switch copies {
		case 1:
			fresh = append(fresh, item.Body)
		case 2:
			repeated = append(repeated, item.Body)
		default:
			if code := f.copies.refusal(item.ID); code != 0 {
				refusals = append(refusals, protocol.Refusal{ID: item.ID, Code: code})
			}
		}
	}
	if len(repeated) > 0 {
		all := make([]int, len(f.config.Upstreams))
		for i := range all {
			all[i] = i
		}
		f.send(frame.Client, client.Batch{Txs: repeated, To: all})
	}
	f.send(frame.Client, client.Batch{Txs: fresh})
	if len(refusals) > 0 {
		frame.Client.Refuse(refusals)
	}
}

func (f *follower) send(sender *desk.Client, batch client.Batch) {
	batch.Done = func(outcomes []client.Outcome) {
		var refusals []protocol.Refusal
		for i := range outcomes {
			if outcome := &outcomes[i]; outcome.Err != nil {
				refusals = append(refusals, protocol.Refusal{ID: outcome.ID, Code: cmp.Or(protocol.CodeOf(outcome.Err), protocol.CodeBehind)})
			} else if outcome.Entry.Position < f.config.From { // which its feed will never bring
				refusals = append(refusals, protocol.Refusal{ID: outcome.ID, Code: protocol.CodePruned})
			}
		}
		if len(refusals) > 0 {
			f.copies.refuse(refusals)
			sender.Refuse(refusals)
		}
	}
	if f.client.Send(batch) != nil {
		refusals := make([]protocol.Refusal, len(batch.Txs))
		for i, tx := range batch.Txs {
			refusals[i].ID, _ = tx.Names(f.config.Genesis.Network())
			refusals[i].Code = protocol.CodeBusy
		}
		f.copies.refuse(refusals)
		sender.Refuse(refusals)
	}
}
