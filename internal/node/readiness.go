package node

import "time"

// readiness decides when the log says whether the node serves.
type readiness struct {
	served bool
	cause  string // the replica's, when last logged
	logged time.Time
}

// isNews reports whether the state has changed and should be logged. While the
// node stays unready, a new cause is logged at most once a second.
func (r *readiness) isNews(serves bool, cause string, now time.Time) bool {
	if serves == r.served && (serves || cause == r.cause || now.Sub(r.logged) < time.Second) {
		return false
	}
	*r = readiness{serves, cause, now}
	return true
}
