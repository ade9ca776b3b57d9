package test

import (
	"sync"
	"testing"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

// load sends 500 transactions a second and keeps every outcome.
type load struct {
	client  *client.Client
	stop    func()
	stopped chan struct{}

	mu       sync.Mutex
	sent     int
	receipts []protocol.Entry
	newest   int // one more than the number of the last-sent transaction with a receipt
	failures []error
}

func startLoad(t *testing.T, n *network) *load {
	stop := make(chan struct{})
	l := &load{client: dialUnordered(t, n.Genesis), stopped: make(chan struct{}), stop: sync.OnceFunc(func() { close(stop) })}
	t.Cleanup(func() {
		l.stop()
		<-l.stopped
	})
	go func() {
		defer close(l.stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(10 * time.Millisecond):
			}
			if err := l.send(); err != nil {
				t.Error(err)
				return
			}
		}
	}()
	l.awaitProgress(t)
	return l
}

func (l *load) send() error {
	l.mu.Lock()
	first := l.sent
	l.sent += 5
	l.mu.Unlock()
	batch := client.Batch{Done: func(outcomes []client.Outcome) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, outcome := range outcomes {
			if outcome.Err != nil {
				l.failures = append(l.failures, outcome.Err)
				continue
			}
			l.receipts, l.newest = append(l.receipts, outcome.Entry), max(l.newest, first+outcome.Index+1)
		}
	}}
	for i := range 5 {
		tx, err := l.client.Sign(account, uint64(first+i), []byte("load"))
		if err != nil {
			return err
		}
		batch.Txs = append(batch.Txs, tx)
	}
	return l.client.Send(batch)
}

// awaitProgress waits for receipts of transactions that are not yet sent.
func (l *load) awaitProgress(t *testing.T) {
	t.Helper()
	l.mu.Lock()
	goal := l.sent + 100
	l.mu.Unlock()
	eventually(t, "new transactions get receipts", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.newest >= goal
	})
}

// finish demands that every transaction got a receipt or a clear refusal, and that
// each operator's own feed agrees with every receipt and repeats no ID.
func (l *load) finish(t *testing.T, n *network) {
	t.Helper()
	l.stop()
	<-l.stopped
	eventually(t, "every transaction has an outcome", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return len(l.receipts)+len(l.failures) == l.sent
	})
	for _, err := range l.failures {
		if code := protocol.CodeOf(err); code != protocol.CodeBusy && code != protocol.CodeBehind {
			t.Fatalf("%d of %d transactions failed, one with: %v", len(l.failures), l.sent, err)
		}
	}
	t.Logf("%d receipts, %d refusals", len(l.receipts), len(l.failures))
	var size uint64
	for _, entry := range l.receipts {
		size = max(size, entry.Position+1)
	}
	for number, operator := range n.Genesis.Operators {
		feed := readFeed(t, dial(t, n.Genesis, operator.ClientURL), size)
		for _, entry := range l.receipts {
			if feed[entry.Position] != entry {
				t.Fatalf("operator %d has %+v, and a receipt says %+v", number, feed[entry.Position], entry)
			}
		}
		seen := make(map[protocol.ID]bool)
		for _, entry := range feed {
			if seen[entry.ID] {
				t.Fatalf("%s has two positions", entry.ID)
			}
			seen[entry.ID] = true
		}
	}
}
