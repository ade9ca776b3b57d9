// Package monitor is the admin port of operators, doors and followers, and the metrics that they share.
package monitor

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/internal/door/answer"
)

// Callers take the files and the memory that the node needs to go on. Past maxCallers, the oldest is cut off. Past maxScrapes, one gets a 503.
const maxCallers, maxScrapes = 32, 8

// Serve serves what only a node's own staff should see, and the health checks of calls.
func Serve(ctx context.Context, listener net.Listener, registry *prometheus.Registry, calls http.Handler, status func() any) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.Handle("/health/ready", answer.WithoutQuery(calls))
	mux.Handle("/health/serving", answer.WithoutQuery(calls))
	mux.Handle("/health/live", answer.WithoutQuery(answer.Call(func(*http.Request) (any, error) { return map[string]bool{"live": true}, nil })))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.Handle("GET /status", answer.WithoutQuery(answer.Call(func(*http.Request) (any, error) { return status(), nil })))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return ctx }}
	// Otherwise a probe of "OPTIONS *" finds any node healthy.
	server.DisableGeneralOptionsHandler = true
	server.SetKeepAlivesEnabled(false)
	callers, _ := lru.NewWithEvict(maxCallers, func(conn net.Conn, _ struct{}) { _ = conn.Close() }) // The size is positive.
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateNew {
			callers.Add(conn, struct{}{})
		}
		if state == http.StateClosed {
			callers.Remove(conn)
		}
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
