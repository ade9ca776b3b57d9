// Package cli is the tidewater command line. Results go to standard output, and
// progress, logs and errors to standard error. The exit status is 0 on success,
// 1 on failure and 2 for a command line that cannot be understood.
package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"tidewater/client"
	"tidewater/internal/config"
	"tidewater/protocol"
)

type commands struct {
	Demo     demoCommand     `cmd:"" group:"Try it" help:"Run a network in a temporary folder, send traffic and show a verified receipt."`
	Localnet localnetCommand `cmd:"" group:"Try it" help:"Run a whole network on this machine until Ctrl-C."`

	Submit  submitCommand  `cmd:"" group:"Use a network" help:"Sign and send a transaction, and print its verified receipt."`
	Receipt receiptCommand `cmd:"" group:"Use a network" help:"Look up and verify the receipt of a transaction, or the proof that it has none."`
	Verify  verifyCommand  `cmd:"" group:"Use a network" help:"Check a receipt, or a proof of never, offline, against the genesis alone."`
	Pass    passCommand    `cmd:"" group:"Use a network" help:"Issue a pass, with which an account may send at a rate, or check one."`
	Feed    feedCommand    `cmd:"" group:"Use a network" help:"Print the verified feed, one JSON line for each position."`
	Status  statusCommand  `cmd:"" group:"Use a network" help:"Show every operator at a glance."`
	Audit   auditCommand   `cmd:"" group:"Use a network" help:"Recompute the order from the signed reports, or explain a position."`

	Keygen    keygenCommand    `cmd:"" group:"Run a node" help:"Make a private key for an operator, a door or an account."`
	Card      cardCommand      `cmd:"" group:"Run a node" help:"Make an operator's public, self-signed card."`
	Genesis   genesisCommand   `cmd:"" group:"Run a node" help:"Assemble cards into a genesis file, or inspect one."`
	Committee committeeCommand `cmd:"" group:"Run a node" help:"Rotate keys, replace operators or change parameters on a running network."`
	Rules     rulesCommand     `cmd:"" group:"Run a node" help:"Move a running network to this release's rules."`
	Start     startCommand     `cmd:"" group:"Run a node" help:"Run an operator."`
	Door      doorCommand      `cmd:"" group:"Run a node" help:"Run one more door for an operator's clients, on any machine."`
	Follow    followCommand    `cmd:"" group:"Run a node" help:"Run a keyless node that archives the feed and serves clients."`

	Version versionCommand `cmd:"" help:"Print the commit and the format versions."`
}

const description = `Tidewater gives signed transactions a fair, final, quorum-signed position.

Examples:

	tidewater demo
	tidewater localnet
	tidewater submit -g localnet/genesis.json "buy 10 at 99" > receipt.json
	tidewater verify -g localnet/genesis.json receipt.json`

// console is a command's standard streams.
type console struct {
	in       io.Reader
	out, err io.Writer
	// unread names the variables that are set, and that only other commands read.
	unread []string
}

// printJSON writes value, indented, to standard output.
func (c *console) printJSON(value any) error {
	encoder := json.NewEncoder(c.out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// warn writes the warnings that are not empty to standard error.
func (c *console) warn(warnings ...string) {
	for _, warning := range warnings {
		if warning != "" {
			fmt.Fprintf(c.err, "Warning: %s.\n", warning)
		}
	}
}

// Run runs the command in arguments until it ends or ctx does, and returns the
// exit status.
func Run(ctx context.Context, arguments []string, in io.Reader, out, errs io.Writer) int {
	errs = discreetWriter{errs}
	helped := false
	streams := &console{in: in, out: out, err: errs}
	parser := kong.Must(&commands{},
		kong.Name("tidewater"),
		kong.Description(description),
		paramDefaults(),
		kong.KindMapper(reflect.String, kong.MapperFunc(readString)),
		kong.KindMapper(reflect.Int, kong.MapperFunc(readDecimal)),
		kong.KindMapper(reflect.Uint64, kong.MapperFunc(readDecimal)),
		kong.Writers(out, errs),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Exit(func(int) { helped = true }),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(streams),
	)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := parser.Parse(arguments)
	if helped {
		return 0
	}
	if err == nil {
		streams.unread, err = checkEnvironment(parsed)
	}
	if err != nil {
		fmt.Fprintf(errs, "tidewater: %v (see --help)\n", err)
		return 2
	}
	if _, node := parsed.Selected().Target.Interface().(interface{ runsNode() }); node {
		logs := detach(errs)
		defer logs.close()
		streams.err = logs
	}
	if err := parsed.Run(); err != nil {
		fmt.Fprintf(streams.err, "tidewater: %s\n", strings.ReplaceAll(err.Error(), "\n", "\ntidewater: "))
		return 1
	}
	return 0
}

// examples formats command lines for a Help method.
func examples(lines ...string) string { return "Examples:\n\n\t" + strings.Join(lines, "\n\t") }

// genesisFlag is the flag of every command that needs to know the network.
type genesisFlag struct {
	Genesis string `short:"g" default:"genesis.json" env:"TIDEWATER_GENESIS" placeholder:"FILE" help:"The network's genesis file (default ${default})."`
}

func (f genesisFlag) load() (*protocol.Genesis, error) { return config.ReadGenesis(f.Genesis) }

// networkFlags are the flags of every command that talks to the network.
type networkFlags struct {
	genesisFlag
	Via []string `placeholder:"URL" env:"TIDEWATER_VIA" help:"Talk only to these followers or operators. Their answers are still verified."`
}

func (f networkFlags) dial(ctx context.Context, g *protocol.Genesis) (*client.Client, error) {
	return client.Dial(ctx, client.Config{Genesis: g, Relays: f.Via})
}

func (f networkFlags) connect(ctx context.Context) (*client.Client, error) {
	g, err := f.load()
	if err != nil {
		return nil, err
	}
	return f.dial(ctx, g)
}
