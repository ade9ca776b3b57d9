// Package operator runs the product's node as one operator of a workload, with the lab's links, disk and wall clock
// in place of the real ones. It plays the faults that act from inside a process: partition, slow_disk, clock_skew,
// rotate_key, every lie, and the loss of unsynced writes when the process is killed. It also samples what the process uses.
package operator

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/node"
	"tidewater/internal/store/disk"
	"tidewater/lab/faultdisk"
	"tidewater/lab/liar"
	"tidewater/lab/link"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// Config describes one operator.
type Config struct {
	Scene *scene.Scene
	Self  int
	// Listen is where it listens, which may differ from its address in the scene by the host.
	Listen scene.Address
	// AdminHost is the host for metrics and profiles.
	AdminHost string
	DataDir   string
	Folder    string // for the record
	// RetainBytes bounds the log; 0 keeps everything.
	RetainBytes int64
	// Memory is what the process may use, in bytes.
	Memory int64
	// Congestion names the TCP congestion controller for peers; empty is the node's choice.
	Congestion string
	// Outside lists the kinds of fault that something else plays, so that this process must not.
	Outside []string
	Logger  *slog.Logger
}

// Run runs the operator until ctx ends or it fails.
func Run(ctx context.Context, config Config) error {
	s := config.Scene
	network := link.NewNetwork(s, 1)
	defer network.Close()
	settings := node.Config{
		Genesis: s.Genesis, Key: s.OperatorKey(config.Self), LaterKeys: config.laterKeys(), DataDir: config.DataDir,
		PeerListen: config.Listen.Peer(), ClientListen: config.Listen.Client(),
		AdminListen: scene.Address{Host: config.AdminHost, Port: config.Listen.Port}.Admin(),
		RetainBytes: config.RetainBytes, Congestion: config.Congestion, Logger: config.Logger, TLS: scene.ServerTLS(s.Workload),
		Wrap:         func(socket net.Conn, peer int) net.Conn { return network.Peer(socket, config.Self, peer) },
		WrapListener: func(inner net.Listener) net.Listener { return network.Listener(inner, config.Self) },
	}
	if settings.Memory = config.Memory; s.Workload.Doors > 0 {
		// Its own door stays open for the checker alone.
		keys := []protocol.PublicKey{s.DoorKey(config.Self).Public()}
		settings.DoorListen, settings.DoorKeys = config.Listen.Link(), func() ([]protocol.PublicKey, error) { return keys, nil }
	}
	settings.Issuers = func() (*protocol.Issuers, error) { return s.Issuers(), nil }
	settings.AdmitsAll = slices.ContainsFunc(config.faults(workload.Flood), func(f workload.Fault) bool { return slices.Contains(f.What, workload.Spam) })
	if skews := config.faults(workload.ClockSkew); len(skews) > 0 {
		settings.Wall = skewed(&s.Clock, skews)
	}
	group, ctx := errgroup.WithContext(ctx)
	if lying := liar.New(liar.Config{Scene: s, Network: network, Self: config.Self, Folder: config.Folder}); lying != nil {
		lying.Install(&settings)
		group.Go(func() error { return lying.Run(ctx) })
	}
	slowdowns := config.faults(workload.SlowDisk)
	losesPower := slices.ContainsFunc(config.faults(workload.Kill), func(f workload.Fault) bool { return f.Mode == workload.PowerLoss })
	if losesPower || len(slowdowns) > 0 {
		files := faultdisk.New(disk.OS{})
		settings.FS = files
		group.Go(func() error {
			throttle(ctx, &s.Clock, files, slowdowns)
			return nil
		})
	}
	group.Go(func() error { config.rotate(ctx); return nil })
	group.Go(func() error { return sample(ctx, &s.Clock, network, settings.AdminListen, config.Folder) })
	group.Go(func() error {
		if err := node.Run(ctx, settings); err != nil {
			return fmt.Errorf("operator %d: %w", config.Self, err)
		}
		return nil
	})
	return group.Wait()
}

// faults lists the faults of a kind that this process must play.
func (c Config) faults(kind string) []workload.Fault {
	return slices.DeleteFunc(slices.Clone(c.Scene.Workload.Faults), func(f workload.Fault) bool {
		return f.Kind != kind || !f.Hits(c.Self) || slices.Contains(c.Outside, kind)
	})
}

// skewed returns a wall clock that is stepped while each fault lasts.
func skewed(clock *scene.Clock, faults []workload.Fault) func() time.Time {
	return func() time.Time {
		now, at := time.Now().Round(0), clock.Now()
		for i := range faults {
			if faults[i].Covers(at) {
				now = now.Add(faults[i].Offset.Duration())
			}
		}
		return now
	}
}

// throttle keeps a disk's caps at the tightest of the faults in force.
func throttle(ctx context.Context, clock *scene.Clock, files *faultdisk.FS, faults []workload.Fault) {
	var changes []time.Duration
	for _, fault := range faults {
		changes = append(changes, fault.Start(), fault.End())
	}
	slices.Sort(changes)
	for _, at := range changes {
		if !clock.SleepUntil(ctx, at) {
			break
		}
		var iops, mibPerS float64
		for _, fault := range faults {
			if fault.Covers(at) {
				iops, mibPerS = tighter(iops, fault.IOPS), tighter(mibPerS, fault.MiBPerS)
			}
		}
		files.SetLimits(iops, mibPerS)
	}
	files.SetLimits(0, 0)
}

// tighter is the lower of two caps, where 0 is none.
func tighter(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
