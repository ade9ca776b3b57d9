package localnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/protocol"
)

// stopTimeout is how long an operator gets to shut down before it is killed.
const stopTimeout = 10 * time.Second

// member is one process: an operator's core, or one of its separate doors.
type member struct{ operator, door int }

// core is member.door for the operator itself.
const core = -1

func (m member) String() string {
	if m.door == core {
		return fmt.Sprintf("operator %d", m.operator)
	}
	return fmt.Sprintf("door %d of operator %d", m.door, m.operator)
}

// members lists every process, cores first.
func (n *Network) members() (all []member) {
	for door := core; door < n.Doors; door++ {
		for operator := range n.Genesis.N() {
			all = append(all, member{operator, door})
		}
	}
	return all
}

// files returns the command that runs m, its config file, and the file that takes its logs.
func (n *Network) files(m member) (command, configPath, logPath string) {
	if m.door == core {
		return "start", n.ConfigPath(m.operator), n.LogPath(m.operator)
	}
	return "door", n.DoorConfigPath(m.operator, m.door), filepath.Join(n.doorDir(m.operator, m.door), "log")
}

type process struct {
	command *exec.Cmd
	wanted  atomic.Bool // whether its end was asked for
	ended   chan struct{}
	err     error // valid once ended is closed
}

// Start starts one operator and does not wait for it to be ready.
func (n *Network) Start(operator int) error { return n.start(member{operator, core}) }

func (n *Network) start(m member) error {
	name, configPath, logPath := n.files(m)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.processes[m] != nil {
		return fmt.Errorf("%v is already running", m)
	}
	logs, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logs.Close()

	command := exec.Command(n.binary, name, "--config", configPath, "--stop-with-stdin")
	command.Stdout, command.Stderr = logs, logs
	// Overrides that are meant for one operator must not reach all of them.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "TIDEWATER_") && !strings.HasPrefix(entry, "TIDEWATER_LOG_")
	})
	command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(n.processors()))
	// And each would take gigabytes of memory early. The last of two settings counts.
	command.Env = append([]string{"GOGC=100"}, command.Env...)
	// In a group of its own, it gets Ctrl-C from us alone.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	p := &process{command: command, ended: make(chan struct{})}
	n.processes[m] = p
	go n.await(m, p)
	return nil
}

// processors returns each process's GOMAXPROCS. Schedulers that each believe they own the machine waste it
// in spinning. In a large network even a second processor does, since every message wakes its thread.
func (n *Network) processors() int {
	if n.Genesis.N() > protocol.MinOperators {
		return max(1, runtime.GOMAXPROCS(0)/len(n.members()))
	}
	return max(2, 2*runtime.GOMAXPROCS(0)/len(n.members()))
}

func (n *Network) await(m member, p *process) {
	if p.err = p.command.Wait(); p.err != nil {
		p.err = fmt.Errorf("%v: %w; its log ends: %s", m, p.err, n.lastLine(m))
	}
	n.mu.Lock()
	delete(n.processes, m)
	n.mu.Unlock()
	close(p.ended)
	if !p.wanted.Load() {
		failure := p.err
		if failure == nil {
			failure = fmt.Errorf("%v stopped", m)
		}
		select {
		case n.failures <- failure:
		default:
		}
	}
}

func (n *Network) lastLine(m member) string {
	_, _, path := n.files(m)
	text, _ := os.ReadFile(path)
	text = bytes.TrimSpace(text)
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

// Failures tells of processes that end unasked. It holds one report for each,
// and drops more.
func (n *Network) Failures() <-chan error { return n.failures }

// StartAll starts every operator and door, and waits until all are ready.
func (n *Network) StartAll(ctx context.Context) error {
	for _, m := range n.members() {
		if err := n.start(m); err != nil {
			return err
		}
	}
	for _, m := range n.members() {
		if err := n.waitReady(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// WaitReady waits until an operator is in step with the network and holds its history.
// It fails if any operator ends unasked meanwhile.
func (n *Network) WaitReady(ctx context.Context, operator int) error {
	return n.waitReady(ctx, member{operator, core})
}

func (n *Network) waitReady(ctx context.Context, m member) (err error) {
	url := n.Genesis.Operators[m.operator].ClientURL
	if m.door != core {
		if url, err = n.DoorURL(m.operator, m.door); err != nil {
			return err
		}
	}
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for {
		if response, err := client.Get(url + "/health/ready"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case err := <-n.failures:
			return err
		case <-ctx.Done():
			return fmt.Errorf("%v is not ready: %w; its log ends: %s", m, ctx.Err(), n.lastLine(m))
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// Stop shuts an operator down, if it is running, and reports an unclean end.
func (n *Network) Stop(operator int) error { return n.end(member{operator, core}, syscall.SIGTERM) }

// Kill ends an operator as a crash would.
func (n *Network) Kill(operator int) { _ = n.end(member{operator, core}, syscall.SIGKILL) }

func (n *Network) end(m member, signal os.Signal) error {
	n.mu.Lock()
	p := n.processes[m]
	n.mu.Unlock()
	if p == nil {
		return nil
	}
	p.wanted.Store(true)
	_ = p.command.Process.Signal(signal) // fails only if it has ended
	overdue := time.AfterFunc(stopTimeout, func() { _ = p.command.Process.Kill() })
	defer overdue.Stop()
	<-p.ended
	return p.err
}

// StopAll stops every operator and door.
func (n *Network) StopAll() error {
	members := n.members()
	failures := make([]error, len(members))
	var stopping sync.WaitGroup
	for i, m := range members {
		stopping.Go(func() { failures[i] = n.end(m, syscall.SIGTERM) })
	}
	stopping.Wait()
	return errors.Join(failures...)
}
