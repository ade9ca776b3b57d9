package trace

import (
	"fmt"
	"io"
	"maps"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// View chooses what Print shows. The tags are the command line's.
type View struct {
	Match *regexp.Regexp `required:"" placeholder:"PATTERN" help:"Show the series whose names match this regular expression."`
	From  float64        `help:"The first second."`
	To    float64        `help:"The last second. By default it is that of the last reading."`
	Step  float64        `default:"1" help:"The seconds in each row."`
}

var counter = regexp.MustCompile(`_(total|sum|count)(\{|$)`)

// Print writes a table for each series, with a row for each step and a column for each folder. A counter is shown
// as its rate, and a gauge at its highest. A dash is a step with no reading, or a restart.
func (v View) Print(out io.Writer, folders []string) error {
	if math.IsNaN(v.From+v.To+v.Step) || v.From < 0 {
		return fmt.Errorf("the times must be numbers, and the first at least 0, not %g to %g by %g", v.From, v.To, v.Step)
	}
	if v.Step < Every.Seconds() {
		return fmt.Errorf("the step must be at least the %v between two readings", Every)
	}
	traces, names, last := make([][]point, len(folders)), map[string]float64{}, 0.0
	for i, folder := range folders {
		points, err := load(folder, v.Match.MatchString)
		if err != nil {
			return fmt.Errorf("the trace in %s: %w", folder, err)
		}
		if traces[i] = points; len(points) > 0 {
			maps.Copy(names, points[len(points)-1].Reading)
			last = max(last, points[len(points)-1].second)
		}
	}
	if len(names) == 0 {
		return fmt.Errorf("no series matches %v", v.Match)
	}
	if v.To > 0 {
		last = min(last, v.To)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		fmt.Fprintln(out, name)
		table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
		fmt.Fprint(table, "s\t")
		for _, folder := range folders {
			fmt.Fprint(table, strings.TrimPrefix(filepath.Base(folder), "operator-"), "\t")
		}
		for from := v.From; from < last; from += v.Step {
			fmt.Fprintf(table, "\n%g\t", from+v.Step)
			for _, points := range traces {
				fmt.Fprint(table, short(figure(points, name, from, from+v.Step)), "\t")
			}
		}
		fmt.Fprintln(table)
		table.Flush()
	}
	return nil
}

// figure sums a series up over one step, or returns NaN. A reading comes a little after the time that it is due.
func figure(points []point, name string, from, to float64) float64 {
	after := func(second float64) int {
		i, _ := slices.BinarySearchFunc(points, second+Every.Seconds()*0.9, func(p point, second float64) int { return int(math.Copysign(1, p.second-second)) })
		return i
	}
	first, end := after(from), after(to)
	if first == end {
		return math.NaN()
	}
	if !counter.MatchString(name) {
		highest := math.Inf(-1)
		for _, p := range points[first:end] {
			highest = max(highest, p.Reading[name])
		}
		return highest
	}
	before, latest := points[max(first-1, 0)], points[end-1]
	if latest.Reading[name] < before.Reading[name] {
		return math.NaN()
	}
	return (latest.Reading[name] - before.Reading[name]) / (latest.second - before.second)
}

// short keeps a figure to about four characters.
func short(v float64) string {
	switch size := math.Abs(v); {
	case math.IsNaN(v):
		return "-"
	case size >= 1e7:
		return strconv.FormatFloat(v/1e6, 'f', 0, 64) + "M"
	case size >= 1e4:
		return strconv.FormatFloat(v/1e3, 'f', 0, 64) + "k"
	case size >= 10 || size == 0:
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	return strconv.FormatFloat(v, 'f', 2, 64)
}
