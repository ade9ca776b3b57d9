package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/localnet"
)

// startTimeout is how long a local network gets to become ready.
const startTimeout = 2 * time.Minute

type localnetCommand struct {
	Dir       string        `default:"localnet" placeholder:"DIR" help:"The network's folder (default ${default}). One that holds a network is resumed."`
	Operators int           `short:"n" placeholder:"21" help:"How many operators: 5, 9, 13 and so on."`
	Doors     *int          `placeholder:"0" help:"How many separate door processes each operator has, besides its own door."`
	Port      *int          `placeholder:"7200" help:"The first of three ports for each operator, and of the doors', or 0 for any free ones."`
	Tick      time.Duration `placeholder:"TIME" help:"How often operators report (default: 20ms, or up to 100ms on a small machine)."`
}

func (*localnetCommand) Help() string {
	return examples("tidewater localnet", "tidewater localnet --operators 5 --dir five --port 0", "tidewater localnet --operators 5 --doors 2")
}

func (c *localnetCommand) Run(ctx context.Context, out *console) (err error) {
	network, err := c.open()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.StopAll()) }()
	g := network.Genesis
	fmt.Fprintf(out.err, "Starting %d operators%s in %s.\n", g.N(), withDoors(network), c.Dir)
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := network.StartAll(starting); err != nil && ctx.Err() == nil {
		return err
	}
	if ctx.Err() == nil {
		genesis, _ := filepath.Abs(localnet.GenesisPath(c.Dir))
		fmt.Fprintf(out.out, `Ready: %d operators at %s to %s. In another terminal:

  export TIDEWATER_GENESIS=%q
  tidewater submit "buy 10 at 99"
  tidewater feed --text
  tidewater status

Ctrl-C stops the network.
`, g.N(), g.Operators[0].ClientURL, g.Operators[g.N()-1].ClientURL, genesis)
	}
	for {
		select {
		case failure := <-network.Failures():
			fmt.Fprintf(out.err, "%v\nThe others carry on. To bring it back, run tidewater start, or tidewater door, in its folder under %s.\n", failure, c.Dir)
		case <-ctx.Done():
			fmt.Fprintln(out.err, "Stopping.")
			return nil
		}
	}
}

func (c *localnetCommand) open() (*localnet.Network, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(localnet.GenesisPath(c.Dir)); err != nil {
		options := localnet.Options{Operators: 21, Port: 7200, Tick: c.Tick}
		if c.Operators != 0 {
			options.Operators = c.Operators
		}
		if c.Port != nil {
			options.Port = *c.Port
		}
		if c.Doors != nil {
			options.Doors = *c.Doors
		}
		return localnet.Create(binary, c.Dir, options)
	}
	network, err := localnet.Open(binary, c.Dir)
	if err != nil {
		return nil, err
	}
	g := network.Genesis
	if (c.Operators != 0 && c.Operators != g.N()) || (c.Tick != 0 && c.Tick != g.Params.Tick.Duration()) || (c.Doors != nil && *c.Doors != network.Doors) ||
		(c.Port != nil && *c.Port != 0 && g.Operators[0].ClientURL != fmt.Sprintf("http://127.0.0.1:%d", *c.Port)) {
		return nil, fmt.Errorf("%s holds a network of %d operators%s with a tick of %v, starting at %s; drop the flags to resume it, or choose another --dir",
			c.Dir, g.N(), withDoors(network), g.Params.Tick.Duration(), g.Operators[0].ClientURL)
	}
	return network, nil
}

func withDoors(network *localnet.Network) string {
	if network.Doors == 0 {
		return ""
	}
	return fmt.Sprintf(" and %d separate doors", network.Doors*network.Genesis.N())
}
