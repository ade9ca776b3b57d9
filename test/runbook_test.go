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

	"tidewater/internal/core/pool"
	"tidewater/internal/store/history"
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
	n.rewriteFirst(t, operator, from, to, -1)
}

// rewriteFirst does so at the first count places in each file.
func (n *network) rewriteFirst(t *testing.T, operator int, from, to []byte, count int) {
	t.Helper()
	files, err := os.ReadDir(n.data(operator))
	must(t, err)
	found := false
	for _, file := range files {
		path := filepath.Join(n.data(operator), file.Name())
		content, err := os.ReadFile(path)
		must(t, err)
		if bytes.Contains(content, from) {
			must(t, os.WriteFile(path, bytes.Replace(content, from, to, count), 0o600))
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
		n.await(t, operator, "/health/ready", http.StatusServiceUnavailable, "no peer offers 1 positions between 0 and 0; if retain was raised at the upgrade")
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
		must(t, n.saveReports(operator, ""))
	}
	l.finish(t, n)
	n.auditEach(t)
	// An audit that starts late needs a checkpoint, which has been fetched too.
	succeed(t, n.dir, "audit", "--from", "400", "--to", "500")
}

func (n *network) wipe(t *testing.T, operator int) {
	t.Helper()
	n.Kill(operator)
	must(t, os.RemoveAll(n.data(operator)))
	n.restart(t, operator)
}

// reportOf returns the first block in operator 0's reports that lists the
// transaction at a position, and the header of a segment there that does.
func (n *network) reportOf(t *testing.T, position uint64) (height uint64, header []byte) {
	t.Helper()
	ref := readFeed(t, dial(t, n.Genesis), position+1)[position].Ref
	_, reports := n.get(0, "/v1/reports")
	err := history.Read(strings.NewReader(reports), n.Genesis, func(b history.Block) error {
		for _, segment := range slices.Concat(b.Segments...) {
			for _, entry := range segment.Entries.All() {
				if slices.ContainsFunc(entry.Run.Txs, func(tx *pool.Tx) bool { return tx.Ref == ref }) {
					height, header = b.Block.Height, segment.Append(nil)
					return errEnough
				}
			}
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		t.Fatalf("the reports of operator 0 do not list position %d: %v", position, err)
	}
	return height, header
}

// auditEach audits the whole history from each operator's reports alone.
func (n *network) auditEach(t *testing.T) {
	t.Helper()
	for i, operator := range n.Genesis.Operators {
		out := succeed(t, n.dir, "audit", "--skip-signatures", "--reports", operator.ClientURL)
		if !strings.Contains(out, "Blocks 1 to") || !strings.Contains(out, "from position 0") {
			t.Errorf("the audit of operator %d says: %s", i, out)
		}
	}
}

// saveReports downloads an export as curl does, and fails where that would.
func (n *network) saveReports(operator int, query string) error {
	web := http.Client{Timeout: hang, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := web.Get(n.Genesis.Operators[operator].ClientURL + "/v1/reports" + query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, body)
	}
	return errors.Join(err, os.WriteFile(filepath.Join(n.dir, "reports.bin"), body, 0o600))
}

func flipped(b []byte) []byte {
	b = bytes.Clone(b)
	b[len(b)-1] ^= 1
	return b
}

func TestDamagedReportsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	whole, damaged := []byte("an old transaction"), []byte("an odd transaction")
	n.submitOld(t, string(whole))
	succeed(t, n.dir, "submit", "past the damage")
	// Reports need only references. A body that came after its reference has a
	// record of its own, and damage to that makes no hole. So damage a report too.
	_, header := n.reportOf(t, 0)
	must(t, n.Stop(0))
	n.rewrite(t, 0, whole, damaged)
	// The second time, the damage is to the copy that was fetched.
	for range 2 {
		n.rewrite(t, 0, header, flipped(header))
		n.restart(t, 0)
		eventually(t, "the export is whole", func() bool { return n.saveReports(0, "") == nil })
		if out := succeed(t, n.dir, "audit", "--reports", "reports.bin"); !strings.Contains(out, "Blocks 1 to") {
			t.Errorf("the audit says: %s", out)
		}
		n.await(t, 0, "/v1/positions/0", http.StatusOK, hex.EncodeToString(whole))
		must(t, n.Stop(0))
	}
}

func TestAnExportThatMeetsDamageDoesNotPassForWhole(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.age(t, 8*time.Second) // so that the answer has begun by then
	n.submitOld(t, "an old transaction")
	height, header := n.reportOf(t, 0)
	file, err := os.OpenFile(filepath.Join(n.data(0), "0000000000000001.log"), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	must(t, err)
	_, err = file.WriteAt(flipped(header), int64(bytes.Index(content, header)))
	must(t, err)
	// Only if the scrub came first can it be whole.
	if err := n.saveReports(0, ""); errors.Is(err, io.ErrUnexpectedEOF) {
		failWith(t, "cut short", n.dir, "audit", "--reports", "reports.bin")
	} else if err == nil {
		succeed(t, n.dir, "audit", "--reports", "reports.bin")
	}
	n.awaitLog(t, 0, "ERROR", fmt.Sprintf(`"first_block":%d,`, height))
	eventually(t, "the export is whole", func() bool { return n.saveReports(0, "") == nil })
	succeed(t, n.dir, "audit", "--reports", "reports.bin")
}

func TestReportsThatNoOperatorHoldsAreShownAsLost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.submitOld(t, "an old transaction")
	height, header := n.reportOf(t, 0)
	must(t, n.StopAll())
	for operator := range n.Genesis.N() {
		n.rewriteFirst(t, operator, header, flipped(header), 1) // a later block's checkpoint may hold it too
		must(t, n.Start(operator))
	}
	for operator := range n.Genesis.N() {
		n.await(t, operator, "/health/serving", http.StatusOK, "")
		if n.saveReports(operator, "") == nil {
			t.Errorf("operator %d passed off an export without block %d as whole", operator, height)
		}
	}
	for operator := range n.Genesis.N() {
		n.await(t, operator, "/v1/status", http.StatusOK, `"lost_reports":1,`)
		n.await(t, operator, "/v1/reports", http.StatusServiceUnavailable, fmt.Sprintf("lacks the reports of blocks %d to %d", height, height))
		n.awaitLog(t, operator, "ERROR", "reports are lost")
	}
	must(t, n.saveReports(0, fmt.Sprintf("?from=%d", height+1)))
	n.await(t, 0, "/v1/reports?from=1000000000", http.StatusNotFound, "not final here yet")
	failWith(t, fmt.Sprintf("no operator has the reports of block %d", height), n.dir, "audit")
	failWith(t, fmt.Sprintf("the reports lack blocks %d to %d", height, height), n.dir, "audit", "--reports", n.Genesis.Operators[0].ClientURL)
	succeed(t, n.dir, "audit", "--last", "3s")
	if out, _ := run(t, n.dir, "status"); !strings.Contains(out, "no peer offers the reports of 1 blocks") {
		t.Errorf("the status says:\n%s", out)
	}

	// One good copy mends them all.
	must(t, n.Stop(1))
	n.rewrite(t, 1, flipped(header), header)
	n.restart(t, 1)
	for operator := range n.Genesis.N() {
		n.await(t, operator, "/v1/status", http.StatusOK, `"missing_reports":0,"lost_reports":0,`)
	}
	n.auditEach(t)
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
