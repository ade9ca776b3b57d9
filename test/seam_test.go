package test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

var slowSeams = flag.Bool("slow-seams", false, "take the folders of all releases across the seam, which takes the early ones over 4 minutes")

// thisRelease approves the rules of the program under test.
func (n *network) thisRelease(t *testing.T) laterRelease { return laterRelease{n.ceremony(t), binary} }

// submitted returns the entry of a call that the command signed and sent.
func submitted(t *testing.T, n *network, arguments ...string) protocol.Entry {
	t.Helper()
	var receipt protocol.Receipt
	must(t, json.Unmarshal([]byte(succeed(t, n.dir, append([]string{"submit"}, arguments...)...)), &receipt))
	return receipt.Entry
}

func checkAsksForRules(t *testing.T, n *network) bool {
	check := exec.CommandContext(within(t), binary, "start", "--check")
	check.Dir = n.Dir(0)
	said, err := check.CombinedOutput()
	must(t, err)
	return strings.Contains(string(said), "approve edition 7 on release 0.6.0 first")
}

func TestReleasedDataCrossesTheSeamAndTradesAgain(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		if r.byID || *slowSeams && r.dir != "87afc58/stopped" {
			t.Run(r.dir, r.crossesTheSeam)
		}
	}
}

func (r release) crossesTheSeam(t *testing.T) {
	t.Parallel()
	n := r.start(t)
	release := n.thisRelease(t)
	ready := fmt.Sprintf("Edition %d needs the approvals of 4 operators: see tidewater rules --help.\n", rules.Known.Newest())
	if r.trades {
		ready = "Its rules are edition 7. " + ready
	} else {
		ready = "Its rules are edition 5. " + ready + "Until then, operators of this release take no calls.\n"
	}
	for began, status := time.Now(), ""; !strings.HasSuffix(status, ready); time.Sleep(100 * time.Millisecond) {
		if status, _ = run(t, n.dir, "status"); time.Since(began) > 6*time.Minute || r.byID && time.Since(began) > hang {
			t.Fatalf("status still says:\n%s", status)
		}
	}
	if checkAsksForRules(t, n) == r.trades {
		t.Errorf("start --check asks for new rules: %v", r.trades)
	}
	var l *load
	if r.trades {
		l = startLoad(t, n)
	} else {
		failWith(t, "approve new rules", n.dir, "submit", "before")
	}
	before := readText(t, n.data(0), "owner")
	release.run(append(release.approveRules(), "--force")...)
	if !r.trades {
		l = startLoad(t, n)
	}

	c := dial(t, n.Genesis)
	traded := trade(t, c)
	if !traded[len(traded)-1].ID.InBundle() || submitted(t, n, "after").ID.InBundle() {
		t.Error("after the seam a stream must send bundles, and the command format 1")
	}
	if checkAsksForRules(t, n) {
		t.Error("start --check still asks for new rules")
	}
	eventually(t, "the folder shuts out the earlier release", func() bool { return readText(t, n.data(0), "owner") != before })

	// A new disk gets the bundles, and the reports of both editions, from its peers.
	must(t, n.Stop(1))
	must(t, os.RemoveAll(n.data(1)))
	n.restart(t, 1)
	l.awaitProgress(t)
	l.finish(t, n)
	last := traded[len(traded)-1]
	for operator := range 2 {
		feed := readFeed(t, dial(t, n.Genesis, n.Genesis.Operators[operator].ClientURL), last.Position+1)
		for _, old := range r.receipts(t) {
			traded = append(traded, old.Entry)
		}
		for _, entry := range traded {
			if feed[entry.Position] != entry {
				t.Fatalf("operator %d has %+v, and a receipt says %+v", operator, feed[entry.Position], entry)
			}
		}
		if report := auditTo(t, n, operator, 0); report.FirstHeight != 1 || report.Positions <= last.Position || report.Complete == r.early {
			t.Errorf("the audit of operator %d's reports misses some of the history: %+v", operator, report)
		}
	}
}

func TestNoCallIsTakenWhileNewRulesWaitForReferences(t *testing.T) {
	t.Parallel()
	n := release{dir: "87afc58/killed", workload: "workload.json"}.start(t)
	release := n.thisRelease(t)
	// That folder has pending references, which take minutes to be abandoned.
	submit := release.approveRules()
	release.mustFail("from before the upgrade", submit...)
	release.mustFail("from before the upgrade", append(submit, "--force")...)
	stream, err := dial(t, n.Genesis).Stream(client.StreamConfig{})
	must(t, err)
	eventually(t, "a call on a stream ends with the cause", func() bool {
		_, err := stream.Submit(within(t), client.Call{Key: account})
		if !errors.Is(err, client.ErrNever) && !errors.Is(err, client.ErrNotSent) {
			t.Fatalf("it ended with %v", err)
		}
		return protocol.CodeOf(err) == protocol.CodeNotEnabled
	})
	failWith(t, "approve new rules", n.dir, "submit", "format 1")
}
