// Package monitor is the admin port of operators, doors and followers, and the metrics that they share.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewater/internal/door/answer"
	"tidewater/internal/net/lobby"
)

// Callers take the files and the memory that the node needs to go on. Past maxCallers, the oldest makes room. Past maxScrapes of metrics, or of profiles, one gets a 503.
const maxCallers, maxScrapes = 32, 8

// places bounds the costly requests that run at once.
type places chan struct{}

func (p places) limit(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case p <- struct{}{}:
			defer func() { <-p }()
			serve(w, r)
		default:
			http.Error(w, fmt.Sprintf("%d such requests are running; try again later", cap(p)), http.StatusServiceUnavailable)
		}
	}
}

// Serve serves what only a node's own staff should see, and the health checks of calls.
func Serve(ctx context.Context, listener net.Listener, registry *prometheus.Registry, calls http.Handler, status func() any) error {
	mux := http.NewServeMux()
	scrapes, profiles := make(places, maxScrapes), make(places, maxScrapes)
	mux.Handle("GET /metrics", scrapes.limit(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP))
	mux.Handle("/health/ready", answer.WithoutQuery(calls))
	mux.Handle("/health/serving", answer.WithoutQuery(calls))
	mux.Handle("/health/live", answer.WithoutQuery(answer.Call(func(*http.Request) (any, error) { return map[string]bool{"live": true}, nil })))
	mux.HandleFunc("GET /debug/pprof/", profiles.limit(pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", profiles.limit(pprof.Profile))
	mux.HandleFunc("GET /debug/pprof/trace", profiles.limit(pprof.Trace))
	mux.Handle("GET /status", answer.WithoutQuery(answer.Call(func(*http.Request) (any, error) { return status(), nil })))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, BaseContext: func(net.Listener) context.Context { return ctx }}
	// Otherwise a probe of "OPTIONS *" finds any node healthy.
	server.DisableGeneralOptionsHandler = true
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(lobby.Limit(listener, maxCallers)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
