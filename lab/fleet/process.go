package fleet

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

// stopWithin is how long an operator may take to shut down before that counts as a failure.
const stopWithin = 15 * time.Second

// process is one operator, or one of its doors, through all its restarts. Its methods belong to one goroutine at a time.
type process struct {
	fleet    *Fleet
	operator int
	door     int   // or core
	life     *life // nil while down
	// Faults may overlap, so these count how many hold it down, or frozen.
	kills, pauses int
}

// core is process.door for the operator itself.
const core = -1

func (p *process) String() string {
	if p.door == core {
		return fmt.Sprintf("operator %d", p.operator)
	}
	return fmt.Sprintf("door %d of operator %d", p.door, p.operator)
}

// address is where it serves clients.
func (p *process) address() string {
	if p.door == core {
		return p.fleet.config.Scene.Addresses[p.operator].Client()
	}
	return p.fleet.config.Scene.Doors[p.operator][p.door]
}

func (p *process) logFile() string {
	if p.door == core {
		return p.fleet.config.LogFile(p.operator)
	}
	return p.fleet.config.DoorLogFile(p.operator, p.door)
}

func (p *process) command() *exec.Cmd {
	if p.door == core {
		return p.fleet.config.Command(p.operator, p.fleet.start)
	}
	return p.fleet.config.DoorCommand(p.operator, p.door, p.fleet.start)
}

// life is one run of the program.
type life struct {
	system *os.Process
	input  io.WriteCloser
	doomed atomic.Bool
	ended  chan struct{}
}

func (p *process) launch() error {
	logFile := p.logFile()
	if err := os.MkdirAll(filepath.Dir(logFile), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := p.command()
	command.Stdout, command.Stderr = log, log
	// In a group of its own, it misses the terminal's Ctrl-C, and the system wakes it if it is orphaned while frozen.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("starting %v: %w", p, err)
	}
	l := &life{system: command.Process, input: input, ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		_ = command.Wait() // ProcessState says the same
		if !l.doomed.Load() {
			p.fleet.fail("%v ended by itself (%v); see %s", p, command.ProcessState, logFile)
		}
	}()
	p.life = l
	p.applyPause()
	return nil
}

func (p *process) tellStart() {
	fmt.Fprintln(p.life.input, p.fleet.start.Format(time.RFC3339Nano))
}

// signal fails only if the process has ended, which launch reports.
func (p *process) signal(signal syscall.Signal) {
	if p.life != nil {
		_ = p.life.system.Signal(signal)
	}
}

func (p *process) applyPause() {
	if p.pauses > 0 {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
}

func (p *process) stop(gracefully bool) {
	if p.life == nil {
		return
	}
	p.life.doomed.Store(true)
	if gracefully {
		p.signal(syscall.SIGTERM)
		p.signal(syscall.SIGCONT)
		select {
		case <-p.life.ended:
		case <-time.After(stopWithin):
			p.fleet.fail("%v did not shut down within %v", p, stopWithin)
		}
	}
	p.signal(syscall.SIGKILL)
	<-p.life.ended
	p.life = nil
}
