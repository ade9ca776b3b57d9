package fleet

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"
)

// stopWithin is how long an operator may take to shut down before that counts as a failure.
const stopWithin = 15 * time.Second

// process is one operator through all its restarts. Its methods belong to one goroutine at a time.
type process struct {
	fleet    *Fleet
	operator int
	life     *life // nil while down
	// Faults may overlap, so these count how many hold it down, or frozen.
	kills, pauses int
}

// life is one run of the program.
type life struct {
	system *os.Process
	input  io.WriteCloser
	doomed atomic.Bool
	ended  chan struct{}
}

func (p *process) launch() error {
	logFile := p.fleet.config.LogFile(p.operator)
	if err := os.MkdirAll(filepath.Dir(logFile), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := p.fleet.config.Command(p.operator, p.fleet.start)
	command.Stdout, command.Stderr = log, log
	// In a group of its own, it misses the terminal's Ctrl-C, and the system wakes it if it is orphaned while frozen.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("starting operator %d: %w", p.operator, err)
	}
	l := &life{system: command.Process, input: input, ended: make(chan struct{})}
	go func() {
		defer close(l.ended)
		_ = command.Wait() // ProcessState says the same
		if !l.doomed.Load() {
			p.fleet.fail("operator %d ended by itself (%v); see %s", p.operator, command.ProcessState, logFile)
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
			p.fleet.fail("operator %d did not shut down within %v", p.operator, stopWithin)
		}
	}
	p.signal(syscall.SIGKILL)
	<-p.life.ended
	p.life = nil
}
