package sim

import (
	"bytes"
	"flag"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/core/pool"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
)

var everyone = []int{0, 1, 2, 3, 4}

var storySeed = flag.Uint64("story-seed", 1, "the seed of the stories, whose set-ups should hold for any")

func story(storm time.Duration, faults ...Fault) Scenario {
	return Scenario{Seed: *storySeed, Operators: 5, Tick: 50 * ms, MaxExpiry: 5 * second, Delay: 60 * ms, Gap: 200 * ms, Storm: storm, Faults: faults}
}

// direct runs a scenario with a script, which starts with the operators and may
// run the world into the storm.
func direct(t *testing.T, s Scenario, script func(*world)) Outcome {
	t.Helper()
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		script(w)
		w.finish()
	})
	if outcome.Violation != nil {
		t.Fatal(outcome.Violation)
	}
	return outcome
}

func mustSee(t *testing.T, outcome Outcome, what string, least int) {
	t.Helper()
	if outcome.Seen[what] < least {
		t.Errorf("saw %d %s, want at least %d", outcome.Seen[what], what, least)
	}
}

func (w *world) status(operator int) replica.Status {
	return w.machines[operator].process.replica.Status()
}

// admit has only these operators take an item, from a new connection, so that their lanes list its
// reference. After submit a door may shed it, its body may go with the segment, or a trader may replay it.
func (w *world) admit(item pool.Item, operators ...int) {
	same := func(sent pool.Item) bool { return sent.ID == item.ID }
	w.clients.sent, w.clients.units = slices.DeleteFunc(w.clients.sent, same), slices.DeleteFunc(w.clients.units, same)
	for _, operator := range operators {
		p := w.machines[operator].process
		p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: new(pool.Source), Items: []pool.Item{item}})
	}
}

func TestTrapAcksAndPreparesNeverWaitForBodies(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second), func(w *world) {
		w.clients.stopped = true
		w.network.loses = func(_, _ int, message []byte) bool { return message[0] == replica.TagSupply }
		w.runUntil(second)
		for w.now < 4*second {
			w.submit([]pool.Item{w.fresh(4 * second)}, []int{0}, 0, false)
			w.runUntil(w.now + 100*ms)
			if lag := (w.trueTime() - w.judge.finalFrontier(0)).Duration(); lag > 500*ms {
				t.Fatalf("while no body can be fetched, blocks take the lane %v late", lag)
			}
		}
		w.network.loses = nil
	})
}

func TestField02OldAndEmptyDisksWhileRunningAndHalted(t *testing.T) {
	t.Parallel()
	for _, kind := range []Kind{OldDisk, EmptyDisk} {
		swap := Fault{Kind: kind, Who: []int{2}, At: 6 * second, For: second, Amount: 4 * second}
		mustSee(t, mustPass(t, story(9*second, swap)), "stale disks exposed", 1)
		halt := Fault{Kind: PowerCut, Who: everyone, At: 5 * second, For: 3 * second}
		mustSee(t, mustPass(t, story(9*second, halt, swap)), "stale disks exposed", 1)
	}
}

// carries reports whether a message is agreement's, and of one kind.
func carries[M consensus.Message](message []byte) bool {
	m, _ := consensus.Decode(message[1:])
	_, is := m.(M)
	return is && message[0] == replica.TagConsensus
}

// deliver hands over a message that the script held back.
func (w *world) deliver(from, to int, message []byte) {
	if sender, receiver := w.machines[from].process, w.machines[to].process; sender != nil && receiver != nil {
		receiver.receive(sender, peer.Lane, message)
	}
}

func TestField03TwinsLeaveEvidence(t *testing.T) {
	t.Parallel()
	s := story(8 * second)
	s.Twins = []int{3}
	direct(t, s, func(w *world) {
		first, twin := w.machines[3], w.machines[5]
		reach := func(machines ...*machine) {
			for i, p := range w.pairsOf(3) {
				p.reached[p.end(3)] = machines[i%len(machines)]
			}
			w.redial(3)
			w.runUntil(w.now + second)
		}
		reach(first)
		// Both resume from one disk, and no peer can warn either of the other.
		w.network.loses = func(from, _ int, message []byte) bool {
			return from == 3 && message[0] != replica.TagClock && !carries[*consensus.Ask](message)
		}
		first.end(Kill, 0)
		twin.end(Kill, 0)
		twin.disk = first.disk.Copy()
		reach(first)
		reach(twin)
		w.network.loses = nil
		reach(first, twin)
		w.runUntil(w.Storm)
		for _, m := range w.honest() {
			if forked := w.status(m.index).Forked; !slices.Equal(forked, s.Twins) {
				t.Errorf("%v has evidence against %v", m, forked)
			}
		}
	})
}

func TestField04AllDisksFillAndAreMended(t *testing.T) {
	t.Parallel()
	mustSee(t, mustPass(t, story(8*second, Fault{Kind: FullDisk, Who: everyone, At: 3 * second, For: 4 * second})), "stops on a full disk", 5)
}

// Twenty-four steps span a checkpoint and the start of a new file.
func TestField05AllLosePowerAtEveryStep(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 24; step++ {
		s := story(4 * second)
		s.Tick = 100 * ms
		mustSee(t, direct(t, s, func(w *world) {
			w.runUntil(2 * second)
			for _, m := range w.machines {
				m.failing, m.failingFor = true, 500*ms
				m.disk.FailAt(step)
			}
			w.runUntil(w.Storm)
		}), "starts", 7)
	}
}

// It runs alone, since other tests would draw runs' numbers, and so leave gaps in the ledger's ring of notes.
func TestField06NothingGrowsInALongRun(t *testing.T) {
	s := story(6 * time.Minute)
	s.Tick, s.Gap, s.RetainBytes = 100*ms, 100*ms, 1<<20
	direct(t, s, func(w *world) {
		m, most, disk := w.machines[0], map[string]int{}, int64(0)
		for minute := range 6 {
			for range 10 {
				w.runUntil(w.now + 5900*ms)
				c := takeCensus(m.process.replica)
				for kind, count := range c.counts() {
					switch kind {
					case "protocol.Tx":
						count /= 100 // these are the bytes of the last page, and each body has more than that
					case "sim.indexCells", "[]order.entryID":
						count /= 16 // the order's index grows by a group of 16 leaves at a time; see also below
					}
					// Agreement takes two minutes to fill its store of final blocks.
					if minute < 3 {
						most[kind], disk = max(most[kind], count), max(disk, m.disk.Used())
					} else if count > most[kind]*3/2+100 || m.disk.Used() > disk*3/2 {
						t.Fatalf("in minute %d: %d of %s after at most %d, and %d bytes on disk after %d", minute, count, kind, most[kind], m.disk.Used(), disk)
					}
				}
			}
		}
		// The index's size at any moment is a matter of chance, but it empties whenever nothing is pending.
		for end := w.now + 5*second; ; w.runUntil(w.now + s.Tick) {
			columns := takeCensus(m.process.replica).counts()["[]order.entryID"]
			if columns == 0 {
				break
			} else if w.now >= end {
				t.Fatalf("the order's index never empties, and has %d columns", columns)
			}
		}
	})
}

func TestField06AwayLongerThanRetention(t *testing.T) {
	t.Parallel()
	s := story(40*second, Fault{Kind: Kill, Who: []int{1}, At: 2 * second, For: 38 * second})
	s.RetainBytes = 200 << 10
	outcome := mustPass(t, s)
	mustSee(t, outcome, "joins", 1)
	mustSee(t, outcome, "pruned logs", 4)
}

func TestField07RestartsInDifferentViews(t *testing.T) {
	t.Parallel()
	faults := []Fault{{Kind: Tangle, Who: everyone, At: second, For: 5 * second}}
	for operator := range 5 {
		offset := time.Duration(operator) * 900 * ms
		faults = append(faults, Fault{Kind: PowerCut, Who: []int{operator}, At: 3*second + offset, For: 9*second - 2*offset})
	}
	mustSee(t, direct(t, story(12*second, faults...), func(w *world) {
		w.schedule(Fault{Kind: Mute, Who: w.genesis.Leaders[:1], At: second, For: 2 * second}) // the tangle may spare it
	}), "view changes", 5)
}

func TestField09WithheldBodiesStopNothing(t *testing.T) {
	t.Parallel()
	direct(t, story(6*second), func(w *world) {
		w.network.loses = func(from, _ int, message []byte) bool { return from == 0 && message[0] == replica.TagSupply }
		w.runUntil(second)
		withheld, shared := w.fresh(4*second), w.fresh(4*second)
		w.admit(withheld, 0)
		w.admit(shared, 1, 2)
		w.runUntil(3 * second)
		_, booked := w.judge.positions[withheld.ID]
		if _, placed := w.judge.positions[shared.ID]; booked || !placed {
			t.Errorf("ordered: the withheld one %t, the other %t", booked, placed)
		}
		w.network.loses = nil
		w.runUntil(w.Storm)
		if _, placed := w.judge.positions[withheld.ID]; !placed {
			t.Error("the withheld one has no position, though its body can now be fetched")
		}
	})
}

func TestField10ResentAfterRestartAndJoin(t *testing.T) {
	t.Parallel()
	s := story(20*second, Fault{Kind: EmptyDisk, Who: []int{1}, At: 3 * second, For: 8 * second}, Fault{Kind: PowerCut, Who: everyone, At: 15 * second, For: second})
	s.MaxExpiry = 30 * second
	mustSee(t, direct(t, s, func(w *world) {
		w.runUntil(second)
		item := w.fresh(25 * second)
		for w.now < w.Storm {
			// Past the door, which would answer a repeat itself.
			for _, m := range w.machines {
				if p := m.process; p != nil {
					p.arrive(replica.Frame{Stamp: p.clock.Now(), Source: &p.sources[0], Items: []pool.Item{item}})
				}
			}
			w.runUntil(w.now + 300*ms)
		}
		if _, placed := w.judge.positions[item.ID]; !placed {
			t.Error("the transaction has no position")
		}
	}), "joins", 1)
}

func TestField14PausedForOneTenAndSixtySeconds(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{second, 10 * second, 60 * second} {
		if outcome := mustPass(t, story(2*second+length, Fault{Kind: Pause, Who: []int{1}, At: 2 * second, For: length})); outcome.Settled > 5*second {
			t.Errorf("after a pause of %v it took %v to come back", length, outcome.Settled)
		}
	}
}

func TestField17OutageLongerThanEveryExpiryWithWrongClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		outcome := mustPass(t, story(45*second, Fault{Kind: WrongClock, Who: []int{0}, At: second, For: second, Amount: skew},
			Fault{Kind: Partition, Who: []int{0, 1}, At: 5 * second, For: 40 * second}))
		if outcome.Resumed > 5*second {
			t.Errorf("receipts resumed after %v", outcome.Resumed)
		}
	}
}

func TestField19AnOperatorThatDivergesStops(t *testing.T) {
	t.Parallel()
	w := newWorld(story(5*second, Fault{Kind: Kill, Who: []int{1}, At: 1500 * ms, For: 100 * ms}), nil)
	outcome := w.guard(func() {
		w.begin()
		w.runUntil(second)
		body := slices.Clone(w.fresh(4 * second).Body)
		body[len(body)-20] ^= 1
		// Operator 1 lists it as an earlier release could, and forgets its verdict in a restart.
		// Operator 2 sees the body first at its own door, which takes it for valid.
		forged := w.newItem(body.Tx(), false)
		w.network.loses = func(_, to int, message []byte) bool { return to == 2 && bytes.Contains(message, body) }
		w.admit(forged, 1)
		w.judge.signers[1].mayWithdraw = true
		w.runUntil(3500 * ms)
		w.admit(forged, 2)
		w.network.loses = nil
		w.finish()
	})
	if v := outcome.Violation; v == nil || v.Rule != RuleHalt || !strings.HasPrefix(v.Detail, "operator 2 stops: this operator's result") {
		t.Errorf("an operator took a forgery for valid, and the run ended with %v", v)
	}
}

func TestField20ACertifiedBlockLosesToATimeout(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := story(15*second, Fault{Kind: Coup, Who: []int{0}, At: 2 * second, For: 13 * second})
		s.Seed = seed
		mustPass(t, s)

		// A coup rewinds only by chance, so this run first makes sure of it.
		s.Faults = []Fault{{Kind: Coup, Who: []int{0}, At: 5 * second, For: 10 * second}}
		mustSee(t, direct(t, s, func(w *world) {
			w.runUntil(2 * second)
			// Only the leader hears the prepares, and the others hear neither its certificates nor, if they are its heir, its blocks.
			leader, heir := w.genesis.Leaders[0], w.genesis.Leaders[1]
			w.network.loses = func(from, to int, data []byte) bool {
				if data[0] != replica.TagConsensus {
					return false
				}
				switch message, _ := consensus.Decode(data[1:]); message := message.(type) {
				case *consensus.Prepare:
					return message.View == 0 && to != leader
				case *consensus.Proposal, *consensus.Blocks:
					return to == heir
				}
				return from == leader
			}
			w.runUntil(4 * second)
			w.network.loses = nil
		}), "rewinds", 1)
	}
}

// The others once kept only what followed checkpoints that nobody could join from.
func TestALaggardIsNeededAfterCheckpointsWithoutCertificates(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		restart, s := variant%2 == 1, story(18*second, Fault{Kind: Kill, Who: []int{1}, At: second, For: 17 * second})
		if variant >= 2 {
			s.RetainBytes = 200 << 10
		}
		direct(t, s, func(w *world) {
			w.runUntil(9 * second)
			w.network.loses = func(_, _ int, message []byte) bool {
				m, _ := consensus.Decode(message[1:])
				commit, ok := m.(*consensus.Commit)
				return message[0] == replica.TagConsensus && ok && commit.Result.HasCheckpoint()
			}
			w.runUntil(w.Storm - 100*ms)
			w.network.loses = nil
			if w.machines[0].lose(); restart {
				for _, m := range w.honest() {
					m.end(Kill, 0)
				}
			}
		})
	}
}

// Ordering once counted as progress while sealing was stuck.
func TestALaggardThatCannotGetBodiesJoinsPromptly(t *testing.T) {
	t.Parallel()
	direct(t, story(10*second), func(w *world) {
		w.runUntil(2 * second)
		w.clients.stopped = true
		w.network.loses = func(_, to int, message []byte) bool { return to == 1 && message[0] == replica.TagSupply }
		w.admit(w.fresh(4*second), 0, 2, 3, 4)
		if w.runUntil(6 * second); w.status(1).Counts.Joins == 0 {
			t.Error("after four seconds it has not joined")
		}
		w.network.loses = nil
	})
}

func (c *census) counts() map[string]int {
	counts := map[string]int{}
	for _, tally := range []map[reflect.Type]int{c.objects, c.items} {
		for kind, count := range tally {
			counts[kind.String()] = count
		}
	}
	return counts
}

// For one tick after its renewal, a stale operator once admitted what it did not list.
func TestWhatAnOperatorAdmitsAsItComesBackIsOrdered(t *testing.T) {
	t.Parallel()
	s := story(8*second, Fault{Kind: OldDisk, Who: []int{1}, At: 3 * second, For: 100 * ms, Amount: 500 * ms})
	for range 4 { // in some runs another cause keeps it behind through that tick
		direct(t, s, func(w *world) {
			wasStale := false
			for w.runUntil(3*second + ms); ; w.runUntil(w.now + ms/10) {
				if w.now >= w.Storm {
					t.Fatalf("it did not come back, or was never stale (%t)", wasStale)
				}
				if w.machines[1].process != nil {
					status := w.status(1)
					if wasStale = wasStale || status.Consensus.Stale; wasStale && status.Behind == "" {
						break
					}
				}
			}
			item := w.fresh(4 * second)
			w.admit(item, 1)
			w.runUntil(w.Storm)
			if _, placed := w.judge.positions[item.ID]; !placed {
				t.Error("the transaction has no position")
			}
		})
		s.Seed++
	}
}

// It once fetched its own lane back, restarted, and went on from the agreed tip.
func TestTrapAStaleOperatorThatRestartsAgainDoesNotForkItsLane(t *testing.T) {
	t.Parallel()
	direct(t, story(8*second, Fault{Kind: OldDisk, Who: []int{1}, At: 3 * second, For: 100 * ms, Amount: second}), func(w *world) {
		w.runUntil(2700 * ms)
		w.network.loses = func(from, _ int, message []byte) bool {
			m, _ := consensus.Decode(message[1:])
			_, rejoin := m.(*consensus.Rejoin)
			return from == 1 && (rejoin || message[0] == replica.TagSegment)
		}
		w.runUntil(5 * second)
		w.machines[1].end(Kill, 0)
		w.network.loses = nil
	})
}
