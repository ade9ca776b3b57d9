// Command timings times what users call, against a network that is running.
// It uses only the public packages. tidelab measures throughput and the promises.
//
//	tidewater localnet -n 5 --dir five --port 0 &
//	go run ./test/timings -g five/genesis.json post
package main

import (
	"context"
	"fmt"
	"os"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"tidewater/client"
	"tidewater/protocol"
)

type commands struct {
	Genesis []byte   `short:"g" type:"filecontent" required:"" help:"The network's genesis file."`
	Via     []string `help:"Talk only to these followers or operators."`
	Profile string   `help:"Write a CPU profile of this program here."`

	Fill    fillCommand    `cmd:"" help:"Send a steady load in frames, to lengthen the log."`
	Post    postCommand    `cmd:"" help:"Submit over HTTP, one at a time."`
	Stream  streamCommand  `cmd:"" help:"Send calls on one Stream."`
	Crowd   crowdCommand   `cmd:"" help:"Run many clients that each send one transaction at a time."`
	Lookup  lookupCommand  `cmd:"" help:"Look up receipts from all over the log."`
	Replay  replayCommand  `cmd:"" help:"Read the feed from the start."`
	Select  selectCommand  `cmd:"" help:"Trade on many topics, and read some at a follower."`
	Readers readersCommand `cmd:"" help:"Run many readers at the head of the feed."`
}

// target is the network being timed.
type target struct{ config client.Config }

func (t *target) dial() (*client.Client, error) { return client.Dial(context.Background(), t.config) }

func (t *target) url() string {
	if len(t.config.Relays) > 0 {
		return t.config.Relays[0]
	}
	return t.config.Genesis.Operators[0].ClientURL
}

// size returns the length of the feed, once a node has told it.
func size(c *client.Client) uint64 {
	for ; ; time.Sleep(10 * time.Millisecond) {
		for _, node := range c.Status() {
			if !node.Heard.IsZero() {
				return node.Head.Size
			}
		}
	}
}

// waits gathers how long calls took. It is safe for concurrent use.
type waits struct {
	mu       sync.Mutex
	all      []time.Duration
	failures int
	failure  error
}

func (w *waits) add(since time.Time, err error) {
	took := time.Since(since)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failures, w.failure = w.failures+1, err
	} else {
		w.all = append(w.all, took)
	}
}

func (w *waits) print(label string, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.Sort(w.all)
	fmt.Printf("%s: %d in %.1f s (%.0f/s)", label, len(w.all), took.Seconds(), float64(len(w.all))/took.Seconds())
	if n := len(w.all); n > 0 {
		fmt.Printf(", p50 %.2f ms, p99 %.2f ms", w.all[n/2].Seconds()*1e3, w.all[n*99/100].Seconds()*1e3)
	}
	if w.failures > 0 {
		fmt.Printf(", %d failed (%v)", w.failures, w.failure)
	}
	fmt.Println()
}

func main() {
	var c commands
	line := kong.Parse(&c)
	genesis, err := protocol.ParseGenesis(c.Genesis)
	line.FatalIfErrorf(err)
	if c.Profile != "" {
		file, err := os.Create(c.Profile)
		line.FatalIfErrorf(err)
		line.FatalIfErrorf(pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	line.FatalIfErrorf(line.Run(&target{client.Config{Genesis: genesis, Relays: c.Via, Unordered: true, Certificates: client.NewCertificateCache(genesis)}}))
}
