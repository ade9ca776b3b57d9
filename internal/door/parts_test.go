package door_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/door"
	"tidewater/internal/door/desk"
	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// The checkers and the desk take a batch in parts, which must not show.
func TestABatchHasTheSameOutcomeInPartsOfAnySize(t *testing.T) {
	type outcome struct {
		listed []protocol.ID
		heard  [][]protocol.Frame
	}
	play := func(size int) (o outcome, good []protocol.ID) {
		r := newRig(t, func(c *door.Config, inner *desk.Config) {
			window := deskapi.Credit{Items: 1 << 15, Bytes: 16 << 20}
			c.Limits.SmallBatch, inner.Limits = size, desk.Limits{FirstWindow: window, Window: window, Judge: size, Watches: 4000, MailBytes: 1 << 20}
		})
		wires := []*wire{r.dial(1), r.dial(2), r.dial(3), r.dial(4)}
		r.prove(wires...)
		random := rand.New(rand.NewPCG(1, 2))
		for nonce := range uint64(300) {
			w, bundle := wires[random.IntN(3)], r.bundle(10*nonce, 1+random.IntN(4), nil)
			switch txs := signMany(r.sequencer, int(10*nonce), 3, 8); random.IntN(6) {
			case 0:
				w.submit(txs...)
				good = append(good, r.ID(txs[0]), r.ID(txs[1]), r.ID(txs[2]))
			case 1:
				w.say(&protocol.Watch{IDs: []protocol.ID{r.ID(txs[0]), r.ID(txs[1])}})
			case 2:
				w.say(&protocol.SubmitBundle{Bundle: altered(bundle, protocol.BundleHeaderSize-40)}) // its root
			case 3:
				w.say(&protocol.SubmitBundle{Bundle: r.SignBundle(10*nonce, 1, r.clock()+1000*protocol.Second, protocol.ID{})})
			default:
				w.say(&protocol.SubmitBundle{Bundle: bundle})
				good = append(good, idOf(bundle))
			}
			if nonce == 150 {
				wires[3].say(&protocol.SubmitBundle{Bundle: altered(bundle, -1)})
			}
		}
		r.run()
		r.take()
		for _, l := range r.listed {
			for _, item := range l.items {
				o.listed = append(o.listed, item.ID)
			}
		}
		for _, w := range wires {
			o.heard = append(o.heard, w.heard)
		}
		if wires[3].refused(protocol.CodeBadSignature) != 1 || wires[0].refused(protocol.CodeMalformed) == 0 || wires[0].refused(protocol.CodeExpiryTooFar) == 0 {
			t.Fatalf("in parts of %d, the clients heard %v", size, o.heard)
		}
		return o, good
	}
	whole, good := play(1000)
	if !slices.Equal(whole.listed, good) {
		t.Fatalf("%d are listed, which are not the %d good ones", len(whole.listed), len(good))
	}
	for _, size := range []int{1, 7, 256} {
		if got, _ := play(size); !reflect.DeepEqual(got, whole) {
			t.Errorf("in parts of %d, %d are listed, and the clients heard %v", size, len(got.listed), got.heard)
		}
	}
}
