//go:build linux

// Ingress measures what the crowd's frames cost from a client's socket to the desk's backend, and back with
// the receipts. It needs three cores, where tidelab solo needs sixteen. A real door in a process of its own
// is linked to a real desk, whose backend orders only the bundles that ask for receipts. Each client has
// its own TLS connection. The run fails unless every measured frame is listed once, in its client's order.
//
//	go run ./test/ingress --door-cores 0,1 --core-cores 2 --client-cores 2
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"
)

var flags struct {
	Rate        int    `default:"50000" help:"Frames a second. The crowd sends 126,000 at 400,000 calls."`
	Retail      int    `default:"12000" help:"Retail clients, beside 240 makers."`
	Single      int    `default:"43"    help:"The percentage of frames that come from those. It is 85 when they make half of the calls."`
	Seconds     int    `default:"4"     help:"How long to measure."`
	Delegated   bool   `help:"Give each maker one key, as if its accounts had delegated to it."`
	Hostile     string `default:"none" enum:"none,junk,pings,replays,forgeries" help:"What 32 more connections flood the door with."`
	Reconnect   int    `help:"After how many frames those connect again, unless they are closed first."`
	MemoryMB    int64  `default:"512"   help:"The door's memory."`
	DoorCores   string `default:"0,1"`
	CoreCores   string `default:"2"`
	ClientCores string `default:"2"`
	FloodCores  string `default:"3"`
	Port        int    `default:"17990" help:"The first of two."`
	Folder      string `default:"."     help:"For the profiles, and for the signed frames, which later runs use again."`
	Role        string `env:"INGRESS_ROLE" hidden:""`
}

// warmUp is how long frames come before the measurement.
const warmUp = 2 * time.Second

func main() {
	kong.Parse(&flags)
	switch flags.Role {
	case "core":
		runCore()
	case "door":
		runDoor()
	case "clients":
		runClients()
	case "hostile":
		runHostile()
	default:
		check(role(context.Background(), "core", flags.CoreCores).Run())
	}
}

func role(ctx context.Context, name, cores string, env ...string) *exec.Cmd {
	child := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores}, os.Args...)...) //nolint:gosec // It runs itself.
	child.Env, child.Stdout, child.Stderr = append(append(os.Environ(), env...), "INGRESS_ROLE="+name), os.Stdout, os.Stderr
	child.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	return child
}

// measure profiles this process, and prints its costs for each frame.
func measure() {
	var before, after runtime.MemStats
	var began, ended unix.Rusage
	time.Sleep(warmUp)
	check(pprof.StartCPUProfile(must(os.Create(flags.Folder + "/" + flags.Role + ".pprof"))))
	runtime.ReadMemStats(&before)
	check(unix.Getrusage(unix.RUSAGE_SELF, &began))
	time.Sleep(time.Duration(flags.Seconds) * time.Second)
	check(unix.Getrusage(unix.RUSAGE_SELF, &ended))
	runtime.ReadMemStats(&after)
	pprof.StopCPUProfile()
	frames := float64(flags.Rate * flags.Seconds)
	user, system := float64(ended.Utime.Nano()-began.Utime.Nano())/1e3/frames, float64(ended.Stime.Nano()-began.Stime.Nano())/1e3/frames
	fmt.Printf("%s: %.2f µs a frame (%.2f in the kernel), %.2f sleeps, %.2f objects, %.0f bytes; %d collections",
		flags.Role, user+system, system, float64(ended.Nvcsw-began.Nvcsw)/frames, float64(after.Mallocs-before.Mallocs)/frames,
		float64(after.TotalAlloc-before.TotalAlloc)/frames, after.NumGC-before.NumGC)
	fmt.Println()
	time.Sleep(time.Second)
	runtime.GC()
	runtime.ReadMemStats(&after)
	fmt.Printf("%s: %d MB alive in %d objects\n", flags.Role, after.HeapAlloc>>20, after.HeapObjects)
	check(pprof.Lookup("allocs").WriteTo(must(os.Create(flags.Folder+"/"+flags.Role+".heap")), 0))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
