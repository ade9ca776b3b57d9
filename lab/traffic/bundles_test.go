package traffic

import (
	"bytes"
	"testing"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

func TestNoTraderHasAnothersCalls(t *testing.T) {
	for _, name := range []string{"crowd-5", "smoke"} {
		s := example(t, name, 0.1, 0.5)
		s.Workload.Format = protocol.BundleFormat
		_, txs := schedule(s, workload.Whole, time.Second)
		// A maker is one trader. So is a crowd's retail client, and otherwise each account.
		type owner struct{ maker, other int }
		owners, traders := map[uint64]owner{}, map[owner]uint64{}
		for _, tx := range txs {
			who := owner{maker: tx.Maker}
			if tx.Maker < 0 {
				if who.other = int(tx.Account); s.Workload.Crowd != nil {
					who.other %= s.Workload.Crowd.RetailClients
				}
			}
			earlier, shared := owners[tx.Trader]
			if trader, known := traders[who]; !tx.Streamed || tx.Trader == 0 || shared && earlier != who || known && trader != tx.Trader {
				t.Fatalf("%s: %+v is trader %d, and so is %+v", name, who, tx.Trader, earlier)
			}
			owners[tx.Trader], traders[who] = who, tx.Trader
		}
		if len(owners) <= s.Workload.Makers.Count {
			t.Errorf("%s has %d traders", name, len(owners))
		}
	}
}

func TestEachKindOfBundleIsWhatItClaims(t *testing.T) {
	s := example(t, "mishaps", 1, 0.3)
	s.Workload.Format = protocol.BundleFormat
	p, txs := schedule(s, workload.Whole, time.Second)
	if err := p.Sign(txs); err != nil {
		t.Fatal(err)
	}
	network, made := s.Genesis.Network(), map[[32]byte]protocol.Bundle{}
	var replays, resigned float64
	for _, tx := range txs {
		sent := protocol.StampOf(s.Clock.Wall(tx.Scheduled))
		if tx.Streamed {
			bundle, err := protocol.SignBundle(network, sent+protocol.Second, protocol.ID{}, []protocol.UnsignedCall{tx.Call})
			if err != nil || tx.Body != nil {
				t.Fatalf("kind %d has %d bytes before its Stream has it: %v", tx.Kind, len(tx.Body), err)
			}
			made[bundle.Header().ID()] = bundle
			p.NoteBundle(bundle, []*Tx{tx})
			continue
		}
		if tx.Kind == record.Replay {
			if !p.Replay(tx) || made[tx.ID] == nil {
				t.Fatal("a replay of nothing")
			}
			if replays++; !bytes.Equal(made[tx.ID], tx.Body) {
				resigned++
			}
		}
		bundle := protocol.Bundle(tx.Body)
		wellFormed := s.Genesis.ValidateBundle(bundle) == nil && (tx.Kind == record.Replay ||
			bundle.Header().Expiry() > sent && bundle.Header().Expiry() < sent+s.Genesis.Params.MaxExpiry)
		if wellFormed != (tx.Kind != record.Malformed) || wellFormed && bundle.Verify(network, tx.ID) != (tx.Kind != record.BadSignature) {
			t.Fatalf("kind %d, form %d: well formed is %v, or the verdict on the signature is wrong", tx.Kind, tx.variant.form, wellFormed)
		}
	}
	near(t, "the resigned share", resigned/replays, 0.3, 0.07)
}
