package check

import (
	"cmp"
	"time"

	"tidewater/internal/config"
	"tidewater/protocol"
)

// freeBurst is how many seconds of the free part the feed may gain at once.
const freeBurst = 2 * time.Second

// spam sums the calls in the feed that have no pass. It is under the checker's lock.
type spam struct {
	calls, bytes float64
	first, last  protocol.Stamp
}

// noteSpam takes a bundle that is in no client's record.
func (c *checker) noteSpam(entry *protocol.Entry, bundle protocol.Bundle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.spam
	s.calls, s.bytes = s.calls+float64(bundle.Header().CallCount()), s.bytes+float64(len(bundle))
	s.first, s.last = min(cmp.Or(s.first, entry.Time), entry.Time), max(s.last, entry.Time)
}

func (c *checker) judgeSpam() {
	passes, s := c.run.Workload.Passes, &c.spam
	if passes == nil {
		return
	}
	span, took := (s.last - s.first).Duration(), config.QuotaOf(passes.FreeCalls, nil).Cost(s.calls, s.bytes)
	c.note("spam: the feed gained %.0f calls and %.0f bytes in %.1f s, which is %.1f s of the free part", s.calls, s.bytes, span.Seconds(), took.Seconds())
	if took > span+freeBurst {
		c.fail("the feed gained more spam than the free part")
	}
}
