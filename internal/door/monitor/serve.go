// Package monitor is the admin port of operators, doors and followers, and the metrics that they share.
package monitor

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/internal/door/answer"
)

// Serve serves what only a node's own staff should see, and the health checks of calls.
func Serve(ctx context.Context, listener net.Listener, registry *prometheus.Registry, calls http.Handler, status func() any) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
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
	server.SetKeepAlivesEnabled(false) // or a scraper that leaks connections would use up the files that the log needs
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
