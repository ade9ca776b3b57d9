package node

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/internal/peer"
)

// Summary is what an operator says of itself, to anyone who asks.
type Summary struct {
	Operator int    `json:"operator"`
	View     uint64 `json:"view"`
	Leader   int    `json:"leader"`
	Voting   bool   `json:"voting"`
	// Peers counts the operators connected.
	Peers int `json:"peers"`
	// LaneLagMs says how far each operator's reports trail the clock here.
	LaneLagMs []int64 `json:"lane_lag_ms"`
	// Forked lists the operators that signed two versions of their lane.
	Forked []int `json:"forked,omitempty"`
	// Missing counts the final positions that are still being fetched, and Lost those
	// that no peer offers. PrunedByPeers are not offered either, but by design.
	Missing       uint64 `json:"missing"`
	Lost          uint64 `json:"lost"`
	PrunedByPeers uint64 `json:"pruned_by_peers"`
}

func (n *node) summary() Summary {
	status, now := n.status.Load(), n.clock.Now()
	s := Summary{Operator: n.self, View: status.Consensus.View, Leader: status.Consensus.Leader, Voting: status.Consensus.Voting,
		Forked: status.Forked}
	for operator, frontier := range status.Frontiers {
		s.LaneLagMs = append(s.LaneLagMs, (now - frontier).Duration().Milliseconds())
		if n.mesh.Stats(operator, peer.Urgent).Connected {
			s.Peers++
		}
	}
	holes := n.holes()
	s.Missing, s.Lost, s.PrunedByPeers = holes.Fetching, holes.Lost, holes.Pruned
	return s
}

// serveAdmin serves what only the operator's own staff should see.
func (n *node) serveAdmin(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(n.summary()) // fails only if the caller has gone
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return ctx }}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
