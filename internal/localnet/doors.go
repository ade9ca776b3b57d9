package localnet

import (
	"context"
	"fmt"
	"path/filepath"
	"syscall"

	"tidewater/internal/config"
	"tidewater/protocol"
)

const doorConfig = "door.toml"

// writeDoors makes an operator's doors, with two ports each from port on.
func (n *Network) writeDoors(operator int, core string, port int) error {
	if n.Doors == 0 {
		return nil
	}
	var accepted []byte
	for door := range n.Doors {
		key := protocol.GenerateKey()
		accepted = fmt.Appendf(accepted, "%s door-%d\n", key.Public(), door)
		settings := config.DoorSettings{Genesis: "../../genesis.json", Operator: n.Genesis.Operators[operator].Name, Core: core,
			URL: "http://" + loopback(port+2*door), AdminListen: loopback(port + 2*door + 1)}
		if err := writeMember(n.DoorConfigPath(operator, door), settings.TOML, "door.key", key); err != nil {
			return err
		}
	}
	return config.WriteNew(filepath.Join(n.Dir(operator), "doors.txt"), accepted, 0o644)
}

func (n *Network) doorDir(operator, door int) string {
	return filepath.Join(n.Dir(operator), fmt.Sprint("door-", door))
}

// DoorConfigPath returns the config file of one of an operator's separate doors, which count from 0.
func (n *Network) DoorConfigPath(operator, door int) string {
	return filepath.Join(n.doorDir(operator, door), doorConfig)
}

// DoorURL returns where clients reach a door.
func (n *Network) DoorURL(operator, door int) (string, error) {
	settings, err := config.LoadDoor(n.DoorConfigPath(operator, door), config.DoorSettings{})
	return settings.URL, err
}

// StartDoor starts a door, and waits until it is ready.
func (n *Network) StartDoor(ctx context.Context, operator, door int) error {
	if err := n.start(member{operator, door}); err != nil {
		return err
	}
	return n.waitReady(ctx, member{operator, door})
}

// EndDoor ends a door with a signal, if it is running, and reports an unclean end.
func (n *Network) EndDoor(operator, door int, signal syscall.Signal) error {
	return n.end(member{operator, door}, signal)
}

// SignalDoor sends a running door a signal that does not end it, such as SIGSTOP.
func (n *Network) SignalDoor(operator, door int, signal syscall.Signal) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := member{operator, door}
	if n.processes[m] == nil {
		return fmt.Errorf("%v is not running", m)
	}
	return n.processes[m].command.Process.Signal(signal)
}
