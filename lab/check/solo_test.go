package check

import (
	"testing"

	"tidewater/lab/record"
)

func TestASoloRunFailsForACallThatAskedForNoReceiptAndTookNoPosition(t *testing.T) {
	s := newStory(t, bundlePlot).unchain()
	s.run.Solo = true
	s.silence(220)
	s.drop(220, func(tx *record.Tx) { tx.Outcome = record.Unasked })
	s.publish().expectFailure(t, "took no position and got no answer")
}
