package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/audit"
	"tidewater/internal/config"
	"tidewater/internal/localnet"
	"tidewater/lab/scene"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

// release is a folder of data that released programs wrote. The make.sh in or above it says how.
type release struct {
	dir, workload string
	// early releases came before the third edition, and let forgeries reach the order.
	early bool
	// final is how many positions the stored blocks give, without the lanes that follow them.
	final int
	// byID releases counted transactions by their IDs, so new rules need not wait for any to expire.
	byID bool
	// trades says that the stored rules admit calls.
	trades bool
}

var releases = []release{
	{dir: "06ef611", workload: "06ef611/workload.json", early: true, final: 330},
	{dir: "87afc58/stopped", workload: "workload.json", early: true, final: 201},
	{dir: "87afc58/killed", workload: "workload.json", early: true, final: 201},
	{dir: "9cd0952/killed", workload: "workload.json", final: 201},
	{dir: "c82f203/killed", workload: "workload.json", final: 201},
	{dir: "5c5849b/killed", workload: "workload.json", final: 206, byID: true},
	{dir: "f6eab41c/killed", workload: "workload.json", final: 190, byID: true, trades: true},
}

// start runs today's program on a copy of the released operators' data.
func (r release) start(t *testing.T) *network {
	t.Helper()
	receipts := r.receipts(t)
	last := receipts[len(receipts)-1].Certificate.Result
	if time.Now().Before(last.Time.Time()) {
		t.Skipf("this machine's clock is before %v, when the data was written", last.Time.Time())
	}
	releasedDir := filepath.Join("testdata", r.dir)
	n := startNetworkOf(t, 5)
	g, err := config.ReadGenesis(filepath.Join(releasedDir, "genesis.json"))
	must(t, err)
	w, err := workload.Load(filepath.Join("testdata", r.workload))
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

// underLoad trades before, during and after an act, if the release's rules admit calls.
func (r release) underLoad(t *testing.T, n *network, act func()) {
	t.Helper()
	if !r.trades {
		act()
		return
	}
	l := startLoad(t, n)
	act()
	l.awaitProgress(t)
	l.finish(t, n)
}

func (r release) receipts(t *testing.T) (receipts []protocol.Receipt) {
	t.Helper()
	for line := range strings.Lines(readText(t, "testdata", r.dir, "receipts.jsonl")) {
		receipts = append(receipts, protocol.Receipt{})
		must(t, json.Unmarshal([]byte(line), &receipts[len(receipts)-1]))
	}
	return receipts
}

func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.dir, r.opensWhole)
	}
}

func (r release) opensWhole(t *testing.T) {
	receipts := r.receipts(t)
	last := receipts[len(receipts)-1].Certificate.Result
	reopened := protocol.StampOf(time.Now())
	n := r.start(t)
	r.underLoad(t, n, func() {})
	for i, operator := range n.Genesis.Operators {
		c, size := dial(t, n.Genesis, operator.ClientURL), uint64(0)
		eventually(t, "new blocks order what was in flight", func() bool {
			latest, err := c.Certificate(within(t), uint64(r.final)+1)
			if err == nil && latest.Result.Time > reopened {
				size = latest.Result.Size
			}
			return size > 0
		})
		// A root vouches for every position below it, and the client checks each body.
		feed := readFeed(t, c, size)
		leaves := protocol.Leaves(feed)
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

		// It was sent before the stop, and only the stored lanes can have carried it over.
		if !slices.ContainsFunc(feed[r.final:], func(e protocol.Entry) bool { return e.ID.UnitExpiry() < reopened }) {
			t.Errorf("operator %d ordered nothing that was in flight at the stop", i)
		}

		report := auditTo(t, n, i, 0)
		if report.FirstHeight != 1 || report.Positions <= last.Size || report.Forced == 0 || (report.Filtered > 0) != r.early {
			t.Errorf("the audit of operator %d's reports misses some of the history: %+v", i, report)
		}

		// Until the rules change, a release whose rules this one trades under may come back.
		if same := readText(t, n.data(i), "owner") == readText(t, "testdata", r.dir, operator.Name, "owner"); same != r.trades {
			t.Errorf("operator %d's folder is left to the release: %v", i, same)
		}

		log := readText(t, n.LogPath(i))
		if mended := regexp.MustCompile(`.*(damaged|disk lacks|joined from a checkpoint).*`).FindString(log); mended != "" {
			t.Errorf("operator %d did not take its data as it was: %s", i, mended)
		}
		if restarts := strings.Count(log, "restarting the lane"); restarts != 1 {
			t.Errorf("operator %d restarted its lane %d times in one start", i, restarts)
		}
		began := regexp.MustCompile(`starting.*height\W+(\d+)`).FindStringSubmatch(log)
		if began == nil {
			t.Fatalf("operator %d logged no start", i)
		}
		height, _ := strconv.ParseUint(began[1], 10, 64)
		if height == 0 || height >= last.Height {
			t.Fatalf("operator %d began at height %d, and so did not order a receipted block again from a checkpoint", i, height)
		}
		// Were the forgeries in the stored lanes to take positions this time, the last receipt would move.
		if r.early && auditTo(t, n, i, last.Height).Filtered == auditTo(t, n, i, height).Filtered {
			t.Errorf("operator %d left no forgery out of the receipted blocks that it ordered again", i)
		}
	}
}

// auditTo audits one operator's reports up to a height, or all of them if it is 0.
func auditTo(t *testing.T, n *network, operator int, height uint64) (report audit.Report) {
	t.Helper()
	text, err := run(t, n.dir, "audit", "--json", "--reports", n.Genesis.Operators[operator].ClientURL, "--to", strconv.FormatUint(height, 10))
	// Nothing shows why the earliest releases dropped a transaction, so that fails an audit.
	if json.Unmarshal([]byte(text), &report) != nil || (err != nil) != (report.Filtered > 0) {
		t.Fatalf("the audit ends with %v, and says %s", err, text)
	}
	return report
}
