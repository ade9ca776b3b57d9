package desk

import (
	"slices"

	"tidewater/internal/door/seam"
	"tidewater/protocol"
)

// A caller that is told "accepted" leaves, and no later refusal can reach it. What only this node
// has would expire if the node were cut off, so the confirmation waits until its peers have it too.

// unconfirmed is a submission that the lane lists by a time.
type unconfirmed struct {
	client         *Client
	listed, expiry protocol.Stamp
}

// Confirm tells a caller that its transaction is sure to be ordered: see Frame.Confirm. It may be called as Refuse may.
func (c *Client) Confirm() {
	out := outgoing{line: c.line}
	out.confirm(c)
	out.flush()
}

func (o *outgoing) confirm(c *Client) {
	o.Sends = append(o.Sends, seam.Send{Stream: c.stream, Frame: seam.NoFrame, Certificate: seam.NoFrame})
}

// awaitPeers is for frames that are in the merge, and so will get no stamp later than now.
func (d *Desk) awaitPeers(accepted []unconfirmed) {
	if len(accepted) == 0 {
		return
	}
	now := d.state().Clock
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, u := range accepted {
		u.listed = now
		d.unconfirmed = append(d.unconfirmed, u)
	}
}

// confirmBacked leaves what has expired to its receipt or refusal, since blocks may have passed it by.
func (d *Desk) confirmBacked() {
	state := d.state()
	var due []*Client
	d.mu.Lock()
	d.unconfirmed = slices.DeleteFunc(d.unconfirmed, func(u unconfirmed) bool {
		if u.listed < state.Backed && state.Clock < u.expiry {
			due = append(due, u.client)
		}
		return u.listed < state.Backed || u.client.gone
	})
	d.mu.Unlock()
	for _, c := range due {
		out := outgoing{line: c.line}
		out.confirm(c)
		out.flush()
	}
}
