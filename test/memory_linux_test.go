package test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// Clients send the largest transactions as fast as they are taken, and follow the feed without reading it.
func TestAFloodKeepsEveryProcessWithinItsMemory(t *testing.T) {
	const coreMiB, doorMiB, floodMiB = 256, 128, 600
	network := startNetworkWith(t, localnet.Options{Operators: 5, Doors: 1}, func(n *localnet.Network) {
		for operator := range n.Genesis.N() {
			appendLine(t, n.ConfigPath(operator), fmt.Sprintf(`memory = "%dMiB"`, coreMiB))
			appendLine(t, n.DoorConfigPath(operator, 0), fmt.Sprintf(`memory = "%dMiB"`, doorMiB))
		}
	})
	ctx, stop := context.WithCancel(within(t))
	defer stop()
	open := func(operator int) *websocket.Conn {
		url := strings.Replace(doorSettings(t, network.Network, operator, 0).URL, "http", "ws", 1) + protocol.StreamPath
		conn, _, err := websocket.Dial(ctx, url, nil) //nolint:bodyclose // The connection has taken it over.
		must(t, err)
		t.Cleanup(func() { _ = conn.CloseNow() })
		return conn
	}
	for range 200 {
		must(t, open(0).Write(ctx, websocket.MessageBinary, (&protocol.Follow{}).AppendFrame(nil)))
	}
	var sent atomic.Int64
	end := time.Now().Add(10 * time.Second) // for a machine that cannot flood fast
	var flooding sync.WaitGroup
	for flooder := range 4 {
		conns := make([]*websocket.Conn, network.Genesis.N())
		for operator := range conns {
			conns[operator] = open(operator)
			conns[operator].SetReadLimit(-1)
			go func() {
				for err := error(nil); err == nil; {
					_, _, err = conns[operator].Read(ctx)
				}
			}()
		}
		flooding.Go(func() {
			for nonce := uint64(0); sent.Load() < floodMiB<<20 && time.Now().Before(end); {
				var frame protocol.Submit
				key := protocol.KeyFromSeed([32]byte{byte(flooder), byte(nonce >> 6), byte(nonce >> 14)})
				for range 64 {
					nonce++
					tx, _ := protocol.SignTx(network.Genesis.Network(), key, nonce, protocol.StampOf(time.Now().Add(20*time.Second)), make([]byte, 4096)) // all are in range
					frame.Txs = append(frame.Txs, tx)
				}
				message := frame.AppendFrame(nil)
				for _, conn := range conns {
					_ = conn.Write(ctx, websocket.MessageBinary, message) // a door may drop a flooder
				}
				sent.Add(int64(len(message)))
			}
		})
	}
	flooded := make(chan struct{})
	go func() {
		defer close(flooded)
		flooding.Wait()
	}()
	resident := func(admin string) float64 {
		return scrape(t, admin)["process_resident_memory_bytes"].Metric[0].Gauge.GetValue() / (1 << 20)
	}
	var core, door float64
	for over := false; !over; {
		select {
		case <-flooded:
			over = true
		case <-time.After(50 * time.Millisecond):
		}
		core = max(core, network.scrape(t, 0)["process_resident_memory_bytes"].Metric[0].Gauge.GetValue()/(1<<20))
		door = max(door, resident(doorSettings(t, network.Network, 0, 0).AdminListen))
	}
	stop()
	if ended := network.scrape(t, 0)["tidewater_door_links_ended_total"].Metric[0].Counter.GetValue(); ended > 0 {
		t.Error("the readers cost their door its link")
	}
	ordered := network.scrape(t, 0)["tidewater_positions_total"].Metric[0].Counter.GetValue()
	t.Logf("the core reached %.0f MiB and the door %.0f, with %.0f transactions ordered", core, door, ordered)
	if core > coreMiB || door > doorMiB {
		t.Errorf("the limits are %d MiB and %d", coreMiB, doorMiB)
	}
	eventually(t, "the network takes transactions again", func() bool {
		_, err := run(t, network.dir, "submit", "after the flood")
		return err == nil
	})
}
