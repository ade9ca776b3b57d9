package pass

import (
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
)

func (n *network) limitIssuerB(calls uint32) {
	list := issuersOf(ample, issuerA, issuerB)
	list.List[slices.IndexFunc(list.List, func(i protocol.Issuer) bool { return i.Key == issuerB.Public() })].Total.Calls = calls
	for _, b := range n.books {
		b.SetIssuers(list)
		b.free.operators = 1e6 // leaves nothing of the free part
	}
}

// trade sends operator 1 alone 6,000 calls a second for some seconds, and waits for the feed.
func (n *network) trade(seconds int, key *protocol.PrivateKey, others ...*protocol.PrivateKey) {
	n.play(seconds, func() {
		if code := n.sendTo(1, 0, 0, n.big(key, others...)); code != 0 {
			n.Fatalf("under the large pass it gets %v", code)
		}
	})
	n.play(1, func() {})
}

func TestAHiddenPassCostsAnIssuersOtherHoldersNothing(t *testing.T) {
	for name, cut := range map[string]bool{"peers answer": false, "peers do not": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2, nil)
			n.cut = cut
			n.limitIssuerB(200)
			n.issueAt(0, issuerB, account(1), protocol.Quota{Calls: 1, Bytes: 1000}, time.Hour)
			n.issueAt(1, issuerA, account(1), ample, time.Hour)
			n.trade(5, account(1))
			n.issue(issuerB, account(2), protocol.Quota{Calls: 150, Bytes: 1e6}, time.Hour)
			n.expect(0, "another holder", n.big(account(2)))
		})
	}
}

func TestAnIssuersTotalHoldsThoughItsHoldersSendApart(t *testing.T) {
	const seconds, total = 60, 1000
	n := newNetwork(t, 4, nil)
	n.limitIssuerB(total)
	for operator := range n.books {
		n.issue(issuerB, account(operator), protocol.Quota{Calls: total, Bytes: 1e9}, time.Hour)
	}
	n.play(seconds, func() {
		for operator := range n.books {
			n.sendTo(operator, 0, 0, n.unit(1, false, slices.Repeat([]*protocol.PrivateKey{account(operator)}, 50)...))
		}
	})
	if most := total * (seconds + 2*lumps.Seconds()); n.calls > most || n.calls < total*seconds*0.9 {
		t.Errorf("they sent %.0f calls in %d s", n.calls, seconds)
	}
}

func TestAPassOwesNothingForCallsThatCameUnderAnother(t *testing.T) {
	small, large, trader, desk := protocol.Quota{Calls: 10, Bytes: 1e9}, protocol.Quota{Calls: 7000, Bytes: 1e9}, account(1), account(2)
	for name, c := range map[string]struct{ issuer, payer *protocol.PrivateKey }{
		"its successor":            {issuerA, trader},
		"another issuer's":         {issuerB, trader},
		"that of the key's signer": {issuerA, desk},
	} {
		for way, cut := range map[string]bool{"asked for": false, "shown later": true} {
			t.Run(name+", "+way, func(t *testing.T) {
				n := newNetwork(t, 2, nil)
				n.cut = cut
				n.limitIssuerB(1e6)
				n.issueAt(0, issuerA, trader, small, time.Hour)
				paid := n.issueAt(1, c.issuer, c.payer, large, 2*time.Hour)
				if n.trade(20, trader, c.payer); cut {
					n.show(paid)
				}
				if h := n.books[0].bookOf(issuerA.Public()).holders.get(n.books[0].hash(trader.Public())); h.fed > (n.now + protocol.Millisecond).Duration() {
					t.Errorf("the small pass owes %v", h.fed-n.now.Duration())
				}
				n.expect(0, "the payer", n.big(c.payer))
			})
		}
	}
}

func TestAFollowerKeepsNoDebtsAndCarriesEachPass(t *testing.T) {
	n, carried := newNetwork(t, 2, nil), 0
	n.books[0].config.Peers, n.books[0].config.Carry = nil, func(protocol.Pass) { carried++ }
	n.limitIssuerB(1e6)
	n.issueAt(0, issuerA, account(1), protocol.Quota{Calls: 400, Bytes: 1e9}, time.Hour)
	n.issueAt(1, issuerB, account(1), ample, time.Hour)
	n.trade(5, account(1))
	for range 2 {
		o := n.big(account(1))
		o.Forwarded = true
		if code := n.sendTo(0, 0, 0, o); code != 0 {
			t.Errorf("within its small pass it gets %v", code)
		}
	}
	if carried != 2 {
		t.Errorf("its pass went with %d of 2 bundles", carried)
	}
}

// Their passes add up to four times the total, and each is always in debt.
func TestHoldersThatOverspendApartStayNearTheirIssuersTotal(t *testing.T) {
	const seconds, total, holders = 60, 1000, 8
	n := newNetwork(t, 8, nil)
	n.limitIssuerB(total)
	for holder := range holders {
		n.issue(issuerB, account(holder), protocol.Quota{Calls: total / 2, Bytes: 1e9}, time.Hour)
	}
	n.play(seconds, func() {
		for operator := range n.books {
			for holder := range holders { // the first that is not in debt
				if n.sendTo(operator, 0, 0, n.unit(1, false, slices.Repeat([]*protocol.PrivateKey{account(holder)}, 50)...)) == 0 {
					break
				}
			}
		}
	})
	if n.calls > 1.5*total*seconds {
		t.Errorf("they sent %.0f calls in %d s, under a total of %d a second", n.calls, seconds, total)
	}
}
