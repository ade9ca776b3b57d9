package catchup

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// A peer that reads from its disk stops after 4 MiB of bodies, though it sends none.
func TestAJoinIsNotHeldUpByHonestAnswersThatEndEarly(t *testing.T) {
	for _, payload := range []int{4000, protocol.MaxPayload} {
		t.Run(fmt.Sprint(payload), func(t *testing.T) {
			t.Parallel()
			s, most := small, protocol.MaxProvenBytes/(protocol.TxOverhead+payload+protocol.EntrySize)
			s.n, s.perStep = 5, most/4 // 50 answers
			w := newNetwork(t, s, 1, archive.Options{})
			w.feed.BundleCalls = 64
			for _, n := range w.nodes[1:] {
				n.tamper = func(_ int, m message) (message, time.Duration) {
					if a, ok := m.(*abridged); ok {
						p, err := w.current.archive.Read(span{From: a.From, To: min(a.To, a.From+uint64(most))}, answerBytes, false)
						check(t, err)
						return (&entries{id: a.id, pages: []*protocol.Proven{p}}).abridge(), 0
					}
					return m, 0
				}
			}
			w.pass(11 * time.Second)
			w.join(4 * time.Second)
		})
	}
}

func TestAnAnswerToTheLastProcessGetsNobodyBanned(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.pass(7 * time.Second)
	joiner := w.nodes[0]
	check(t, joiner.archive.Append(archive.Page{Certificate: w.current.archive.Head()}))
	joiner.Tick(w.now)

	// The next process asks for other positions, while the answers are on their way.
	config := joiner.config
	config.Nonce += 1 << 32
	joiner.Service = New(config)
	w.produce()
	check(t, joiner.archive.Append(archive.Page{Certificate: w.current.archive.Head()}))
	joiner.Tick(w.now)
	if w.pass(time.Second); joiner.Status().BadAnswers > 0 {
		t.Errorf("it took %d answers for false", joiner.Status().BadAnswers)
	}
}
