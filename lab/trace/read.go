// Package trace keeps a process's metrics through a run, with what the system knows of its waiting, and shows them
// by time and operator. The report says that a run went wrong, and a trace where it began.
package trace

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"tidewater/lab/record"
)

// Reading is the value of each series at one time. A name has its labels' values after it, as in
// tidewater_work_seconds_sum{turn}. A histogram gives only its sum and its count.
type Reading map[string]float64

// Scrape reads the metrics at an admin address.
func Scrape(ctx context.Context, admin string) (Reading, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+admin+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity") // compressing would count as the operator's work
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the metrics at %s: %s", admin, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("the metrics at %s: %w", admin, err)
	}
	r := Reading{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			r.add(name, metric)
		}
	}
	return r, nil
}

func (r Reading) add(name string, metric *dto.Metric) {
	var values []string
	for _, label := range metric.GetLabel() {
		values = append(values, label.GetValue())
	}
	var labels string
	if values != nil {
		labels = "{" + strings.Join(values, ",") + "}"
	}
	switch {
	case metric.Histogram != nil:
		r[name+"_sum"+labels], r[name+"_count"+labels] = metric.GetHistogram().GetSampleSum(), float64(metric.GetHistogram().GetSampleCount())
	case metric.Summary != nil:
		r[name+"_sum"+labels], r[name+"_count"+labels] = metric.GetSummary().GetSampleSum(), float64(metric.GetSummary().GetSampleCount())
	case metric.Counter != nil:
		r[name+labels] = metric.GetCounter().GetValue()
	default:
		r[name+labels] = metric.GetGauge().GetValue()
	}
}

// Counters returns what the report needs. A counter that the process lacks is 0.
func (r Reading) Counters() record.Counters {
	return record.Counters{
		Frames: uint64(r["tidewater_frames_total"]), LateFrames: uint64(r["tidewater_late_frames_total"]), FrameBytes: uint64(r["tidewater_frame_bytes_total"]),
		Voting: time.Duration(r["tidewater_work_seconds_sum{turn}"] * float64(time.Second)),
	}
}

// addSystem adds what Linux knows of a process and its machine. It leaves out what cannot be read.
func (r Reading) addSystem(pid int) {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			const ticksPerS = 100
			r["lab_kernel_seconds_total"], r["lab_page_faults_total"] = float64(stat.STime)/ticksPerS, float64(stat.MinFlt+stat.MajFlt)
		}
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			r["lab_waiting_for_a_core_seconds_total"] += time.Duration(stat.WaitingNanoseconds).Seconds()
		}
	}
	if system, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := system.Stat(); err == nil {
			for _, use := range machineUses {
				r[use.series()] = use.seconds(&stat.CPUTotal)
			}
		}
	}
}

// machineUse is one of the things on which a machine's processors spend their time.
type machineUse struct {
	name    string
	seconds func(*procfs.CPUStat) float64
}

var machineUses = []machineUse{
	{"user", func(s *procfs.CPUStat) float64 { return s.User + s.Nice }},
	{"kernel", func(s *procfs.CPUStat) float64 { return s.System }},
	{"packets", func(s *procfs.CPUStat) float64 { return s.IRQ + s.SoftIRQ }},
	{"disk", func(s *procfs.CPUStat) float64 { return s.Iowait }},
	{"idle", func(s *procfs.CPUStat) float64 { return s.Idle }},
	{"stolen", func(s *procfs.CPUStat) float64 { return s.Steal }},
}

func (u machineUse) series() string { return "lab_machine_" + u.name + "_seconds_total" }
