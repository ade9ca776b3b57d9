package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/localnet"
)

const stopLimit = 10 * time.Second

// cluster is a network of real operators on this machine. Each has a genesis
// file of its own, in which its peers' addresses are those of relays.
type cluster struct {
	program, folder string
	running         string     // program, or an older release
	flags           [][]string // of each core
	doors           map[door]*doorProcess
	g               *network
	verdict         *verdict
	processes       []*process
	paths           [][]*path // by sender, then receiver
}

type process struct {
	log      string
	command  *exec.Cmd
	expected atomic.Bool
	ended    chan struct{}
	err      error
}

func (c *cluster) file(operator int, name string) string {
	return filepath.Join(c.folder, fmt.Sprintf("operator-%02d", operator), name)
}

func (c *cluster) run(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runProgram(ctx, c.program, arguments...)
}

func (c *cluster) runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir = c.folder
	out, err := command.Output()
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		err = fmt.Errorf("tidewater %s: %w: %s", arguments[0], err, exit.Stderr[max(0, len(exit.Stderr)-600):])
	}
	return out, err
}

// newCluster holds the documented key ceremony, and starts the relays.
func newCluster(ctx context.Context, program, folder string, n int, doors bool, d *rand.Rand, v *verdict) (*cluster, error) {
	c := &cluster{program: program, folder: folder, running: program, flags: make([][]string, n), verdict: v,
		processes: make([]*process, n), paths: make([][]*path, n)}
	// Many operators on one machine cannot keep the default tick.
	assemble := []string{"genesis", "assemble", "--tick", fmt.Sprintf("%dms", max(10, n*n/8))}
	port, err := localnet.FreePorts(4 * n)
	if err != nil {
		return nil, err
	}
	for i := range n {
		addresses := [2]string{fmt.Sprint("127.0.0.1:", port+i), fmt.Sprint("127.0.0.1:", port+n+i)}
		key := c.file(i, "operator.key")
		if err := os.MkdirAll(filepath.Dir(key), 0o700); err != nil {
			return nil, err
		}
		_, keyErr := c.run(ctx, "keygen", key)
		card, err := c.run(ctx, "card", "--key", key, "--network", "witness", "--name", fmt.Sprintf("operator-%03d", i),
			"--peer-address", addresses[0], "--client-url", "http://"+addresses[1])
		if err := errors.Join(keyErr, err, os.WriteFile(c.file(i, "card.json"), card, 0o600)); err != nil {
			return nil, err
		}
		assemble = append(assemble, c.file(i, "card.json"))
		for range n {
			c.paths[i] = append(c.paths[i], &path{delay: time.Duration(d.IntN(25)) * time.Millisecond})
		}
	}
	if _, err := c.run(ctx, assemble...); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(folder, "genesis.json"))
	if err != nil {
		return nil, err
	}
	if c.g, err = parseNetwork(text); err != nil {
		return nil, err
	}
	for i := range n {
		own := *c.g
		own.Operators = slices.Clone(own.Operators)
		for j := range n {
			if j == i {
				continue
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return nil, err
			}
			go relay(ctx, listener, c.g.Operators[j].PeerAddress, c.paths[i][j], c.paths[j][i])
			own.Operators[j].PeerAddress = listener.Addr().String()
		}
		text, err := json.Marshal(own)
		if err := errors.Join(err, os.WriteFile(c.file(i, "genesis.json"), text, 0o600)); err != nil {
			return nil, err
		}
	}
	if doors {
		err = c.addDoors(ctx, port+2*n)
	}
	return c, err
}

// must reports a failure of the witness's own machinery, which must not pass unseen.
func (c *cluster) must(err error) {
	if err != nil {
		c.verdict.breach(checkRecovery, "the witness could not play a fault: %v", err)
	}
}

// launch runs a command in an operator's folder. It returns nil if that fails.
func (c *cluster) launch(operator int, logName string, arguments ...string) *process {
	p := &process{log: c.file(operator, logName), ended: make(chan struct{})}
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	c.must(err)
	p.command = exec.Command(c.running, append(arguments, "--admin-listen", "127.0.0.1:0")...)
	p.command.Dir, p.command.Stderr = c.file(operator, ""), log
	p.command.Env = append(os.Environ(), "GOMAXPROCS=2")
	err = p.command.Start()
	_ = log.Close()
	if c.must(err); err != nil {
		return nil
	}
	go func() {
		defer close(p.ended)
		p.err = p.command.Wait()
		c.verdict.require(checkRecovery, p.expected.Load(), "a process ended by itself (%v); see %s", p.err, p.log)
	}()
	return p
}

func (c *cluster) start(operators ...int) {
	for _, i := range operators {
		c.processes[i] = c.launch(i, "core.log", append([]string{"start"}, c.flags[i]...)...)
	}
}

func (c *cluster) cores(operators ...int) (processes []*process) {
	for _, i := range operators {
		processes = append(processes, c.processes[i])
	}
	return processes
}

func signalAll(signal syscall.Signal, processes []*process) {
	for _, p := range processes {
		if p != nil {
			if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
				p.expected.Store(true)
			}
			_ = p.command.Process.Signal(signal)
		}
	}
}

func (c *cluster) signal(signal syscall.Signal, operators ...int) {
	signalAll(signal, c.cores(operators...))
}
func (c *cluster) end(signal syscall.Signal, operators ...int) {
	c.finish(signal, c.cores(operators...))
}

// finish signals processes together, and waits until they are gone.
func (c *cluster) finish(signal syscall.Signal, processes []*process) {
	signalAll(signal, processes)
	for _, p := range processes {
		if p == nil {
			continue
		}
		late := time.AfterFunc(stopLimit, func() { _ = p.command.Process.Kill() })
		<-p.ended
		if late.Stop(); signal == syscall.SIGTERM {
			c.verdict.require(checkRecovery, p.err == nil, "no clean stop within %v of SIGTERM (%v); see %s", stopLimit, p.err, p.log)
		}
	}
}

// snapshot copies an operator's data as a crash would leave it.
func (c *cluster) snapshot(i int) {
	c.must(os.RemoveAll(c.file(i, "old")))
	c.signal(syscall.SIGSTOP, i)
	time.Sleep(20 * time.Millisecond)
	c.must(os.CopyFS(c.file(i, "old"), os.DirFS(c.file(i, "data"))))
	c.signal(syscall.SIGCONT, i)
}

func (c *cluster) wipe(i int) { c.must(os.RemoveAll(c.file(i, "data"))) }

func (c *cluster) restore(i int) {
	c.wipe(i)
	c.must(os.CopyFS(c.file(i, "data"), os.DirFS(c.file(i, "old"))))
}

// damage changes 64 bytes at some share of the way through the newest log file.
func (c *cluster) damage(i int, share float64) {
	names, _ := filepath.Glob(c.file(i, "data/*.log"))
	if len(names) == 0 {
		c.must(errors.New("no log file to damage"))
		return
	}
	name := names[len(names)-1]
	data, err := os.ReadFile(name)
	from := int(share * float64(len(data)))
	for at := from; at < min(from+64, len(data)); at++ {
		data[at] ^= 0x5a
	}
	c.must(errors.Join(err, os.WriteFile(name, data, 0o600)))
}

// eachPath visits the paths out of a group and into it.
func (c *cluster) eachPath(group []int, visit func(out, in *path)) {
	for _, i := range group {
		for j := range c.g.n {
			if !slices.Contains(group, j) {
				visit(c.paths[i][j], c.paths[j][i])
			}
		}
	}
}

func (c *cluster) setLossy(lossy bool) {
	for _, p := range slices.Concat(c.paths...) {
		p.lossy.Store(lossy)
	}
}

// complaints counts the warnings and errors in the operators' logs.
func (c *cluster) complaints() map[string]int {
	counts := map[string]int{}
	logs, _ := filepath.Glob(filepath.Join(c.folder, "operator-*", "*.log"))
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		for line := range strings.Lines(string(text)) {
			var event struct{ Level, Msg string }
			if json.Unmarshal([]byte(line), &event) == nil && event.Level != "INFO" {
				counts[event.Level+" "+event.Msg]++
			}
		}
	}
	return counts
}
