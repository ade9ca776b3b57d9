//go:build linux

package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// A process is one program, through its restarts. It runs in the folder of its name.
type process struct {
	name, url string
	folder    string // of its program
	program   string
	args      []string

	mu       sync.Mutex
	running  *exec.Cmd
	ended    chan struct{}
	failures []string
}

func (p *process) path(name string) string { return filepath.Join(*out, p.name, name) }

func (p *process) write(name string, data []byte) {
	must(os.MkdirAll(p.path(""), 0o700))
	must(os.WriteFile(p.path(name+".new"), data, 0o600))
	must(os.Rename(p.path(name+".new"), p.path(name)))
}

func (p *process) read(name string) string { return string(get(os.ReadFile(p.path(name)))) }

func (p *process) command(args ...string) *exec.Cmd {
	must(os.MkdirAll(p.path(""), 0o700))
	c := exec.Command(get(filepath.Abs(filepath.Join(p.folder, p.program))), args...)
	c.Dir, c.Env, c.SysProcAttr = p.path(""), []string{"GOMAXPROCS=2"}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return c
}

func (p *process) start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	c, ended := p.command(p.args...), make(chan struct{})
	stdout := get(os.OpenFile(p.path("out"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	stderr := get(os.OpenFile(p.path("log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer stdout.Close()
	defer stderr.Close()
	c.Stdout, c.Stderr = stdout, stderr
	must(c.Start())
	p.running, p.ended = c, ended
	go func() {
		defer close(ended)
		err := c.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.running == c && err != nil {
			p.failures = append(p.failures, fmt.Sprintf("%s ended by itself: %v", p.name, err))
		}
	}()
}

func (p *process) signal(signal syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		_ = p.running.Process.Signal(signal) // one that has ended is among the failures
	}
}

func (p *process) end(signal syscall.Signal) {
	p.mu.Lock()
	c, ended := p.running, p.ended
	p.running = nil
	p.mu.Unlock()
	if c != nil {
		_ = c.Process.Signal(signal) // likewise
		<-ended
	}
}

var web = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// unready returns why the process is not ready, or nothing.
func (p *process) unready() string {
	response, err := web.Get(p.url + "/health/ready")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return ""
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 400))
	return response.Status + " " + string(text)
}
