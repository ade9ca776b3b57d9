package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/core/rules"
	"tidewater/internal/localnet"
)

// laterRelease runs a network's operators and commands with a program that knows one more edition.
type laterRelease struct {
	*ceremony
	program string
}

func (n *network) laterRelease(t *testing.T) laterRelease {
	program := filepath.Join(binDir, "later")
	local, err := localnet.Open(program, n.dir)
	must(t, err)
	stopAtEnd(t, local)
	return laterRelease{(&network{local, n.dir}).ceremony(t), program}
}

func (l laterRelease) upgrade(from *network, operators ...int) {
	for _, operator := range operators {
		must(l.t, from.Stop(operator))
		l.restart(l.t, operator)
	}
}

func (l laterRelease) try(arguments ...string) error {
	_, err := runProgram(l.t, l.program, l.network.dir, arguments...)
	return err
}

func (l laterRelease) mustFail(cause string, arguments ...string) {
	l.t.Helper()
	var err error
	eventually(l.t, "no operator is behind", func() bool {
		err = l.try(arguments...)
		return !strings.Contains(fmt.Sprint(err), " is behind")
	})
	if !strings.Contains(fmt.Sprint(err), cause) {
		l.t.Errorf("%v should fail with %q, and gives: %v", arguments, cause, err)
	}
}

// approveRules has n-f operators approve, and returns the command that submits.
func (l laterRelease) approveRules() []string {
	submit := []string{"rules", "submit"}
	for operator := range l.Genesis.N() - l.Genesis.F() {
		approval, err := runProgram(l.t, l.program, l.network.dir, "rules", "approve", "--key", l.key(operator))
		must(l.t, err)
		submit = append(submit, l.save(fmt.Sprint(operator, ".rules"), approval))
	}
	return slices.Clip(submit)
}

// mustAudit has every operator say that it is on the later edition, and audits the whole history.
func (l laterRelease) mustAudit() {
	l.eachOperator(func(operator int) {
		l.await(l.t, operator, "/v1/status", http.StatusOK, fmt.Sprintf(`"edition":%d`, rules.Known.Newest()+1))
	})
	must(l.t, l.try("audit", "--from", "1"))
	failWith(l.t, "needs a later release", l.network.dir, "audit", "--from", "1")
}

func TestThereIsNothingToApproveOnANewNetwork(t *testing.T) {
	n := startNetworkOf(t, 5)
	failWith(t, "nothing to approve", n.dir, "rules", "approve")
	if !strings.Contains(succeed(t, n.dir, "--help"), "rules approve") {
		t.Error("the help does not show the command")
	}
	eventually(t, "status gives the edition", func() bool {
		status, _ := run(t, n.dir, "status")
		return strings.HasSuffix(status, fmt.Sprintf("Its rules are edition %d.\n", rules.Known.Newest()))
	})
}

func TestNewRulesBeginUnderLoad(t *testing.T) {
	n := startNetworkOf(t, 5)
	l, later := startLoad(t, n), n.laterRelease(t)
	later.upgrade(n, 0, 1, 2, 3)
	submit := later.approveRules()
	later.mustFail("has 3 approvals, and needs 4", submit[:5]...)
	later.mustFail("operator-04 runs an earlier release", submit...)
	eventually(t, "status says what the rules wait for", func() bool {
		status, _ := runProgram(t, later.program, n.dir, "status")
		return strings.Contains(status, "cannot begin yet:\n  operator-04 runs an earlier release")
	})
	later.run("committee", "propose", "-o", later.proposal())
	later.mustFail("and not a change of committee", slices.Concat([]string{"committee", "submit", later.proposal()}, submit[2:])...)

	must(t, later.try(append(submit, "--force")...))
	select {
	case err := <-n.Failures():
		if !strings.Contains(err.Error(), "needs a later release") {
			t.Fatal(err)
		}
	case <-within(t).Done():
		t.Fatal("the earlier release runs on")
	}
	l.awaitProgress(t)
	later.restart(t, 4)
	later.mustFail("nothing to approve", "rules", "approve")

	later.network.ceremony(t).rotate(0).enact()
	must(t, later.Stop(1))
	must(t, os.RemoveAll(n.data(1)))
	later.restart(t, 1)
	l.awaitProgress(t)
	l.finish(t, n)
	later.mustAudit()
}
