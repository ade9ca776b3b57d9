package node

import (
	"cmp"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tidewater/internal/core/order"
	"tidewater/internal/door/monitor"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/protocol"
)

type metrics struct {
	registry *prometheus.Registry

	passTime, syncTime             prometheus.Observer
	stageTime                      [replica.Stages]prometheus.Observer
	certified, executed, published prometheus.Observer
	batchSize                      prometheus.Observer
	badMessages, valvePositions    prometheus.Counter
	pending                        prometheus.Gauge
	lanes                          []laneMetrics
	oldestPending                  atomic.Int64 // a stamp, or 0 if nothing is pending

	batch, batchLength uint64 // the batch of the last entry seen, and its length so far
}

type laneMetrics struct{ pairs, dissents, minority prometheus.Counter }

func newMetrics(n *node) *metrics {
	m := &metrics{registry: monitor.NewRegistry()}
	m.registry.MustRegister(monitor.Collector(gauges{n}.collect))
	with := promauto.With(m.registry)
	work := with.NewHistogramVec(prometheus.HistogramOpts{Name: "tidewater_work_seconds",
		Help: "Time that one piece of work takes, by stage.", Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15)}, []string{"stage"})
	m.passTime, m.syncTime = work.WithLabelValues("turn"), work.WithLabelValues("sync")
	for stage, name := range [replica.Stages]string{"order", "seal", "store", "check", "serve", "find"} {
		m.stageTime[stage] = work.WithLabelValues(name)
	}
	wait := with.NewHistogramVec(prometheus.HistogramOpts{Name: "tidewater_block_wait_seconds",
		Help:    "Time from a block's watermark until it reached a stage here.",
		Buckets: []float64{.01, .02, .025, .03, .04, .05, .075, .1, .15, .2, .25, .3, .35, .4, .5, .6, .8, 1, 1.5, 2}}, []string{"stage"})
	m.certified, m.executed, m.published = wait.WithLabelValues("certified"), wait.WithLabelValues("executed"), wait.WithLabelValues("published")
	m.batchSize = with.NewHistogram(prometheus.HistogramOpts{Name: "tidewater_shared_batch_size",
		Help: "Sizes of the closed batches that have more than one transaction.", Buckets: prometheus.ExponentialBuckets(2, 4, 10)})
	m.badMessages = with.NewCounter(prometheus.CounterOpts{Name: "tidewater_bad_peer_messages_total",
		Help: "Messages from peers that were malformed or badly signed."})
	m.valvePositions = with.NewCounter(prometheus.CounterOpts{Name: "tidewater_valve_positions_total",
		Help: "Positions in blocks that ended with the valve open, when lying operators can overturn small leads."})
	m.pending = with.NewGauge(prometheus.GaugeOpts{Name: "tidewater_pending_transactions",
		Help: "Transactions that final blocks have reported and not yet ordered."})
	for operator := range n.Genesis.N() {
		counter := func(name, help string) prometheus.Counter {
			return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"operator": strconv.Itoa(operator)}})
		}
		m.lanes = append(m.lanes, laneMetrics{
			counter("tidewater_lane_pairs_total", "Sampled neighbours in the order of which an operator reported one or both."),
			counter("tidewater_lane_dissents_total", "Sampled neighbours that an operator reported the other way round."),
			counter("tidewater_lane_minority_dissents_total", "An operator's dissents that at most f operators shared."),
		})
	}
	return m
}

func (m *metrics) observe(t replica.Trace) {
	m.certified.Observe(t.Certified.Seconds())
	m.executed.Observe(t.Executed.Seconds())
	m.published.Observe(t.Published.Seconds())
	m.observeSurvey(t.Survey)
	if t.ValveOpen {
		m.valvePositions.Add(float64(len(t.Entries)))
	}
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

func (m *metrics) observeSurvey(s order.Survey) {
	m.pending.Set(float64(s.Pending))
	if s.Oldest == order.Missing {
		s.Oldest = 0
	}
	m.oldestPending.Store(int64(s.Oldest))
	for operator, agreement := range s.Lanes {
		lane := m.lanes[operator]
		lane.pairs.Add(float64(agreement.Pairs))
		lane.dissents.Add(float64(agreement.Dissents))
		lane.minority.Add(float64(agreement.Minority))
	}
}

// gauges reads the node's state when it is scraped.
type gauges struct{ *node }

func (g gauges) collect(out monitor.Scrape) {
	gauge, counter := out.Gauge, out.Counter
	s, now, summary := g.status.Load(), g.clock.Now(), g.summary()

	out.Feed(monitor.Feed{InStep: g.desk.Unready() == "", Lag: (now - s.Result.Time).Duration(), Epoch: g.Genesis.Latest().Epoch, Positions: s.Result.Size,
		Missing: summary.Missing, Lost: summary.Lost, PrunedByPeers: summary.PrunedByPeers, Log: g.log, Scrubber: g.scrubber})
	out.Bucket(g.bucket)
	for state := range replica.State(replica.States) {
		gauge("state", "1 for how the node stands to the network.", monitor.One(s.State == state), "state", state.String())
	}
	for leg, sum := range s.Lags.Legs {
		out.Sum("leg_lag_seconds", "Its rate is the mean time from a call's stamp until it has come so far here.", sum, "leg", replica.Leg(leg).String())
	}
	gauge("voting", "1 if the node may vote in the current view.", monitor.One(s.Consensus.Voting))
	gauge("leading", "1 if the node leads the current view.", monitor.One(s.Consensus.Leader == g.self))
	gauge("final_height", "Height of the last final block.", float64(s.Result.Height))
	oldest := cmp.Or(protocol.Stamp(g.metrics.oldestPending.Load()), now)
	gauge("oldest_pending_age_seconds", "Time since most operators received the oldest pending transaction.", max(now-oldest, 0).Duration().Seconds())
	gauge("valve_floor_seconds", "Leads below this are ignored by the order; 0 when the valve is shut.", s.Result.Floor.Duration().Seconds())
	gauge("held_transactions", "Transactions in memory.", float64(s.Held))
	gauge("missing_reports", "Final blocks whose reports are still being fetched.", float64(summary.MissingReports))
	gauge("lost_reports", "Final blocks whose reports this operator ought to hold, and no peer offers.", float64(summary.LostReports))
	gauge("reports_pruned_by_peers", "Final blocks whose reports this operator would keep, and its peers have pruned.", float64(summary.ReportsPrunedByPeers))
	gauge("wall_clock_ahead_seconds", "How far this machine's clock is ahead of the operators'.", g.clock.Status().WallAhead.Seconds())
	counter("batches", "Batches begun.", s.Result.Batches)
	counter("view_changes", "Views entered.", s.Consensus.ViewChanges)
	counter("leader_changes", "Views entered that had another leader than the last.", s.Consensus.Deposed)
	for _, c := range []struct {
		name  string
		value uint64
	}{{"listed", s.Counts.Listed}, {"relayed", s.Counts.Relayed}, {"out_of_turn", s.Counts.OutOfTurn}, {"segment_waited", s.Counts.Missed}, {"misled", s.Counts.Misled},
		{"run_wanted", s.Counts.Wanted}, {"segments_requested", s.Counts.Requested}, {"rewind", s.Counts.Rewinds},
		{"join", s.Counts.Joins}, {"lane_restart", s.Counts.LaneRestarts}} {
		counter("events", "What the replica has done, by kind.", c.value, "kind", c.name)
	}
	for how, value := range map[string]uint64{"checked": s.Counts.Checked, "invalid": s.Counts.Forged} {
		counter("signatures", "Signatures that came from peers or the log and were checked, and the invalid ones among them.", value, "how", how)
	}
	gauge("forked_operators", "Operators known to have signed two versions of their lane.", float64(len(s.Forked)))
	gauge("double_voting_operators", "Operators known to have cast two conflicting votes.", float64(len(s.Consensus.Conflicts)))
	gauge("operators", "Operators in the genesis.", float64(g.Genesis.N()))
	gauge("peers_connected", "Operators connected.", float64(summary.Peers))
	for operator, frontier := range s.Frontiers {
		name := strconv.Itoa(operator)
		gauge("lane_lag_seconds", "How far an operator's reports trail the clock here.", (now - frontier).Duration().Seconds(), "operator", name)
		out.Sum("lane_awaited_seconds", "Its rate is the mean time by which an operator's reports hold back the watermark here.", s.Lags.Lanes[operator], "operator", name)
		link := g.mesh.Stats(operator, peer.Urgent)
		counter("peer_connections", "Times that the link to an operator was made.", link.Connections, "operator", name)
		if link.Connected {
			gauge("peer_rtt_seconds", "Round trip to a connected operator.", link.RTT.Seconds(), "operator", name)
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
