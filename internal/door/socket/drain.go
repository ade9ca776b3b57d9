package socket

import (
	"net/http"
	"time"
)

const (
	// A draining server dismisses a stream every dismissEvery, or faster if it has too many for
	// its time. Each is a handshake at another door.
	dismissEvery = 500 * time.Microsecond
	drainPoll    = 5 * time.Millisecond
)

// counted keeps s.answering.
func (s *Server) counted(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.answering.Add(1)
		defer s.answering.Add(-1)
		next.ServeHTTP(w, r)
	})
}

// drain follows the close of the listener. It sends the streams away in turn, and waits for the calls under way.
func (s *Server) drain(web *http.Server) {
	began := time.Now()
	web.SetKeepAlivesEnabled(false)
	streams := s.table.listStreams(nil)
	for i, c := range streams {
		gap := min(dismissEvery, s.config.Drain/time.Duration(len(streams)))
		time.Sleep(time.Duration(i)*gap - time.Since(began))
		c.closeFor(GoingAway, errStopping)
	}
	// A caller that has asked nothing yet may be about to, but is not waited for long.
	for busy := began; time.Since(began) < s.config.Drain+stopGrace && s.Stats().Callers > 0; time.Sleep(drainPoll) {
		if s.answering.Load() > 0 {
			busy = time.Now()
		} else if time.Since(busy) > stopGrace {
			return
		}
	}
}
