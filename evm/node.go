package main

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/evm/gateway"
	"tidewater/evm/rollup"
)

var errCatchingUp = errors.New("the executor is catching up")

// node serves the gateway, but refuses wallets until the executor has caught up with the feed as it was at the start.
// One operator gave that target, and may be behind, so the node says that it is ready only once it is current too.
type node struct {
	*gateway.Gateway
	chain  *rollup.Chain
	target uint64
	banner string

	serving, announced atomic.Bool
}

func (n *node) Saved(cursor uint64, outcomes []rollup.Outcome) {
	n.Gateway.Saved(cursor, outcomes)
	n.serving.Store(cursor >= n.target)
	if !n.announced.Load() && n.unready() == nil {
		n.announced.Store(true)
		fmt.Println(n.banner)
	}
}

// unready says why wallets should go elsewhere, if they should.
func (n *node) unready() error {
	if !n.serving.Load() {
		return errCatchingUp
	}
	return n.Behind()
}

// routes serves JSON-RPC by rpc, and the probes and metrics.
func (n *node) routes(rpc http.Handler) http.Handler {
	metrics := promhttp.HandlerFor(n.metrics(), promhttp.HandlerOpts{})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Wallets may use any path, since a proxy may leave a key in it.
		isWallet := r.Method == http.MethodPost || r.ContentLength > 0 || r.Header.Get("Upgrade") != "" || r.Header.Get("Access-Control-Request-Method") != ""
		switch path := r.URL.Path; {
		case isWallet && n.serving.Load():
			rpc.ServeHTTP(w, r)
		case isWallet:
			http.Error(w, errCatchingUp.Error(), http.StatusServiceUnavailable)
		case path == "/" || path == "/health/serving" || path == "/health/ready":
			n.probe(w)
		case path == "/metrics":
			metrics.ServeHTTP(w, r)
		default:
			http.NotFound(w, r)
		}
	})
}

func (n *node) probe(w http.ResponseWriter) {
	if err := n.unready(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (n *node) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, read func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidewater_evm_" + name, Help: help}, read))
	}
	gauge("ready", "1 if the health probes pass, or else 0.", func() float64 {
		if n.unready() != nil {
			return 0
		}
		return 1
	})
	gauge("lag_seconds", "The age of the newest thing that it has executed or heard from the network.", func() float64 { return n.Lag().Seconds() })
	gauge("block", "The number of its last block.", func() float64 { return float64(n.chain.CurrentHeader().Number.Uint64()) })
	gauge("position", "The first position that it has not executed.", func() float64 { return float64(n.chain.Cursor()) })
	gauge("pending_transactions", "Transactions that the gateway has taken, and that have no outcome yet.", func() float64 { return float64(n.Pending()) })
	return registry
}
