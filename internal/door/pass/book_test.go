package pass

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/protocol"
	"tidewater/protocol/advice"
)

const (
	step  = 50 * time.Millisecond
	start = 1_800_000_000 * protocol.Second
	// feedLag is how long after an operator takes a unit all see it in the feed.
	feedLag = 10 * step
)

var (
	issuerA, issuerB = protocol.KeyFromSeed([32]byte{'a'}), protocol.KeyFromSeed([32]byte{'b'})
	freePart         = protocol.Quota{Calls: 2100, Bytes: 1_050_000}
	ample            = protocol.Quota{Calls: 1e6, Bytes: 1e9}
)

// network is the honest operators of 21. The rest list whatever any of them does, so all that one takes is ordered.
type network struct {
	*testing.T
	books   []*Book
	random  *rand.Rand
	now     protocol.Stamp
	sources map[[3]int]*Source
	told    []protocol.Pass // to operator 1
	mail    []func()        // arrives at the next step
	cut     bool            // so mail is lost

	ordered      map[protocol.Ref]bool
	coming       map[protocol.Stamp][]protocol.Unit
	calls, bytes float64
}

func issuersOf(total protocol.Quota, keys ...*protocol.PrivateKey) *protocol.Issuers {
	list := &protocol.Issuers{Free: freePart}
	for _, key := range keys {
		list.List = append(list.List, protocol.Issuer{Key: key.Public(), Total: total})
	}
	list.Sort()
	return list
}

func newNetwork(t *testing.T, honest int, reserved map[protocol.PublicKey]float32) *network {
	t.Parallel()
	n := &network{T: t, random: rand.New(rand.NewPCG(5, 9)), now: start, sources: map[[3]int]*Source{},
		ordered: map[protocol.Ref]bool{}, coming: map[protocol.Stamp][]protocol.Unit{}}
	for self := range honest {
		b := NewBook(Config{Operators: 21, Reserved: reserved, Memory: 256 << 20, Peers: links{n, self}})
		b.SetIssuers(issuersOf(ample, issuerA, issuerB))
		b.Advance(n.now)
		n.books = append(n.books, b)
	}
	return n
}

// play calls each at every step of so many seconds.
func (n *network) play(seconds int, each func()) {
	for range time.Duration(seconds) * time.Second / step {
		each()
		n.deliver()
		n.now += protocol.SpanOf(step)
		for _, b := range n.books {
			b.Advance(n.now)
			b.Ordered(n.now, n.coming[n.now])
		}
		delete(n.coming, n.now)
	}
}

func account(number int) *protocol.PrivateKey {
	key := protocol.KeyFromSeed([32]byte{1, byte(number), byte(number >> 8)})
	return key.WithSigner(func([]byte) protocol.Signature { return protocol.Signature{} }) // a Book checks none
}

var nobody = account(9999)

// unit makes a bundle with a call of each key.
func (n *network) unit(payload int, urgent bool, keys ...*protocol.PrivateKey) Offer {
	var calls []protocol.UnsignedCall
	for _, key := range keys {
		calls = append(calls, protocol.UnsignedCall{Key: key, Nonce: n.random.Uint64(), Payload: make([]byte, payload)})
	}
	bundle, err := protocol.SignBundle(protocol.Hash{}, advice.Expiry(n.now+2*protocol.Second, urgent), protocol.ID{}, calls)
	if err != nil {
		n.Fatal(err)
	}
	return Offer{Body: protocol.Unit(bundle), Ref: protocol.Ref(bundle.Header().ID())}
}

func (n *network) order(o Offer) {
	if due := n.now + protocol.SpanOf(feedLag); !n.ordered[o.Ref] {
		n.ordered[o.Ref], n.coming[due] = true, append(n.coming[due], o.Body)
		n.calls, n.bytes = n.calls+float64(o.Body.Calls()), n.bytes+float64(len(o.Body))
	}
}

// sendTo offers a unit to one operator, on a numbered connection of an address.
func (n *network) sendTo(operator, address, connection int, o Offer) protocol.Code {
	key := [3]int{operator, address, connection}
	if n.sources[key] == nil {
		n.sources[key] = &Source{Address: uint32(address)}
	}
	o.From = n.sources[key]
	code := n.books[operator].Take(o).Code
	if code == 0 {
		n.order(o)
	}
	return code
}

// send offers it to all, and returns the first refusal.
func (n *network) send(address, connection int, o Offer) (refusal protocol.Code) {
	for operator := range n.books {
		if code := n.sendTo(operator, address, connection, o); refusal == 0 {
			refusal = code
		}
	}
	return refusal
}

func (n *network) issue(issuer, to *protocol.PrivateKey, quota protocol.Quota, life time.Duration) protocol.Pass {
	p := protocol.SignPass(protocol.Hash{}, issuer, to.Public(), quota, n.now+protocol.SpanOf(life))
	n.show(p)
	return p
}

func (n *network) show(p protocol.Pass) {
	for _, b := range n.books {
		b.Learn(p)
	}
}

// big is more calls than the free part ever takes at once.
func (n *network) big(key *protocol.PrivateKey, others ...*protocol.PrivateKey) Offer {
	return n.unit(1, false, append(slices.Repeat([]*protocol.PrivateKey{key}, 300), others...)...)
}

func (n *network) expect(want protocol.Code, what string, o Offer) {
	n.Helper()
	if got := n.send(1, 0, o); got != want {
		n.Errorf("%s gets %v, not %v", what, got, want)
	}
}

func TestNoFloodAddsMoreThanTheFreePart(t *testing.T) {
	for name, flood := range map[string]func(n *network, o Offer){
		"the same to all": func(n *network, o Offer) { n.send(n.random.IntN(4), 0, o) },
		"apart, on new connections": func(n *network, o Offer) {
			n.sendTo(n.random.IntN(len(n.books)), n.random.IntN(1000), n.random.Int(), o)
		},
		"apart, by the liars' lanes": func(n *network, o Offer) {
			if n.books[n.random.IntN(len(n.books))].Vouch(16+n.random.IntN(5), o.Body, o.Ref) {
				n.order(o)
			}
		},
	} {
		for size, payload := range map[string]int{"small": 1, "large": 4000} {
			t.Run(name+", "+size, func(t *testing.T) {
				const seconds = 5
				n := newNetwork(t, 16, nil)
				n.play(seconds, func() {
					for i := range 300 {
						flood(n, n.unit(payload, i%2 == 0, nobody))
					}
				})
				// Even the first moments' burst is within the liars' own unused parts.
				if took := freePart.Cost(n.calls, n.bytes); took > seconds*time.Second || took < seconds*time.Second/2/21 {
					t.Errorf("in %d s the feed gained %v of the free part", seconds, took)
				}
			})
		}
	}
}

func TestAFloodStarvesNoLightTrader(t *testing.T) {
	for name, c := range map[string]struct {
		addresses, connections  int
		urgent, cancels, lapsed bool
	}{
		"beside its connections at one address": {addresses: 1, connections: 20},
		"beside new connections elsewhere":      {addresses: 10, connections: 1 << 30, urgent: true, cancels: true},
		"a cancel beside any number":            {addresses: 4000, connections: 1 << 30, cancels: true},
		"a former holder beside any cancels":    {addresses: 4000, connections: 1 << 30, urgent: true, cancels: true, lapsed: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, trader, address, steps := newNetwork(t, 2, nil), account(1), 4001, 0
			if c.addresses == 1 {
				address = 0
			}
			if c.lapsed {
				n.issue(issuerA, trader, ample, -time.Hour)
			}
			n.play(8, func() {
				for range 300 {
					n.send(n.random.IntN(c.addresses), 1+n.random.IntN(c.connections), n.unit(100, c.urgent, nobody))
				}
				if steps++; steps%20 == 0 && steps > 40 && n.send(address, 0, n.unit(30, c.cancels, trader)) != 0 {
					t.Errorf("its call at step %d was refused", steps)
				}
			})
		})
	}
}

func TestACancelThatIsSentAgainDrawsAgain(t *testing.T) {
	n := newNetwork(t, 2, nil)
	var waiting []Offer
	steps, first, later := 0, 0, 0
	n.play(6, func() {
		for range 20 {
			n.send(n.random.IntN(4000), n.random.Int(), n.unit(30, true, nobody))
		}
		if steps++; steps > 40 && steps <= 100 {
			waiting = append(waiting, n.unit(30, true, nobody))
			if n.send(steps, 0, waiting[steps-41]) == 0 {
				first++
			}
		}
		if steps > 60 && !n.ordered[waiting[steps-61].Ref] && n.send(steps, 0, waiting[steps-61]) == 0 {
			later++
		}
	})
	if first < 5 || first > 30 || later < 3 {
		t.Errorf("of 60 cancels, %d won at once and %d a second later", first, later)
	}
}

func TestAPassIsTheSumOverAllOperatorsAndConnections(t *testing.T) {
	const seconds = 120
	for name, apart := range map[string]bool{"the same to all": false, "apart": true} {
		for limit, quota := range map[string]protocol.Quota{"calls": {Calls: 300, Bytes: 1e9}, "bytes": {Calls: 1e6, Bytes: 100_000}} {
			t.Run(name+", "+limit, func(t *testing.T) {
				n, holder := newNetwork(t, 16, nil), account(1)
				n.issue(issuerA, holder, quota, time.Hour)
				for _, b := range n.books {
					b.free.operators = 1e6 // leaves it nothing of the free part
				}
				n.play(seconds, func() {
					for operator := range n.books {
						if o := n.unit(330, false, slices.Repeat([]*protocol.PrivateKey{holder}, 15)...); apart {
							n.sendTo(operator, 0, n.random.IntN(8), o)
						} else if operator < 3 {
							n.send(0, operator, o)
						}
					}
				})
				most := seconds*time.Second + burst + lumps
				if apart { // each operator takes the whole quota until the feed shows it
					most += 16 * feedLag
				}
				if took := quota.Cost(n.calls, n.bytes); took > most || took < seconds*time.Second*9/10 {
					t.Errorf("in %d s it sent %v of its quota", seconds, took)
				}
			})
		}
	}
}

func TestAHolderAtItsFullRateLosesNothingToLumpsOrReplays(t *testing.T) {
	n, holder := newNetwork(t, 1, nil), account(1)
	n.issue(issuerA, holder, protocol.Quota{Calls: 6000, Bytes: 1e9}, time.Hour)
	var stalled []protocol.Unit
	n.play(30, func() {
		o := n.big(holder)
		for range 5 {
			n.expect(0, "a call or its replay", o)
		}
		next := n.now + protocol.SpanOf(step)
		if stalled, n.coming[next] = append(stalled, n.coming[next]...), nil; next%(4*protocol.Second) == 0 {
			stalled, n.coming[next] = nil, stalled
		}
	})
}

func TestAPassCoversOnlyWhatItsKeySignsWhileItLasts(t *testing.T) {
	n, holder, quota := newNetwork(t, 1, nil), account(1), protocol.Quota{Calls: 400, Bytes: 1e6}
	small := n.issue(issuerA, holder, protocol.Quota{Calls: 1, Bytes: 1000}, time.Second)
	n.expect(protocol.CodeOverPass, "a small pass", n.big(holder))
	n.issue(issuerA, holder, quota, 5*time.Second)
	n.show(small)
	n.expect(protocol.CodeNoPass, "a thief", n.big(account(2)))
	n.expect(0, "a renewed pass, after a replay of the old", n.big(holder))
	n.expect(0, "a bundle that it signs with another", n.big(account(2), holder))
	n.issue(issuerA, holder, quota, 6*time.Second)
	n.expect(protocol.CodeOverPass, "one that is renewed to clear its debt", n.big(holder))
	n.issue(account(3), account(3), ample, time.Hour)
	n.expect(protocol.CodeNoPass, "a pass of its own making", n.big(account(3)))
	n.play(7, func() {})
	n.expect(protocol.CodeNoPass, "an expired pass", n.big(holder))
}

func TestAnotherIssuersPassCannotNarrowAHoldersOwn(t *testing.T) {
	n, holder := newNetwork(t, 1, nil), account(1)
	n.issue(issuerA, holder, protocol.Quota{Calls: 100, Bytes: 1e6}, time.Hour)
	n.issue(issuerB, holder, protocol.Quota{Calls: 120, Bytes: 62_000}, 2*time.Hour)
	n.expect(0, "a long bundle", n.unit(4000, false, slices.Repeat([]*protocol.PrivateKey{holder}, 50)...))
}

func TestAReservedRateIsAPass(t *testing.T) {
	n := newNetwork(t, 1, map[protocol.PublicKey]float32{account(1).Public(): 200})
	n.expect(0, "a reserved account", n.big(account(1)))
	n.expect(protocol.CodeOverPass, "one that passes its rate", n.big(account(1)))
}

func TestAStolenIssuersKeyHarmsOnlyItsOwnHoldersUntilItIsRemoved(t *testing.T) {
	n, other, total := newNetwork(t, 1, nil), account(1), protocol.Quota{Calls: 10_000, Bytes: 1e9}
	book := n.books[0]
	book.SetIssuers(issuersOf(total, issuerA, issuerB))
	n.issue(issuerB, other, protocol.Quota{Calls: 7000, Bytes: 1e9}, time.Hour)
	n.issue(issuerA, other, ample, time.Hour) // to draw it under the total that the thief uses up
	limit := book.books[0].holders.limit
	for i := range 3 * limit {
		p := protocol.Pass{Issuer: issuerA.Public(), Quota: ample, Expiry: n.now + protocol.Second}
		binary.BigEndian.PutUint64(p.Account[:], uint64(i))
		book.Learn(p)
	}
	if book.Holders() > 2*limit+1 {
		t.Errorf("it keeps %d passes", book.Holders())
	}
	n.issue(issuerA, other, ample, time.Hour)
	thieves, stolen := []*protocol.PrivateKey{account(2), account(3), account(4)}, 0
	n.play(10, func() {
		for _, thief := range thieves {
			n.issue(issuerA, thief, ample, time.Hour)
			if code := n.send(2, 0, n.big(thief)); code == 0 {
				stolen += 300
			} else if code != protocol.CodeOverIssuer {
				t.Fatalf("a thief gets %v", code)
			}
		}
		n.expect(0, "another issuer's holder", n.big(other))
	})
	if stolen > 12*int(total.Calls) {
		t.Errorf("the thief got %d calls in 10 s", stolen)
	}
	book.SetIssuers(issuersOf(total, issuerB))
	n.expect(protocol.CodeNoPass, "a removed issuer's pass", n.big(thieves[0]))
	n.expect(0, "the other's", n.big(other))
}

func TestClientsHaveNoticeOfAFirstIssuer(t *testing.T) {
	n := newNetwork(t, 1, nil)
	book := n.books[0]
	if book.SetIssuers(new(protocol.Issuers)); book.Enforced() {
		t.Error("calls need passes with no issuer")
	}
	if book.SetIssuers(issuersOf(ample, issuerA)); book.Enforced() {
		t.Error("calls need passes at once")
	}
	if n.play(1, func() {}); !book.Enforced() {
		t.Error("calls still need none")
	}
}

func TestAnOperatorAppliesWhatMostName(t *testing.T) {
	own, others, p := issuersOf(ample, issuerA), issuersOf(ample, issuerB), NewPoll(5, 0)
	p.Hear(0, own)
	for peer, want := range []*protocol.Issuers{own, own, others} {
		if p.Hear(peer+1, others); !p.Agreed().Equal(want) {
			t.Errorf("with %d peers against it, it applies %v", peer+1, p.Agreed())
		}
	}
}

// BenchmarkUnit takes a bundle of three calls from one of 100,000 holders, and then finds it in the feed.
func BenchmarkUnit(b *testing.B) {
	book, source := NewBook(Config{Operators: 21}), new(Source)
	book.SetIssuers(issuersOf(protocol.Quota{Calls: 4e9, Bytes: 4e9}, issuerA))
	units := make([]protocol.Unit, 100_000)
	for i := range units {
		key := protocol.KeyFromSeed([32]byte{byte(i), byte(i >> 8), byte(i >> 16)}).WithSigner(func([]byte) protocol.Signature { return protocol.Signature{} })
		bundle, _ := protocol.SignBundle(protocol.Hash{}, start, protocol.ID{}, slices.Repeat([]protocol.UnsignedCall{{Key: key}}, 3))
		book.Learn(protocol.Pass{Issuer: issuerA.Public(), Account: key.Public(), Quota: ample, Expiry: 2 * start})
		units[i] = protocol.Unit(bundle)
	}
	var ref protocol.Ref
	for i := 0; b.Loop(); i++ {
		now := start + protocol.Stamp(i)*10*protocol.Microsecond
		if binary.BigEndian.PutUint64(ref[24:], uint64(i)); i%5000 == 0 {
			book.Advance(now)
		}
		if code := book.Take(Offer{Body: units[i%len(units)], Ref: ref, From: source}).Code; code != 0 {
			b.Fatal(code)
		}
		book.Ordered(now, units[(i+50_000)%len(units):][:1])
	}
}

func TestAFollowerThatOperatorsRefuseSparesItsLightClients(t *testing.T) {
	n := newNetwork(t, 2, nil)
	const follower, operator = 0, 1
	steps, lost := 0, 0
	via := func(connection int) bool {
		o := n.unit(30, false, nobody)
		if n.sendTo(follower, connection, 0, o) != 0 {
			return false
		}
		refused := n.sendTo(operator, 9, 0, o) != 0
		if refused {
			n.books[follower].Spurned()
		}
		return !refused
	}
	n.play(60, func() {
		for i := range 30 {
			via(1)
			n.sendTo(operator, i%3, 0, n.unit(30, false, nobody))
		}
		if steps++; steps%10 == 0 && !via(2) && steps > 200 {
			lost++
		}
	})
	if lost > 15 {
		t.Errorf("it lost %d of 100 calls", lost)
	}
}

func TestAPassThatAStrangerShowsTakesNothingAway(t *testing.T) {
	large, tiny := protocol.Quota{Calls: 7000, Bytes: 1e9}, protocol.Quota{Calls: 1, Bytes: 1000}
	holder, other := account(1), account(2)
	for name, spoil := range map[string]func(n *network){
		"a small one for a key that the holder pays for": func(n *network) { n.issue(issuerA, other, tiny, time.Hour) },
		"a larger one of an issuer with a small total":   func(n *network) { n.issue(issuerB, holder, ample, time.Hour) },
		"one of that issuer for the other key":           func(n *network) { n.issue(issuerB, other, ample, time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			n, list := newNetwork(t, 1, nil), issuersOf(ample, issuerA, issuerB)
			list.List[slices.IndexFunc(list.List, func(i protocol.Issuer) bool { return i.Key == issuerB.Public() })].Total.Calls = 100
			n.books[0].SetIssuers(list)
			n.issue(issuerA, holder, large, time.Hour)
			spoil(n)
			n.play(10, func() {
				if o := n.unit(1, false, slices.Repeat([]*protocol.PrivateKey{other, holder}, 150)...); !t.Failed() {
					n.expect(0, "a bundle within the holder's pass", o)
				}
			})
		})
	}
}

func TestPassesThatSignTogetherGetOnlyTheirSum(t *testing.T) {
	const seconds, sum = 120, 330
	n, keys := newNetwork(t, 16, nil), []*protocol.PrivateKey{account(1), account(2), account(2), account(3)}
	n.issue(issuerA, account(1), protocol.Quota{Calls: 30, Bytes: 1e9}, time.Hour)
	n.issue(issuerA, account(2), protocol.Quota{Calls: 100, Bytes: 1e9}, time.Hour)
	n.issue(issuerB, account(2), protocol.Quota{Calls: 200, Bytes: 1e9}, time.Hour)
	for _, b := range n.books {
		b.free.operators = 1e6
	}
	n.play(seconds, func() {
		for operator := range n.books {
			n.sendTo(operator, 0, 0, n.unit(1, false, slices.Repeat(keys, 1+n.random.IntN(6))...))
		}
	})
	if most := seconds*time.Second + lumps + 16*(burst+feedLag); n.calls > sum*most.Seconds() || n.calls < sum*seconds*0.9 {
		t.Errorf("they sent %.0f calls in %d s", n.calls, seconds)
	}
}

func TestAPassOwesNothingForWhatTheFreePartTook(t *testing.T) {
	n, holder := newNetwork(t, 1, nil), account(1)
	n.issue(issuerA, holder, protocol.Quota{Calls: 2, Bytes: 1e6}, time.Hour)
	n.play(30, func() { n.expect(0, "a call within the free part", n.unit(1, false, holder)) })
	n.books[0].free.operators = 1e6
	n.play(2, func() {})
	n.expect(0, "a call within its pass", n.unit(1, false, holder))
}

func TestALargerPassRepaysADebtAtItsOwnRate(t *testing.T) {
	n, holder := newNetwork(t, 1, nil), account(1)
	n.issue(issuerA, holder, protocol.Quota{Calls: 2, Bytes: 1000}, time.Hour)
	for range 5 {
		n.order(n.big(holder)) // by other operators
	}
	n.play(1, func() {})
	n.issue(issuerA, holder, protocol.Quota{Calls: 200, Bytes: 100_000}, 2*time.Hour)
	n.expect(protocol.CodeOverPass, "one that still owes at the new rate", n.big(holder))
	n.play(2, func() {})
	n.expect(0, "one that has repaid it", n.big(holder))
}

func TestARestartWhileOthersAreDownLosesNoIssuer(t *testing.T) {
	named, none := issuersOf(ample, issuerA), new(protocol.Issuers)
	for live, want := range map[int]*protocol.Issuers{5: none, 6: named} { // five liars, or six of a majority whose other five are down
		p := NewPoll(21, 0)
		for peer := 1; peer < 16; peer++ {
			if p.Hear(peer, none); peer <= live {
				p.Hear(peer, named)
			}
		}
		if !p.Agreed().Equal(want) {
			t.Errorf("when %d of the 16 that are up name an issuer, it applies %v", live, p.Agreed())
		}
	}
}

func TestAHolderOwesNothingForALongStall(t *testing.T) {
	n, holder := newNetwork(t, 1, nil), account(1)
	n.issue(issuerA, holder, protocol.Quota{Calls: 6000, Bytes: 1e9}, time.Hour)
	var stalled []protocol.Unit
	n.play(30, func() {
		if !t.Failed() {
			n.expect(0, "a call within its rate", n.big(holder))
		}
		if next := n.now + protocol.SpanOf(step); next <= start+20*protocol.Second {
			n.books[0].NoteLag((next - start).Duration())
			stalled, n.coming[next] = append(stalled, n.coming[next]...), nil
		} else {
			n.books[0].NoteLag(feedLag)
			stalled, n.coming[next] = nil, append(stalled, n.coming[next]...)
		}
	})
	if n.play(61, func() { n.books[0].NoteLag(feedLag) }); n.books[0].stall != feedLag {
		t.Errorf("it still allows for a stall of %v", n.books[0].stall)
	}
}

func TestAForwardedCallTakesItsExpiredPassAlong(t *testing.T) {
	n := newNetwork(t, 1, nil)
	expired, cancel := n.issue(issuerA, account(1), ample, -time.Hour), n.unit(1, true, account(1))
	cancel.Forwarded = true
	if n.expect(0, "a former holder's cancel", cancel); !slices.Equal(n.told, []protocol.Pass{expired}) {
		t.Errorf("it told %v", n.told)
	}
}

func TestAnOperatorGivesNoNoticeOfIssuersThatWereInForceWhenItStarted(t *testing.T) {
	for _, wasOpen := range []bool{false, true} {
		p, book := NewPoll(5, 0), NewBook(Config{Operators: 5, Memory: 256 << 20})
		book.Advance(start)
		for peer := 1; wasOpen && peer < 5; peer++ {
			p.Hear(peer, new(protocol.Issuers))
			p.Apply(book)
		}
		for peer := 1; peer < 4; peer++ {
			p.Hear(peer, issuersOf(ample, issuerA))
			p.Apply(book)
		}
		if len(book.Issuers().List) == 0 || book.Enforced() == wasOpen {
			t.Errorf("on a network that was open (%v), it has %v and enforces them: %v", wasOpen, book.Issuers(), book.Enforced())
		}
	}
}
