package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidewater/internal/localnet"
)

func TestAnOperatorRunsWithItsDataLimited(t *testing.T) {
	n := startNetwork(t)
	must(t, n.Stop(0))
	limited := startBackground(t, n.Dir(0), "sh", "-c", `ulimit -d 4194304 && exec "$0" start --memory 4GiB`, binary)
	n.await(t, 0, "/health/ready", http.StatusOK, "")
	limited.interrupt(t)
}

func TestAFollowerFitsItselfToItsLimits(t *testing.T) {
	dir := t.TempDir()
	_, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	port, err := localnet.FreePorts(1)
	must(t, err)
	const memory = 256 << 20 // half of the limit on data
	admin := fmt.Sprint("127.0.0.1:", port)
	startBackground(t, dir, "sh", "-c", `ulimit -d 524288 && GOMAXPROCS=2 GOMEMLIMIT= exec "$0" follow --listen 127.0.0.1:0 --admin-listen "$1"`, binary, admin)
	eventually(t, "it serves its metrics", func() bool { status, _ := fetch("http://" + admin + "/metrics"); return status == http.StatusOK })
	metrics := scrape(t, admin)
	for name, most := range map[string]float64{"go_gc_gomemlimit_bytes": memory, "tidewater_gateway_stream_limit": memory / (16 << 10)} {
		if value := metrics[name].GetMetric()[0].GetGauge().GetValue(); value > most {
			t.Errorf("%s is %.0f, and must be at most %.0f", name, value, most)
		}
	}
}

func TestAFollowerRefusesTooFewAddresses(t *testing.T) {
	dir := t.TempDir()
	_, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	cramped := startBackground(t, dir, "sh", "-c", `ulimit -v 2900000 && GOMAXPROCS=2 exec "$0" follow --check`, binary)
	if err := cramped.Wait(); err == nil || !strings.Contains(cramped.output(), "raise ulimit -v") {
		t.Errorf("with no room for threads it gave %v", err)
	}
}

func TestAnOperatorLeavesAddressesForItsThreads(t *testing.T) {
	n := startNetwork(t)
	must(t, n.Stop(0))
	limited := func(kib int, arguments string) *background {
		return startBackground(t, n.Dir(0), "sh", "-c", fmt.Sprintf(`ulimit -v %d && GOMAXPROCS=2 exec "$0" start --memory 4GiB %s`, kib, arguments), binary)
	}
	cramped := limited(3_200_000, "--check")
	if err := cramped.Wait(); err == nil || !strings.Contains(cramped.output(), "raise ulimit -v") {
		t.Errorf("with no room for threads it gave %v", err)
	}
	const kib = 4_000_000
	roomy := limited(kib, "")
	n.await(t, 0, "/health/ready", http.StatusOK, "")
	var pages int
	_, err := fmt.Sscan(readText(t, fmt.Sprintf("/proc/%d/statm", roomy.Process.Pid)), &pages)
	if left := kib<<10 - pages*os.Getpagesize(); err != nil || left < 720<<20 {
		t.Errorf("%d MiB of addresses are left: %v", left>>20, err)
	}
	roomy.interrupt(t)
}

// A read that blocks in the kernel can freeze a start for a minute, too rarely to wait for: see tune.ParentPipe.
func TestANodeWatchesItsParentWithoutBlocking(t *testing.T) {
	dir := t.TempDir()
	_, err := localnet.Create(binary, dir, localnet.Options{Operators: 5})
	must(t, err)
	var ends [2]int
	must(t, unix.Pipe2(ends[:], unix.O_CLOEXEC)) // os.Pipe would not block to begin with
	child, parent := os.NewFile(uintptr(ends[0]), "child"), os.NewFile(uintptr(ends[1]), "parent")
	defer child.Close()
	node := exec.CommandContext(within(t), binary, "follow", "--listen", "127.0.0.1:0", "--stop-with-stdin")
	node.Dir, node.Stdin = dir, child
	must(t, node.Start())
	eventually(t, "the pipe does not block", func() bool {
		flags, err := unix.FcntlInt(uintptr(ends[0]), unix.F_GETFL, 0)
		return err == nil && flags&unix.O_NONBLOCK != 0
	})
	must(t, parent.Close())
	must(t, node.Wait())
}
