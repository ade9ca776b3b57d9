package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/internal/core/rules"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

type rulesCommand struct {
	Approve approveRulesCommand `cmd:"" help:"Approve this release's rules with an operator's key."`
	Submit  enactRulesCommand   `cmd:"" help:"Hand in the approvals of n-f operators, and wait until the rules take effect."`
}

// draftRules returns the change from a network's rules to this release's, and a client for the caller to close.
func draftRules(ctx context.Context, g *protocol.Genesis) (*protocol.Change, *client.Client, error) {
	session, err := dialLatest(ctx, g)
	if err != nil {
		return nil, nil, err
	}
	if edition := askEdition(ctx, g); !rules.Known.Newer(edition) {
		session.Close()
		return nil, nil, fmt.Errorf("there is nothing to approve: the network has edition %d of the rules, and this release knows no later one", edition)
	}
	return &protocol.Change{Committee: g.Latest().Successor(), Edition: rules.Known.Newest()}, session, nil
}

func askEdition(ctx context.Context, g *protocol.Genesis) protocol.Edition {
	return editionOf(g, askAll(ctx, g, statusTimeout))
}

type approveRulesCommand struct {
	genesisFlag
	approverFlag
}

func (*approveRulesCommand) Help() string {
	return "Approve only once every operator and every reader of the feed has been upgraded. " +
		"An approval cannot be taken back, and is void after a change of committee.\n\n" +
		examples("tidewater rules approve > alpha.approval.json")
}

func (c *approveRulesCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	change, session, err := draftRules(ctx, g)
	if err != nil {
		return err
	}
	session.Close()
	if err := c.approve(out, g, change); err != nil {
		return err
	}
	fmt.Fprintf(out.err, "Approved edition %d of the rules for %s, from epoch %d. It needs %d approvals.\n", change.Edition, g.Name, change.Committee.Epoch, change.Needs(g))
	return nil
}

type enactRulesCommand struct {
	genesisFlag
	Approvals []string      `arg:"" name:"approval" help:"The approvals of at least n-f operators."`
	Timeout   time.Duration `default:"30s" help:"How long to wait for the rules to take effect, once they are handed in."`
	Force     bool          `help:"Go on although an operator is not serving, or runs an earlier release. An earlier release stops when the rules change."`
}

func (*enactRulesCommand) Help() string {
	return "Anyone may run it. It first checks that every operator runs a release that knows the rules.\n\n" +
		examples("tidewater rules submit approvals/*.json")
}

func (c *enactRulesCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	known := g.Latest()
	change, session, err := draftRules(ctx, g)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := gather(g, change, "the next committee", c.Approvals); err != nil {
		return err
	}
	if err := checkUpgraded(ctx, g); err != nil && !c.Force {
		return err
	}
	if err := session.SubmitChange(ctx, change); err != nil {
		return err
	}
	ctx, cancel := handoverTimeout(ctx, c.Timeout)
	defer cancel()
	if err := awaitCommittee(ctx, session, g, &change.Committee); err != nil {
		return err
	}
	// A handover does not show the edition, and the same committee may have been approved without it.
	for rules.Known.Newer(askEdition(ctx, g)) {
		if !wait.Sleep(ctx, awaitEvery) {
			return fmt.Errorf("epoch %d began, but too few operators say that it has edition %d; see tidewater status --json", change.Committee.Epoch, change.Edition)
		}
	}
	fmt.Fprintf(out.err, "The network now has edition %d of the rules.\n", change.Edition)
	return pin(out, c.Genesis, g, known)
}

// checkUpgraded fails unless every operator is ready for the new rules. n-f are
// not enough, because f of them may be liars who then fall silent.
func checkUpgraded(ctx context.Context, g *protocol.Genesis) error {
	if reasons := unreadyForRules(askAll(ctx, g, statusTimeout)); reasons != nil {
		return fmt.Errorf("nothing was submitted: not every operator is ready for the new rules\n%s", strings.Join(reasons, "\n"))
	}
	return nil
}
