package follower

import (
	"slices"
	"sync/atomic"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/store/archive"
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

// forward sends a frame on.
func (f *follower) forward(frame *desk.Frame) {
	var items [waits][]deskapi.Item
	var refusals []protocol.Refusal
	for i, item := range frame.Items {
		if !frame.Admitted(i) {
			continue
		}
		way := toNearest
		if len(f.config.Upstreams) > 1 { // a ring of followers that gets the feed has a member with several upstreams
			way = f.copies.add(item.Ref, frame.Client)
		}
		switch way {
		case toNearest, toAll:
			items[way] = append(items[way], item)
		case noRoom:
			refusals = append(refusals, protocol.Refusal{ID: item.ID, Code: protocol.CodeBusy})
		case waits:
		}
	}
	f.send(frame, toAll, items[toAll])
	f.send(frame, toNearest, items[toNearest])
	frame.Client.Refuse(refusals)
}

// send takes transactions or one bundle, and gives each outcome to all who await it.
func (f *follower) send(frame *desk.Frame, way route, items []deskapi.Item) {
	if len(items) == 0 {
		return
	}
	var batch client.Batch
	var open atomic.Int64
	open.Store(int64(len(items)))
	sender := frame.Client
	var end func()
	taken := f.copies.ration.take(f.now(), f.State().Allowance, frame.Steady, items) || frame.Reprieve != nil && frame.Reprieve()
	if taken {
		end, taken = f.copies.outbound.take(f.now(), frame.Source, items)
	}
	refs := make([]protocol.Ref, len(items))
	for i, item := range items {
		if refs[i], batch.Bundle = item.Ref, item.Body.Bundle(); batch.Bundle == nil {
			batch.Txs = append(batch.Txs, item.Body.Tx())
		}
	}
	batch.Done = func(outcomes []client.Outcome) {
		outcomes = outcomes[:min(len(outcomes), len(refs))] // a bundle's first call stands for all
		if open.Add(-int64(len(outcomes))) == 0 && taken {
			end()
		}
		for i := range outcomes {
			for _, other := range f.copies.end(routed{refs[outcomes[i].Index], way}) {
				f.passBack(other, outcomes[i:i+1])
			}
		}
		if slices.ContainsFunc(outcomes, func(o client.Outcome) bool { return protocol.CodeOf(o.Err) == protocol.CodeNoPass }) {
			f.passes.Spurned()
		}
		f.passBack(sender, outcomes)
	}
	if way == toAll {
		for upstream := range f.config.Upstreams {
			batch.To = append(batch.To, upstream)
		}
	}
	if !taken || f.client.Send(batch) != nil {
		outcomes := make([]client.Outcome, len(items))
		for i, item := range items {
			outcomes[i] = client.Outcome{Index: i, ID: item.ID, Err: protocol.CodeBusy.Err()}
		}
		batch.Done(outcomes)
	}
}

// passBack tells a sender of the outcomes that the feed will not bring it.
func (f *follower) passBack(sender *desk.Client, outcomes []client.Outcome) {
	var fates []desk.Fate
	for i := range outcomes {
		if outcome := &outcomes[i]; outcome.Err != nil || f.skipped(outcome.Entry.Position) {
			fates = append(fates, fateOf(outcome))
		}
	}
	sender.Tell(fates)
}

// proofOf returns the receipt of a transaction, or those of all the calls of a bundle, or the outcome's error.
func proofOf(outcome *client.Outcome) (*protocol.Proven, error) {
	if frame := outcome.Proven(); frame != nil && outcome.ID.InBundle() {
		first := slices.Index(frame.Entries, outcome.Entry)
		end := first
		for end < len(frame.Entries) && frame.Entries[end].Ref == outcome.Entry.Ref {
			end++
		}
		return frame.Part(first, end)
	}
	receipt, err := outcome.Receipt()
	if err != nil {
		return nil, err
	}
	return receipt.Proven()
}

// skipped reports whether the archive has gone past a position that it lacks.
func (f *follower) skipped(position uint64) bool {
	return position < f.next.Load() && len(f.archive.Holes(archive.Range{From: position, To: position + 1})) > 0
}
