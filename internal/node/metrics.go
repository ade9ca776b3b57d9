package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/peer"
	"tidewater/internal/replica"
)

type metrics struct {
	registry *prometheus.Registry

	turnTime, syncTime             prometheus.Observer
	stageTime                      [replica.Stages]prometheus.Observer
	certified, executed, published prometheus.Observer
	batchSize                      prometheus.Observer
	badMessages                    prometheus.Counter

	batch, batchLength uint64 // the batch of the last entry seen, and its length so far
}

func newMetrics(n *node) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), gauges{n})
	with := promauto.With(m.registry)
	work := with.NewHistogramVec(prometheus.HistogramOpts{Name: "tidewater_work_seconds",
		Help: "Time that one piece of work takes, by stage.", Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15)}, []string{"stage"})
	m.turnTime, m.syncTime = work.WithLabelValues("turn"), work.WithLabelValues("sync")
	for stage, name := range [replica.Stages]string{"order", "seal", "store"} {
		m.stageTime[stage] = work.WithLabelValues(name)
	}
	wait := with.NewHistogramVec(prometheus.HistogramOpts{Name: "tidewater_block_wait_seconds",
		Help:    "Time from a block's watermark until it reached a stage here.",
		Buckets: []float64{.01, .02, .05, .1, .15, .2, .25, .3, .35, .4, .5, .6, .8, 1, 1.5, 2}}, []string{"stage"})
	m.certified, m.executed, m.published = wait.WithLabelValues("certified"), wait.WithLabelValues("executed"), wait.WithLabelValues("published")
	m.batchSize = with.NewHistogram(prometheus.HistogramOpts{Name: "tidewater_shared_batch_size",
		Help: "Sizes of the closed batches that have more than one transaction.", Buckets: prometheus.ExponentialBuckets(2, 4, 10)})
	m.badMessages = with.NewCounter(prometheus.CounterOpts{Name: "tidewater_bad_peer_messages_total",
		Help: "Messages from peers that were malformed or badly signed."})
	return m
}

func (m *metrics) observe(t replica.Trace) {
	m.certified.Observe(t.Certified.Seconds())
	m.executed.Observe(t.Executed.Seconds())
	m.published.Observe(t.Published.Seconds())
	for i := range t.Entries {
		if t.Entries[i].Batch != m.batch {
			if m.batchLength > 1 {
				m.batchSize.Observe(float64(m.batchLength))
			}
			m.batch, m.batchLength = t.Entries[i].Batch, 0
		}
		m.batchLength++
	}
}

// gauges reads the node's state when it is scraped.
type gauges struct{ *node }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, label ...string) {
		labels := prometheus.Labels{}
		for i := 0; i < len(label); i += 2 {
			labels[label[i]] = label[i+1]
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64, label ...string) {
		emit(prometheus.GaugeValue, name, help, value, label...)
	}
	counter := func(name, help string, value uint64, label ...string) {
		emit(prometheus.CounterValue, name+"_total", help, float64(value), label...)
	}
	s, now, summary := g.status.Load(), g.clock.Now(), g.summary()

	gauge("in_step", "1 if the node is in step with the network.", one(s.Behind == ""))
	gauge("voting", "1 if the node may vote in the current view.", one(s.Consensus.Voting))
	gauge("leading", "1 if the node leads the current view.", one(s.Consensus.Leader == g.self))
	gauge("final_height", "Height of the last final block.", float64(s.Result.Height))
	gauge("final_lag_seconds", "How far the final watermark trails the clock.", (now - s.Result.Time).Duration().Seconds())
	gauge("valve_floor_seconds", "Leads below this are ignored by the order; 0 when the valve is shut.", s.Result.Floor.Duration().Seconds())
	gauge("held_transactions", "Transactions in memory.", float64(s.Held))
	gauge("missing_positions", "Final positions that are still being fetched.", float64(summary.Missing))
	gauge("wall_clock_ahead_seconds", "How far this machine's clock is ahead of the operators'.", g.clock.Status().WallAhead.Seconds())
	gauge("signature_share", "Share of signatures that this operator checks.", s.Signatures.Share)
	counter("positions", "Final positions.", s.Result.Size)
	counter("batches", "Batches begun.", s.Result.Batches)
	counter("log_bytes", "Bytes ever written to the log.", uint64(g.log.End()))
	counter("view_changes", "Views entered.", s.Consensus.ViewChanges)
	for _, c := range []struct {
		name  string
		value uint64
	}{{"listed", s.Counts.Listed}, {"relayed", s.Counts.Relayed}, {"segment_waited", s.Counts.Missed}, {"misled", s.Counts.Misled},
		{"run_wanted", s.Counts.Wanted}, {"segments_requested", s.Counts.Requested}, {"rewind", s.Counts.Rewinds},
		{"join", s.Counts.Joins}, {"lane_restart", s.Counts.LaneRestarts}} {
		counter("events", "What the replica has done, by kind.", c.value, "kind", c.name)
	}
	for how, value := range map[string]uint64{"checked": s.Signatures.Checked, "checked_late": s.Signatures.Leftover,
		"vouched": s.Signatures.Vouched, "invalid": s.Signatures.Invalid} {
		counter("signatures", "Transactions' signatures, by how they were settled.", value, "how", how)
	}
	gauge("forked_operators", "Operators known to have signed two versions of their lane.", float64(len(s.Forked)))
	gauge("peers_connected", "Operators connected.", float64(summary.Peers))
	for operator, frontier := range s.Frontiers {
		name := strconv.Itoa(operator)
		gauge("lane_lag_seconds", "How far an operator's reports trail the clock here.", (now - frontier).Duration().Seconds(), "operator", name)
		if operator != g.self {
			gauge("peer_rtt_seconds", "Round trip to an operator.", g.mesh.Stats(operator, peer.Urgent).RTT.Seconds(), "operator", name)
		}
	}
	for class := range peer.Class(peer.Classes) {
		var in, sent uint64
		for operator := range s.Frontiers {
			stats := g.mesh.Stats(operator, class)
			in, sent = in+stats.BytesIn, sent+stats.BytesOut
		}
		counter("peer_received_bytes", "Bytes from peers.", in, "class", class.String())
		counter("peer_sent_bytes", "Bytes to peers.", sent, "class", class.String())
	}
}

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
