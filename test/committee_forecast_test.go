package test

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAChangeSaysWhomItWillUnseat(t *testing.T) {
	n := startNetworkOf(t, 5)
	c := n.ceremony(t)
	c.card(filepath.Join(c.dir, "elsewhere.key"), n.Genesis.Operators[2])
	submit := c.approve()
	mustWarn := func(arguments ...string) {
		t.Helper()
		command := exec.CommandContext(within(t), binary, arguments...)
		command.Dir = n.dir
		output, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(output), "leaves a seat empty: operator-02 lacks its new key") {
			t.Fatalf("%q ended with %v:\n%s", arguments, err, output)
		}
	}
	mustWarn("committee", "submit", "--check", c.proposal())
	mustWarn(submit...)
	n.await(t, 0, "/v1/committees/1", http.StatusOK, "")
	failWith(t, "epoch 1 has begun already", n.dir, "committee", "submit", "--check", c.proposal())
}
