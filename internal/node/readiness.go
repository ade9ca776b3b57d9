package node

import "time"

// readiness decides when the log says whether the node serves.
type readiness struct {
	served bool
	cause  string // the replica's, when last logged
	logged time.Time
}

// isNews reports a change. While the node stays unready, as when peers arrive one by one, it reports one a second at most.
func (r *readiness) isNews(serves bool, cause string, now time.Time) bool {
	if serves == r.served && (serves || cause == r.cause || now.Sub(r.logged) < time.Second) {
		return false
	}
	*r = readiness{serves, cause, now}
	return true
}
