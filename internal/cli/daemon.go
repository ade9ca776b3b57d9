package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"
)

// daemon marks the commands that run a node, which must outlive its terminal
// and whatever reads its log.
type daemon struct{}

func (daemon) runsNode() {}

// detach leaves SIGINT and SIGTERM as the only signals that ask a node to stop,
// and returns a log that cannot hold it up.
func detach(logs io.Writer) *logQueue {
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGQUIT, syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU)
	// The default logger also takes what libraries log, which would go straight to standard error.
	return newLogQueue(logs, func(lines int) { slog.Error("log lines were lost: standard error did not take them", "lines", lines) })
}
