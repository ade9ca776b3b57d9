package standin

import (
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestStandInsRefuseWhatTheSubjectDoesAndKeepAChainsOrder(t *testing.T) {
	traffic := newTraffic()
	send := func(nonce uint64, after *frame) *frame {
		var last protocol.ID
		if after != nil {
			last = protocol.ID(after.digest)
		}
		b, err := protocol.SignBundle(protocol.Hash{}, protocol.Second, last, []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{}), Nonce: nonce}})
		if err != nil {
			t.Fatal(err)
		}
		id := b.Header().ID()
		f := &frame{count: 1, data: slices.Concat(id[:], b), client: traffic.newClient()}
		traffic.add(f)
		return f
	}
	traffic.doubts.shedding.Store(true)
	refused, admitted := send(1, nil), send(2, nil)
	traffic.doubts.shedding.Store(false)
	next, other := send(3, admitted), send(4, nil)
	traffic.listed(0, mention{key: run{admitted, whole}.key()})
	if frames, _ := traffic.since(0); !slices.Equal(frames, []*frame{other, admitted, next}) {
		t.Errorf("%d frames are to be listed, or out of order", len(frames))
	}
	if forgotten := traffic.doubts.forget(1); !slices.Equal(forgotten, []*frame{refused}) {
		t.Errorf("%d frames are forgotten", len(forgotten))
	}

	// The subject's listing of the first came before the tap, and so released nothing.
	traffic.doubts.shedding.Store(true)
	first := send(5, nil)
	second := send(6, first)
	traffic.listed(0, mention{key: run{second, whole}.key()})
	if frames, _ := traffic.since(3); !slices.Equal(frames, []*frame{first, second}) {
		t.Errorf("%d frames of a chain of two are to be listed, or out of turn", len(frames))
	}

	// The subject refused the first, and lists the second once the first is dead.
	dead := send(7, nil)
	heir := send(8, dead)
	traffic.listed(2*protocol.Second, mention{key: run{heir, whole}.key()})
	if frames, _ := traffic.since(5); !slices.Equal(frames, []*frame{heir}) {
		t.Errorf("%d frames are to be listed, where one has expired", len(frames))
	}
}

func TestStandInsListWhatTheSubjectListedBeforeItWasTapped(t *testing.T) {
	traffic := newTraffic()
	traffic.doubts.shedding.Store(true)
	b, err := protocol.SignBundle(protocol.Hash{}, protocol.Second, protocol.ID{}, []protocol.UnsignedCall{{Key: protocol.KeyFromSeed([32]byte{})}})
	if err != nil {
		t.Fatal(err)
	}
	id := b.Header().ID()
	traffic.listed(0, mention{key: keyOf(1, (*protocol.Hash)(&id)), count: 1})
	f := &frame{count: 1, data: slices.Concat(id[:], b), client: traffic.newClient()}
	traffic.add(f)
	if frames, _ := traffic.since(0); !slices.Equal(frames, []*frame{f}) {
		t.Error("the stand-ins wait for a listing that has come")
	}
	if traffic.forget(1); len(traffic.untapped) > 0 {
		t.Error("the listing is remembered for ever")
	}
}

// Among the million frames that are held in an overload at full size, two often share a short name.
func TestStandInsTellApartHeldFramesWithOneShortName(t *testing.T) {
	traffic := newTraffic()
	traffic.doubts.shedding.Store(true)
	var twins []*frame
	for i := range 2 {
		f := &frame{count: 1, data: make([]byte, refSize), sent: protocol.Stamp(i) * protocol.Second, client: traffic.newClient()}
		f.data[0] = byte(i)
		traffic.add(f)
		twins = append(twins, f)
	}
	for i, f := range twins {
		traffic.listed(f.sent+protocol.Millisecond, mention{key: run{f, whole}.key(), count: 1})
		if frames, _ := traffic.since(0); !slices.Equal(frames, twins[:i+1]) {
			t.Fatalf("after %d listings, %d frames are to be listed, or the wrong ones", i+1, len(frames))
		}
	}
}
