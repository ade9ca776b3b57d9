package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/store/disk"
)

// stopAll stops every operator until startAgain, and returns their disks.
func (w *world) stopAll() (disks []*disk.Memory) {
	for _, m := range w.machines {
		m.end(Stop, w.Storm)
		disks = append(disks, m.disk)
	}
	return disks
}

func (m *machine) startAgain(on *disk.Memory) {
	for m.end(Stop, 0); m.process == nil; m.failing = false {
		m.disk, m.downUntil = on, m.now
		m.boot()
		on.FailAt(0) // a storm cuts the power during some starts
	}
}

// mustSay demands a reason from some operators, none of which may have made a block since height.
func (w *world) mustSay(t *testing.T, machines []*machine, height uint64, reason string) {
	t.Helper()
	for _, m := range machines {
		if s := w.status(m.index); !strings.Contains(s.Behind, reason) || s.Consensus.Certified.Height > height {
			t.Fatalf("%v has certified %v and is %q, want %q", m, s.Consensus.Certified, s.Behind, reason)
		}
	}
}

func TestAFirstStartWaitsForEveryOperatorAndSaysForWhom(t *testing.T) {
	t.Parallel()
	direct(t, story(5*second), func(w *world) {
		w.machines[3].end(Stop, 4*second)
		w.runUntil(3 * second)
		w.mustSay(t, w.machines[:3], 0, "waiting for operators [3]")
	})
}

func TestEmptyDisksBeginNoSecondHistoryWhileItsHolderIsAway(t *testing.T) {
	t.Parallel()
	for _, n := range []int{5, 9} {
		s := story(18 * second)
		s.Operators = n
		direct(t, s, func(w *world) {
			w.runUntil(3 * second)
			disks, empty, holder := w.stopAll(), w.machines[:n-1], w.machines[n-1]
			var names []int
			for _, m := range empty {
				m.stale, names = true, append(names, m.operator)
				m.startAgain(disk.NewMemory(1))
			}
			w.runUntil(8 * second)
			w.mustSay(t, empty, 0, fmt.Sprintf("waiting for operators [%d]", n-1))

			holder.startAgain(disks[n-1])
			height := w.status(n - 1).Consensus.Certified.Height
			w.runUntil(16 * second)
			w.mustSay(t, w.machines, height, fmt.Sprintf("the network is halted: operators %v have stale disks", names))
			for _, m := range empty {
				m.startAgain(disks[m.index])
			}
		})
	}
}

// No peer can expose a disk if all have gone back together.
func TestNoSecondHistoryBeginsWhenEveryDiskIsEmptyOrOld(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		old      bool
		keyNotes []int
	}{
		"empty":                         {false, everyone},
		"empty, and one operator knows": {false, []int{2}},
		"snapshots of one moment":       {true, everyone},
	} {
		t.Run(name, func(t *testing.T) {
			s := story(15 * second)
			s.KeyNotes = true
			direct(t, s, func(w *world) {
				w.runUntil(2 * second)
				var wrong []*disk.Memory
				height := uint64(0)
				for _, m := range w.machines {
					if wrong = append(wrong, disk.NewMemory(1)); test.old {
						wrong[m.index], height = m.disk.Copy(), max(height, w.status(m.index).Consensus.Certified.Height)
					}
				}
				w.runUntil(5 * second)
				disks := w.stopAll()
				for _, m := range w.machines {
					if m.stale = true; !slices.Contains(test.keyNotes, m.index) {
						m.keyNote = keyNote{}
					}
					m.startAgain(wrong[m.index])
				}
				w.runUntil(13 * second)
				w.mustSay(t, w.machines, height, "the network is halted: operators [0 1 2 3 4] have stale disks")
				for _, m := range w.machines {
					m.startAgain(disks[m.index])
				}
			})
		})
	}
}

// A backup has the key and the genesis, and none of the notes beside the key.
func TestKeysFromABackupBeginNoSecondHistory(t *testing.T) {
	t.Parallel()
	for name, unmarked := range map[string][]int{"no backup has the marker": everyone, "all but one have it": {2}} {
		t.Run(name, func(t *testing.T) {
			s := story(10 * second)
			s.KeyNotes = true
			direct(t, s, func(w *world) {
				w.runUntil(3 * second)
				disks := w.stopAll()
				for _, m := range w.machines {
					m.stale, m.keyNote = true, keyNote{hasRun: m.keyNote.hasRun && slices.Contains(unmarked, m.index)}
					m.startAgain(disk.NewMemory(1))
				}
				w.runUntil(8 * second)
				w.mustSay(t, w.machines, 0, "waiting for")
				w.mustSay(t, w.machines[2:3], 0, "its key has no marker")
				for _, m := range w.machines {
					m.startAgain(disks[m.index])
				}
			})
		})
	}
}

func TestAFirstStartWaitsForAKeyToBeMarkedNew(t *testing.T) {
	t.Parallel()
	s := story(5 * second)
	s.KeyNotes = true
	direct(t, s, func(w *world) {
		unmarked := w.machines[3]
		unmarked.keyNote.hasRun = true
		unmarked.startAgain(unmarked.disk)
		w.runUntil(3 * second)
		w.mustSay(t, w.machines[:3], 0, "waiting for operators [3]")
		w.mustSay(t, w.machines[3:4], 0, "--mark-new-key")
		unmarked.keyNote.hasRun = false
		unmarked.startAgain(unmarked.disk)
	})
}

func TestAFirstStartSurvivesABlackoutJustAsMarkersGo(t *testing.T) {
	t.Parallel()
	for operator := range 5 {
		s := story(3 * second)
		s.KeyNotes = true
		direct(t, s, func(w *world) {
			for w.machines[operator].NeverRan() && w.now < 2*second {
				w.runUntil(w.now + ms/10)
			}
			w.mustSay(t, w.machines[operator:][:1], 0, "")
			for _, m := range w.machines {
				m.end(PowerCut, 100*ms)
			}
		})
	}
}

// The peers that have had new disks since it stopped hold no header of its lane.
func TestAnOldDiskIsFoundOutAfterEveryPeerHasHadANewOne(t *testing.T) {
	t.Parallel()
	s := story(10 * 60 * second)
	s.Operators, s.Tick, s.Gap = 9, 100*ms, 2*second
	direct(t, s, func(w *world) {
		w.runUntil(2 * second)
		away, old := w.machines[8], w.machines[8].disk.Copy()
		w.runUntil(6 * second)
		away.end(Stop, w.Storm)
		w.runUntil(10 * second)
		for _, m := range w.machines[:8] {
			m.judge.swapped(m, 0)
			m.startAgain(disk.NewMemory(1))
			for w.runUntil(w.now + second); m.trouble() != ""; w.runUntil(w.now + lookEvery) {
				if w.now > 100*second {
					t.Fatalf("%v %s", m, m.trouble())
				}
			}
		}
		away.judge.swapped(away, 2*second)
		away.startAgain(old)
		w.Storm = w.now + second
	})
}

// Snapshots of whole machines take the keys' folders back too, so nothing tells those four.
func TestTheLastHolderOfAHistoryDoesNotJoinASecond(t *testing.T) {
	t.Parallel()
	meetASecondHistory(t, 150*second)
	meetASecondHistory(t, 300*second) // by when the others no longer hold the blocks that would show it
}

func meetASecondHistory(t *testing.T, at time.Duration) {
	t.Helper()
	s := story(10 * 60 * second)
	w := newWorld(s, nil)
	outcome := w.guard(func() {
		w.begin()
		w.clients.stopped = true
		w.runUntil(2 * second)
		var snapshots []*disk.Memory
		for _, m := range w.machines[:4] {
			snapshots = append(snapshots, m.disk.Copy())
		}
		w.runUntil(5 * second)
		holder := w.stopAll()[4]

		// The judge would rightly object to the second history, so it forgets the first.
		j := &w.judge
		j.chain, j.head, w.machines[4].lost = j.chain[:1], nil, true
		clear(j.results)
		clear(j.commits)
		clear(j.horizon)
		for operator := range 5 {
			j.unaware[operator] = true
		}
		for i, snapshot := range snapshots {
			w.machines[i].startAgain(snapshot)
		}
		w.runUntil(at)
		w.machines[4].startAgain(holder)
		w.runUntil(at + 10*second)
	})
	if v := outcome.Violation; v == nil || v.Rule != RuleHalt || !strings.Contains(v.Detail, "operator 4 stops: the other operators' block") {
		t.Errorf("the run ended with %v", v)
	}
}
