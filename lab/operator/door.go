package operator

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/node"
	"tidewater/lab/liar"
	"tidewater/lab/link"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
)

// RunDoor runs one of an operator's doors until ctx ends or it fails. It plays the door's partitions. A clock_skew
// needs no playing, since a door reads no wall clock.
func RunDoor(ctx context.Context, config Config, door int) error {
	s := config.Scene
	network := link.NewNetwork(s, 1)
	defer network.Close()
	settings := node.DoorConfig{
		Genesis: s.Genesis, Key: s.DoorKey(config.Self), Operator: config.Self, Core: s.Addresses[config.Self].Link(),
		URL: s.URL(s.Doors[config.Self][door]), ClientListen: config.Listen.Client(),
		AdminListen: scene.Address{Host: config.AdminHost, Port: config.Listen.Port}.Admin(),
		TLS:         scene.ServerTLS(s.Workload), Memory: config.Memory, Logger: config.Logger,
		WrapListener: func(inner net.Listener) net.Listener { return network.Listener(inner, config.Self) },
	}
	if lying := liar.New(liar.Config{Scene: s, Network: network, Self: config.Self, Folder: config.Folder}); lying != nil {
		lying.InstallAtDoor(&settings)
	}
	group, ctx := errgroup.WithContext(ctx)
	if cuts := slices.DeleteFunc(slices.Clone(s.Workload.Faults), func(f workload.Fault) bool {
		return f.Kind != workload.Partition || !f.HitsDoor(config.Self, door)
	}); len(cuts) > 0 {
		settings.Dial = cutter{ctx, &s.Clock, cuts}.dial
	}
	group.Go(func() error { return sample(ctx, &s.Clock, network, settings.AdminListen, config.Folder) })
	group.Go(func() error {
		if err := node.RunDoor(ctx, settings); err != nil {
			return fmt.Errorf("door %d of operator %d: %w", door, config.Self, err)
		}
		return nil
	})
	return group.Wait()
}

// cutter holds the bytes between a door and its core while a partition lasts, as TCP would.
type cutter struct {
	life  context.Context //nolint:containedctx // Connections outlive the context of their dial.
	clock *scene.Clock
	cuts  []workload.Fault
}

// await reports whether bytes may pass, once they may or ctx has ended.
func (c cutter) await(ctx context.Context, toDoor bool) bool {
	for {
		now := c.clock.Now()
		i := slices.IndexFunc(c.cuts, func(f workload.Fault) bool { return f.Covers(now) && (!toDoor || !f.OneWay) })
		if i < 0 || !c.clock.SleepUntil(ctx, c.cuts[i].End()) {
			return i < 0
		}
	}
}

func (c cutter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c.await(ctx, false)
	core, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	door, middle := net.Pipe()
	go c.carry(core, middle, false)
	go c.carry(middle, core, true)
	return door, nil
}

// carry holds up the end of a connection as it does its bytes.
func (c cutter) carry(to io.WriteCloser, from io.Reader, toDoor bool) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if !c.await(c.life, toDoor) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
