package test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/history"
	"tidewater/internal/pool"
)

// get returns an operator's answer to an HTTP call, with status 0 if there is none.
func (n *network) get(operator int, path string) (status int, body string) {
	web := http.Client{Timeout: hang, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := web.Get(n.Genesis.Operators[operator].ClientURL + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (n *network) await(t *testing.T, operator int, path string, status int, says string) {
	t.Helper()
	eventually(t, fmt.Sprintf("operator %d answers %s with %d %q", operator, path, status, says), func() bool {
		got, body := n.get(operator, path)
		return got == status && strings.Contains(body, says)
	})
}

func (n *network) awaitLog(t *testing.T, operator int, level, says string) {
	t.Helper()
	eventually(t, fmt.Sprintf("operator %d logs %s %q", operator, level, says), func() bool {
		logs, _ := os.ReadFile(n.LogPath(operator))
		for line := range strings.Lines(string(logs)) {
			if strings.Contains(line, level) && strings.Contains(line, says) {
				return true
			}
		}
		return false
	})
}

func (n *network) data(operator int) string { return filepath.Join(n.Dir(operator), "data") }

// rewrite changes bytes in place wherever an operator's data has them.
func (n *network) rewrite(t *testing.T, operator int, from, to []byte) {
	t.Helper()
	files, err := os.ReadDir(n.data(operator))
	must(t, err)
	found := false
	for _, file := range files {
		path := filepath.Join(n.data(operator), file.Name())
		content, err := os.ReadFile(path)
		must(t, err)
		if bytes.Contains(content, from) {
			must(t, os.WriteFile(path, bytes.ReplaceAll(content, from, to), 0o600))
			found = true
		}
	}
	if !found {
		t.Fatalf("the data of operator %d does not hold %q", operator, from)
	}
}

// age waits until the agreed time is so much later at every operator.
func (n *network) age(t *testing.T, span time.Duration) {
	t.Helper()
	goal := time.Now().Add(span).UnixNano() / 100
	for operator := range n.Genesis.N() {
		eventually(t, "the feed moves on", func() bool {
			var status struct{ Time json.Number }
			_, body := n.get(operator, "/v1/status")
			_ = json.Unmarshal([]byte(body), &status) // a failure leaves the time at 0
			now, _ := status.Time.Int64()
			return now >= goal
		})
	}
}

// submitOld orders a transaction, and waits until no restart needs it.
func (n *network) submitOld(t *testing.T, payload string) {
	t.Helper()
	succeed(t, n.dir, "submit", "--expiry", "3s", payload)
	n.age(t, 12*time.Second)
}

func TestPositionsThatNoOperatorHoldsAreShownAsLost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	whole, damaged := []byte("an old transaction"), []byte("an odd transaction")
	n.submitOld(t, string(whole))
	must(t, n.StopAll())
	for operator := range n.Genesis.N() {
		n.rewrite(t, operator, whole, damaged)
		must(t, n.Start(operator))
	}
	for operator := range n.Genesis.N() {
		n.await(t, operator, "/v1/positions/0", http.StatusServiceUnavailable, "not_held")
		if status, _ := n.get(operator, "/health/ready"); status == http.StatusOK {
			t.Errorf("operator %d is ready without position 0", operator)
		}
	}
	for operator := range n.Genesis.N() {
		n.await(t, operator, "/health/ready", http.StatusServiceUnavailable, "no peer offers 1 positions between 0 and 0")
		n.await(t, operator, "/health/serving", http.StatusOK, "")
		n.awaitLog(t, operator, "ERROR", "final positions are lost")
	}
	failWith(t, "lack positions that no peer offers", n.dir, "status")
	succeed(t, n.dir, "submit", "traders are still served")

	// One good copy mends them all.
	must(t, n.Stop(1))
	n.rewrite(t, 1, damaged, whole)
	must(t, n.Start(1))
	for operator := range n.Genesis.N() {
		must(t, n.WaitReady(within(t), operator))
		n.await(t, operator, "/v1/positions/0", http.StatusOK, "")
	}
}

func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	l := startLoad(t, n)
	n.submitOld(t, "old")
	for operator := range n.Genesis.N() {
		n.wipe(t, operator)
		if status, body := n.get(operator, "/v1/positions/0"); status != http.StatusOK {
			t.Fatalf("operator %d is ready, and says of position 0: %s", operator, body)
		}
	}
	l.finish(t, n)
}

func (n *network) wipe(t *testing.T, operator int) {
	t.Helper()
	n.Kill(operator)
	must(t, os.RemoveAll(n.data(operator)))
	n.restart(t, operator)
}

// reportOf returns the first block in an operator's reports that lists the
// transaction at a position, and the header of a segment there that does.
func (n *network) reportOf(t *testing.T, operator int, position uint64) (height uint64, header []byte) {
	t.Helper()
	ref := readFeed(t, dial(t, n.Genesis), position+1)[position].Ref
	_, reports := n.get(operator, "/v1/reports")
	err := history.Read(strings.NewReader(reports), n.Genesis, func(b history.Block) error {
		for _, segment := range slices.Concat(b.Segments...) {
			for _, entry := range segment.Entries {
				if slices.ContainsFunc(entry.Run.Txs, func(tx *pool.Tx) bool { return tx.Ref == ref }) {
					height, header = b.Block.Height, segment.Append(nil)
					return errEnough
				}
			}
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatalf("the reports of operator %d do not list position %d: %v", operator, position, err)
	}
	return height, header
}

func TestDamageIsRefetchedAndTheAuditStitchesReports(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.submitOld(t, "only operator 0 will have its reports")
	for operator := 1; operator < n.Genesis.N(); operator++ {
		n.wipe(t, operator)
	}
	whole, damaged := []byte("an old transaction"), []byte("an odd transaction")
	n.submitOld(t, string(whole))
	succeed(t, n.dir, "submit", "past the damage")
	// Reports need only references. A body that came after its reference has a
	// record of its own, and damage to that makes no hole. So damage a report too.
	height, header := n.reportOf(t, 0, 1)
	broken := bytes.Clone(header)
	broken[len(broken)-1] ^= 1
	must(t, n.Stop(0))
	n.rewrite(t, 0, whole, damaged)
	n.rewrite(t, 0, header, broken)
	n.restart(t, 0)
	n.await(t, 0, "/v1/positions/1", http.StatusOK, hex.EncodeToString(whole))

	failWith(t, fmt.Sprintf("the reports lack blocks %d to", height), n.dir, "audit", "--reports", n.Genesis.Operators[0].ClientURL)
	n.awaitLog(t, 0, "ERROR", "stored reports are damaged")
	if out := succeed(t, n.dir, "audit"); !strings.Contains(out, "Blocks 1 to") || !strings.Contains(out, "from position 0") {
		t.Errorf("the audit says: %s", out)
	}

	n.wipe(t, 0)
	failWith(t, "no operator has the start", n.dir, "audit")
	succeed(t, n.dir, "audit", "--last", "3s")
}

func TestAnOldCopyOfTheDataRejoinsAndVotes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	l := startLoad(t, n)
	backup := filepath.Join(t.TempDir(), "data")
	must(t, n.Stop(2))
	must(t, os.CopyFS(backup, os.DirFS(n.data(2))))
	n.restart(t, 2)
	n.age(t, 12*time.Second)
	n.Kill(2)
	must(t, os.RemoveAll(n.data(2)))
	must(t, os.Rename(backup, n.data(2)))
	n.restart(t, 2)
	must(t, n.Stop(3)) // now no quorum is without operator 2
	l.awaitProgress(t)
	n.restart(t, 3)
	l.finish(t, n)
	if out := succeed(t, n.dir, "status"); strings.Contains(out, "forks") {
		t.Errorf("the old copy signed twice:\n%s", out)
	}
}
