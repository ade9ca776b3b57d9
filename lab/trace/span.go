package trace

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

// Span is the part of a run whose time Print accounts for. The tags are the command line's.
type Span struct {
	From float64 `required:"" help:"The first second."`
	To   float64 `required:"" help:"The last second."`
}

// A column works a figure out from the rates of an operator's counters.
type column struct {
	name string
	of   func(rate func(series string) float64) float64
}

func meanWait(stage string) column {
	return column{stage, func(rate func(string) float64) float64 {
		return 1000 * rate("tidewater_block_wait_seconds_sum{"+stage+"}") / rate("tidewater_block_wait_seconds_count{"+stage+"}")
	}}
}

func scaled(name, series string, scale float64) column {
	return column{name, func(rate func(string) float64) float64 { return scale * rate(series) }}
}

func busy(name, stage string) column {
	return scaled(name, "tidewater_work_seconds_sum{"+stage+"}", 100)
}

func machineShares() (shares []column) {
	for _, use := range machineUses {
		shares = append(shares, column{use.name, func(rate func(string) float64) float64 {
			var all float64
			for _, each := range machineUses {
				all += rate(each.series())
			}
			return 100 * rate(use.series()) / all
		}})
	}
	return shares
}

// lastWait is the column that orders the rows.
const lastWait = 2

var columns = append([]column{
	meanWait("certified"), meanWait("executed"), meanWait("published"),
	busy("voter", "turn"), busy("order", "order"), busy("seal", "seal"), busy("store", "store"), busy("sync", "sync"),
	scaled("cores", "process_cpu_seconds_total", 1), scaled("queued", "lab_waiting_for_a_core_seconds_total", 1),
	scaled("listed", "tidewater_events_total{listed}", 0.001), scaled("relayed", "tidewater_events_total{relayed}", 0.001),
}, machineShares()...)

type row struct {
	name    string
	figures []float64
}

// Print writes a row for each operator that published blocks in the span, the slowest last, and then each column's
// median, 90th percentile and highest.
func (s Span) Print(out io.Writer, folders []string) error {
	if !(s.From >= 0 && s.To > s.From) {
		return fmt.Errorf("the first second must be at least 0, and before the last, not %g to %g", s.From, s.To)
	}
	var rows []row
	for _, folder := range folders {
		points, err := load(folder, counter.MatchString)
		if err != nil {
			return fmt.Errorf("the trace in %s: %w", folder, err)
		}
		r := row{name: strings.TrimPrefix(filepath.Base(folder), "operator-")}
		for _, c := range columns {
			r.figures = append(r.figures, c.of(func(series string) float64 { return figure(points, series, s.From, s.To) }))
		}
		if !math.IsNaN(r.figures[lastWait]) {
			rows = append(rows, r)
		}
	}
	if rows == nil {
		return fmt.Errorf("no operator published a block from %g to %g s", s.From, s.To)
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.figures[lastWait], b.figures[lastWait]) })
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "operator\t")
	for _, c := range columns {
		fmt.Fprint(table, c.name, "\t")
	}
	for _, r := range append(rows, rank("half", rows, 0.5), rank("90%", rows, 0.9), rank("highest", rows, 1)) {
		fmt.Fprint(table, "\n", r.name, "\t")
		for _, v := range r.figures {
			fmt.Fprint(table, short(v), "\t")
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

// rank gives, for each column, the least figure that a share of the rows do not pass.
func rank(name string, rows []row, share float64) row {
	ranked := row{name: name}
	for c := range columns {
		var figures []float64
		for _, r := range rows {
			figures = append(figures, r.figures[c])
		}
		slices.Sort(figures)
		ranked.figures = append(ranked.figures, figures[int(math.Ceil(share*float64(len(rows))))-1])
	}
	return ranked
}
