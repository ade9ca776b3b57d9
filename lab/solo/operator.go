package solo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/wait"
	"tidewater/lab/scene"
)

// stopWithin is how long a process may take to shut down before it is killed.
const stopWithin = 15 * time.Second

// OperatorConfig says how to run operator 0.
type OperatorConfig struct {
	Scene *scene.Scene
	// Program is the path of tidewater.
	Program string
	// Cores are those of all its processes. Door processes get the last DoorCores of them, and the core
	// the rest. With zero, all share all.
	Cores     Cores
	DoorCores int
	// Memory is what its processes share, in bytes, or 0 for the product's 4 GiB.
	Memory int64
	// Home takes its settings, keys and data, and Logs a file for each process.
	Home, Logs string
}

// Operator is operator 0's running processes, which together count as its cost. Stop must be called.
type Operator struct {
	OperatorConfig
	processes []*process
	// ended is cancelled, with the cause, as soon as any process has.
	ended context.Context
	end   context.CancelCauseFunc
}

type process struct {
	name    string
	admin   string // the address of its metrics and profiles
	command *exec.Cmd
	done    chan struct{}
}

// StartOperator writes operator 0's files as its staff would, and starts it.
func StartOperator(settings OperatorConfig) (*Operator, error) {
	o := &Operator{OperatorConfig: settings}
	o.ended, o.end = context.WithCancelCause(context.Background())
	settingsFile, err := o.writeFiles()
	if err == nil {
		err = o.start("operator-0", o.Scene.Addresses[0].Admin(), o.Cores[:len(o.Cores)-o.DoorCores], nil, "start", "--config", settingsFile)
	}
	for door := 0; door < o.Scene.Workload.Doors && err == nil; door++ {
		err = o.startDoor(door)
	}
	if err != nil {
		o.Stop()
		return nil, fmt.Errorf("starting operator 0: %w", err)
	}
	return o, nil
}

func (o *Operator) writeFiles() (configFile string, err error) {
	if err := errors.Join(os.MkdirAll(o.Home, 0o755), os.MkdirAll(o.Logs, 0o755)); err != nil {
		return "", err
	}
	s, path := o.Scene, func(name string) string { return filepath.Join(o.Home, name) }
	settings := config.Settings{
		PeerListen: s.Addresses[0].Peer(), ClientListen: s.Addresses[0].Client(), AdminListen: s.Addresses[0].Admin(), LogFormat: "text",
	}
	if s.Workload.UsesTLS() {
		certificate, key := scene.ServerPEM(s.Workload)
		settings.TLSCert, settings.TLSKey = tlsCert, tlsKey
		err = errors.Join(config.WriteNew(path(settings.TLSCert), certificate, 0o644), config.WriteNew(path(settings.TLSKey), key, 0o600))
	}
	if doors := int64(s.Workload.Doors); doors > 0 {
		// Its own door stays open for the checker alone.
		settings.DoorListen, settings.Memory = s.Addresses[0].Link(), config.FormatSize(cmp.Or(o.Memory, usualMemory)-doors*o.doorMemory())
		err = errors.Join(err, config.WriteKey(path("door.key"), s.DoorKey(0)), config.WriteNew(path("doors.txt"), fmt.Appendln(nil, s.DoorKey(0).Public()), 0o644))
	} else if o.Memory != 0 {
		settings.Memory = config.FormatSize(o.Memory)
	}
	text, encodeErr := settings.TOML()
	return path("tidewater.toml"), errors.Join(err, encodeErr, config.WriteNew(path("tidewater.toml"), text, 0o644),
		config.WriteKey(path("operator.key"), s.OperatorKey(0)), config.WriteJSON(path("genesis.json"), s.Genesis))
}

// start adds a process. It stops when its standard input closes, and so never outlives this one.
func (o *Operator) start(name, admin string, cores Cores, environment []string, args ...string) error {
	logFile := filepath.Join(o.Logs, name+".log")
	log, err := os.Create(logFile)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{name: name, admin: admin, command: cores.Command(o.Program, append(args, "--stop-with-stdin")...), done: make(chan struct{})}
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	p.command.Env = slices.Concat(environment, os.Environ()) // the last of two settings counts
	if _, err := p.command.StdinPipe(); err != nil {
		return err
	}
	if err := p.command.Start(); err != nil {
		return err
	}
	o.processes = append(o.processes, p)
	go func() {
		defer close(p.done)
		_ = p.command.Wait() // ProcessState says the same
		o.end(fmt.Errorf("%s ended by itself (%v); see %s", name, p.command.ProcessState, logFile))
	}()
	return nil
}

// Watch returns nil when ctx ends, or an error as soon as a process does.
func (o *Operator) Watch(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-o.ended.Done():
		return context.Cause(o.ended)
	}
}

// AwaitReady returns when every door says that the operator is ready.
func (o *Operator) AwaitReady(ctx context.Context) error {
	for _, door := range o.Scene.Doors[0] {
		for {
			answer, err := get(ctx, o.Scene, o.Scene.URL(door)+"/health/ready")
			if err == nil {
				answer.Close()
				break
			}
			if !wait.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("operator 0 did not get ready (see %s): %w", o.Logs, err)
			}
		}
	}
	return nil
}

// Stop ends every process and waits for it.
func (o *Operator) Stop() {
	var stopping sync.WaitGroup
	for _, p := range o.processes {
		stopping.Go(func() {
			// A signal fails only if the process has ended.
			_ = p.command.Process.Signal(syscall.SIGTERM)
			defer time.AfterFunc(stopWithin, func() { _ = p.command.Process.Kill() }).Stop()
			<-p.done
		})
	}
	stopping.Wait()
}

func httpClient(s *scene.Scene) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: scene.ClientTLS(s.Workload), DisableKeepAlives: true, DisableCompression: true}}
}

// get returns the body of a good answer from operator 0.
func get(ctx context.Context, s *scene.Scene, url string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient(s).Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("%s: %s: %q", url, response.Status, text)
	}
	return response.Body, nil
}
