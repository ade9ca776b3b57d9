package consensus

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/protocol"
)

// samples returns one valid message of each kind from operator 0.
func samples(t testing.TB) (*script, []Message) {
	s := &script{network: newNetwork(t, 1, 5, 10*ms)}
	b := child(origin, 0, 1)
	final, pledge, rejoin := s.finalize(b), s.pledge(0, 1, b), &Rejoin{View: 3}
	commit := &Commit{final.Certificate.Commit, final.Certificate.Votes[0].Signature}
	rejoin.Signature = s.sign(0, protocol.PurposeRejoin, rejoin.Message())
	return s, []Message{
		&Proposal{b, s.prepareBy(0, b).Signature}, s.prepareBy(0, b), commit, s.certify(b), final,
		&Timeout{pledge, s.certify(b)}, s.opening(1, b), rejoin,
		&Wish{2}, &Renew{3}, &Progress{1, Rank{2, 3}, 4, Lost, true}, &Fetch{b.Hash(), 1}, &Blocks{[]*Block{child(b, 0, 1), b}}, &Ask{7},
		&Claim{7}, &Lease{7, 1, 2}, &Relay{1, 2, &Lease{7, 1, 2}},
		&Answer{7, 1, s.certify(b), s.opening(1, b), s.prepareBy(4, b), commit, &pledge, []byte("lane"), Blank, true, 9},
	}
}

func TestEveryKindSurvivesTheWireAndNoPrefixDoes(t *testing.T) {
	s, messages := samples(t)
	if len(messages) != int(kindRelay)-1 { // a Change has its own test
		t.Fatalf("%d samples for %d kinds", len(messages), kindRelay-1)
	}
	for _, m := range messages {
		s.judge.checkWire(0, m)
		data := Encode(nil, m)
		for size := range len(data) {
			if _, err := Decode(data[:size]); err == nil {
				t.Fatalf("%d of the %d bytes of a %T decode", size, len(data), m)
			}
		}
	}
}

func TestSignaturesCoverEveryByte(t *testing.T) {
	s, messages := samples(t)
	for _, m := range messages[:8] {
		data := Encode(nil, m)
		for i := range data {
			data[i] ^= 1
			changed, err := Decode(data)
			if err == nil && Verify(s.genesis, 0, changed) == nil {
				t.Errorf("a %T passes with byte %d changed", m, i)
			}
			data[i] ^= 1
		}
	}
}

func TestVerifyRefuses(t *testing.T) {
	s, _ := samples(t)
	b := child(origin, 0, 1)
	spoiled := func(spoil func(*Opening)) Message {
		opening := s.opening(1, b)
		spoil(opening)
		return opening
	}
	wide := &Block{Height: 1, Cut: make([]Tip, 9)}
	for name, m := range map[string]Message{
		"another's vote":          s.prepareBy(1, b),
		"another's view":          &Proposal{child(b, 1, 1), s.prepareBy(0, child(b, 1, 1)).Signature},
		"a cut of the wrong size": &Proposal{wide, s.prepareBy(0, wide).Signature},
		"2f+1 votes":              &Prepared{b.Name(), s.certify(b).Votes[:3]},
		"a false genesis":         &Prepared{},
		"a hidden certificate":    &Timeout{s.pledge(0, 1, b), s.certify(origin)},
		"too few pledges":         spoiled(func(o *Opening) { o.Pledges = o.Pledges[:3] }),
		"a repeated pledge":       spoiled(func(o *Opening) { o.Pledges[1] = o.Pledges[0] }),
		"a pledge from nobody":    spoiled(func(o *Opening) { o.Pledges[1].Operator = 200 }),
		"a view beyond a pledge":  spoiled(func(o *Opening) { o.View = 2 }),
		"an outranked opening":    spoiled(func(o *Opening) { o.High = s.certify(origin) }),
		"a broken chain":          &Blocks{[]*Block{child(b, 0, 1), child(origin, 0, 2)}},
		"an empty chain":          &Blocks{},
	} {
		if Verify(s.genesis, 0, m) == nil {
			t.Errorf("%s passes", name)
		}
	}
}

func TestNeedsDropsLateVotes(t *testing.T) {
	s, b := newScript(t), child(origin, 0, 1)
	late := []Message{s.prepareBy(3, b), &Commit{Commit: s.finalize(b).Certificate.Commit}}
	needed := func() bool { return slices.ContainsFunc(late, s.node.machine.Needs) }
	before := needed()
	s.step(1, s.certify(b))
	s.step(1, s.finalize(b))
	if !before || needed() || !s.node.machine.Needs(s.prepareBy(3, child(origin, 1, 1))) {
		t.Error("Needs does not follow the certificates")
	}
}

func TestWatermarkIsTheFrontierThatAllButFReach(t *testing.T) {
	b := GenesisBlock(9)
	for lane, frontier := range []protocol.Stamp{90, 10, 80, 30, 70, 20, 60, 50, 40} {
		b.Cut[lane].Frontier = frontier
	}
	if got := b.Watermark(); got != 30 {
		t.Errorf("watermark %d, want 30", got)
	}
}

// FuzzMessage also steps whatever verifies, as a node would.
func FuzzMessage(f *testing.F) {
	_, messages := samples(f)
	for _, m := range messages {
		f.Add(Encode(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(Encode(nil, m), data) {
			t.Fatalf("a %T has two encodings", m)
		}
		if s := newScript(t); Verify(s.genesis, 0, m) == nil {
			s.step(0, m)
			s.run(50 * ms)
		}
	})
}

func FuzzBlock(f *testing.F) {
	f.Add((&Block{Edition: 5, Cut: origin.Cut, Next: &protocol.Change{Edition: 6}}).Append(nil))
	f.Add(child(origin, 1, 2).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := protocol.NewReader(data)
		if b := ReadBlock(r); r.Finish() == nil && (!bytes.Equal(b.Append(nil), data) || b.Watermark() < 0) {
			t.Fatalf("block %+v", b)
		}
	})
}

func FuzzRecord(f *testing.F) {
	s, messages := samples(f)
	for _, m := range messages {
		f.Add(Encode(nil, m))
	}
	f.Add(blockRecord(child(origin, 1, 2)))
	f.Add((&promises{timedOut: 1, stale: true}).record())
	f.Fuzz(func(t *testing.T, record []byte) {
		m := New(Config{Genesis: s.genesis}, nil)
		if m.Restore(record) != nil {
			return
		}
		for _, record := range m.Records(0) {
			if err := m.Restore(record); err != nil {
				t.Fatal(err)
			}
		}
	})
}
