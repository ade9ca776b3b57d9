package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/protocol"
)

type committeeCommand struct {
	Propose proposeCommand `cmd:"" help:"Draft the next committee: new keys, new operators or new parameters."`
	Show    inspectCommand `cmd:"" help:"Print what a proposal changes, and its hash."`
	Approve approveCommand `cmd:"" help:"Sign a proposal with an operator's key."`
	Submit  enactCommand   `cmd:"" help:"Hand in a proposal with a quorum's approvals, and wait until it takes effect."`
	Fetch   fetchCommand   `cmd:"" help:"Add to a genesis file the committees that have taken over since."`
}

type proposeCommand struct {
	genesisFlag
	Cards    []string       `arg:"" optional:"" name:"card" help:"A card for each operator that is new, or has a new key or address."`
	Out      string         `short:"o" default:"proposal.json" placeholder:"FILE" help:"Where to write it (default ${default})."`
	Replace  []string       `placeholder:"NAME" help:"The operators that leave, in the order of the new operators' cards."`
	Leaders  []string       `placeholder:"NAME" help:"The first operators to lead, in order."`
	Tick     *time.Duration `placeholder:"TIME" help:"How often operators report. From edition 7, over 100ms counts as 100ms."`
	Hold     *time.Duration `placeholder:"TIME" help:"How long the order waits for a late report."`
	Deadline *time.Duration `placeholder:"TIME" help:"How long the order waits at most."`
}

func (*proposeCommand) Help() string {
	return "What is not named stays as it is. The same cards and flags give the same file on every machine.\n\n" +
		examples("tidewater committee propose alpha.card.json", "tidewater committee propose --replace echo foxtrot.card.json",
			"tidewater committee propose --hold 250ms --deadline 400ms")
}

func (c *proposeCommand) Validate() error {
	for _, flag := range []*time.Duration{c.Tick, c.Hold, c.Deadline} {
		if flag != nil && *flag < time.Millisecond {
			return errors.New("--tick, --hold and --deadline must be at least 1ms")
		}
	}
	return nil
}

func (c *proposeCommand) Run(out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	cards, err := readCards(c.Cards)
	if err != nil {
		return err
	}
	next, err := config.Propose(g, cards, c.Replace, c.Leaders)
	if err != nil {
		return err
	}
	for param, flag := range map[*protocol.Stamp]*time.Duration{&next.Params.Tick: c.Tick, &next.Params.Hold: c.Hold, &next.Params.Deadline: c.Deadline} {
		if flag != nil {
			*param = protocol.SpanOf(*flag)
		}
	}
	if err := config.CheckProposal(g, next); err != nil {
		return err
	}
	if err := config.WriteJSON(c.Out, next); err != nil {
		return err
	}
	fmt.Fprintf(out.err, "Wrote %s. Compare its committee hash with every other operator.\n", c.Out)
	warnOfChange(out, g, next)
	return describeChange(out.out, g, next)
}

// proposalFlags name a proposal, and the network that it is for.
type proposalFlags struct {
	genesisFlag
	Proposal string `arg:"" help:"The proposal."`
}

func (f proposalFlags) read() (*protocol.Genesis, *protocol.Committee, error) {
	g, err := f.load()
	if err != nil {
		return nil, nil, err
	}
	var next protocol.Committee
	if err := config.ReadJSON(f.Proposal, &next); err != nil {
		return nil, nil, err
	}
	if err := config.CheckProposal(g, &next); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", f.Proposal, err)
	}
	return g, &next, nil
}

type inspectCommand struct {
	proposalFlags
	Card []string `placeholder:"FILE" help:"Fail unless this card is in the proposal, unchanged."`
}

func (*inspectCommand) Help() string {
	return examples("tidewater committee show --card alpha.card.json proposal.json")
}

func (c *inspectCommand) Run(out *console) error {
	g, next, err := c.read()
	if err != nil {
		return err
	}
	cards, err := readCards(c.Card)
	if err != nil {
		return err
	}
	for i, card := range cards {
		if !slices.Contains(next.Members(config.Predecessor(g, next)), card.Operator) || card.Network != g.Name {
			return fmt.Errorf("the card %s is missing from %s, or was changed there", c.Card[i], c.Proposal)
		}
	}
	warnOfChange(out, g, next)
	return describeChange(out.out, g, next)
}

type approverFlag struct {
	Key string `default:"operator.key" env:"TIDEWATER_OPERATOR_KEY" placeholder:"FILE" help:"The operator's key in the current committee (default ${default})."`
}

// approve prints the operator's approval of a change.
func (f approverFlag) approve(out *console, g *protocol.Genesis, change *protocol.Change) error {
	key, err := config.ReadKey(f.Key)
	if err != nil {
		return err
	}
	vote, err := change.Approve(g, key)
	if err != nil {
		return err
	}
	return out.printJSON(config.Approval{Committee: change.Committee.Hash(), Edition: change.Edition, Vote: vote})
}

type approveCommand struct {
	proposalFlags
	approverFlag
}

func (*approveCommand) Help() string {
	return "An approval cannot be taken back. Whoever holds a quorum of them can submit the proposal, until another has taken effect.\n\n" +
		examples("tidewater committee approve proposal.json > alpha.approval.json")
}

func (c *approveCommand) Run(out *console) error {
	g, next, err := c.read()
	if err != nil {
		return err
	}
	if err := c.approve(out, g, &protocol.Change{Committee: *next}); err != nil {
		return err
	}
	warnOfChange(out, g, next)
	return describeChange(out.err, g, next)
}

// warnOfChange says what is unwise in a valid proposal.
func warnOfChange(out *console, g *protocol.Genesis, next *protocol.Committee) {
	warnOfExposure(out, next.Members(config.Predecessor(g, next)))
}

func describeChange(to io.Writer, g *protocol.Genesis, next *protocol.Committee) error {
	last, table := config.Predecessor(g, next), tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "#\tNAME\tKEY\tPEER ADDRESS\tCLIENT URL\tCHANGE")
	for seat, o := range next.Members(last) {
		var changes []string
		was := last.Operators[seat]
		if o.Name != was.Name {
			changes = append(changes, "replaces "+was.Name)
		} else if o.Key != was.Key {
			changes = append(changes, "new key")
		}
		if o.PeerAddress != was.PeerAddress || o.ClientURL != was.ClientURL {
			changes = append(changes, "new address")
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", seat, o.Name, o.Key, o.PeerAddress, o.ClientURL, strings.Join(changes, ", "))
	}
	fmt.Fprintf(table, "\nnetwork\t%s, from epoch %d to %d\n", g.Name, last.Epoch, next.Epoch)
	compare := func(name string, was, now any) {
		if fmt.Sprint(was) == fmt.Sprint(now) {
			fmt.Fprintf(table, "%s\t%v\n", name, now)
		} else {
			fmt.Fprintf(table, "%s\t%v, changed from %v\n", name, now, was)
		}
	}
	compare("leaders", last.Leaders, next.Leaders)
	compare("tick", last.Params.Tick.Duration(), next.Params.Tick.Duration())
	compare("hold", last.Params.Hold.Duration(), next.Params.Hold.Duration())
	compare("deadline", last.Params.Deadline.Duration(), next.Params.Deadline.Duration())
	fmt.Fprintf(table, "approvals needed\t%d\ncommittee hash\t%s\n", g.Quorum(), next.Hash())
	return table.Flush()
}

type fetchCommand struct {
	networkFlags
	Await string `placeholder:"FILE" help:"First wait until this proposal has taken effect, as a new operator does before it starts."`
}

func (*fetchCommand) Help() string {
	return "Every handover is verified. The file then checks receipts of all epochs offline, and retired keys cannot forge receipts for later epochs.\n\n" +
		examples("tidewater committee fetch", "tidewater committee fetch --await proposal.json && tidewater start")
}

func (c *fetchCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	known := g.Latest()
	session, err := client.New(client.Config{Genesis: g, Relays: c.Via})
	if err != nil {
		return err
	}
	defer session.Close()
	// Save the verified committees even after a failure: an operator may need
	// them to end an outage.
	if err = c.learn(ctx, out, session, g); err != nil && g.Latest() == known {
		return err
	}
	return errors.Join(pin(out, c.Genesis, g, known), err)
}

func (c *fetchCommand) learn(ctx context.Context, out *console, session *client.Client, g *protocol.Genesis) error {
	if c.Await == "" {
		if err := session.Wait(ctx); err != nil {
			return err
		}
		if err := session.LearnCommittees(ctx); err != nil {
			return fmt.Errorf("there may be a committee after that of epoch %d: %w", g.Latest().Epoch, err)
		}
		return nil
	}
	var next protocol.Committee
	if err := config.ReadJSON(c.Await, &next); err != nil {
		return err
	}
	if err := session.Wait(ctx); err != nil {
		fmt.Fprintf(out.err, "Still waiting, although %v\n", err)
	}
	return awaitCommittee(ctx, session, g, &next)
}

// pin saves g if it has a later committee than known, and prints its latest
// committee.
func pin(out *console, path string, g, known *protocol.Genesis) error {
	if g.Latest() != known {
		if err := config.ReplaceGenesis(path, g); err != nil {
			return fmt.Errorf("epoch %d has begun, but the genesis file cannot record it: %w", g.Latest().Epoch, err)
		}
		fmt.Fprintf(out.err, "Epoch %d began at position %d. %s now has its committee.\n", g.Latest().Epoch, g.Latest().Seam().Result.Size, path)
	}
	return describe(out.out, g)
}
