// Package localnet runs a whole network on one machine, for trying and testing.
// Each operator is a real `tidewater start` process with its own key, folder and
// loopback ports, and each separate door a real `tidewater door`. The processes stop when the one that started them ends,
// however it ends.
package localnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/core/rules"
	"tidewater/internal/door/doorlink"
	"tidewater/protocol"
)

// Options describe a new network.
type Options struct {
	Operators int
	// Doors is how many separate doors each operator has, besides its own.
	Doors int
	// Port is the first of three ports for each operator: those for clients
	// come first, then peers, then admin. With doors, one more for each operator
	// follows, and then two for each door. Zero picks free ones.
	Port int
	// Tick is the genesis tick. Zero picks one that this machine can carry.
	Tick time.Duration
}

// Network is the folder of a local network, and its running processes. It is
// safe for concurrent use.
type Network struct {
	Genesis *protocol.Genesis
	Doors   int // separate ones, for each operator
	dir     string
	binary  string

	mu        sync.Mutex
	processes map[member]*process
	failures  chan error
}

// More than five operators share sharedMemory, but each gets leastMemory. Their tables follow it.
const sharedMemory, leastMemory = 10 << 30, 512 << 20

// Create writes a new network into dir. It starts nothing. binary is the path of
// the tidewater program.
func Create(binary, dir string, options Options) (*Network, error) {
	n := options.Operators
	if n < protocol.MinOperators || n > protocol.MaxOperators || n%4 != 1 {
		return nil, fmt.Errorf("%d operators: a network has 4f+1 of them (5, 9, 13, ... %d)", n, protocol.MaxOperators)
	}
	if options.Doors < 0 || options.Doors > doorlink.MaxDoors {
		return nil, fmt.Errorf("%d doors: an operator has from 0 to %d", options.Doors, doorlink.MaxDoors)
	}
	var err error
	port, ports := options.Port, 3*n
	if options.Doors > 0 {
		ports += n + 2*n*options.Doors
	}
	if port == 0 {
		port, err = FreePorts(ports)
	} else {
		err = probe(port, ports)
	}
	if err != nil {
		return nil, err
	}
	keys := make([]*protocol.PrivateKey, n)
	draft := protocol.Genesis{Name: "localnet", Params: params(n, runtime.GOMAXPROCS(0), options.Tick)}
	for i := range keys {
		keys[i] = protocol.GenerateKey()
		draft.Operators = append(draft.Operators, protocol.Operator{
			Name:        fmt.Sprintf("operator-%02d", i),
			Key:         keys[i].Public(),
			ClientURL:   "http://" + loopback(port+i),
			PeerAddress: loopback(port + n + i),
		})
	}
	g, err := protocol.NewGenesis(draft)
	if err != nil {
		return nil, err
	}
	network := newNetwork(binary, dir, g, options.Doors)
	for i, key := range keys {
		settings := config.Settings{Genesis: "../genesis.json", AdminListen: loopback(port + 2*n + i)}
		if n > protocol.MinOperators {
			settings.Memory = config.FormatSize(max(sharedMemory/int64(n), leastMemory))
		}
		if options.Doors > 0 {
			settings.DoorListen = loopback(port + 3*n + i)
		}
		err := writeMember(network.ConfigPath(i), settings.TOML, "operator.key", key)
		if err = errors.Join(err, network.writeDoors(i, settings.DoorListen, port+4*n+2*i*options.Doors)); err != nil {
			return nil, err
		}
	}
	return network, config.WriteJSON(GenesisPath(dir), g)
}

// writeMember makes a process's folder, with its config file and its key.
func writeMember(configPath string, settings func() ([]byte, error), keyName string, key *protocol.PrivateKey) error {
	text, err := settings()
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(configPath), 0o755)); err != nil {
		return err
	}
	return errors.Join(config.WriteKey(filepath.Join(filepath.Dir(configPath), keyName), key), config.WriteNew(configPath, text, 0o644))
}

// Open returns the network that Create wrote into dir.
func Open(binary, dir string) (*Network, error) {
	g, err := config.ReadGenesis(GenesisPath(dir))
	if err != nil {
		return nil, err
	}
	doors, err := fs.Glob(os.DirFS(filepath.Join(dir, g.Operators[0].Name)), "door-*/"+doorConfig)
	return newNetwork(binary, dir, g, len(doors)), err
}

func newNetwork(binary, dir string, g *protocol.Genesis, doors int) *Network {
	return &Network{Genesis: g, Doors: doors, dir: dir, binary: binary, processes: make(map[member]*process), failures: make(chan error, g.N()*(1+doors))}
}

// GenesisPath returns where the network in dir keeps its genesis.
func GenesisPath(dir string) string { return filepath.Join(dir, "genesis.json") }

// Dir returns an operator's folder.
func (n *Network) Dir(operator int) string {
	return filepath.Join(n.dir, n.Genesis.Operators[operator].Name)
}

// ConfigPath returns an operator's config file.
func (n *Network) ConfigPath(operator int) string {
	return filepath.Join(n.Dir(operator), "tidewater.toml")
}

// LogPath returns the file that takes an operator's logs.
func (n *Network) LogPath(operator int) string { return filepath.Join(n.Dir(operator), "log") }

// pairCost is the processor time that one operator spends on another in a tick:
// three signed messages to receive and check.
const pairCost = 250 * time.Microsecond

// params lengthens the tick until the operators' talk takes half of the
// machine, and the ordering waits with it.
func params(operators, cores int, tick time.Duration) protocol.Params {
	p := protocol.DefaultParams()
	if tick == 0 {
		needed := 2 * pairCost * time.Duration(operators*operators) / time.Duration(cores)
		tick = min(max(needed.Round(10*time.Millisecond), p.Tick.Duration()), rules.LongestTick.Duration())
	}
	p.Tick = protocol.SpanOf(tick)
	p.Hold, p.Deadline = max(p.Hold, 4*p.Tick), max(p.Deadline, 6*p.Tick)
	return p
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
