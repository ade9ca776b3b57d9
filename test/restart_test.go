package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// leader asks the operators, through `tidewater status`, who leads the highest view.
func (n *network) leader(t *testing.T) int {
	t.Helper()
	var rows []struct {
		Status struct{ Node struct{ View, Leader int } }
	}
	must(t, json.Unmarshal([]byte(succeed(t, n.dir, "status", "--json")), &rows))
	newest := rows[0].Status.Node
	for _, row := range rows {
		if row.Status.Node.View > newest.View {
			newest = row.Status.Node
		}
	}
	return newest.Leader
}

func TestLeaderIsKilledAndRestartedUnderLoad(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	// The second round has a quorum only if the first victim votes again.
	for range 2 {
		leader := n.leader(t)
		n.Kill(leader)
		l.awaitProgress(t)
		n.restart(t, leader)
		l.awaitProgress(t)
	}
	l.finish(t, n)
}

func TestRollingRestartUnderLoadLosesNothing(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	for operator := range n.Genesis.N() {
		must(t, n.Stop(operator))
		n.restart(t, operator)
		l.awaitProgress(t)
	}
	l.finish(t, n)
}

func TestField07AllAreKilledAndReturnOneByOne(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	for operator := range n.Genesis.N() {
		n.Kill(operator)
	}
	must(t, n.StartAll(within(t)))
	l.awaitProgress(t)
	l.finish(t, n)
}

func TestField02WipedOperatorRejoinsAndVotes(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	n.Kill(2)
	must(t, os.RemoveAll(filepath.Join(n.Dir(2), "data")))
	l.awaitProgress(t)
	n.restart(t, 2)
	must(t, n.Stop(3)) // now no quorum is without operator 2
	l.awaitProgress(t)
	n.restart(t, 3)
	l.finish(t, n)
}

func TestField03SecondProcessOnOneFolderIsRefused(t *testing.T) {
	n := startNetwork(t)
	l := startLoad(t, n)
	const free = "127.0.0.1:0"
	failWith(t, "another process is using", n.Dir(0), "start", "--peer-listen", free, "--client-listen", free, "--admin-listen", free)
	l.awaitProgress(t)
	l.finish(t, n)
}
