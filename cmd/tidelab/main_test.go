package main

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/client/sender"
	"tidewater/lab/fleet"
	"tidewater/lab/record"
	"tidewater/lab/report"
	"tidewater/protocol"
)

// The test binary is also the program, so that `run` can start it again as its operators.
const asProgram = "TIDELAB_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

const smoke = "../../workloads/smoke.json"

// tidelab starts the program. The returned function waits for it and gives its output.
func tidelab(t *testing.T, args ...string) (wait func() (string, error)) {
	t.Helper()
	if args[0] == "run" || args[0] == "check" {
		// A proof takes over 2 s at best, which leaves busy cores too little. The simulator's tests demand the 3 s.
		args = append(slices.Clip(args), "--never-within=1m")
	}
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), asProgram+"=1"), &output, &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	return func() (string, error) {
		err := command.Wait()
		return output.String(), err
	}
}

func succeed(t *testing.T, wait func() (string, error)) {
	t.Helper()
	if output, err := wait(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func fail(t *testing.T, wait func() (string, error), want string) {
	t.Helper()
	if output, err := wait(); err == nil || !strings.Contains(output, want) {
		t.Fatalf("want a failure that says %q, got %v\n%s", want, err, output)
	}
}

func readReport(t *testing.T, folder string) report.Report {
	t.Helper()
	r, err := report.Load(folder)
	if err != nil {
		t.Fatal(err)
	}
	return *r
}

// variant writes the smoke workload with more keys, which replace any of the same name.
func variant(t *testing.T, keys string) string {
	t.Helper()
	data, err := os.ReadFile(smoke)
	path := filepath.Join(t.TempDir(), "workload.json")
	if err == nil {
		err = os.WriteFile(path, append(bytes.TrimRight(data, "}\n"), "}, "+keys+"}"...), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func read[T any](t *testing.T, stream record.Stream[T], folder string) (items []T) {
	t.Helper()
	err := stream.Read(t.Context(), record.Source(folder), func(item *T) error {
		items = append(items, *item)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return items
}

const smallCrowd = `"crowd": {"retail_clients": 40, "maker_gather_ms": 1, "tls": true}`

func TestRunPlaysEveryClientFaultAndAPowerLoss(t *testing.T) {
	t.Run("merged", func(t *testing.T) { playEveryClientFault(t, "") })
	t.Run("merged, in format 1", func(t *testing.T) { playEveryClientFault(t, `"format": 1,`) })
	t.Run("crowd", func(t *testing.T) { playEveryClientFault(t, smallCrowd+",") })
}

func playEveryClientFault(t *testing.T, keys string) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, variant(t, keys+`
		"phases": [{"seconds": 5, "tx_per_s": 1000}],
		"faults": [{"at_s": 3, "for_s": 0.5, "operators": [4], "kind": "kill", "mode": "power_loss"}],
		"client_faults": [
		{"at_s": 0, "for_s": 2, "kind": "subset_send", "tx_per_s": 20, "honest_targets": 1, "pick": "farthest"},
		{"at_s": 0, "for_s": 2, "kind": "staggered_send", "tx_per_s": 20, "first_targets": 2, "rest_after_ms": [200, 400]},
		{"at_s": 0, "for_s": 2, "kind": "crafted_order", "tx_per_s": 50, "cycle_len": 5, "gap_ms": 20, "chained": true},
		{"at_s": 0, "for_s": 2, "kind": "nonce_conflict", "tx_per_s": 20},
		{"at_s": 0, "for_s": 2, "kind": "nonce_gap", "accounts": 10},
		{"at_s": 1, "for_s": 2, "kind": "replay", "tx_per_s": 30, "age_s": [0.5, 1], "resign_fraction": 0.5},
		{"at_s": 0, "for_s": 2, "kind": "bad_signature", "tx_per_s": 30, "claim_maker_identity": 0.5},
		{"at_s": 0, "for_s": 2, "kind": "malformed", "tx_per_s": 20, "forms": ["truncated", "wrong_network", "expired", "one_byte_over_limit"]},
		{"at_s": 0, "for_s": 2, "kind": "one_account_flood", "tx_per_s": 100},
		{"at_s": 0, "for_s": 3, "kind": "slow_reader", "role": "trader", "count": 3, "read_bytes_per_s": 100},
		{"at_s": 0, "for_s": 5, "kind": "retry", "share": 0.1, "after_ms": 40, "max_tries": 2, "same_bytes": true},
		{"at_s": 2, "for_s": 1, "kind": "reconnect", "share": 1, "every_s": 1},
		{"at_s": 1, "for_s": 1, "kind": "connect_storm", "new_sessions": 4},
		{"at_s": 4, "for_s": 1, "kind": "receipt_lookup", "per_s": 20, "submitted_between_s": [0, 3]}]`)))
	folder := filepath.Join(out, "record", "load")
	handed := map[uint64][]record.Time{}
	for _, frame := range read(t, record.Frames, folder) {
		handed[frame.Number] = frame.Handed
	}
	outcomes, wellBehaved := map[record.Kind]map[record.Outcome]int{}, uint64(0)
	for _, tx := range read(t, record.Txs, folder) {
		if outcomes[tx.Kind] == nil {
			outcomes[tx.Kind] = map[record.Outcome]int{}
		}
		outcomes[tx.Kind][tx.Outcome]++
		if tx.Kind.WellBehaved() {
			wellBehaved++
		}
		// Operator 4 is in the west, 20 ms from the east.
		if tx.Sent < tx.Scheduled || slices.Min(handed[tx.Frame]) < tx.Sent || tx.Site == 0 && handed[tx.Frame][4] < tx.Sent+20*time.Millisecond {
			t.Fatalf("%+v was handed over at %v", tx, handed[tx.Frame])
		}
		if reached := slices.DeleteFunc(slices.Clone(handed[tx.Frame]), func(at record.Time) bool { return at == record.Never }); tx.Kind == record.Subset && len(reached) > 1 {
			t.Fatalf("a transaction for one operator went to %d", len(reached))
		}
	}
	for kind := range record.Malformed + 1 {
		if receipted := outcomes[kind][record.Receipted] > 0; len(outcomes[kind]) == 0 || receipted != (kind <= record.Replay) {
			t.Errorf("outcomes of kind %d: %v", kind, outcomes[kind])
		}
	}
	r := readReport(t, out)
	if r.Sent != wellBehaved || r.Checked.Lookups == 0 || r.Checked.Feeds < 2 || r.OperatorBytesIn == 0 || outcomes[record.Malformed][record.Refused] == 0 {
		t.Errorf("%d well-behaved transactions, and this report: %+v, %+v", wellBehaved, r.Figures, r.Checked)
	}
	samples := read(t, record.Samples, filepath.Join(out, "record", "operator-4"))
	if samples[0].Started.Equal(samples[len(samples)-1].Started) {
		t.Error("operator 4 was not restarted")
	}
}

// While no operator is up, Streams shed. The impatient offer those calls again, and the checker fails the run if one is
// ordered twice, out of its Stream's order, or though it ended as not sent.
func TestCallsThatAreShedEndAsNotSentUnlessTheyAreRetried(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, variant(t, `"phases": [{"seconds": 3, "tx_per_s": 500}], "submit": {"all": 1, "one_gateway": 0},
		"faults": [{"at_s": 1, "for_s": 1, "operators": [0, 1, 2, 3, 4], "kind": "kill", "beyond_f": true}],
		"client_faults": [{"at_s": 0, "for_s": 3, "kind": "retry", "share": 0.5, "after_ms": 300, "max_tries": 60, "same_bytes": false}]`)))
	folder := filepath.Join(out, "record", "load")
	load, err := record.Source(folder).Generator(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var notSent, retried uint64
	for _, tx := range read(t, record.Txs, folder) {
		if tx.NotSent {
			notSent++
		}
		// Its bundle was signed well after it was first offered.
		if signed := protocol.ID(tx.ID).UnitExpiry().Time().Sub(load.Start) - sender.DefaultLifetime; tx.Outcome == record.Receipted && signed > tx.Sent+250*time.Millisecond {
			retried++
		}
	}
	if r := readReport(t, out); notSent == 0 || retried == 0 || r.NotSent != notSent || r.Refused != r.NotSent+r.Never || r.SignaturesPerTx > 1 {
		t.Errorf("%d were not sent and %d retried, and the report has %+v", notSent, retried, r.Figures)
	}
}

func TestACrowdSharesNoFrameAndNoConnection(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, "--generators=2", "--time-scale=0.5", variant(t, smallCrowd+`, "submit": {"all": 1, "one_gateway": 0}`)))
	type sender struct{ generator, client int }
	senders, traders, frames := map[uint64]sender{}, map[sender]int{}, uint64(0) // by account; a maker, or -1
	for generator, name := range []string{"load", "load-1"} {
		folder := filepath.Join(out, "record", name)
		clients := map[uint64]int{}
		for _, frame := range read(t, record.Frames, folder) {
			clients[frame.Number] = frame.Client
		}
		for _, tx := range read(t, record.Txs, folder) {
			from := sender{generator, clients[tx.Frame]}
			if before, seen := senders[tx.Account]; seen && before != from {
				t.Fatalf("account %d used %v and %v", tx.Account, before, from)
			}
			if maker, seen := traders[from]; seen && maker != tx.Maker || tx.Maker < 0 && tx.Index > 0 {
				t.Fatalf("%+v shared a client or a frame", tx)
			}
			if senders[tx.Account], traders[from] = from, tx.Maker; tx.Index == 0 {
				frames++
			}
		}
	}
	r := readReport(t, out)
	if len(traders) != 50 || r.ReceiptsVerified == 0 || r.OperatorCores <= 0 {
		t.Errorf("%d clients, and this report: %+v", len(traders), r.Figures)
	}
	// In all, since a busy machine reads them late. Loosely, since they are counted twice a second, and an overdue client sends more.
	var counts []uint64
	var rates []float64
	for operator := range 5 {
		samples := read(t, record.Samples, filepath.Join(out, "record", fmt.Sprint("operator-", operator)))
		counts = append(counts, samples[len(samples)-1].Frames)
		rates = append(rates, (framesBy(samples, 2*time.Second)-framesBy(samples, time.Second/2))/1.5) // the scored phase
	}
	if slices.Sort(counts); counts[2] < frames/3 || counts[2] > 3*frames {
		t.Errorf("%d frames were sent, and %v read", frames, counts)
	}
	if slices.Sort(rates); r.FramesPerS == 0 || math.Abs(r.FramesPerS-rates[2]) > 0.01 {
		t.Errorf("the operators read %.2f frames a second, and the report says %.2f", rates, r.FramesPerS)
	}
}

// framesBy reads a count off the straight line between the samples on either side of a time.
func framesBy(samples []record.Sample, at time.Duration) float64 {
	var last record.Sample
	for _, next := range samples {
		if next.At > at {
			return float64(last.Frames) + float64(next.Frames-last.Frames)*float64(at-last.At)/float64(next.At-last.At)
		}
		last = next
	}
	return float64(last.Frames)
}

func TestWhatCannotBePlayedIsRefusedAtOnce(t *testing.T) {
	if files, _ := openFileLimit(); files < 10_000_000 {
		fail(t, tidelab(t, "run", "--out", t.TempDir(), variant(t, `"crowd": {"retail_clients": 10000000}`)), "--client-scale")
	}
}

func TestKeysRotateUnderACrowdAndALiar(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, variant(t, `"crowd": {"retail_clients": 20, "tls": true}, "faults": [
		{"kind": "rotate_key", "at_s": 1.5, "operators": [1]}, {"kind": "rotate_key", "at_s": 2.5, "operators": [0, 1, 2, 3, 4]},
		{"kind": "lie_reverse", "at_s": 0, "for_s": 4, "operators": [4], "window_ms": 20}]`)))
	if r := readReport(t, out); !strings.Contains(strings.Join(r.Notes, "\n"), "epoch 2 began") || r.ReceiptsVerified == 0 {
		t.Errorf("%d receipts, and these notes: %q", r.ReceiptsVerified, r.Notes)
	}
}

func TestWhatIsNotPlayedFailsTheRun(t *testing.T) {
	out := t.TempDir()
	file := variant(t, `"client_faults": [{"at_s": 0, "for_s": 1, "kind": "malformed", "tx_per_s": 10, "forms": ["upside_down"]}]`)
	fail(t, tidelab(t, "run", file, "--out", out, "--time-scale", "0.1"), "upside_down")
	if r := readReport(t, out); len(r.NotRun) != 1 || r.Broken() != 0 {
		t.Fatalf("not run: %q; violations: %v", r.NotRun, r.Violations)
	}
}

func TestRunLeavesOtherFilesAlone(t *testing.T) {
	out := t.TempDir()
	precious := filepath.Join(out, "data")
	if err := os.WriteFile(precious, []byte("mine"), 0o644); err != nil {
		t.Fatal(err)
	}
	fail(t, tidelab(t, "run", smoke, "--out", out), "in the way")
	if _, err := os.Stat(precious); err != nil {
		t.Fatal(err)
	}
}

func TestThePartsRunSeparately(t *testing.T) {
	out := t.TempDir()
	addresses, err := fleet.LocalAddresses(6)
	if err != nil {
		t.Fatal(err)
	}
	shared := []string{smoke, "--time-scale=0.4", "--no-shape", fmt.Sprint("--start=", time.Now().Unix()+5)}
	for _, address := range addresses[:5] {
		shared = append(shared, "--operators="+address.Peer())
	}
	part := func(name string, args ...string) func() (string, error) {
		return tidelab(t, slices.Concat([]string{name}, shared, args)...)
	}
	folder := func(name string, number int) string { return filepath.Join(out, fmt.Sprint(name, number)) }
	for i := range 5 {
		part("operator", fmt.Sprint("--index=", i), "--data", folder("data", i), "--out", folder("operator", i))
	}
	served := addresses[5].Peer()
	part("load", "--sites=west", "--out", folder("load", 2), "--serve", served)
	for i, wait := range []func() (string, error){
		part("load", "--sites=east", "--parts=2", "--part=0", "--out", folder("load", 0)),
		part("load", "--sites=east", "--parts=2", "--part=1", "--out", folder("load", 1)),
	} {
		if output, err := wait(); err != nil || !strings.Contains(output, "worst 10 s p99") {
			t.Fatalf("generator %d: %v\n%s", i, err, output)
		}
	}
	check := []string{"--wait=1m", "--out", out, "--records", "http://" + served, "--records", folder("load", 0)}
	fail(t, part("check", check...), "clients at east")
	check = append(check, "--records", folder("load", 1))
	fail(t, part("check", append(check, "--rate-scale=2")...), "other scales")
	succeed(t, part("check", check...))
	if r := readReport(t, out); r.ReceiptsVerified == 0 || r.OperatorCPU == 0 || r.Checked.Feeds < 2 {
		t.Fatalf("%+v, %+v", r.Figures, r.Checked)
	}
}

func TestDoorsAreKilledPausedAndCutOff(t *testing.T) {
	out := t.TempDir()
	succeed(t, tidelab(t, "run", "--out", out, "--rate-scale=0.3", variant(t, smallCrowd+`, "doors": 2, "faults": [
		{"kind": "kill", "mode": "crash", "operators": [0, 1, 2, 3, 4], "door": 0, "at_s": 1, "for_s": 1},
		{"kind": "pause", "operators": [0, 1, 2], "door": 1, "at_s": 2.5, "for_s": 0.3},
		{"kind": "partition", "operators": [3, 4], "door": 1, "at_s": 3, "for_s": 0.5},
		{"kind": "clock_skew", "operators": [0, 1, 2], "door": 0, "at_s": 2, "for_s": 2, "offset_ms": 5000}]`)))
	// An operator's own door has none of the clients, so the frames are those that its doors counted.
	if r := readReport(t, out); r.Unanswered > 0 || r.ReceiptsVerified == 0 || r.FramesPerS == 0 {
		t.Errorf("%+v", r.Figures)
	}
	for log, starts := range map[string]int{"operator-0-door-0.log": 2, "operator-0-door-1.log": 1} {
		if text, err := os.ReadFile(filepath.Join(out, "logs", log)); err != nil || bytes.Count(text, []byte("linked to the core")) != starts {
			t.Errorf("%s should show %d links (%v):\n%s", log, starts, err, text)
		}
	}
}
