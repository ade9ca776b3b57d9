package catchup

import (
	"bytes"
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

func networkOfBundles(t *testing.T) *network {
	s := small
	s.checkpointBytes = 100
	w := newNetwork(t, s, 1, archive.Options{})
	w.feed.BundleCalls = 7
	w.pass(5 * time.Second)
	return w
}

func TestAWindowOfBundlesTravelsInLessThanHalfOfItsBytes(t *testing.T) {
	w := networkOfBundles(t)
	w.join(10 * time.Second)
	if fetched, whole := w.nodes[0].Status().FetchedBytes, w.nodes[0].archive.Size()*uint64(protocol.EntrySize); 2*fetched > whole {
		t.Errorf("it fetched %d bytes for entries of %d", fetched, whole)
	}
}

func TestAFalseAbridgedWindowIsRefused(t *testing.T) {
	for name, lie := range map[string]func(*abridged){
		"another ID":     func(m *abridged) { m.heads[1].ID[20]++; m.heads[1].Ref[20]++ },
		"a missing unit": func(m *abridged) { m.heads = append(m.heads[:1], m.heads[2:]...) },
		"more than was asked": func(m *abridged) {
			m.heads = append(m.heads, m.heads[0])
			m.heads[len(m.heads)-1].Position = m.To
			m.To++
		},
	} {
		w := networkOfBundles(t)
		for liar := 1; liar <= w.feed.Genesis.F(); liar++ {
			w.nodes[liar].tamper = func(_ int, m message) (message, time.Duration) {
				if answer, ok := m.(*abridged); ok {
					lie(answer)
				}
				return m, 0
			}
		}
		if w.join(10 * time.Second); len(w.errors) == 0 {
			t.Errorf("nobody was blamed for %s", name)
		}
	}
}

func TestAJoinThatAwaitsACheckpointFetchesItsWindowMeanwhile(t *testing.T) {
	w := networkOfBundles(t)
	w.pass(time.Second + step) // a checkpoint has just been made
	joiner := w.nodes[0]
	joiner.Join(w.now, 1)
	for range checkpointSteps - 2 {
		joiner.Expect(w.now, Outlook{Size: w.current.archive.Size(), AwaitNext: true})
		w.pass(step)
	}
	if lacking := count(joiner.join.window.lacking(span{To: w.current.archive.Size()})); lacking > uint64(w.perStep*checkpointSteps/2) {
		t.Errorf("just before the next checkpoint it lacks %d entries", lacking)
	}
}

func FuzzAbridged(f *testing.F) {
	feed := feedtest.New(5, 1)
	feed.BundleCalls = 3
	f.Add(encode((&entries{pages: []*protocol.Proven{feed.Next(9).Proven()}}).abridge()))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := decode(data)
		m, ok := decoded.(*abridged)
		if !ok {
			return
		}
		if !bytes.Equal(encode(m), data) {
			t.Error("it has two encodings")
		}
		if expanded, err := m.expand(span{From: m.From, To: m.From + windowEntries}); err == nil && expanded.span() != m.span {
			t.Errorf("the entries of %v fill %v", m.span, expanded.span())
		}
	})
}
