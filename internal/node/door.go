package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/door"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/door/monitor"
	"tidewater/internal/release"
	"tidewater/protocol"
)

// drainTime is the most that a stopping door gives its clients. It is half of what Docker allows a stop.
const drainTime = 5 * time.Second

// DoorConfig describes a door in a process of its own.
type DoorConfig struct {
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	// Operator is the number of the door's operator, and Core is that operator's
	// door_listen address.
	Operator int
	Core     string
	// URL is where clients reach it. An empty AdminListen serves no monitoring.
	URL, ClientListen, AdminListen string
	// TLS, if set, is for clients.
	TLS *tls.Config
	// TrustedProxies are believed when they name a caller.
	TrustedProxies []net.IPNet
	// ReservedFor, unless empty, lists the only accounts that it serves.
	ReservedFor []protocol.PublicKey
	// Memory is what the process may use, in bytes.
	Memory int64
	Logger *slog.Logger

	// The rest stands in for the machine in tests, and may be left zero.
	Dial         func(ctx context.Context, network, address string) (net.Conn, error)
	WrapListener func(net.Listener) net.Listener
	// Outbox stands between the door and what it says to a client.
	Outbox func() door.Outbox
}

// DoorSummary is what a door says of itself to its operator's staff.
type DoorSummary struct {
	URL    string `json:"url"`
	Core   string `json:"core"`
	Commit string `json:"commit"`
	Linked bool   `json:"linked"`
	// Reason says why it is not linked.
	Reason string `json:"reason,omitempty"`
}

// RunDoor runs a door until ctx ends, and then returns nil. It outlasts any absence of its core.
func RunDoor(ctx context.Context, config DoorConfig) error {
	link, err := doorlink.NewDialer(doorlink.DialerConfig{Genesis: config.Genesis, Operator: config.Operator, Core: config.Core, Key: config.Key,
		URL: config.URL, Reserved: len(config.ReservedFor) > 0, Logger: config.Logger, Dial: config.Dial})
	if err != nil {
		return err
	}
	var open listeners
	defer open.close()
	clients, admin := open.add(ctx, "clients", config.ClientListen), open.add(ctx, "monitoring", config.AdminListen)
	if open.err != nil {
		return open.err
	}
	if config.WrapListener != nil {
		clients = config.WrapListener(clients)
	}
	registry, calls := monitor.NewRegistry(), link.Calls()
	defer calls.Close()
	d := door.New(door.Config{Genesis: config.Genesis, Calls: calls, Separate: true, TLS: config.TLS, Reserved: config.ReservedFor, Memory: config.Memory,
		TrustedProxies: config.TrustedProxies, Logger: config.Logger, Metrics: registry, Outbox: config.Outbox,
		URL: clientURL(config.Genesis, config.Operator), Drain: drainTime})
	countTraffic(registry, &link.Traffic)
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_door_linked", Help: "1 while this door has a working link to its core."},
		func() float64 { return monitor.One(link.Down() == nil) })

	// Close the link after the clients' port, so that frames already handed over
	// still reach the core.
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	var linking sync.WaitGroup
	defer linking.Wait()
	defer unlink()
	linking.Go(func() { link.Run(linked, d) })
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.Serve(ctx, clients) })
	if admin != nil {
		group.Go(func() error {
			return monitor.Serve(ctx, admin, registry, calls, func() any {
				summary := DoorSummary{URL: config.URL, Core: config.Core, Commit: release.Commit(), Linked: true}
				if err := link.Down(); err != nil {
					summary.Linked, summary.Reason = false, err.Error()
				}
				return summary
			})
		})
	}
	return group.Wait()
}
