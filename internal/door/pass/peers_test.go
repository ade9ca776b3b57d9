package pass

import (
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

// links is one operator's Peers.
type links struct {
	*network
	self int
}

func (l links) post(to int, arrive func(*Book)) {
	if to != l.self && to < len(l.books) && !l.cut {
		l.mail = append(l.mail, func() { arrive(l.books[to]) })
	}
}

func (l links) Tell(to int, p protocol.Pass) {
	if l.post(to, func(b *Book) { b.Learn(p) }); to == 1 {
		l.told = append(l.told, p)
	}
}

func (l links) Ask(to int, accounts []protocol.PublicKey) {
	l.post(to, func(b *Book) { b.Answer(l.self, accounts) })
}

func (n *network) deliver() {
	mail := n.mail
	n.mail = nil
	for _, arrive := range mail {
		arrive()
	}
}

// issueAt shows a pass to one operator alone.
func (n *network) issueAt(operator int, issuer, to *protocol.PrivateKey, quota protocol.Quota, life time.Duration) protocol.Pass {
	p := protocol.SignPass(protocol.Hash{}, issuer, to.Public(), quota, n.now+protocol.SpanOf(life))
	n.books[operator].Learn(p)
	return p
}

func TestAForwardedPassIsToldOnceOnEachLink(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.issue(issuerA, account(1), ample, time.Hour)
	forwarded := n.issue(issuerA, account(2), ample, time.Hour)
	for _, c := range []struct{ opens, told int }{{2, 1}, {2, 1}, {1, 2}, {3, 2}} {
		n.books[0].Forgot(c.opens)
		n.play(1, func() {
			n.send(0, 0, n.unit(1, false, account(1)))
			o := n.unit(1, false, account(2))
			o.Forwarded = true
			n.send(0, 0, o)
		})
		if !slices.Equal(n.told, slices.Repeat([]protocol.Pass{forwarded}, c.told)) {
			t.Fatalf("once the link to %d has opened, 1 has been told %d passes, not %d", c.opens, len(n.told), c.told)
		}
	}
}

func TestAnOperatorAsksALaneForThePassThatItLacks(t *testing.T) {
	n := newNetwork(t, 2, nil)
	n.issueAt(0, issuerA, account(1), ample, time.Hour)
	o := n.big(account(2), account(1))
	if n.books[1].Vouch(0, o.Body, o.Ref) {
		t.Fatal("it needs no pass")
	}
	if n.play(1, func() {}); !n.books[1].Vouch(0, o.Body, o.Ref) {
		t.Error("it still declines")
	}
}

func TestQuestionsAndAnswersAreBounded(t *testing.T) {
	n := newNetwork(t, 2, nil)
	n.issueAt(0, issuerA, account(1), ample, time.Hour)
	for range 10_000 {
		o := n.unit(1, false, nobody)
		n.books[1].Vouch(0, o.Body, o.Ref)
	}
	asked := len(n.mail)
	for range 10_000 {
		n.books[0].Answer(1, []protocol.PublicKey{account(1).Public()})
	}
	if asked == 0 || asked > askRate.Burst || len(n.told) == 0 || len(n.told) > answerRate.Burst {
		t.Errorf("at one time there were %d questions and %d answers", asked, len(n.told))
	}
}

func TestALaneIsExcusedOnlyWhatAnHonestOneCouldList(t *testing.T) {
	for name, c := range map[string]struct {
		calls         int // in each step
		pass, excused bool
	}{
		"its share of the free part": {calls: 5, excused: true},
		"thrice that":                {calls: 15},
		"a pass's whole quota":       {calls: 50, pass: true, excused: true},
		"fifty times that":           {calls: 2500, pass: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, excused := newNetwork(t, 1, nil), true
			if c.pass {
				n.issue(issuerA, account(1), protocol.Quota{Calls: 1000, Bytes: 1e9}, time.Hour)
			}
			o := n.unit(1, false, slices.Repeat([]*protocol.PrivateKey{account(1)}, 5)...)
			n.play(10, func() {
				for range c.calls / 5 {
					excused = n.books[0].Excuses(1, o.Body) && excused
				}
			})
			if excused != c.excused {
				t.Errorf("it is excused: %v", excused)
			}
		})
	}
}

func FuzzQuestion(f *testing.F) {
	f.Add(AppendQuestion(nil, []protocol.PublicKey{{1}, {2}}))
	f.Add(AppendQuestion(nil, make([]protocol.PublicKey, maxAsked+1)))
	f.Fuzz(func(t *testing.T, message []byte) {
		r := protocol.NewReader(message)
		if accounts := ReadQuestion(r); r.Finish() == nil && (len(accounts) > maxAsked || !slices.Equal(AppendQuestion(nil, accounts), message)) {
			t.Errorf("it reads %d accounts", len(accounts))
		}
	})
}
