// Package scene derives what all processes of a run must agree on from the workload and the operators' addresses:
// keys, the genesis, random streams and the run's clock. So nothing needs copying between machines.
//
// Anyone who knows the seed knows every private key. A lab network is for tests only.
package scene

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"

	"tidewater/lab/workload"
	"tidewater/protocol"
)

// Scene is one run as a single process knows it. It is safe for concurrent use.
type Scene struct {
	passes    passes
	Workload  *workload.Workload
	Addresses []Address // by operator
	// Doors gives each operator's addresses for clients. New gives each the one in Addresses.
	Doors   [][]string
	Genesis *protocol.Genesis
	Clock   Clock
	// Shaped is true if the lab delays the links itself, and false if the real network has the delays.
	Shaped bool

	keys keyCache
}

// New derives a scene. Its clock is not started.
func New(w *workload.Workload, addresses []Address, shaped bool) (*Scene, error) {
	if len(addresses) != w.Operators {
		return nil, fmt.Errorf("the workload has %d operators, but %d addresses were given", w.Operators, len(addresses))
	}
	s := &Scene{Workload: w, Addresses: addresses, Shaped: shaped}
	params := protocol.DefaultParams()
	params.Tick = protocol.SpanOf(w.NetworkTick) // zero means the default
	for _, size := range w.PayloadBytes {
		params.MaxPayload = max(params.MaxPayload, int(size[0]))
	}
	operators := make([]protocol.Operator, w.Operators)
	for i, address := range addresses {
		s.Doors = append(s.Doors, []string{address.Client()})
		operators[i] = protocol.Operator{
			Name:        fmt.Sprintf("operator-%d", i),
			Key:         s.OperatorKey(i).Public(),
			PeerAddress: address.Peer(),
			ClientURL:   s.URL(address.Client()),
		}
	}
	var err error
	s.Genesis, err = protocol.NewGenesis(protocol.Genesis{Name: "tidelab", Operators: operators, Leaders: w.Succession(), Params: params})
	if err != nil {
		return nil, fmt.Errorf("the workload makes no valid genesis: %w", err)
	}
	return s, nil
}

// URL is how clients call a door.
func (s *Scene) URL(door string) string {
	if s.Workload.UsesTLS() {
		return "https://" + door
	}
	return "http://" + door
}

// Fingerprint is the same for two scenes if they play the same workload, scaled and shaped alike.
func (s *Scene) Fingerprint() string {
	digest := sha256.New()
	_ = json.NewEncoder(digest).Encode([]any{s.Workload, s.Shaped, s.Workload.LiarsLead, s.Workload.Leader, s.Workload.NetworkTick}) // a workload came from JSON, so it goes back
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

// OperatorKey is an operator's private key.
func (s *Scene) OperatorKey(operator int) *protocol.PrivateKey {
	return protocol.KeyFromSeed(s.seed("operator", uint64(operator)))
}

// DoorKey is the private key of all an operator's doors.
func (s *Scene) DoorKey(operator int) *protocol.PrivateKey {
	return protocol.KeyFromSeed(s.seed("door", uint64(operator)))
}

// Random returns a stream of random numbers that depends only on the workload's seed and the arguments.
func (s *Scene) Random(purpose string, numbers ...uint64) *rand.Rand {
	return rand.New(s.Noise(purpose, numbers...))
}

// Noise is the source behind Random, which can also fill bytes.
func (s *Scene) Noise(purpose string, numbers ...uint64) *rand.ChaCha8 {
	return rand.NewChaCha8(s.seed(purpose, numbers...))
}

func (s *Scene) seed(purpose string, numbers ...uint64) [32]byte {
	return seed(s.Workload, purpose, numbers...)
}

func seed(w *workload.Workload, purpose string, numbers ...uint64) [32]byte {
	text := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(w.Seed))
	for _, number := range numbers {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	return sha256.Sum256(append(text, purpose...))
}

// An operator uses Ports consecutive ports, the first of which is DefaultPort unless its address says otherwise.
// A door process uses DoorPorts.
const (
	Ports       = 5
	DoorPorts   = 3
	DefaultPort = 7400
)

// Address is where an operator listens.
type Address struct {
	Host string
	Port int
}

// UnmarshalText reads "host" or "host:port".
func (a *Address) UnmarshalText(text []byte) error {
	*a = Address{Host: string(text), Port: DefaultPort}
	if strings.Contains(a.Host, ":") {
		host, port, err := net.SplitHostPort(a.Host)
		if err != nil {
			return err
		}
		a.Host = host
		if a.Port, err = strconv.Atoi(port); err != nil || a.Port < 1 || a.Port > 1<<16-Ports {
			return fmt.Errorf("address %q: the port must be from 1 to %d", text, 1<<16-Ports)
		}
	}
	if a.Host == "" {
		return fmt.Errorf("address %q has no host", text)
	}
	return nil
}

func (a Address) offset(n int) string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port+n)) }

// Peer is the address for other operators. It is also the form that UnmarshalText reads.
func (a Address) Peer() string { return a.offset(0) }

// Client is the address for clients.
func (a Address) Client() string { return a.offset(1) }

// Admin is the address of the metrics and profiles.
func (a Address) Admin() string { return a.offset(2) }

// Record is the address that serves the operator's record folder.
func (a Address) Record() string { return a.offset(3) }

// Link is the address for the operator's door processes, if it has any.
func (a Address) Link() string { return a.offset(4) }

// DoorAddress returns where a door process listens, given its address for clients. It has no Peer and no Link.
func DoorAddress(client string) (a Address, err error) {
	err = a.UnmarshalText([]byte(client))
	a.Port--
	return a, err
}
