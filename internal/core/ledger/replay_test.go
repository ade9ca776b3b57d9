package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/core/pool"
	"tidewater/protocol"
)

// stubsFrom has the seeds below old count by reference. The rest count by ID, from the start or from an upgrade.
func stubsFrom(seed, old uint64) uint64 {
	if seed < old {
		return 0
	}
	return []uint64{1, 50}[seed%2]
}

func TestMatchesALedgerThatForgetsNothing(t *testing.T) {
	for seed := range uint64(60) {
		config := testConfig(t, 5+4*int(seed%3), 3*second)
		s := newScript(config, seed)
		s.stubsFrom = stubsFrom(seed, 30)
		s.riot(start, 400)
		n := newNode(t, config, s)
		var last *Sealed
		for _, step := range s.steps {
			_, last = n.final(step)
		}
		if want := reference(config, s); len(want) < 500 || !slices.Equal(n.feed, want) {
			t.Fatalf("seed %d: a feed of %d differs from the reference's %d", seed, len(n.feed), len(want))
		}
		var tree protocol.Edge
		tree.Append(protocol.Leaves(n.feed)...)
		if r := last.Result; r.Root != tree.Root() || r.Size != tree.Size() || r.Batches != n.feed[r.Size-1].Batch+1 {
			t.Fatalf("seed %d: result %+v does not describe the feed", seed, r)
		}
	}
}

// bundleRiot has both formats, and takes bundles from the start or from a seam. Its lanes lag for long enough to be given up.
// From seed 30 on, it takes marks too. From seed 50 on, format 1 crosses over to the horizon with them, or later.
func bundleRiot(t testing.TB, seed uint64, blocks int) (Config, *script) {
	config := testConfig(t, 5+4*int(seed%3/2), 3*second)
	config.patienceTime = protocol.Stamp(1+seed%5) * second
	s := newScript(config, seed)
	s.stubsFrom, s.bundlesFrom = 1, []uint64{1, 40}[seed%2]
	if seed >= 30 {
		s.marksFrom = s.bundlesFrom + 60*(seed/2%2)
	}
	if seed >= 50 {
		s.oneHorizonFrom = s.marksFrom + 70*(seed/4%2)
	}
	s.riot(start, blocks)
	return config, s
}

func TestBundlesMatchTheModel(t *testing.T) {
	t.Parallel()
	var outOfTurn, held, diedListed, givenUp, late int
	for seed := range uint64(90) {
		config, s := bundleRiot(t, seed, 400)
		n, m := newNode(t, config, s), newModel(config, s)
		for _, step := range s.steps {
			if sealed := n.follow(m, step); sealed.Horizon < m.grace {
				held++
			}
			if outOfTurn += len(m.outOfTurn); slices.Max(m.lags) >= config.patienceTime {
				givenUp++
			}
			for _, ref := range s.bundles[:min(len(s.bundles), 4*int(step.block.Height))] {
				if id := protocol.ID(ref).Call(int(ref[31] % 2)); step.block.Height%16 == 0 && n.sealer.Decided(id, uint64(len(n.feed)), m.horizon) != m.decided(id) {
					t.Fatalf("seed %d, block %d: the sealer and the model differ on whether %s is decided", seed, step.block.Height, id)
				}
			}
		}
		diedListed, late = diedListed+m.died[config.Genesis.F()+1], late+m.late
	}
	if min(outOfTurn, held, diedListed, givenUp, late) < 50 {
		t.Errorf("too few cases: %d out of turn, %d blocks held by a viable unit, %d deaths with f+1 reports, %d blocks with a lane given up, %d read after their expiry",
			outOfTurn, held, diedListed, givenUp, late)
	}
}

func TestBundlesAreTheSameAfterRestartsAndRewinds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(90) {
		config, s := bundleRiot(t, seed, 300)
		config.maxLonely, config.patience = 10<<(seed%7), 20+5*seed
		runErratically(t, newNode(t, config, s), s, runStraight(t, config, s), seed)
	}
}

// Stored blocks need the batches that they were given.
func TestAnOpenValveClosesBatchesByTheBlocksEdition(t *testing.T) {
	for stubsFrom := range uint64(2) {
		config := testConfig(t, 9, 3*second)
		s := newScript(config, 1)
		s.stubsFrom, s.upgrade = stubsFrom, 1
		for at := start; at < start+2*second; at += 10 * ms {
			count, spread := 200, 300*ms // cycles that open the valve, and then a trickle that is in order
			if at >= start+300*ms {
				count, spread = 1, 1
			}
			for range count {
				ref := s.newTx(at + 2*second)
				for lane := range s.coming {
					s.list(ref, at+20*ms*protocol.Stamp(lane)+protocol.Stamp(s.random.Int64N(int64(spread))), lane)
				}
			}
			s.cut(at - ms)
		}
		n := newNode(t, config, s)
		var floor protocol.Stamp
		for _, step := range s.steps {
			ordered, _ := n.final(step)
			floor = max(floor, ordered.floor)
		}
		if floor == 0 || !slices.Equal(n.feed, reference(config, s)) {
			t.Errorf("stubs from %d: the valve's floor reached %d, or the feed differs from the reference's", stubsFrom, floor)
		}
	}
}

func TestField19PruningChangesNothing(t *testing.T) {
	for seed := range uint64(70) {
		config := testConfig(t, 5+4*int(seed%2), 3*second)
		config.maxLonely, config.patience = 4+int(seed), 20+5*seed
		if config.quantum = 1 + int(seed%7); seed%3 == 0 {
			config.maxLonely *= 10
		}
		s := newScript(config, seed)
		s.stubsFrom = stubsFrom(seed, 40)
		s.riot(start, 300)
		runErratically(t, newNode(t, config, s), s, runStraight(t, config, s), seed)
	}
}

// runStraight follows the script with no shortcut and no setback.
func runStraight(t *testing.T, config Config, s *script) (results []*Sealed) {
	config.plain = true
	n := newNode(t, config, s)
	for _, step := range s.steps {
		_, sealed := n.run(step)
		results = append(results, sealed)
	}
	return results
}

// runErratically follows the script while forgetting, restarting, and ordering
// blocks that lose. Transactions keep their cached words throughout.
func runErratically(t *testing.T, n *node, s *script, want []*Sealed, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	if seed%4 < 2 {
		n.aliases = random
	}
	kept := []*Checkpoint{GenesisCheckpoint(n.config.Genesis)} // the first is final
	for next, setbacks := uint64(0), 0; next < uint64(len(s.steps)); {
		_, sealed := n.run(s.steps[next])
		if sealed.Result != want[next].Result || sealed.Horizon != want[next].Horizon {
			t.Fatalf("seed %d, block %d: result %+v, want %+v", seed, next+1, sealed.Result, want[next].Result)
		}
		if c := sealed.Checkpoint; c != nil {
			if !bytes.Equal(c.Bytes(), want[next].Checkpoint.Bytes()) || c.Result() != sealed.Result {
				t.Fatalf("seed %d, block %d: the checkpoint differs", seed, next+1)
			}
			kept = append(kept, c)
			kept = kept[random.IntN(len(kept)):]
			n.forget(kept[0])
		}
		if next++; random.IntN(20) > 0 || setbacks == 25 {
			continue
		}
		setbacks++
		kept = kept[:1+random.IntN(len(kept))]
		back := kept[len(kept)-1]
		if random.IntN(2) == 0 {
			n.restore(back)
			kept = []*Checkpoint{back}
		} else {
			rival := s.rival(sealed.Block)
			rival.riot(sealed.Result.Time, 30)
			for _, step := range rival.steps {
				n.run(step)
			}
			n.rewind(back)
		}
		next = back.Block.Height
	}
}

// finish adds what a block has output or ignored to done. A note saves naming one again.
func finish(done map[protocol.Ref]bool, o *Ordered) {
	for _, tx := range slices.Concat(o.Txs, o.Ignored) {
		done[tx.Ref] = true
	}
}

// skips returns each lane's skipped references, in order.
func skips(o *Ordered) map[int][]protocol.Ref {
	refs := map[int][]protocol.Ref{}
	for _, skip := range o.Skipped {
		refs[skip.Lane] = append(refs[skip.Lane], skip.Tx.Ref)
	}
	return refs
}

func TestNotesOnRunsChangeNothing(t *testing.T) {
	noted := map[bool]int{} // by whether the note says done
	for seed := range uint64(35) {
		config := testConfig(t, 5+4*int(seed%3), 3*second)
		config.maxLonely, config.patience, config.quantum = 10<<(seed%5), 100, 1+int(seed%7)
		s := newScript(config, seed)
		s.stubsFrom = stubsFrom(seed, 20)
		s.riot(start, 200)
		noting := newNode(t, config, s)
		config.plain = true
		plain := newNode(t, config, s)
		gotDone, wantDone, isDone := map[protocol.Ref]bool{}, map[protocol.Ref]bool{}, map[*pool.Run]bool{}
		for i, step := range s.steps {
			got, _ := noting.run(step)
			want, _ := plain.run(step)
			finish(gotDone, got)
			finish(wantDone, want)
			for _, tx := range got.Ignored {
				if !slices.ContainsFunc(want.Ignored, func(other *pool.Tx) bool { return other.Ref == tx.Ref }) {
					t.Fatalf("seed %d, block %d: only the ledger with notes ignores %v", seed, i+1, tx.Ref)
				}
			}
			if !maps.EqualFunc(skips(got), skips(want), slices.Equal) || !maps.Equal(gotDone, wantDone) ||
				!bytes.Equal(snapshotOf(noting.orderer), snapshotOf(plain.orderer)) {
				t.Fatalf("seed %d, block %d: the states differ", seed, i+1)
			}
			for _, run := range noting.runs { // now, since a page of notes may soon give way to another
				if note, _ := noting.orderer.noteOf(run.Number()); len(run.Txs) > 1 && note != nil {
					isDone[run] = note.name == done
				}
			}
		}
		for _, is := range isDone {
			noted[is]++
		}
		if !slices.Equal(noting.feed, plain.feed) {
			t.Fatalf("seed %d: the feeds differ", seed)
		}
	}
	if noted[false] < 400 || noted[true] < 400 {
		t.Errorf("too few runs had notes: %v", noted)
	}
}

// Each operator has other notes and heeds another lane, yet all must reach one state and charge lanes alike.
func TestNotesAndUnheededLanesChangeNothingForBundles(t *testing.T) {
	t.Parallel()
	outOfTurn := 0
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 50, 51, 52, 53, 54, 55} {
		config, s := bundleRiot(t, seed, 200)
		config.plain = true
		plain, self := newNode(t, config, s), int(seed)%config.Genesis.N()
		config.plain = false
		for lane := range config.Genesis.N() {
			if lane != self {
				config.Unheeded.Add(lane)
			}
		}
		operator := newNode(t, config, s)
		for _, step := range s.steps {
			got, gotSealed := operator.final(step)
			want, wantSealed := plain.final(step)
			counts := make([]int, config.Genesis.N())
			for _, skip := range want.Skipped {
				if skip.Why == OutOfTurn {
					counts[skip.Lane]++
					outOfTurn++
				}
			}
			// A note calls a format 1 stub done if the bundle whose ID it has is. Only a liar lists one.
			for _, o := range []*Ordered{got, want} {
				o.Skipped = slices.DeleteFunc(o.Skipped, func(skip Skip) bool {
					return skip.Tx.ID.InBundle() && !skip.Tx.IsBundle() && skip.Tx.ID.UnitExpiry() < o.Horizon
				})
			}
			if gotSealed.Result != wantSealed.Result || !sameRefs(skips(got)[self], skips(want)[self]) || !slices.Equal(got.OutOfTurn, counts) {
				t.Fatalf("seed %d, block %d: the results or the skips differ, with %v out of turn against %v", seed, step.block.Height, got.OutOfTurn, counts)
			}
		}
	}
	if outOfTurn < 500 {
		t.Errorf("only %d reports were out of turn", outOfTurn)
	}
}

func TestRewindRefusesWhatItCannotReach(t *testing.T) {
	config := testConfig(t, 5, 3*second)
	s := newScript(config, 1)
	n := newNode(t, config, s)
	_, first := n.run(s.cut(start))
	_, lost := n.run(s.cut(start + 2*second))
	n.rewind(first.Checkpoint)
	n.forget(first.Checkpoint)
	n.forget(lost.Checkpoint)
	for _, c := range []*Checkpoint{GenesisCheckpoint(config.Genesis), lost.Checkpoint} {
		if n.orderer.Rewind(c, n.resolve) == nil || n.sealer.Rewind(c) == nil {
			t.Errorf("rewound to block %d", c.Block.Height)
		}
	}
	n.rewind(first.Checkpoint)
}

func TestRestoreRefusesABrokenWindow(t *testing.T) {
	config := testConfig(t, 5, 3*second)
	s := newScript(config, 1)
	s.list(s.newTx(start+second), start-2*ms)
	s.list(s.newTx(start+second), start-ms)
	n := newNode(t, config, s)
	_, sealed := n.run(s.cut(start))
	for _, entries := range [][]protocol.Entry{nil, n.feed[:1], n.feed[1:]} {
		window := func(uint64, uint64) ([]protocol.Entry, error) { return entries, nil }
		if _, _, err := Restore(config, sealed.Checkpoint, window, n.resolve); err == nil {
			t.Errorf("restored from window %v", entries)
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	config := testConfig(f, 5, 3*second)
	s := newScript(config, 1)
	s.stubsFrom, s.bundlesFrom, s.marksFrom, s.oneHorizonFrom = 10, 60, 90, 120
	s.riot(start, 150)
	n := newNode(f, config, s)
	for _, step := range s.steps {
		if _, sealed := n.run(step); sealed.Checkpoint != nil {
			f.Add(sealed.Checkpoint.Bytes())
		}
	}
	window := Window(func(from, _ uint64) ([]protocol.Entry, error) { return n.feed[min(from, uint64(len(n.feed))):], nil })
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := DecodeCheckpoint(data)
		if err != nil {
			return
		}
		if c.encode(); !bytes.Equal(c.Bytes(), data) {
			t.Fatal("a checkpoint does not encode to its own bytes")
		}
		_, unknown := config.Genesis.AtView(c.Block.View) // the replica orders no block of such a committee
		if o, _, err := Restore(config, c, window, pool.Item.Tx); err == nil && unknown == nil {
			o.Order(Input{Block: s.rival(c.Block).cut(start).block})
		}
	})
}

func TestTheLedgerChangesNothingInItsInput(t *testing.T) {
	config := testConfig(t, 5, 3*second)
	s := newScript(config, 1)
	s.stubsFrom, s.bundlesFrom = 1, 1
	s.riot(start, 20)
	n := newNode(t, config, s)
	contents := func() map[any]any {
		values := map[any]any{}
		for _, run := range n.runs {
			values[run] = reflect.ValueOf(run).Elem().Interface()
		}
		for _, tx := range n.txs {
			values[tx] = reflect.ValueOf(tx).Elem().Interface()
		}
		return values
	}
	for _, step := range s.steps {
		n.input(step)
	}
	before := contents()
	for _, step := range s.steps {
		n.run(step)
	}
	if len(n.feed) == 0 || !reflect.DeepEqual(contents(), before) {
		t.Errorf("ordering %d transactions changed a run or a transaction", len(n.feed))
	}
}

func snapshotOf(o *Orderer) []byte {
	snapshot, _ := o.rule.Freeze().AppendSnapshot(nil)
	return snapshot
}

// The Sealer encodes a checkpoint while the Orderer goes on.
func TestWhatIsFrozenIsWhatWasPendingAndStaysSo(t *testing.T) {
	for _, format1 := range []bool{false, true} {
		c := crowd{lanes: 21, rate: 10e3, retail: 0.14, faulty: 5, lie: scattered, format1: format1}
		config := testConfig(t, c.lanes, 30*second)
		o, _, err := Restore(config, GenesisCheckpoint(config.Genesis), nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		blocks, _ := c.blocks(config.Genesis.Network(), 600*ms)
		for _, in := range blocks[:len(blocks)/2] {
			o.Order(in)
		}
		frozen := o.Freeze()
		if len(frozen.Slots) != o.pending.count || o.pending.count < 100 {
			t.Fatalf("%d are frozen, of %d", len(frozen.Slots), o.pending.count)
		}
		for i, slot := range frozen.Slots {
			lane := i % c.lanes
			if !slices.Equal(frozen.Stamps(i, nil), o.rule.Stamps(slot, nil)) || frozen.Reported(lane, i) != o.rule.Reported(lane, slot) ||
				frozen.Listers(i) != o.rule.Listers(slot) || frozen.Copies(i, nil)[0].Tx != o.pending.held[slot].tx {
				t.Fatalf("slot %d is frozen otherwise than it is", slot)
			}
		}
		snapshot, signatures := frozen.encode(o.naming)
		for _, in := range blocks[len(blocks)/2:] {
			o.Order(in)
		}
		if later, signed := frozen.encode(o.naming); !bytes.Equal(later, snapshot) || !bytes.Equal(signed, signatures) {
			t.Error("later blocks have changed it")
		}
	}
}
