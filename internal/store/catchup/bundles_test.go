package catchup

import (
	"bytes"
	"testing"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

func TestTrapAPeerThatSpoilsABundlesSignatureIsBlamedAndAnotherIsAsked(t *testing.T) {
	backfillPastALiar(t, func(page *protocol.BundlePage) {
		for _, unit := range page.Units {
			if unit.Bundle != nil {
				unit.Bundle[len(unit.Bundle)-40] ^= 1
			}
		}
	})
}

func TestAPageOfBundlesThatIsNotInTheFeedIsRefused(t *testing.T) {
	for name, lie := range map[string]func(*protocol.BundlePage){
		"a false time": func(p *protocol.BundlePage) { p.Units[0].Time++ },
		"another order": func(p *protocol.BundlePage) {
			if u := p.Units; len(u) > 3 {
				u[1], u[2] = u[2], u[1]
			}
		},
		"a false vote": func(p *protocol.BundlePage) { p.Certificate.Votes[0].Signature[3] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) { backfillPastALiar(t, lie) })
	}
}

func backfillPastALiar(t *testing.T, lie func(*protocol.BundlePage)) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.feed.BundleCalls = 7
	const liar = 1
	w.nodes[liar].tamper = func(_ int, m message) (message, time.Duration) {
		if answer, ok := m.(*bundlePages); ok {
			lie(answer.pages[len(answer.pages)/2])
		}
		return m, 0
	}
	w.pass(5 * time.Second)
	check(t, w.nodes[0].archive.Append(archive.Page{Certificate: w.current.archive.Head()}))
	w.backfill(20 * time.Second)
	if w.errors[liar] == 0 {
		t.Error("the liar was not blamed")
	}
	a := w.nodes[0].archive
	for at := uint64(0); at < a.Size(); {
		p, err := a.Feed(at)
		check(t, err)
		check(t, p.VerifyBundles(protocol.NewTxVerifier(w.feed.Genesis.Network())))
		at = p.End()
	}
}

func TestAJoinFetchesAWindowOfBundles(t *testing.T) {
	w := newNetwork(t, small, 1, archive.Options{})
	w.feed.BundleCalls = 7
	w.pass(5 * time.Second)
	w.join(10 * time.Second)
}

func FuzzBundlePages(f *testing.F) {
	feed := feedtest.New(5, 1)
	feed.BundleCalls = 3
	f.Add(encode(&entries{id: 1, pages: []*protocol.Proven{feed.Next(9).Proven(), feed.Next(1).Proven()}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := decode(data)
		if m, ok := decoded.(*bundlePages); ok {
			if unpacked, err := m.unpack(feed.Genesis.Network()); err == nil && !bytes.Equal(encode(unpacked.pack()), data) {
				t.Error("the pages change when they are packed again")
			}
		}
	})
}
