package grant

import (
	"iter"
	"runtime"
	"sync"

	"tidewater/protocol"
)

// VerifyAhead checks the signatures in one page of the feed on all cores, and
// keeps the verdicts for Apply until its next call. It changes no result.
func (t *Table) VerifyAhead(page iter.Seq2[protocol.Entry, protocol.Call]) {
	var checks sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	t.verdicts = nil
	for _, call := range page {
		if m, err := Parse(call.Payload); err == nil && t.verdicts[string(m.payload)] == nil {
			verdict := new(error)
			put(&t.verdicts, string(m.payload), verdict)
			cores <- struct{}{}
			checks.Go(func() {
				*verdict = m.Verify(t.Venue)
				<-cores
			})
		}
	}
	checks.Wait()
}

func (t *Table) verify(m *Message) error {
	if verdict := t.verdicts[string(m.payload)]; verdict != nil {
		return *verdict
	}
	return m.Verify(t.Venue)
}
