package localnet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// stopTimeout is how long an operator gets to shut down before it is killed.
const stopTimeout = 10 * time.Second

type process struct {
	command *exec.Cmd
	wanted  atomic.Bool // whether its end was asked for
	ended   chan struct{}
	err     error // valid once ended is closed
}

// Start starts one operator and does not wait for it to be ready.
func (n *Network) Start(operator int) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.processes[operator] != nil {
		return fmt.Errorf("operator %d is already running", operator)
	}
	logs, err := os.OpenFile(n.LogPath(operator), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logs.Close()

	command := exec.Command(n.binary, "start", "--config", n.ConfigPath(operator), "--stop-with-stdin")
	command.Stdout, command.Stderr = logs, logs
	// Overrides that are meant for one operator must not reach all of them.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "TIDEWATER_") && !strings.HasPrefix(entry, "TIDEWATER_LOG_")
	})
	// Schedulers that each believe they own the machine waste it in spinning.
	command.Env = append(command.Env, "GOMAXPROCS="+strconv.Itoa(max(2, 2*runtime.GOMAXPROCS(0)/n.Genesis.N())))
	// And each would take an eighth of the memory early. The last of two settings counts.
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
	n.processes[operator] = p
	go n.await(operator, p)
	return nil
}

func (n *Network) await(operator int, p *process) {
	if p.err = p.command.Wait(); p.err != nil {
		p.err = fmt.Errorf("operator %d: %w; its log ends: %s", operator, p.err, lastLine(n.LogPath(operator)))
	}
	n.mu.Lock()
	delete(n.processes, operator)
	n.mu.Unlock()
	close(p.ended)
	if !p.wanted.Load() {
		failure := p.err
		if failure == nil {
			failure = fmt.Errorf("operator %d stopped", operator)
		}
		select {
		case n.failures <- failure:
		default:
		}
	}
}

func lastLine(path string) string {
	text, _ := os.ReadFile(path)
	text = bytes.TrimSpace(text)
	return string(text[bytes.LastIndexByte(text, '\n')+1:])
}

// Failures tells of operators that end unasked. It holds one report for each
// operator, and drops more.
func (n *Network) Failures() <-chan error { return n.failures }

// StartAll starts every operator and waits until all are ready.
func (n *Network) StartAll(ctx context.Context) error {
	for operator := range n.Genesis.N() {
		if err := n.Start(operator); err != nil {
			return err
		}
	}
	for operator := range n.Genesis.N() {
		if err := n.WaitReady(ctx, operator); err != nil {
			return err
		}
	}
	return nil
}

// WaitReady waits until an operator is in step with the network and holds its history.
// It fails if any operator ends unasked meanwhile.
func (n *Network) WaitReady(ctx context.Context, operator int) error {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for {
		if response, err := client.Get(n.Genesis.Operators[operator].ClientURL + "/health/ready"); err == nil {
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case err := <-n.failures:
			return err
		case <-ctx.Done():
			return fmt.Errorf("operator %d is not ready: %w; its log ends: %s", operator, ctx.Err(), lastLine(n.LogPath(operator)))
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// Stop shuts an operator down, if it is running, and reports an unclean end.
func (n *Network) Stop(operator int) error { return n.end(operator, syscall.SIGTERM) }

// Kill ends an operator as a crash would.
func (n *Network) Kill(operator int) { _ = n.end(operator, syscall.SIGKILL) }

func (n *Network) end(operator int, signal os.Signal) error {
	n.mu.Lock()
	p := n.processes[operator]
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

// StopAll stops every operator.
func (n *Network) StopAll() error {
	failures := make([]error, n.Genesis.N())
	var stopping sync.WaitGroup
	for operator := range failures {
		stopping.Go(func() { failures[operator] = n.Stop(operator) })
	}
	stopping.Wait()
	return errors.Join(failures...)
}
