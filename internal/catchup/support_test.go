package catchup

import (
	"testing"
	"time"

	"tidewater/internal/archive"
)

// Few operators may hold a checkpoint's own certificate, while the quorum waits for the laggard.
func TestAnOfferWithLittleSupportIsTriedWithinASecond(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	for _, n := range w.nodes[2:] {
		n.tamper = func(int, message) (message, time.Duration) { return nil, 0 }
	}
	w.pass(7 * time.Second)
	w.nodes[0].Join(w.now, 1)
	if w.pass(time.Second); w.nodes[0].Status().FetchedBytes == 0 {
		t.Error("it has fetched nothing")
	}
}
