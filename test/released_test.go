package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/config"
	"tidewater/internal/lab/scene"
	"tidewater/internal/lab/workload"
	"tidewater/internal/localnet"
	"tidewater/protocol"
)

// releasedDir was written by the released programs. Its make.sh says how.
const releasedDir = "testdata/06ef611"

// startReleased runs today's program on a copy of the released operators' data.
func startReleased(t *testing.T) *network {
	t.Helper()
	n := startNetworkOf(t, 5)
	g, err := config.ReadGenesis(filepath.Join(releasedDir, "genesis.json"))
	must(t, err)
	w, err := workload.Load(filepath.Join(releasedDir, "workload.json"))
	must(t, err)
	keys := scene.Scene{Workload: w}
	for i, here := range n.Genesis.Operators {
		must(t, n.Stop(i))
		g.Operators[i].PeerAddress, g.Operators[i].ClientURL = here.PeerAddress, here.ClientURL
		key, dir := filepath.Join(n.Dir(i), "operator.key"), filepath.Join(n.dir, g.Operators[i].Name)
		for _, old := range []string{n.data(i), n.LogPath(i), key} {
			must(t, os.RemoveAll(old))
		}
		must(t, config.WriteKey(key, keys.OperatorKey(i)))
		must(t, os.CopyFS(n.data(i), os.DirFS(filepath.Join(releasedDir, g.Operators[i].Name))))
		must(t, os.Rename(n.Dir(i), dir))
	}
	must(t, os.Remove(localnet.GenesisPath(n.dir)))
	must(t, config.WriteJSON(localnet.GenesisPath(n.dir), g))
	n.Genesis = g
	must(t, n.StartAll(within(t)))
	return n
}

func releasedReceipts(t *testing.T) (receipts []protocol.Receipt) {
	t.Helper()
	for line := range strings.Lines(readText(t, releasedDir, "receipts.jsonl")) {
		receipts = append(receipts, protocol.Receipt{})
		must(t, json.Unmarshal([]byte(line), &receipts[len(receipts)-1]))
	}
	return receipts
}

func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	receipts := releasedReceipts(t)
	last := receipts[len(receipts)-1].Certificate.Result
	if time.Now().Before(last.Time.Time()) {
		t.Skipf("this machine's clock is before %v, when the data was written", last.Time.Time())
	}
	n := startReleased(t)
	l := startLoad(t, n)
	l.awaitProgress(t)
	l.finish(t, n)

	for i, operator := range n.Genesis.Operators {
		// A root vouches for every position below it, and the client checks each body.
		leaves := protocol.Leaves(readFeed(t, dial(t, n.Genesis, operator.ClientURL), last.Size))
		for _, old := range receipts {
			must(t, old.Verify(n.Genesis))
			if result := old.Certificate.Result; protocol.NewSpan(protocol.Edge{}, leaves[:result.Size]).Root() != result.Root {
				t.Errorf("operator %d's feed is not the one certified at height %d", i, result.Height)
			}
			var served protocol.Receipt
			must(t, json.Unmarshal([]byte(succeed(t, n.dir, "receipt", "--via", operator.ClientURL, old.Entry.ID.String())), &served))
			if served.Entry != old.Entry {
				t.Errorf("operator %d serves %+v, and the old receipt says %+v", i, served.Entry, old.Entry)
			}
		}

		var report audit.Report
		must(t, json.Unmarshal([]byte(succeed(t, n.dir, "audit", "--json", "--reports", operator.ClientURL)), &report))
		if report.FirstHeight != 1 || report.Positions <= last.Size || report.Forced == 0 || report.Filtered == 0 {
			t.Errorf("the audit of operator %d's reports misses some of the history: %+v", i, report)
		}

		log := readText(t, n.LogPath(i))
		if mended := regexp.MustCompile(`.*(damaged|disk lacks|joined from a checkpoint).*`).FindString(log); mended != "" {
			t.Errorf("operator %d did not take its data as it was: %s", i, mended)
		}
		if restarts := strings.Count(log, "restarting the lane"); restarts != 1 {
			t.Errorf("operator %d restarted its lane %d times, want once, to announce its edition", i, restarts)
		}
		began := regexp.MustCompile(`starting.*height\W+(\d+)`).FindStringSubmatch(log)
		if began == nil {
			t.Fatalf("operator %d logged no start", i)
		}
		if height, _ := strconv.ParseUint(began[1], 10, 64); height == 0 || height >= last.Height {
			t.Errorf("operator %d began at height %d, and so did not order a receipted block again from a checkpoint", i, height)
		}
	}
}
