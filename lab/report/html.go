package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strconv"
)

//go:embed page.html
var pageSource string

// The page has no script and no outside resource, and everything on it, the
// charts included, passes through html/template's escaping.
var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"count":   count,
	"percent": percent,
	"whole":   func(v float64) string { return count(uint64(v + 0.5)) },
}).Parse(pageSource))

var promiseTexts = [Promises]string{
	"A receipted transaction is never lost or moved.",
	"All honest operators output the same gap-free sequence.",
	"If every honest operator received A before B, B is in no earlier batch.",
	"What f+1 honest operators received is ordered within 5 s on a healthy network.",
	"Nothing is ordered without a quorum.",
	"If no report disputes that A came before B, A has the lower position.",
	"If A reached every honest operator before B reached any, or by B's settled time, A has the lower position.",
}

func (r *Report) writeHTML(w io.Writer) error {
	type promise struct {
		Number int
		Text   string
		Broken uint64
	}
	var promises []promise
	for i, text := range promiseTexts {
		promises = append(promises, promise{i + 1, text, r.Violations[strconv.Itoa(i+1)]})
	}
	return page.Execute(w, struct {
		*Report
		Promises                        []promise
		Remarks                         []remarks
		Wait, Throughput, Largest, Race *chart
		Sizes                           *chart
	}{r, promises, r.remarks(), r.waitChart(), r.throughputChart(), r.largestChart(), r.raceChart(), r.sizeChart()})
}

// overTime returns a chart of the timeline, with phases and faults marked.
func (r *Report) overTime(title string, y scale) *chart {
	c := newChart(title, wideChart, linear(float64(max(len(r.Timeline), 1)), "%g s"), y)
	for _, phase := range r.Phases {
		c.divide(phase.From, phase.To, phase.Label)
	}
	for _, fault := range r.Faults {
		if len(fault.Operators) > 0 {
			c.shade(fault.From, fault.To)
		}
	}
	return c
}

func (r *Report) bySecond(value func(Second) float64, present func(Second) bool) (points []point) {
	for i, second := range r.Timeline {
		points = append(points, point{float64(i) + 0.5, value(second), !present(second)})
	}
	return points
}

func busy(s Second) bool { return s.Sent > 0 }

func (r *Report) waitChart() *chart {
	p50 := r.bySecond(func(s Second) float64 { return float64(s.Latency.P50) }, busy)
	p99 := r.bySecond(func(s Second) float64 { return float64(s.Latency.P99) }, busy)
	// One outage must not flatten the rest of the run.
	y := linear(highest(p50, p99), "%g ms")
	if top := highest(p50, p99); top > 3000 {
		y = logarithmic(lowest(p50), top, "%g ms")
	}
	c := r.overTime("Wait from the scheduled send to a verified receipt", y)
	c.line("p50", "blue", p50)
	c.line("p99", "orange", p99)
	c.flag("over 1% refused or unanswered", p99)
	for _, fault := range r.Faults {
		label := fault.Kind
		if n := len(fault.Operators); n > 0 {
			label = fmt.Sprintf("%s ×%d", label, n)
		}
		c.span(fault.From, fault.To, label)
	}
	return c
}

func (r *Report) throughputChart() *chart {
	always := func(Second) bool { return true }
	sent := r.bySecond(func(s Second) float64 { return float64(s.Sent) }, always)
	receipts := r.bySecond(func(s Second) float64 { return float64(s.Receipts) }, always)
	c := r.overTime("Transactions a second", linear(highest(sent, receipts), ""))
	c.line("scheduled", "grey", sent)
	c.line("receipts", "blue", receipts)
	c.line("refused or unanswered", "red", r.bySecond(func(s Second) float64 { return float64(s.Missed) }, func(s Second) bool { return s.Missed > 0 }))
	return c
}

func (r *Report) largestChart() *chart {
	largest := r.bySecond(func(s Second) float64 { return float64(s.LargestBatch) }, func(s Second) bool { return s.LargestBatch > 0 })
	c := r.overTime("Largest batch", logarithmic(1, highest(largest), ""))
	c.line("", "blue", largest)
	return c
}

func (r *Report) sizeChart() *chart {
	var total uint64
	labels := make([]string, max(len(r.Batches.BySize), 4))
	for i := range labels {
		labels[i] = "1"
		if i > 0 {
			labels[i] = short(float64(uint64(1)<<i)) + "+"
		}
	}
	for _, txs := range r.Batches.BySize {
		total += txs
	}
	c := newChart("Share of transactions by the size of their batch", narrowChart, categories(labels), linear(100, "%g%%"))
	for i, txs := range r.Batches.BySize {
		c.bar(i, 100*float64(txs)/float64(total), count(txs)+" transactions")
	}
	return c
}

func (r *Report) raceChart() *chart {
	labels := make([]string, len(Leads))
	for i, lead := range Leads {
		labels[i] = fmt.Sprintf("%g ms", float64(lead))
	}
	curve := func(races []Race, won func(Race) uint64) (points []point) {
		for _, race := range races {
			for i, lead := range Leads {
				if lead == race.Lead && race.Tried > 0 {
					points = append(points, point{x: float64(i) + 0.5, y: 100 * float64(won(race)) / float64(race.Tried)})
				}
			}
		}
		return points
	}
	won := func(race Race) uint64 { return race.Won }
	liars, probes := curve(r.Races, won), curve(r.Probes, won)
	byMedian := curve(r.Races, func(race Race) uint64 { return race.WonByMedian })
	byMajority := curve(r.Races, func(race Race) uint64 { return race.WonByMajority })
	c := newChart("Races that the later transaction won, by the least lead of the earlier", narrowChart,
		categories(labels), linear(highest(liars, probes, byMedian, byMajority), "%g%%"))
	c.line("liars, if by median", "grey", byMedian)
	c.line("liars, if by majority", "orange", byMajority)
	c.line("honest probes", "blue", probes)
	c.line("liars", "red", liars)
	return c
}
