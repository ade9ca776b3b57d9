package follower

import (
	"testing"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/protocol"
)

const (
	operatorLag = 100 * time.Millisecond
	probeEvery  = 400 * time.Millisecond
	// denialBound is how long after a receipt a ready node may lack it.
	denialBound = 3 * time.Second
)

// source gives a node's Head at a reading of the stopwatch.
type source func(now time.Duration) protocol.Head

func networkTime(now time.Duration) protocol.Stamp {
	return 1_800_000_000*protocol.Second + protocol.SpanOf(now)
}

// operator is in step until it is cut off from its peers.
func operator(cutAt time.Duration) source {
	return func(now time.Duration) protocol.Head {
		final := min(now, cutAt) - operatorLag
		return protocol.Head{Time: networkTime(final), Clock: networkTime(now), Ready: now-final <= admit.MaxLag}
	}
}

// model is a follower of an idle feed, with no sockets.
type model struct {
	sources []source
	pace    pace
	verdict verdict
}

func newModel(vouchers int, sources ...source) *model {
	return &model{sources: sources, pace: pace{vouchers: vouchers, upstreams: make([]upstream, len(sources))}, verdict: verdict{reason: "starting"}}
}

func (m *model) probe(now time.Duration) {
	for i, ask := range m.sources {
		if head := ask(now); head.Ready {
			m.pace.note(i, sighting{Head: head, asked: now - time.Millisecond, heard: now})
		}
	}
	m.reach(0, now)
}

func (m *model) reach(size uint64, now time.Duration) {
	m.verdict = m.verdict.meeting(m.pace.reach(size), now)
	m.verdict.reason = "behind"
}

func (m *model) head(now time.Duration) protocol.Head {
	state := m.verdict.state(now)
	return protocol.Head{Time: state.Final, Clock: state.Clock, Ready: state.Behind == ""}
}

func TestNoChainOrRingOutlastsItsOperator(t *testing.T) {
	const cutAt = 20 * time.Second
	for name, wiring := range map[string][][]int{ // -1 is the operator
		"one":   {{-1}},
		"chain": {{1}, {2}, {3}, {-1}},
		"pair":  {{-1, 1}, {-1, 0}},
		"mesh":  {{-1, 1, 2}, {-1, 0, 2}, {0, 1}},
	} {
		models := make([]*model, len(wiring))
		for i, upstreams := range wiring {
			var sources []source
			for _, number := range upstreams {
				if number < 0 {
					sources = append(sources, operator(cutAt))
				} else {
					sources = append(sources, func(now time.Duration) protocol.Head { return models[number].head(now) })
				}
			}
			models[i] = newModel(1, sources...)
		}
		for now := time.Duration(0); now < 3*cutAt; now += judgeInterval {
			for i, m := range models {
				if now%probeEvery == 0 {
					m.probe(now)
				}
				switch head := m.head(now); {
				case head.Ready && now >= cutAt+denialBound, !head.Ready && now > denialBound && now <= cutAt:
					t.Fatalf("%s: at %v follower %d says %+v", name, now, i, head)
				case head.Ready && (head.Clock-networkTime(now)).Duration().Abs() > 10*time.Millisecond:
					t.Fatalf("%s: at %v follower %d has the wrong time", name, now, i)
				}
			}
		}
	}
}

func TestAnOldHeadDoesNotPassForANewOne(t *testing.T) {
	const woke = 4 * time.Second
	honest := operator(time.Hour)
	for name, late := range map[string]sighting{
		"it waited in a buffer":     {Head: honest(probeEvery), asked: woke, heard: woke},
		"its probe was long ago":    {Head: honest(woke), asked: probeEvery, heard: woke},
		"its node admits to be old": {Head: protocol.Head{Time: networkTime(0), Clock: networkTime(woke)}, asked: woke, heard: woke},
	} {
		m := newModel(1, honest)
		if m.probe(0); !m.head(0).Ready || m.head(woke).Ready {
			t.Fatal("a verdict does not age by itself")
		}
		m.pace.note(0, late)
		if m.reach(0, woke); m.head(woke).Ready {
			t.Errorf("%s, and it was believed", name)
		}
		if m.probe(woke); !m.head(woke).Ready {
			t.Errorf("%s, and the next was not believed", name)
		}
	}
}

func TestALineThatSlowlyFillsDoesNotPassForAShortOne(t *testing.T) {
	const pingAge = 2 * time.Second
	honest := operator(time.Hour)
	for _, growth := range []time.Duration{2, 4, 20} { // the delay is this part of the time
		m := newModel(1, honest)
		for made := time.Duration(0); made < 2*time.Minute; made += protocol.Heartbeat {
			heard := made + made/growth
			m.pace.note(0, sighting{Head: honest(made), asked: heard - max(made-pingAge, 0)/growth, heard: heard})
			if m.reach(0, heard); m.verdict.met.asOf > made-operatorLag {
				t.Fatalf("a Head made at %v and heard at %v is dated %v", made, heard, m.verdict.met.asOf)
			}
		}
	}
}

func TestAClockThatIsSetBackIsForgiven(t *testing.T) {
	honest := operator(time.Hour)
	m := newModel(1, func(now time.Duration) protocol.Head {
		if now > 0 {
			now -= time.Minute
		}
		return honest(now)
	})
	const end = recentHeads * probeEvery
	for now := time.Duration(0); now <= end; now += probeEvery {
		m.probe(now)
	}
	if !m.head(end).Ready {
		t.Error("it is still behind")
	}
}

func TestOneOperatorSetsNeitherAgeNorClock(t *testing.T) {
	const cutAt = 10 * time.Second
	honest := operator(cutAt)
	for _, shift := range []time.Duration{-time.Hour, 0, time.Hour} {
		liar := func(now time.Duration) protocol.Head {
			return protocol.Head{Time: networkTime(now + shift), Clock: networkTime(now + shift), Ready: true}
		}
		m := newModel(2, liar, honest, honest, honest, honest)
		for now := time.Duration(0); now < 2*cutAt; now += probeEvery {
			m.probe(now)
			head := m.head(now)
			if head.Ready && now >= cutAt+denialBound || !head.Ready && now <= cutAt || (head.Clock-networkTime(now)).Duration().Abs() > 10*time.Millisecond {
				t.Fatalf("at %v, beside a liar whose clock is off by %v, it says %+v", now, shift, head)
			}
		}
	}
}

func TestItIsBehindUntilItHasWhatMostClaim(t *testing.T) {
	far := func(now time.Duration) protocol.Head {
		head := operator(time.Hour)(now)
		head.Size = 7
		return head
	}
	m := newModel(1, far, far, operator(time.Hour))
	if m.probe(0); m.head(0).Ready {
		t.Error("one relay's small size was believed")
	}
	if m.reach(7, 0); !m.head(0).Ready {
		t.Error("it has all, and is behind")
	}
}

func TestAProbeThatWaitedOutAPauseLeavesTheClockRight(t *testing.T) {
	const now, waited = 20 * time.Second, 2 * time.Second
	m := newModel(1, operator(time.Hour))
	m.probe(now - waited)
	m.pace.note(0, sighting{Head: m.sources[0](now), asked: now - waited, heard: now})
	m.reach(0, now)
	if head := m.head(now); head.Clock != networkTime(now) || head.Time > networkTime(now-operatorLag) {
		t.Errorf("its clock is %v ahead, and its final time %v", (head.Clock - networkTime(now)).Duration(), (head.Time - networkTime(now)).Duration())
	}
}

func TestItsFinalTimeNeverFalls(t *testing.T) {
	m := newModel(1, operator(0))
	var last protocol.Stamp
	for i, now := time.Duration(1), time.Duration(0); now < time.Second; i, now = i+1, now+probeEvery/4 {
		m.pace.note(0, sighting{Head: m.sources[0](now), asked: now - i*time.Millisecond, heard: now})
		m.reach(0, now)
		if final := m.head(now).Time; final < last {
			t.Fatalf("at %v it fell by %v", now, (last - final).Duration())
		}
		last = m.head(now).Time
	}
}

func TestAFollowerWhoseStopwatchStoodStillIsBehindFromItsNextHeads(t *testing.T) {
	const frozenAt = 10 * time.Second
	thawed := func(now time.Duration) protocol.Head {
		if now < frozenAt {
			return operator(time.Hour)(now)
		}
		head := operator(2 * time.Hour)(now + time.Hour)
		head.Size = 1
		return head
	}
	for _, m := range []*model{newModel(1, thawed), newModel(2, thawed, thawed, thawed, thawed, thawed)} {
		for now := probeEvery; now <= frozenAt; now += probeEvery {
			if m.probe(now); m.head(now).Ready != (now < frozenAt) {
				t.Fatalf("at %v it says %+v", now, m.head(now))
			}
		}
		if m.reach(1, frozenAt); !m.head(frozenAt).Ready {
			t.Error("it is not ready once it has caught up")
		}
	}
}
