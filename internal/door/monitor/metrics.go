package monitor

import (
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// runtimeWaits are the runtime's metrics that explain a stage which is late though it is not full of work.
var runtimeWaits = regexp.MustCompile(`^/(cpu/classes/gc/(mark/assist|total):|sched/latencies:|sync/mutex/wait/total:)`)

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	waiting := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: runtimeWaits})
	registry.MustRegister(collectors.NewGoCollector(waiting), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Collector is a prometheus.Collector that reads a node's state when it is scraped.
type Collector func(Scrape)

// Describe names no metric, since they may differ between scrapes.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect calls c.
func (c Collector) Collect(out chan<- prometheus.Metric) { c(out) }

// Scrape takes metrics, and puts "tidewater_" before their names. Labels are pairs of name and value.
type Scrape chan<- prometheus.Metric

// Gauge adds a gauge.
func (s Scrape) Gauge(name, help string, value float64, label ...string) {
	s.emit(prometheus.GaugeValue, name, help, value, label)
}

// Counter adds a counter, with "_total" after its name.
func (s Scrape) Counter(name, help string, value uint64, label ...string) {
	s.emit(prometheus.CounterValue, name+"_total", help, float64(value), label)
}

// Sum adds a counter that is no whole number.
func (s Scrape) Sum(name, help string, value float64, label ...string) {
	s.emit(prometheus.CounterValue, name+"_total", help, value, label)
}

func (s Scrape) emit(kind prometheus.ValueType, name, help string, value float64, label []string) {
	labels := prometheus.Labels{}
	for i := 0; i < len(label); i += 2 {
		labels[label[i]] = label[i+1]
	}
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, nil, labels), kind, value)
}

// One is 1 for true and 0 for false.
func One(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
