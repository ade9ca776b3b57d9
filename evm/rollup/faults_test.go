package rollup

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/memorydb"

	"tidewater/internal/store/disk"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// frail is a database with a log, whose unsynced end a power cut loses. One of its steps fails.
type frail struct {
	*memorydb.Database
	files *disk.Memory

	mu            sync.Mutex
	log           []ethdb.Batch
	synced        int
	steps, failAt int
}

func newFrail(seed int) *frail {
	return &frail{Database: memorydb.New(), files: disk.NewMemory(uint64(seed))}
}

func (f *frail) step() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.steps++; f.steps == f.failAt {
		return syscall.EIO
	}
	return nil
}

func (f *frail) Get(key []byte) ([]byte, error) {
	if found, err := f.Has(key); err != nil {
		return nil, err
	} else if !found {
		return nil, pebble.ErrNotFound
	}
	return f.Database.Get(key)
}

func (f *frail) Has(key []byte) (bool, error) {
	if err := f.step(); err != nil {
		return false, err
	}
	return f.Database.Has(key)
}

func (f *frail) SyncKeyValue() error {
	err := f.step()
	if err == nil {
		f.synced = len(f.log)
	}
	return err
}

func (*frail) Close() error                       { return nil }
func (f *frail) NewBatch() ethdb.Batch            { return frailBatch{f.Database.NewBatch(), f} }
func (f *frail) NewBatchWithSize(int) ethdb.Batch { return f.NewBatch() }

func (f *frail) Put(key, value []byte) error {
	batch := f.NewBatch()
	return errors.Join(batch.Put(key, value), batch.Write())
}

func (f *frail) Delete(key []byte) error {
	batch := f.NewBatch()
	return errors.Join(batch.Delete(key), batch.Write())
}

type frailBatch struct {
	ethdb.Batch
	f *frail
}

func (b frailBatch) Write() error {
	if err := b.f.step(); err != nil {
		return err
	}
	logged := memorydb.New().NewBatch()
	b.f.log = append(b.f.log, logged)
	return errors.Join(b.Replay(logged), b.Batch.Write())
}

func (f *frail) cutPower(random *rand.Rand) (err error) {
	f.files.Crash()
	f.Database, f.log = memorydb.New(), f.log[:f.synced+random.IntN(len(f.log)-f.synced+1)]
	for _, batch := range f.log {
		err = errors.Join(err, batch.Replay(f.Database))
	}
	return err
}

func (f *frail) open() (*Chain, error) {
	return folder{"chain", f.files, func(bool, func(error)) (ethdb.KeyValueStore, error) { return f, nil }}.open(config, protocol.Hash{})
}

// run executes the rest of a feed, and returns the last block that was shown, if any.
func (f *frail) run(t *testing.T, feed []position) (*types.Header, error) {
	chain, err := f.open()
	if err != nil {
		return nil, err
	}
	defer chain.Close()
	r := readerOf(t, chain)
	if err = r.apply(r.items(feed, int(chain.Cursor()), len(feed))); err == nil {
		err = r.settle(1 << 62)
	}
	return chain.CurrentHeader(), err
}

// lottery has five blocks. The fourth logs an event, and stores the hash of the first.
var lottery = []position{
	{0, signed(0)},
	{slotLength, signed(1)},
	{2 * slotLength, []byte("another application's")},
	{3 * slotLength, signed(2)},
	{4 * slotLength, signed(3, creating(common.FromHex("6001405f555f5fa060015ff3"), 1e6))},
	{5 * slotLength, signed(4)},
}

func TestAFailureAtAnyStepAndThenACrashLoseNoShownBlockAndChangeNoHash(t *testing.T) {
	sound := newFrail(0)
	want := must(sound.run(t, lottery))
	random := rand.New(rand.NewPCG(1, 2))
	for step := 1; step <= sound.steps+sound.files.Steps(); step++ {
		for _, powerCut := range []bool{false, true} {
			f := newFrail(step)
			if step <= sound.steps {
				f.failAt = step
			} else {
				f.files.FailAt(step - sound.steps)
			}
			shown, err := f.run(t, lottery)
			if f.failAt > 0 && !errors.Is(err, syscall.EIO) {
				t.Fatalf("step %d failed, and the executor said: %v", step, err)
			}
			if f.files.Kill(); powerCut {
				must(0, f.cutPower(random))
			}
			for range 2 { // what a restart shows is durable too
				after, err := f.run(t, nil)
				if err != nil || shown != nil && after.Number.Cmp(shown.Number) < 0 {
					t.Fatalf("step %d: it showed %+v, and came back with %+v: %v", step, shown, after, err)
				}
				shown = must(after, f.cutPower(random))
			}
			if got := must(f.run(t, lottery)); got.Hash() != want.Hash() {
				t.Fatalf("step %d: it went on to another chain", step)
			}
		}
	}
}

func TestAnOutcomeIsToldOnlyOnceItIsDurableAndASyncCoversAllThatWaited(t *testing.T) {
	f := newFrail(0)
	r, written := readerOf(t, must(f.open())), make(chan progress, reportsAhead)
	r.report = func(p progress) error { return wait.Put(t.Context(), written, p) }
	r.read(lottery, 0, len(lottery))
	first := must(Decode(lottery[0].payload)).Hash()
	if must(r.chain.Header(1)) != nil || must(r.chain.HeaderByHash(r.head.Hash())) != nil || must(r.chain.HeaderOfTransaction(first)) != nil {
		t.Fatal("a block can be read before it is synced")
	}
	close(written)
	before := f.steps
	r.check(r.chain.showAll(written, r))
	if f.steps != before+1 || f.synced != len(f.log) || len(r.seen) != 4 || r.seen[0].Hash != first || must(r.chain.HeaderOfTransaction(first)) == nil {
		t.Fatalf("%d steps synced %d of %d writes, and told of %v", f.steps-before, f.synced, len(f.log), r.seen)
	}
}

func TestNoFailedReadPassesForAnAbsence(t *testing.T) {
	f := newFrail(0)
	must(f.run(t, lottery))
	header, tx := must(must(f.open()).Header(4)), must(Decode(lottery[4].payload)).Hash()
	for name, read := range map[string]func(*Chain) (any, error){
		"a header":              func(c *Chain) (any, error) { return c.Header(4) },
		"a header by its hash":  func(c *Chain) (any, error) { return c.HeaderByHash(header.Hash()) },
		"a transaction's block": func(c *Chain) (any, error) { return c.HeaderOfTransaction(tx) },
		"a block":               func(c *Chain) (any, error) { return c.Block(header) },
		"receipts":              func(c *Chain) (any, error) { return c.Receipts(header) },
		"a transaction": func(c *Chain) (any, error) {
			found, _, err := c.Transaction(header, tx)
			return found, err
		},
		"a balance": func(c *Chain) (balance any, err error) {
			err = c.WithState(header, func(db *state.StateDB) error {
				balance = db.GetBalance(common.Address{1})
				return nil
			})
			return balance, err
		},
	} {
		for step := 1; ; step++ {
			f.failAt = 0
			chain := must(f.open())
			f.failAt = f.steps + step
			got, err := read(chain)
			failed := f.steps >= f.failAt
			if failed != errors.Is(err, syscall.EIO) || !failed && (err != nil || step == 1) {
				t.Fatalf("%s, with read %d failing: %v, %v", name, step, got, err)
			}
			if writes := len(f.log); !failed {
				break
			} else if chain.write(9, new(ration), nil, nil) == nil || len(f.log) != writes {
				t.Fatalf("%s: it wrote after a failed read", name)
			}
		}
	}
}

func TestAnExecutorStopsAtALostAncestor(t *testing.T) {
	f := newFrail(0)
	must(f.run(t, lottery[:4]))
	rawdb.DeleteHeader(f, rawdb.ReadCanonicalHash(rawdb.NewDatabase(f), 2), 2)
	if head, err := f.run(t, lottery); !errors.Is(err, errDamaged) || head.Number.Int64() != 3 {
		t.Fatalf("it went on to block %v: %v", head.Number, err)
	}
}

func TestTheQueueKeepsWhatWasSyncedThroughAFailureAndAPowerCut(t *testing.T) {
	for step := 1; step <= 8; step++ {
		f := newFrail(step)
		queue, from := must(f.open()).Queue(), common.Address{1}
		f.failAt = f.steps + step
		var synced, found []uint64
		for _, nonce := range []uint64{0, 1, 256, 257} {
			if errors.Join(queue.Put(from, must(Decode(signed(nonce)))), queue.Sync()) == nil {
				synced = append(synced, nonce)
			}
		}
		must(0, f.cutPower(rand.New(rand.NewPCG(1, uint64(step)))))
		must(0, must(f.open()).Queue().Each(func(sender common.Address, tx *types.Transaction) {
			if sender == from {
				found = append(found, tx.Nonce())
			}
		}))
		if len(synced) != (step-1)/2 || len(found) < len(synced) || !slices.Equal(found[:len(synced)], synced) {
			t.Errorf("with step %d failing, %v were synced, and %v came back", step, synced, found)
		}
	}
}
