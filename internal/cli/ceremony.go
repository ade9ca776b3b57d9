package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"tidewater/internal/config"
	"tidewater/protocol"
)

type keygenCommand struct {
	File string `arg:"" help:"Where to write the key. An existing file is never replaced."`
}

func (*keygenCommand) Help() string {
	return examples("tidewater keygen operator.key", "tidewater keygen door.key >> doors.txt", "tidewater keygen account.key")
}

func (c *keygenCommand) Run(out *console) error {
	key := protocol.GenerateKey()
	if err := config.WriteKey(c.File, key); err != nil {
		return err
	}
	fmt.Fprintf(out.err, "Wrote the private key to %[1]s, and %[1]s.new to mark it as unused. Only an operator's first start needs that marker: never back it up. The public key is:\n", c.File)
	fmt.Fprintln(out.out, key.Public())
	return nil
}

type cardCommand struct {
	Key         string `default:"operator.key" env:"TIDEWATER_OPERATOR_KEY" placeholder:"FILE" help:"The operator's private key (default ${default})."`
	Network     string `required:"" placeholder:"NAME" help:"The name of the network to join."`
	Name        string `required:"" placeholder:"NAME" help:"The operator's name."`
	PeerAddress string `required:"" placeholder:"HOST:PORT" help:"Where other operators reach it."`
	ClientURL   string `required:"" placeholder:"URL" help:"Where clients reach it."`
}

func (*cardCommand) Help() string {
	return examples(`tidewater card --network venue --name alpha \`,
		`  --peer-address alpha.example.com:7100 \`,
		`  --client-url https://alpha.example.com:7101 > alpha.card.json`)
}

func (c *cardCommand) Run(out *console) error {
	key, err := config.ReadKey(c.Key)
	if err != nil {
		return err
	}
	card, err := config.NewCard(c.Network, protocol.Operator{Name: c.Name, PeerAddress: c.PeerAddress, ClientURL: c.ClientURL}, key)
	if err != nil {
		return err
	}
	out.warn(config.Exposure(c.ClientURL))
	return out.printJSON(card)
}

type genesisCommand struct {
	Assemble assembleCommand `cmd:"" help:"Make a genesis file of the operators' cards."`
	Show     showCommand     `cmd:"" help:"Print a genesis file's operators, parameters and hash."`
}

type assembleCommand struct {
	Cards      []string      `arg:"" name:"card" help:"One card for each operator, in any order."`
	Out        string        `short:"o" default:"genesis.json" placeholder:"FILE" help:"Where to write it (default ${default})."`
	Leaders    []string      `placeholder:"NAME" help:"The first operators to lead, in order. Central ones shorten the wait."`
	Tick       time.Duration `default:"${tick}" help:"How often operators report. From edition 7, over 100ms counts as 100ms."`
	Hold       time.Duration `default:"${hold}" help:"How long the order waits for a late report."`
	Deadline   time.Duration `default:"${deadline}" help:"How long the order waits at most."`
	MaxExpiry  time.Duration `default:"${max_expiry}" help:"How far ahead a transaction may expire."`
	MaxPayload int           `default:"${max_payload}" help:"The largest payload, in bytes."`
}

// paramDefaults gives assembleCommand's flags the protocol's defaults.
func paramDefaults() kong.Vars {
	p := protocol.DefaultParams()
	return kong.Vars{
		"tick": p.Tick.Duration().String(), "hold": p.Hold.Duration().String(), "deadline": p.Deadline.Duration().String(),
		"max_expiry": p.MaxExpiry.Duration().String(), "max_payload": fmt.Sprint(p.MaxPayload),
	}
}

func (*assembleCommand) Help() string {
	return "The same cards and flags give the same file on every machine.\n\n" +
		examples("tidewater genesis assemble cards/*.json", "tidewater genesis assemble --leaders alpha,delta --tick 10ms cards/*.json")
}

// Validate keeps a zero from silently becoming the default.
func (c *assembleCommand) Validate() error {
	if min(c.Tick, c.Hold, c.Deadline, c.MaxExpiry) < time.Millisecond || c.MaxPayload < 1 {
		return fmt.Errorf("--tick, --hold, --deadline and --max-expiry must be at least 1ms, and --max-payload at least 1")
	}
	return nil
}

func (c *assembleCommand) Run(out *console) error {
	cards, err := readCards(c.Cards)
	if err != nil {
		return err
	}
	g, err := config.Assemble(cards, c.Leaders, protocol.Params{
		Tick:       protocol.SpanOf(c.Tick),
		Hold:       protocol.SpanOf(c.Hold),
		Deadline:   protocol.SpanOf(c.Deadline),
		MaxExpiry:  protocol.SpanOf(c.MaxExpiry),
		MaxPayload: c.MaxPayload,
	})
	if err != nil {
		return err
	}
	if err := config.WriteJSON(c.Out, g); err != nil {
		return err
	}
	fmt.Fprintf(out.err, "Wrote %s. Compare its genesis hash with every other operator.\n", c.Out)
	warnOf(out, g)
	return describe(out.out, g)
}

func readCards(paths []string) (cards []config.Card, _ error) {
	for _, path := range paths {
		card, err := config.ReadCard(path)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}

type showCommand struct {
	genesisFlag
	Card []string `placeholder:"FILE" help:"Fail unless this card is in the genesis, unchanged."`
}

func (*showCommand) Help() string { return examples("tidewater genesis show --card alpha.card.json") }

func (c *showCommand) Run(out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	for _, path := range c.Card {
		card, err := config.ReadCard(path)
		if err != nil {
			return err
		}
		if number, ok := g.Latest().Index(card.Key); !ok || g.Latest().Operators[number] != card.Operator || g.Name != card.Network {
			return fmt.Errorf("the card %s is missing from %s, or was changed there", path, c.Genesis)
		}
	}
	warnOf(out, g)
	return describe(out.out, g)
}

// warnOf says what is unwise in a genesis.
func warnOf(out *console, g *protocol.Genesis) {
	out.warn(config.OddName(g))
	warnOfExposure(out, g.Latest().Operators)
}

func warnOfExposure(out *console, operators []protocol.Operator) {
	for _, operator := range operators {
		out.warn(config.Exposure(operator.ClientURL))
	}
}

// describe prints the latest committee that a genesis knows.
func describe(to io.Writer, first *protocol.Genesis) error {
	g := first.Latest()
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "#\tNAME\tKEY\tPEER ADDRESS\tCLIENT URL")
	for i, operator := range g.Operators {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", i, operator.Name, operator.Key, operator.PeerAddress, operator.ClientURL)
	}
	p := g.Params
	fmt.Fprintf(table, "\nnetwork\t%s, epoch %d\n", g.Name, g.Epoch)
	fmt.Fprintf(table, "operators\t%d, of which %d may be faulty; a quorum is %d\n", g.N(), g.F(), g.Quorum())
	fmt.Fprintf(table, "leaders\t%v\n", g.Leaders)
	fmt.Fprintf(table, "parameters\ttick %v, hold %v, deadline %v, expiry up to %v, payload up to %d bytes\n",
		p.Tick.Duration(), p.Hold.Duration(), p.Deadline.Duration(), p.MaxExpiry.Duration(), p.MaxPayload)
	fmt.Fprintf(table, "network ID\t%s\ngenesis hash\t%s\n", g.Network(), config.GenesisHash(first))
	return table.Flush()
}
