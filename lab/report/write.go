package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// File is the name of a report's JSON.
const File = "report.json"

// Load reads the report in a folder.
func Load(folder string) (*Report, error) {
	data, err := os.ReadFile(filepath.Join(folder, File))
	if err != nil {
		return nil, err
	}
	r := new(Report)
	return r, json.Unmarshal(data, r)
}

// Save writes report.json and report.html in a folder, which it makes if need be.
func (r *Report) Save(folder string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return fmt.Errorf("encode report.json: %w", err)
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	var page bytes.Buffer
	return errors.Join(
		os.WriteFile(filepath.Join(folder, File), append(data, '\n'), 0o644),
		r.writeHTML(&page),
		os.WriteFile(filepath.Join(folder, "report.html"), page.Bytes(), 0o644))
}

// Print writes a summary for a terminal.
func (r *Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tsent\treceipts\trefused\tunanswered\ttx/s\tp50\tp99\tmax\talone\tinversions\tCPU/tx\tcores\tframes/s\tlate p99\t")
	line := func(label string, f Figures) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%v\t%v\t%v\t%s\t%s\t%.1f us\t%.1f\t%s\t%v\t\n", printable(label),
			count(f.Sent), count(f.ReceiptsVerified), count(f.Refused), count(f.Unanswered), count(uint64(f.TxPerS)),
			f.Latency.P50, f.Latency.P99, f.Latency.Max, percent(f.Batches.AloneShare), count(f.Inversions.Count), f.OperatorCPU,
			f.OperatorCores, count(uint64(f.FramesPerS)), f.GeneratorLateP99)
	}
	for _, phase := range r.Phases {
		line(phase.Label, phase.Figures)
	}
	line("all", r.Figures)
	table.Flush()

	say := func(label, format string, values ...any) {
		fmt.Fprintf(w, "%-10s %s\n", label, printable(fmt.Sprintf(format, values...)))
	}
	fmt.Fprintln(w)
	say("worst p99", "%v in the 10 s from %.0f s, %v by site; longest silence %v at %.1f s",
		r.WorstWindowP99, r.WorstWindowAt, r.WorstSiteP99, r.LongestSilence, r.LongestSilenceAt)
	stage := func(s Spread) string { return fmt.Sprintf("%v (p99 %v)", s.P50, s.P99) }
	say("stages", "send to key %s, to block %s, to receipt %s",
		stage(r.Stages.SendToKey), stage(r.Stages.KeyToBlock), stage(r.Stages.BlockToReceipt))
	say("operator", "%.1f us of CPU and %.0f bytes in per transaction, %.0f MB at peak; generator late by %v at p99",
		r.OperatorCPU, r.OperatorBytesIn, r.OperatorPeakRSS, r.GeneratorLateP99)
	say("frames", "%s stamped late; %s transactions ahead of an earlier one of their own client (%s with receipts for both)",
		percent(r.LateStampShare), count(r.OwnOrderInversions), count(r.OwnOrderReceipted))
	say("clients", "%.2f signatures and %.1f us of CPU per transaction", r.SignaturesPerTx, r.GeneratorCPU)
	if r.NotSent > 0 {
		say("not sent", "%s of the %s refused were held back by their clients", count(r.NotSent), count(r.Refused))
	}
	if r.Never > 0 {
		say("never", "%s of the %s refused were proved never to be ordered, %s after their expiry", count(r.Never), count(r.Refused), stage(r.NeverAfterExpiry))
	}
	if len(r.Races) > 0 {
		say("races won", "%s", races(r.Races))
	}
	if r.Cancels.Raced > 0 {
		say("cancels", "%v", r.Cancels)
	}
	if r.CancelsAgainstTwins.Raced > 0 {
		say("twins", "%v", r.CancelsAgainstTwins)
	}
	if len(r.Probes) > 0 {
		say("overtaken", "%s", races(r.Probes))
	}
	for _, site := range r.Censored {
		say("censored", "%s at %s: p99 %v against others' %v", count(site.Sent), site.Site, site.Latency.P99, site.Others.P99)
	}
	say("checked", "%s positions, %s stamps and %s certificates in %.1f s",
		count(r.Checked.Positions), count(r.Checked.Stamps), count(r.Checked.Certificates), r.Checked.Seconds)
	for _, limit := range r.Limits {
		if !limit.Met {
			say("missed", "p99 %v against a limit of %v (%s)", limit.P99, limit.Limit, limit.Why)
		}
	}
	for _, list := range r.remarks() {
		for _, text := range list.Texts {
			say(list.Label, "%s", text)
		}
	}
	for promise := 1; promise <= Promises; promise++ {
		if broken := r.Violations[strconv.Itoa(promise)]; broken > 0 {
			say("violations", "%s of promise %d", count(broken), promise)
		}
	}
	fmt.Fprintln(w, r.Verdict())
}

type remarks struct {
	Label string
	Texts []string
}

func (r *Report) remarks() []remarks {
	return []remarks{{"note", r.Notes}, {"not run", r.NotRun}, {"failure", r.Failures}, {"evidence", r.Evidence}}
}

func races(list []Race) string {
	parts := make([]string, len(list))
	for i, race := range list {
		parts[i] = fmt.Sprintf("%d/%d from %g ms", race.Won, race.Tried, float64(race.Lead))
	}
	return strings.Join(parts, ", ")
}

// printable keeps a workload's text from steering the terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

// count writes a number with thousands separators.
func count(v uint64) string {
	if v < 1000 {
		return strconv.FormatUint(v, 10)
	}
	return fmt.Sprintf("%s,%03d", count(v/1000), v%1000)
}

// percent rounds down, so that only all is 100%.
func percent(share float64) string {
	return strconv.FormatFloat(float64(int(share*10000))/100, 'f', -1, 64) + "%"
}
