//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/doorlink"
	"tidewater/internal/door/doortest"
	"tidewater/internal/node"
	"tidewater/internal/tune"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

var (
	doorKey = protocol.KeyFromSeed([32]byte{'d'})
	secured = &workload.Workload{Crowd: &workload.Crowd{TLS: true}}
)

func address(offset int) string { return fmt.Sprint("127.0.0.1:", flags.Port+offset) }

func genesis() *protocol.Genesis {
	return must(protocol.ParseGenesis([]byte(os.Getenv("INGRESS_GENESIS"))))
}

func runDoor() {
	tune.DoorHeap(flags.MemoryMB << 20)
	begin := make(chan os.Signal, 1)
	signal.Notify(begin, unix.SIGUSR1)
	go func() {
		<-begin
		measure()
	}()
	secure := &tls.Config{Certificates: scene.ServerTLS(secured).Certificates, MinVersion: tls.VersionTLS12}
	check(node.RunDoor(context.Background(), node.DoorConfig{Genesis: genesis(), Core: address(1), Key: doorKey, URL: "https://" + address(0),
		ClientListen: address(0), TLS: secure, Memory: flags.MemoryMB << 20, Logger: slog.New(slog.DiscardHandler)}))
}

// outside lets doortest run outside a test.
type outside struct{ testing.TB }

func (outside) Name() string             { return "ingress" }
func (outside) Context() context.Context { return context.Background() }
func (outside) Cleanup(func())           {}

// backend lists all, and orders what asks for a receipt.
type backend struct {
	*doortest.Sequencer
	mu      sync.Mutex
	asking  []protocol.Unit
	last    map[*desk.Source]protocol.Stamp
	late    []protocol.Stamp // from each frame's time in the schedule to its stamp
	waits   []protocol.Stamp // and to its listing
	now     protocol.Stamp   // belongs to Take
	faults  int
	drafted []drafted
}

type drafted struct {
	source *desk.Source
	due    protocol.Stamp
}

func (*backend) Positions(_ []protocol.ID, positions []uint64) {
	for i := range positions {
		positions[i] = desk.NoPosition
	}
}

type draft struct {
	*backend
	first int
}

func (b *backend) Draft(frames []desk.Frame) desk.Draft {
	b.mu.Lock()
	defer b.mu.Unlock()
	first := len(b.drafted)
	for i := range frames {
		item := &frames[i].Items[0]
		due := dueOf(item.Body.Bundle())
		if b.drafted = append(b.drafted, drafted{frames[i].Source, due}); measured(due) && !frames[i].Admitted(0) {
			b.faults++
		} else if asks(item.ID) {
			b.asking = append(b.asking, slices.Clone(item.Body))
		}
	}
	return draft{b, first}
}

// measured is false for hostile frames, which are all due at the start.
func measured(due protocol.Stamp) bool { return due >= start+protocol.SpanOf(warmUp) }

func (d draft) TurnAway(int, protocol.Stamp) {}

func (d draft) List(frame int, stamp protocol.Stamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.drafted[d.first+frame]
	if !measured(f.due) {
		return
	}
	if d.late, d.waits = append(d.late, stamp-f.due), append(d.waits, d.now-f.due); f.due <= d.last[f.source] {
		d.faults++
	}
	d.last[f.source] = f.due
}

// keepSealing has receipts follow their frames by about as long as they do across the world.
func (b *backend) keepSealing() {
	blocks := make([][]protocol.Unit, 20)
	for range time.Tick(20 * time.Millisecond) {
		b.mu.Lock()
		blocks, b.asking = append(blocks, b.asking), nil
		b.mu.Unlock()
		b.SealUnits(blocks[0]...)
		blocks = blocks[1:]
	}
}

func runCore() {
	ctx := context.Background()
	b := &backend{Sequencer: doortest.Start(outside{}, nil), last: map[*desk.Source]protocol.Stamp{},
		late: make([]protocol.Stamp, 0, frameCount()), waits: make([]protocol.Stamp, 0, frameCount()), drafted: make([]drafted, 0, frameCount())}
	b.StopClock(start - protocol.Second)
	back := desk.New(desk.Config{Genesis: b.Genesis, Backend: b, Archive: b.Archive})
	go back.Run(ctx)
	go b.keepSealing()
	go func() {
		for range time.Tick(5 * time.Millisecond) {
			back.Take(func() protocol.Stamp {
				b.now = b.State().Clock
				return b.now
			})
		}
	}()
	core := must(doorlink.NewCore(doorlink.CoreConfig{Genesis: b.Genesis, Key: protocol.KeyFromSeed([32]byte{1: 'o'}), Calls: back.Handler(),
		Keys:   func() ([]protocol.PublicKey, error) { return []protocol.PublicKey{doorKey.Public()}, nil },
		Attach: func(door deskapi.Door) doorlink.Line { return back.Attach(door) }, Offer: func([]string) {}, Logger: slog.New(slog.DiscardHandler)}))
	go core.Serve(ctx, must(new(net.ListenConfig).Listen(ctx, "tcp", address(1))))

	env := "INGRESS_GENESIS=" + string(must(b.Genesis.MarshalJSON()))
	door, clients := role(ctx, "door", flags.DoorCores, env), role(ctx, "clients", flags.ClientCores, env)
	reader, writer, err := os.Pipe()
	check(err)
	clients.ExtraFiles = []*os.File{writer}
	check(door.Start())
	check(clients.Start())
	check(writer.Close())
	var began, sent int64
	must(fmt.Fscan(reader, &began, &sent))
	b.SetState(desk.State{Clock: start - protocol.StampOf(time.Unix(0, began))})
	b.StopClock(0)
	time.Sleep(time.Until(time.Unix(0, began)))
	check(door.Process.Signal(unix.SIGUSR1))
	if flags.Hostile != "none" {
		check(role(ctx, "hostile", flags.FloodCores, env).Start())
	}
	measure()
	check(clients.Wait())

	b.mu.Lock()
	defer b.mu.Unlock()
	fmt.Printf("after the schedule: stamped by %s, and listed by %s\n", spread(b.late), spread(b.waits))
	if len(b.late) != int(sent) || b.faults > 0 {
		panic(fmt.Sprintf("%d frames of %d were listed, and %d refused or out of order", len(b.late), sent, b.faults))
	}
}

func spread(spans []protocol.Stamp) string {
	slices.Sort(spans)
	return fmt.Sprintf("%.1f ms (p99 %.1f)", spans[len(spans)/2].Duration().Seconds()*1e3, spans[len(spans)*99/100].Duration().Seconds()*1e3)
}
