package check

import (
	"strings"
	"testing"

	"tidewater/lab/record"
)

func TestASoloRunFailsForACallThatAskedForNoReceiptAndTookNoPosition(t *testing.T) {
	s := newStory(t, bundlePlot).unchain()
	s.run.Solo = true
	s.silence(220)
	s.drop(220, func(tx *record.Tx) { tx.Outcome = record.Unasked })
	s.publish().expectFailure(t, "took no position and got no answer, since at most f lanes")
}

func TestASoloRunTellsALostCallFromOneThatExpired(t *testing.T) {
	s := newStory(t, bundlePlot).unchain()
	s.run.Solo = true
	s.drop(220, func(tx *record.Tx) { tx.Outcome = record.Unasked })
	if failures := strings.Join(s.publish().judge().Failures, "\n"); !strings.Contains(failures, "though over f lanes list them in time") {
		t.Errorf("the failures are %q", failures)
	}
}

func TestASoloRunTellsALostCallFromOneThatTheFeedHadNotComeTo(t *testing.T) {
	s := newStory(t, bundlePlot).unchain()
	s.run.Solo = true
	s.drop(s.plot.txs/s.frame-1, func(tx *record.Tx) { tx.Outcome = record.Unasked })
	if failures := strings.Join(s.publish().judge().Failures, "\n"); !strings.Contains(failures, "still awaited") || strings.Contains(failures, "though over f") {
		t.Errorf("the failures are %q", failures)
	}
}
