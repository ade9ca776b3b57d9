//go:build linux

// Command market runs a whole venue on real processes while operators lie and lose power: passes, Streams, selections, grants,
// three copies of the example book, and traders in C and Rust. It records what they send and get, and checks that record.
// It exits with 0 if every promise held, 1 if one broke, and 2 if its set-up failed. It needs Linux.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

var (
	bin       = flag.String("bin", "bin", "the `folder` with tidewater, tidelab and orderbook, and maybe trader-c and trader-rust")
	old       = flag.String("old", "", "start on the tidewater and tidelab in this `folder`, upgrade, and change the rules")
	out       = flag.String("out", "", "a new `folder` for the data, the logs and, after a failure, the record")
	operators = flag.Int("n", 5, "operators")
	released  = flag.Int("released", 2, "how many of them run tidewater, with a door; the rest run tidelab, and lose unsynced writes")
	seed      = flag.Uint64("seed", 1, "draws the lies, the faults and the traffic")
	firstPort = flag.Int("port", 28000, "the first of 200 ports")
	bulk      = flag.Int("bulk", 0, "add so many calls of 4 kB a second, and have nodes keep only 256 MiB")
	control   = flag.Bool("control", false, "play no lie and no fault")
)

func main() {
	flag.Parse()
	n := newNetwork()
	r := &record{began: time.Now(), feeds: map[string]*reading{}}
	n.startAll()
	n.awaitHonest(r)
	trading, stop := context.WithCancel(context.Background())
	t := &traders{network: n, record: r, trading: trading}
	t.begin()
	p := player{n, r, rand.New(rand.NewPCG(*seed, 1))}
	p.play()
	stop()
	t.finish()
	n.killAll()
	if !judge(r).print() {
		r.save()
		os.Exit(1)
	}
}

func must(err error) {
	if err != nil {
		fmt.Println("set-up failed:", err)
		os.Exit(2) // the children end with this process
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}

func between(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
