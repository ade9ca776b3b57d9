package test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/localnet"
)

// Two empty disks of five are more than the network can renew, so it halts. That
// must not spoil the disks that were only left unmounted.
func TestTheRightDisksUndoAStartOnEmptyOnes(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	l.awaitProgress(t)
	mistaken := []int{1, 2}
	for _, operator := range mistaken {
		must(t, n.Stop(operator))
		must(t, os.Rename(n.data(operator), n.data(operator)+".aside"))
	}
	for _, operator := range mistaken {
		must(t, n.Start(operator))
	}
	for _, operator := range mistaken {
		n.awaitLog(t, operator, "WARN", "the disk lacks something")
		n.await(t, operator, "/health/ready", http.StatusServiceUnavailable, "may vote again")
	}
	for _, operator := range mistaken {
		must(t, n.Stop(operator))
		must(t, os.RemoveAll(n.data(operator)))
		must(t, os.Rename(n.data(operator)+".aside", n.data(operator)))
	}
	for _, operator := range mistaken {
		must(t, n.Start(operator))
	}
	for _, operator := range mistaken {
		n.await(t, operator, "/health/ready", http.StatusOK, "")
	}
	l.awaitProgress(t)
	l.finish(t, n)
}

// No peer remembers anything, so only the files beside the keys can tell.
func TestANetworkThatHasRunDoesNotBeginAgainOnEmptyDisks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	succeed(t, n.dir, "submit", "first")
	for operator := range 5 {
		eventually(t, "the key has a note", func() bool {
			_, err := os.Stat(filepath.Join(n.Dir(operator), "operator.key.signed"))
			return err == nil
		})
	}
	for operator := range 5 {
		must(t, n.Stop(operator))
		must(t, os.RemoveAll(n.data(operator)))
	}
	for operator := range 5 {
		must(t, n.Start(operator))
	}
	for operator := range 5 {
		n.await(t, operator, "/health/ready", http.StatusServiceUnavailable, "the network is halted: operators [0 1 2 3 4] have stale disks")
	}
}

// Operator 0 begins as one whose key is a read-only secret does.
func TestOperatorsRebuiltFromTheirBackupsWaitForTheHistory(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, localnet.Options{Operators: 5}, func(n *localnet.Network) {
		must(t, os.Remove(filepath.Join(n.Dir(0), "operator.key.new")))
		succeed(t, n.Dir(0), "start", "--mark-new-key")
	})
	succeed(t, n.dir, "submit", "first")
	for operator := range 5 {
		must(t, n.Stop(operator))
		for _, marker := range []string{"operator.key.new", "data/key.new"} {
			if _, err := os.Stat(filepath.Join(n.Dir(operator), marker)); err == nil {
				t.Errorf("operator %d has signed, and still has %s", operator, marker)
			}
		}
		for _, lost := range []string{"data", "operator.key.signed", "operator.key.volume"} {
			must(t, os.RemoveAll(filepath.Join(n.Dir(operator), lost)))
		}
	}
	for operator := range 5 {
		must(t, n.Start(operator))
	}
	for operator := range 5 {
		n.awaitLog(t, operator, "WARN", "waiting for a peer that has the history")
		n.await(t, operator, "/health/ready", http.StatusServiceUnavailable, "its key has no marker")
	}
}
