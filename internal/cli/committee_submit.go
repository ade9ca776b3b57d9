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
	Approvals []string      `arg:"" optional:"" name:"approval" help:"The approvals of at least a quorum."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for it to take effect, once it is handed in."`
	Check     bool          `help:"Only say which seats the change would leave empty, and fail if it would be refused. It takes no approvals."`
	Force     bool          `help:"Go on although too many seats would be empty. Ordering may then stop until enough operators have their new keys and addresses."`
	Abandon   []string      `placeholder:"NAME" sep:"none" help:"Do not check that this leaver's history stays, because its data is gone, it cannot be believed, or you trust those who have a copy."`
}

func (*enactCommand) Help() string {
	return "Anyone may run it. It first checks that at most f seats would be empty, counting each new operator's seat as empty, and names those seats. It also checks that no leaving operator holds the only copy of some history.\n\n" +
		examples("tidewater committee submit --check proposal.json", "tidewater committee submit proposal.json approvals/*.json")
}

func (c *enactCommand) Validate() error {
	if c.Check == (len(c.Approvals) > 0) || c.Check && c.Force {
		return errors.New("give a proposal and its approvals, or --check and only a proposal")
	}
	return nil
}

func (c *enactCommand) Run(ctx context.Context, out *console) error {
	g, next, err := c.read()
	if err != nil {
		return err
	}
	if c.Check {
		return c.rehearse(ctx, out, g, next)
	}
	change := &protocol.Change{Committee: *next}
	if err := gather(g, change, c.Proposal, c.Approvals); err != nil {
		return err
	}
	known := g.Latest()
	session, err := dialLatest(ctx, g)
	if err != nil {
		return err
	}
	defer session.Close()
	if g.Latest().Epoch < next.Epoch {
		forecast := forecastChange(ctx, g, next, statusTimeout)
		if err := forecast.check(c.Force, c.Abandon); err != nil {
			return err
		}
		forecast.warn(out)
		if err := session.SubmitChange(ctx, change); err != nil {
			// An operator may have taken it and not answered, or have refused it for being in that epoch already.
			fmt.Fprintf(out.err, "Still waiting, although %v\n", err)
		}
	}
	ctx, cancel := handoverTimeout(ctx, c.Timeout)
	defer cancel()
	if err := awaitCommittee(ctx, session, g, next); err != nil {
		return err
	}
	return pin(out, c.Genesis, g, known)
}

// rehearse says what submitting a proposal would do now.
func (c *enactCommand) rehearse(ctx context.Context, out *console, g *protocol.Genesis, next *protocol.Committee) error {
	session, err := dialLatest(ctx, g)
	if err != nil {
		return err
	}
	defer session.Close()
	if g.Latest().Epoch >= next.Epoch {
		return fmt.Errorf("epoch %d has begun already; run tidewater committee fetch", next.Epoch)
	}
	forecast := forecastChange(ctx, g, next, statusTimeout)
	if err := forecast.check(false, c.Abandon); err != nil {
		return err
	}
	forecast.warn(out)
	fmt.Fprintf(out.out, "%d of %d seats would be empty, and ordering can spare %d. Nothing was submitted.\n", len(forecast.absent), g.N(), forecast.spare)
	return nil
}

// dialLatest connects a client, and adds every later committee to g.
func dialLatest(ctx context.Context, g *protocol.Genesis) (*client.Client, error) {
	session, err := client.Dial(ctx, client.Config{Genesis: g})
	if err != nil {
		return nil, err
	}
	// While ordering has stopped, no node can confirm that g is up to date. Going
	// on is safe, because a node that knows a later committee refuses the change.
	if err := session.LearnCommittees(ctx); err != nil && protocol.CodeOf(err) != protocol.CodeBehind {
		session.Close()
		return nil, err
	}
	return session, nil
}

func handoverTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no handover was seen within %v; the change may have taken effect, or may yet: see tidewater status", timeout))
}

// gather adds the approvals in the files at paths to change, and verifies it.
// name describes the committee in errors.
func gather(g *protocol.Genesis, change *protocol.Change, name string, paths []string) error {
	for _, path := range paths {
		var approval config.Approval
		if err := config.ReadJSON(path, &approval); err != nil {
			return err
		}
		switch hash := change.Committee.Hash(); {
		case approval.Edition != change.Edition:
			return fmt.Errorf("%s approves %s, and not %s", path, subjectOf(approval.Edition), subjectOf(change.Edition))
		case approval.Committee != hash:
			return fmt.Errorf("%s approves the committee %s, and %s is %s", path, approval.Committee, name, hash)
		case !change.ApprovedBy(g, approval.Vote):
			return fmt.Errorf("%s is not signed by operator %d", path, approval.Operator)
		case !slices.ContainsFunc(change.Approvals, func(v protocol.Vote) bool { return v.Operator == approval.Operator }):
			change.Approvals = append(change.Approvals, approval.Vote)
		}
	}
	return change.Verify(g)
}

func subjectOf(edition protocol.Edition) string {
	if edition == 0 {
		return "a change of committee"
	}
	return fmt.Sprintf("edition %d of the rules", edition)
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
