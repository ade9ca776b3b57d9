package workload

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

const least = `"name":"x","seed":1,"operators":5,"accounts":10,"payload_bytes":[[8,1]],"phases":[{"seconds":10,"tx_per_s":100}]`

func parse(t *testing.T, extra string) *Workload {
	t.Helper()
	w, err := Parse([]byte("{" + least + extra + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestExamplesSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no examples")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if same, err := w.Scale(1, 1); err != nil || !reflect.DeepEqual(w, same) {
			t.Errorf("%s changed: %v", path, err)
		}
	}
}

func TestOnlySixKeysAreRequired(t *testing.T) {
	w := parse(t, "")
	if len(w.Sites) != 1 || !w.HasClients(0) || w.Submit.All != 1 || w.RoundTrip(0, 0) != 0 || !w.Phases[0].IsScored() {
		t.Fatalf("defaults: %+v", w)
	}
	if _, err := Parse([]byte("{" + strings.Replace(least, `"seed":1,`, "", 1) + "}")); err == nil || !strings.Contains(err.Error(), "seed") {
		t.Fatalf("without a seed: %v", err)
	}
}

func TestAByteOrderMarkIsReadAndASlipHasItsLineNamed(t *testing.T) {
	load := func(text string) error {
		path := filepath.Join(t.TempDir(), "workload.json")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		return err
	}
	if err := load("\ufeff{" + least + "}"); err != nil {
		t.Error(err)
	}
	if err := load("{\n" + least + ",\n}"); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("a trailing comma gave %v", err)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for extra, want := range map[string]string{
		`"crowd":{"clients":1}`:                             "clients",
		`"crowd":{"maker_gather_ms":1}`:                     "retail_clients is 0",
		`"crowd":{"retail_clients":1,"maker_gather_ms":-1}`: "maker_gather_ms",
		`"doors":-1`: "doors",
		`"doors":2,"faults":[{"kind":"kill","operators":[0],"door":2}]`:                 "door is 2",
		`"doors":2,"faults":[{"kind":"wipe_disk","operators":[0],"door":0}]`:            `no key "door"`,
		`"machines":[{"operators":[5]}]`:                                                "lists 5",
		`"machines":[{"operators":[0],"speed":2}]`:                                      "speed is 2",
		`"machines":[{"operators":[0],"stall_ms":50}]`:                                  "stall_every_ms",
		`"machines":[{"operators":[0]}],"faults":[{"kind":"old_disk","operators":[0]}]`: "old_disk",
		`"format":1,"detour_ms":5`:                                                      "detour_ms needs",
		`"colour":1`:                                                                    "colour",
		`"pulses":{"period":1}`:                                                         "period",
		`"operators":6`:                                                                 "4f+1",
		`"sites":{"a":2,"b":2}`:                                                         "sites hold 4",
		`"sites":{"a":2,"a":3}`:                                                         "twice",
		`"client_sites":{"mars":1}`:                                                     "mars",
		`"submit":{"all":0.5}`:                                                          "weights sum to 0.5",
		`"rtt_ms":{"local-elsewhere":1}`:                                                "local-elsewhere",
		`"sites":{"a":2,"b":3},"rtt_ms":{"a-a":1}`:                                      "lacks a-b",
		`"faults":[{"kind":"meteor","operators":[0]}]`:                                  "unknown kind",
		`"faults":[{"kind":"kill","operators":[0],"iops":5}]`:                           `no key "iops"`,
		`"faults":[{"kind":"kill","operators":[5]}]`:                                    "lists 5",
		`"faults":[{"kind":"kill","operators":[0],"mode":"soft"}]`:                      "soft",
		`"faults":[{"kind":"pause","for_s":1,"operators":[0,1]}]`:                       "beyond_f",
		`"client_faults":[{"kind":"replay","age_s":[5,1]}]`:                             "not a range",
		`"client_faults":[{"kind":"nonce_conflict","split":[3,3]}]`:                     "split",
		`"client_faults":[{"kind":"bad_signature","claim_maker_identity":1}]`:           "no makers",
	} {
		if _, err := Parse([]byte("{" + least + "," + extra + "}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", extra, err, want)
		}
	}
}

func TestADoorsFaultAndANewKeyMakeNoOperatorFaulty(t *testing.T) {
	w := parse(t, `,"doors":2,"faults":[{"kind":"kill","for_s":1,"operators":[0,1,2,3,4],"door":0},{"kind":"rotate_key","for_s":1,"operators":[0,1]}]`)
	scaled, err := w.Scale(1, 2)
	if err != nil || scaled.Faults[0].Door == nil || scaled.Doors != 2 || scaled.FaultyAt(0, time.Second) {
		t.Fatalf("%+v, %v", scaled, err)
	}
}

func TestScaleClientsLeavesAtLeastOne(t *testing.T) {
	w := parse(t, `,"crowd":{"retail_clients":1000},"client_faults":[{"kind":"connect_storm","new_sessions":5}]`)
	if err := w.ScaleClients(0.01); err != nil || w.Crowd.RetailClients != 10 || w.ClientFaults[0].NewSessions != 1 {
		t.Fatalf("%+v, %+v, %v", w.Crowd, w.ClientFaults, err)
	}
}

func TestOperatorsAreNumberedInTheOrderOfTheFile(t *testing.T) {
	w := parse(t, `,"sites":{"z":2,"m":1,"a":2},"rtt_ms":{"z-m":10,"a-m":12,"z-a":100}`)
	if w.SiteOf(1) != 0 || w.SiteOf(2) != 1 || w.SiteOf(3) != 2 || w.RoundTrip(1, 2) != 12*time.Millisecond {
		t.Fatalf("sites: %v", w.Sites)
	}
	if got := w.Central(); !slices.Equal(got, []int{2, 0, 1, 3, 4}) {
		t.Fatalf("most central first: %v", got)
	}
}

func TestScaleTouchesRatesAndSecondsOnly(t *testing.T) {
	w := parse(t, `,"faults":[{"kind":"pause","at_s":2,"for_s":2,"operators":[0],"on_ms":300,"off_ms":100}],
		"client_faults":[{"kind":"replay","at_s":4,"for_s":2,"tx_per_s":50,"age_s":[2,6]}],
		"latency_exceptions":[{"from_s":2,"to_s":4,"p99_ms":900}]`)
	scaled, err := w.Scale(0.1, 0.5)
	if err != nil {
		t.Fatal(err)
	}
	replay, exception := scaled.ClientFaults[0], scaled.LatencyExceptions[0]
	if scaled.Duration() != 5*time.Second || scaled.Phases[0].TxPerS != 10 || replay.TxPerS != 5 || replay.At != 2 ||
		replay.Age != (Range[Seconds]{1, 3}) || exception.To != 2 || *exception.P99 != 900 || w.Phases[0].TxPerS != 100 {
		t.Fatalf("scaled: %+v", scaled)
	}
	var edges []int64
	for from, to := range scaled.Faults[0].Freezes() {
		edges = append(edges, from.Milliseconds(), to.Milliseconds())
	}
	if !slices.Equal(edges, []int64{1000, 1300, 1400, 1700, 1800, 2000}) {
		t.Fatalf("freezes: %v", edges)
	}
}

func TestAShrunkenCommitteeKeepsEachFaultsShare(t *testing.T) {
	for n := 5; n <= 21; n += 4 {
		w, err := Load("../../workloads/aftermath.json")
		if err == nil {
			err = w.Shrink(n)
		}
		if err != nil {
			t.Fatal(err)
		}
		dead, cutOff, all := len(w.Faults[0].Operators), len(w.Faults[1].Operators), len(w.Faults[2].Operators)
		if w.Operators != n || dead != w.F() || cutOff != n/2+1 || all != n || w.SiteOf(0) == w.SiteOf(n-1) {
			t.Errorf("of %d, at %v: %+v", n, w.Sites, w.Faults)
		}
	}
	for _, n := range []int{-3, 1, 7, 9} {
		if err := parse(t, "").Shrink(n); err == nil {
			t.Errorf("five operators shrank to %d", n)
		}
	}
}

func TestEveryWorkloadShrinksWithItsLiarsAllies(t *testing.T) {
	files, _ := filepath.Glob("../../workloads/*.json")
	allies := 0
	for _, file := range files {
		for _, n := range []int{5, 9} {
			w, err := Load(file)
			if err != nil {
				t.Fatal(err)
			}
			// That file has more kinds of fault at once than a small committee can bear.
			if err := w.Shrink(min(n, w.Operators)); (err != nil) != (filepath.Base(file) == "faults.json") {
				t.Errorf("%s, with %d, gave the error %v", file, n, err)
			}
			for _, client := range w.ClientFaults {
				for _, ally := range client.AlliedWith {
					if allies++; !slices.ContainsFunc(w.Faults, func(f Fault) bool { return slices.Contains(f.Operators, ally) }) {
						t.Errorf("%s, with %d: ally %d does not lie", file, n, ally)
					}
				}
			}
		}
	}
	if allies == 0 {
		t.Error("no workload has allies")
	}
}

func TestAMachineIsSlowOnlyInItsPeriod(t *testing.T) {
	w, err := parse(t, `,"machines":[{"operators":[0,1],"speed":0.5},{"operators":[1],"at_s":2,"for_s":2,"speed":0.2}]`).Scale(1, 2)
	if err != nil {
		t.Fatal(err)
	}
	speeds := func(at time.Duration) []float64 {
		return []float64{SpeedAt(w.MachinesOf(0), at), SpeedAt(w.MachinesOf(1), at), SpeedAt(w.MachinesOf(2), at)}
	}
	if !slices.Equal(speeds(5*time.Second), []float64{0.5, 0.1, 1}) || !slices.Equal(speeds(19*time.Second), []float64{0.5, 0.5, 1}) || w.FaultyAt(0, 0) {
		t.Errorf("%+v", w.Machines)
	}
}

func TestPartsMustCoverEverySiteOnce(t *testing.T) {
	w := parse(t, `,"sites":{"a":2,"b":3}`)
	a0, a1, b := Part{[]int{0}, 0, 2}, Part{[]int{0}, 1, 2}, Part{[]int{1}, 0, 1}
	for _, c := range []struct {
		parts []Part
		gaps  int
	}{{[]Part{Whole}, 0}, {[]Part{a1, b, a0}, 0}, {[]Part{a0, b}, 1}, {[]Part{a0, a0, b}, 1}, {[]Part{Whole, b}, 1}, {nil, 2}} {
		if gaps := w.Uncovered(c.parts); len(gaps) != c.gaps {
			t.Errorf("%v: %q", c.parts, gaps)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("{" + least + `,"sites":{"a":5},"faults":[{"kind":"kill","for_s":1,"operators":[0]}]}`))
	f.Add([]byte("{" + least + `,"detour_ms":9,"machines":[{"operators":[0],"speed":0.5,"stall_ms":[1,2],"stall_every_ms":9}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		again, err := json.Marshal(w)
		if err == nil {
			_, err = Parse(again)
		}
		if err != nil || len(w.Central()) != w.Operators {
			t.Fatalf("accepted once but not twice: %v", err)
		}
	})
}
