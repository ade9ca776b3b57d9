package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	awaitEvery    = 200 * time.Millisecond
	statusTimeout = 3 * time.Second
)

type enactCommand struct {
	proposalFlags
	Approvals []string      `arg:"" name:"approval" help:"The approvals of at least a quorum."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for it to take effect, once it is handed in."`
	Force     bool          `help:"Go on although a check fails. Ordering may then stop until enough operators have their new keys and addresses, and history that only a leaver holds is lost."`
}

func (*enactCommand) Help() string {
	return "Anyone may run it. It first checks that at most f seats would be empty, the new operators' included, and that no leaver takes history away.\n\n" +
		examples("tidewater committee submit proposal.json approvals/*.json")
}

func (c *enactCommand) Run(ctx context.Context, out *console) error {
	g, next, err := c.read()
	if err != nil {
		return err
	}
	change, err := c.gather(g, next)
	if err != nil {
		return err
	}
	known := g.Latest()
	session, err := client.Dial(ctx, client.Config{Genesis: g})
	if err != nil {
		return err
	}
	defer session.Close()
	// While ordering has stopped no node can say that there is no later committee. One that knows any refuses the change.
	if err := session.LearnCommittees(ctx); err != nil && protocol.CodeOf(err) != protocol.CodeBehind {
		return err
	}
	if g.Latest().Epoch < next.Epoch {
		if err := checkReady(ctx, g, next, statusTimeout); err != nil && !c.Force {
			return err
		}
		if err := session.SubmitChange(ctx, change); err != nil {
			// An operator may have taken it and not answered, or have refused it for being in that epoch already.
			fmt.Fprintf(out.err, "Waiting on, although %v\n", err)
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("no handover was seen within %v; the change may have taken effect, or may yet: see tidewater status", c.Timeout))
	defer cancel()
	if err := awaitCommittee(ctx, session, g, next); err != nil {
		return err
	}
	return pin(out, c.Genesis, g, known)
}

func (c *enactCommand) gather(g *protocol.Genesis, next *protocol.Committee) (*protocol.Change, error) {
	change := &protocol.Change{Committee: *next}
	for _, path := range c.Approvals {
		var approval config.Approval
		if err := config.ReadJSON(path, &approval); err != nil {
			return nil, err
		}
		switch {
		case approval.Committee != next.Hash():
			return nil, fmt.Errorf("%s approves the committee %s, and %s is %s", path, approval.Committee, c.Proposal, next.Hash())
		case !next.ApprovedBy(g, approval.Vote):
			return nil, fmt.Errorf("%s is not signed by operator %d", path, approval.Operator)
		case !slices.ContainsFunc(change.Approvals, func(v protocol.Vote) bool { return v.Operator == approval.Operator }):
			change.Approvals = append(change.Approvals, approval.Vote)
		}
	}
	return change, change.Verify(g)
}

// awaitCommittee returns once next has taken over. It fails if another has in its place.
func awaitCommittee(ctx context.Context, session *client.Client, g *protocol.Genesis, next *protocol.Committee) error {
	if next.Network != g.Network() || next.Epoch <= g.Epoch {
		return errors.New("the proposal is not for this network")
	}
	for g.Latest().Epoch < next.Epoch {
		if !wait.Sleep(ctx, awaitEvery) {
			return context.Cause(ctx)
		}
		_ = session.LearnCommittees(ctx) // the operators may be away for a while
	}
	if took := g.Handovers()[next.Epoch-g.Epoch-1].Committee; took.Hash() != next.Hash() {
		return fmt.Errorf("another committee, %s, took over in epoch %d; run tidewater committee fetch", took.Hash(), next.Epoch)
	}
	return nil
}
