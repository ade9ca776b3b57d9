// Package fleet runs a workload's operators and their doors as processes on this machine, and plays the faults that strike a process
// from outside: kill, pause, wipe_disk and old_disk.
//
// An operator is told the start of the run on its standard input and exits when that closes, so none outlives its
// parent, however the parent ends.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/localnet"
	"tidewater/lab/scene"
)

// Config says how to start the operators.
type Config struct {
	Scene *scene.Scene
	// Command makes an operator's command. The start is zero until Play is called.
	Command func(operator int, start time.Time) *exec.Cmd
	// DataDir and LogFile name an operator's data folder, and the file that takes its output.
	DataDir, LogFile func(operator int) string
	// DoorCommand and DoorLogFile do the same for a door, if the workload has doors.
	DoorCommand func(operator, door int, start time.Time) *exec.Cmd
	DoorLogFile func(operator, door int) string
}

// Fleet is a set of running operators. Call AwaitReady, Play and Stop in turn, and Stop in any case.
type Fleet struct {
	config    Config
	processes []*process
	start     time.Time

	mu       sync.Mutex
	failures []string
}

// Start launches every operator and door.
func Start(config Config) (*Fleet, error) {
	f, w := &Fleet{config: config}, config.Scene.Workload
	for door := core; door < w.Doors; door++ {
		for operator := range w.Operators {
			p := &process{fleet: f, operator: operator, door: door}
			if err := p.launch(); err != nil {
				f.Stop()
				return nil, err
			}
			f.processes = append(f.processes, p)
		}
	}
	return f, nil
}

// AwaitReady returns when every operator but those excused says that it is ready, or as soon as one has failed.
func (f *Fleet) AwaitReady(ctx context.Context, excused func(operator int, answer string) bool) error {
	s := f.config.Scene
	asker := &http.Client{Transport: &http.Transport{TLSClientConfig: scene.ClientTLS(s.Workload), DisableKeepAlives: true}}
	for _, p := range f.processes {
		for {
			if answer, is := ready(ctx, asker, s.URL(p.address())); is || excused != nil && excused(p.operator, answer) {
				break
			}
			if failures := f.Failures(); len(failures) > 0 {
				return errors.New(failures[0])
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%v did not get ready (see %s): %w", p, p.logFile(), ctx.Err())
			case <-time.After(50 * time.Millisecond):
			}
		}
	}
	return nil
}

func ready(ctx context.Context, asker *http.Client, url string) (answer string, is bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/health/ready", nil)
	if err != nil {
		return "", false
	}
	response, err := asker.Do(request)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	return string(text), response.StatusCode == http.StatusOK
}

// Play tells the operators the start, which the scene's clock must know already, and plays the faults.
// It returns after the last, with every operator running.
func (f *Fleet) Play(ctx context.Context, start time.Time) error {
	f.start = start
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range f.processes {
		group.Go(func() error {
			p.tellStart()
			for _, step := range p.script() {
				if !f.config.Scene.Clock.SleepUntil(ctx, step.at) {
					return ctx.Err()
				}
				if err := step.do(); err != nil {
					return fmt.Errorf("%v at %v: %w", p, step.at, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// Stop ends every operator and waits for it.
func (f *Fleet) Stop() {
	var stopping sync.WaitGroup
	for _, p := range f.processes {
		stopping.Go(func() { p.stop(true) })
	}
	stopping.Wait()
}

// Failures lists the operators that ended unasked or would not end when asked.
func (f *Fleet) Failures() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return append([]string(nil), f.failures...)
}

func (f *Fleet) fail(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failures = append(f.failures, fmt.Sprintf(format, args...))
}

// LocalAddresses finds ports on the loopback interface that stay free while an operator is down.
func LocalAddresses(operators int) ([]scene.Address, error) {
	first, err := localnet.FreePorts(operators * scene.Ports)
	if err != nil {
		return nil, err
	}
	addresses := make([]scene.Address, operators)
	for i := range addresses {
		addresses[i] = scene.Address{Host: "127.0.0.1", Port: first + i*scene.Ports}
	}
	return addresses, nil
}

// LocalDoors gives the first so many operators of a scene the workload's doors, on such ports.
func LocalDoors(s *scene.Scene, operators int) error {
	doors := s.Workload.Doors
	if doors == 0 {
		return nil
	}
	for operator := range operators {
		first, err := localnet.FreePorts(doors * scene.DoorPorts)
		if err != nil {
			return err
		}
		s.Doors[operator] = nil
		for door := range doors {
			s.Doors[operator] = append(s.Doors[operator], fmt.Sprint("127.0.0.1:", first+door*scene.DoorPorts))
		}
	}
	return nil
}
