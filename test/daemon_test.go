package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/localnet"
)

// closedPipe returns a pipe whose reader has gone.
func closedPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	must(t, err)
	must(t, reader.Close())
	return writer
}

// fullPipe returns a pipe that nobody reads, with no room left.
func fullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	raw, err := writer.SyscallConn()
	must(t, err)
	must(t, raw.Write(func(fd uintptr) bool {
		for err == nil {
			_, err = syscall.Write(int(fd), []byte{'\n'})
		}
		return true
	}))
	if !errors.Is(err, syscall.EAGAIN) {
		t.Fatal(err)
	}
	return writer
}

func logFile(t *testing.T) *os.File {
	file, err := os.CreateTemp(t.TempDir(), "log")
	must(t, err)
	return file
}

// startLogging runs tidewater with its output going to logs, which it takes over.
func startLogging(t *testing.T, logs *os.File, dir string, arguments ...string) *background {
	t.Helper()
	defer logs.Close()
	b := &background{Cmd: exec.Command(binary, arguments...)}
	b.Dir, b.Stdout, b.Stderr = dir, logs, logs
	// As under a shell. The kernel spares an orphaned group the terminal's stop signals.
	b.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must(t, b.Start())
	t.Cleanup(b.kill)
	return b
}

func TestNodesOutliveSignalsAndTheirLogReaders(t *testing.T) {
	for name, logs := range map[string]func(*testing.T) *os.File{"file": logFile, "closed pipe": closedPipe, "full pipe": fullPipe} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			must(t, n.Stop(0))
			port, err := localnet.FreePorts(1)
			must(t, err)
			listen := fmt.Sprint("127.0.0.1:", port)
			nodes := []*background{
				startLogging(t, logs(t), n.dir, "start", "--config", n.ConfigPath(0), "--log-level", "debug"),
				startLogging(t, logs(t), n.dir, "follow", "--listen", listen, "--via", n.Genesis.Operators[0].ClientURL),
			}
			// The only way to a receipt leads through both.
			bothWork := func() bool {
				_, err := run(t, n.dir, "submit", "--via", "http://"+listen, "buy")
				return err == nil
			}
			eventually(t, "both nodes work", bothWork)
			for _, node := range nodes {
				for _, signal := range []os.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2,
					syscall.SIGALRM, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU} {
					must(t, node.Process.Signal(signal))
				}
			}
			eventually(t, "both nodes work after the signals", bothWork)
			for _, node := range nodes {
				node.interrupt(t)
			}
		})
	}
}

// A node that hung on its last words would never be restarted.
func TestFailedNodeExitsThoughNobodyReadsItsLog(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"start", "follow"} {
		node := startLogging(t, fullPipe(t), t.TempDir(), command)
		timer := time.AfterFunc(hang, func() { _ = node.Process.Kill() })
		err := node.Wait()
		timer.Stop()
		if node.ProcessState.ExitCode() != 1 {
			t.Errorf("%s without a genesis ended with %v, want status 1", command, err)
		}
	}
}

// To systemd an exit on SIGTERM, SIGINT, SIGHUP or SIGPIPE is no failure, whoever sent it.
func TestUnitRestartsAfterEveryExit(t *testing.T) {
	for _, unit := range []string{"tidewater.service", "tidewater-door@.service", "tidewater-follower.service"} {
		for _, setting := range []string{"Restart=always", "StartLimitIntervalSec=0"} {
			if !strings.Contains(readText(t, "../deploy", unit), "\n"+setting+"\n") {
				t.Errorf("%s lacks %s", unit, setting)
			}
		}
	}
}
