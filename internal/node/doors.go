package node

import (
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/door/monitor"
)

// openDoorLinks makes the core's end of the links to its separate doors, whether or not any may come.
func (n *node) openDoorLinks() (err error) {
	n.doors, err = doorlink.NewCore(doorlink.CoreConfig{Genesis: n.Genesis, Key: n.Key, Keys: n.DoorKeys, Calls: n.desk.Handler(), Logger: n.Logger,
		Attach: func(door deskapi.Door) doorlink.Line { return n.desk.Attach(door) },
		Offer:  n.offerDoors, Home: n.home})
	if err != nil {
		return err
	}
	registry := n.metrics.registry
	countTraffic(registry, &n.doors.Traffic)
	count(registry, "door_link_frames", "Frames that separate doors have handed over.", &n.doors.Frames)
	count(registry, "door_link_transactions", "Transactions that separate doors have handed over.", &n.doors.Transactions)
	count(registry, "doors_refused", "Connections to door_listen that were turned away.", &n.doors.Refused)
	gauge := func(name, help string, of func(doorlink.DoorStatus, float64) float64, start float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_" + name, Help: help}, func() float64 {
			value := start
			for _, door := range n.doors.Doors() {
				value = of(door, value)
			}
			return value
		})
	}
	gauge("doors", "Live doors that are open to all accounts, this process's own included.",
		func(d doorlink.DoorStatus, sum float64) float64 { return sum + monitor.One(d.Live && !d.Reserved) }, monitor.One(n.ClientListen != ""))
	gauge("door_link_rtt_seconds", "The shortest recent round trip to the farthest door.",
		func(d doorlink.DoorStatus, most float64) float64 { return max(most, d.RoundTripMs/1000) }, 0)
	gauge("door_link_backlog_bytes", "What waits to be written to doors.",
		func(d doorlink.DoorStatus, sum float64) float64 { return sum + float64(d.BacklogBytes) }, 0)
	return nil
}

func (n *node) home() string {
	return strings.TrimSuffix(n.Genesis.Latest().Operators[n.self].ClientURL, "/")
}

// offerDoors tells clients of the separate doors, and of the operator's own if it is open.
func (n *node) offerDoors(urls []string) {
	if n.ClientListen != "" && len(urls) > 0 {
		urls = append([]string{n.home()}, urls...)
	}
	n.desk.SetDoors(urls)
}

func (n *node) liveDoors() (all, earlier int) {
	for _, door := range n.doors.Doors() {
		if door.Live {
			if all++; door.Version < doorlink.Versions.Newest {
				earlier++
			}
		}
	}
	return all, earlier
}

// countTraffic is for both ends of a link.
func countTraffic(registry prometheus.Registerer, traffic *doorlink.Traffic) {
	count(registry, "door_link_sent_bytes", "Bytes written to links between a door and its core.", &traffic.Sent)
	count(registry, "door_link_received_bytes", "Bytes read from links between a door and its core.", &traffic.Received)
	count(registry, "door_link_writes", "Writes to links between a door and its core.", &traffic.Writes)
	count(registry, "door_links_ended", "Links between a door and its core that have ended.", &traffic.Ended)
}

func count(registry prometheus.Registerer, name, help string, value *atomic.Uint64) {
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: "tidewater_" + name + "_total", Help: help},
		func() float64 { return float64(value.Load()) })
}
