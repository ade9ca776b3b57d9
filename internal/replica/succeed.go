package replica

import (
	"encoding/binary"
	"errors"

	"tidewater/internal/core/consensus"
	"tidewater/internal/net/peer"
	"tidewater/protocol"
)

// Offer returns the Event of a change, which has passed Verify, being handed in.
func (r *Replica) Offer(change *protocol.Change) Event {
	return func() { r.machine.Offer(r.now.Since, change) }
}

// keyIn returns this operator's key in a committee, or nil.
func (r *Replica) keyIn(committee *protocol.Genesis) *protocol.PrivateKey {
	switch public := committee.Operators[r.Self].Key; {
	case r.seat.key != nil && r.seat.key.Public() == public:
		return r.seat.key
	case r.Key.Public() == public:
		return r.Key
	case r.FindKey != nil:
		return r.FindKey(public)
	}
	return nil
}

// handOver tells the genesis if a final block is a seam, once this operator's vote for it may get out.
func (r *Replica) handOver(b *consensus.Block, certificate *protocol.Certificate) {
	if b.Next == nil {
		return
	}
	r.Env.Synced(func() {
		r.Env.Go(Serve, func() Event {
			r.failOn(r.learnSeam(b, certificate))
			return r.succeed
		})
	})
}

// learnSeam does nothing for a block that is no seam, or that became final only in the next committee's time.
func (r *Replica) learnSeam(b *consensus.Block, certificate *protocol.Certificate) error {
	if b.Next == nil || certificate == nil {
		return nil
	}
	// A disk that has lost the earlier handovers gets them all from a peer.
	if err := r.Genesis.Learn(b.Handover(certificate)); !errors.Is(err, protocol.ErrUnknownCommittee) {
		return err
	}
	return nil
}

// succeed moves to the latest committee that the genesis has learned, from whatever source.
func (r *Replica) succeed() {
	committee := r.Genesis.Latest()
	if committee == r.seat.committee {
		return
	}
	old, key := r.seat, r.keyIn(committee)
	r.seat = seat{committee, key}
	if key == nil || old.key == nil || key.Public() != old.key.Public() {
		r.listing.noteNewKey(old.key != nil)
	}
	r.Logger.Info("a new committee has taken over", "epoch", committee.Epoch, "height", committee.Seam().Result.Height, "member", key != nil)
	r.sendHandover(Everyone, committee.Term())
	r.lanes.Succeed(committee)
	r.machine.Succeed(r.now.Since, committee, key)
	if r.machine.Status().Starting {
		r.listing.suspend()
	}
	r.grown = true
}

// SeekKey is an Event that asks FindKey again for the seat's key, if that was
// missing when the committee took over.
func (r *Replica) SeekKey() {
	if !r.started || r.seat.key != nil {
		return
	}
	if r.seat.key = r.keyIn(r.seat.committee); r.seat.key != nil {
		r.Logger.Info("this operator now has its seat's key", "epoch", r.seat.committee.Epoch)
		r.listing.noteNewKey(false)
		r.listing.suspend()
		r.machine.Seat(r.now.Since, r.seat.key)
	}
}

// sendHandover sends the handover that began a term, if there is one.
func (r *Replica) sendHandover(to, term int) {
	if handovers := r.Genesis.Handovers(); term > 0 && term <= len(handovers) {
		r.Env.Send(to, peer.Urgent, handovers[term-1].Append([]byte{tagHandover}))
	}
}

// decodeHandover learns at once, since the next message on the link may need the committee.
func (r *Replica) decodeHandover(from int, in *protocol.Reader) (Event, error) {
	handover := in.Handover()
	if err := in.Finish(); err != nil {
		return nil, err
	}
	err := r.Genesis.Learn(handover)
	if errors.Is(err, protocol.ErrUnknownCommittee) {
		r.Env.Send(from, peer.Urgent, binary.BigEndian.AppendUint16([]byte{tagTerm}, uint16(r.Genesis.Latest().Term())))
		return nil, nil
	}
	return r.succeed, err
}

// serveHandovers answers a peer that is at a term with the next handover. The latest
// follows, which makes it ask again if it still lacks any.
func (r *Replica) serveHandovers(to, term int) {
	if r.exchange.chargeAnswer(to, 2*protocol.MaxChangeBytes) {
		r.sendHandover(to, term+1)
		r.sendHandover(to, r.seat.committee.Term())
	}
}

// CheckChange says why the replica would not yet take a change that has passed Verify. It is safe from any goroutine.
func (r *Replica) CheckChange(change *protocol.Change) error {
	if err := r.Rules.CheckEdition(change.Edition); err != nil {
		return protocol.Errorf(protocol.CodeUnsupportedVersion, "%v", err)
	}
	if change.Edition != 0 && !r.execution.mayChangeRules() {
		return protocol.Errorf(protocol.CodeBehind, "new rules cannot begin while transactions from before the upgrade may be pending or unexpired; try again in a few minutes")
	}
	return nil
}
