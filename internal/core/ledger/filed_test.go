package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"tidewater/protocol"
)

func spillToMemory(data []byte) (io.ReaderAt, error) { return bytes.NewReader(data), nil }

func TestATableWithBucketsOnDiskMatchesAMap(t *testing.T) {
	for _, limit := range []int{8 << 10, 100 << 10} {
		matchMap(t, newTable(Config{NamesBytes: limit, Spill: spillToMemory}))
	}
}

func TestATableKeepsInMemoryWhatAFullDiskDoesNotTake(t *testing.T) {
	tries := 0
	matchMap(t, newTable(Config{NamesBytes: 100 << 10, Spill: func(data []byte) (io.ReaderAt, error) {
		if tries++; tries%8 != 0 {
			return nil, errors.New("full")
		}
		return spillToMemory(data)
	}}))
}

// held returns the memory of a table's indexes, records and filters.
func (t *table) held() (bytes int) {
	for _, b := range t.buckets {
		for ; b != nil; b = b.older {
			for _, chunk := range b.chunks {
				bytes += recordBytes * cap(chunk)
			}
			if bytes += 4 * cap(b.cells); b.filed != nil {
				bytes += 8*cap(b.filed.filter) + 8*cap(b.filed.shelves)
			}
		}
	}
	return bytes
}

// expiries give that of a name, from the time of its order.
var expiries = map[string]func(now protocol.Stamp, random *rand.Rand) protocol.Stamp{
	"one lifetime": func(now protocol.Stamp, _ *rand.Rand) protocol.Stamp { return now + 29*protocol.Second },
	"one expiry":   func(protocol.Stamp, *rand.Rand) protocol.Stamp { return start },
	"any lifetime": func(now protocol.Stamp, random *rand.Rand) protocol.Stamp {
		return now + protocol.Stamp(random.Int64N(int64(29*protocol.Second)))
	},
}

func TestATableStaysWithinItsLimitAndTwoBytesAName(t *testing.T) {
	const limit, names = 2 << 20, 1 << 20
	for name, expiry := range expiries {
		random, table := rand.New(rand.NewPCG(1, 2)), newTable(Config{NamesBytes: limit, Spill: spillToMemory})
		for i := range names {
			id := randomName(random, expiry(start+10*protocol.Second*protocol.Stamp(i)/names, random))
			table.add(find(&id), uint64(i))
			if table.relieve(nil); i%4096 == 0 && table.held() > limit*3/2+2*i {
				t.Fatalf("with %s, %d names take %d KiB", name, i, table.held()>>10)
			}
		}
	}
}

func TestATableGivesNoAnswerFromADamagedDisk(t *testing.T) {
	table := newTable(Config{NamesBytes: 1, Spill: func(data []byte) (io.ReaderAt, error) {
		data[0] ^= 1
		return spillToMemory(data)
	}})
	name := randomName(rand.New(rand.NewPCG(1, 2)), start)
	table.add(find(&name), 0)
	table.relieve(nil)
	defer func() { _ = recover() }()
	t.Errorf("it answers %t", table.has(find(&name)))
}

// BenchmarkFiling adds 400,000 names for each second of the network's time.
func BenchmarkFiling(b *testing.B) {
	for name, expiry := range expiries {
		for _, limit := range []int{0, 32 << 20} {
			b.Run(fmt.Sprintf("%s/%dMiB", name, limit>>20), func(b *testing.B) {
				file, err := os.CreateTemp(b.TempDir(), "")
				if err != nil {
					b.Fatal(err)
				}
				defer func() { _ = file.Close() }()
				var end int64
				random, table := rand.New(rand.NewPCG(1, 2)), newTable(Config{NamesBytes: limit, Spill: func(data []byte) (io.ReaderAt, error) {
					n, err := file.Write(data)
					end += int64(n)
					return io.NewSectionReader(file, end-int64(n), int64(n)), err
				}})
				var places [warmSpan]place
				for i := 0; i < b.N; i += warmSpan {
					now := start + protocol.Second*protocol.Stamp(i)/400_000
					for k := range places {
						id := randomName(random, expiry(now, random))
						places[k].set(&id)
					}
					table.warm(places[:])
					for k := range places {
						table.add(&places[k], uint64(i+k))
					}
					if table.relieve(nil); i%(warmSpan<<12) == 0 {
						table.forget(now - afterlife)
					}
				}
				b.ReportMetric(float64(table.held()>>20), "MiB")
			})
		}
	}
}

func TestLedgersWithTheirNamesOnDiskBreakNoPromise(t *testing.T) {
	for seed := range uint64(30) {
		config := testConfig(t, 5, 8*second)
		config.NamesBytes, config.Spill = 1, spillToMemory
		w := newWorld(t, config, seed)
		var earlier *Checkpoint
		w.node.legacy = func(c *Checkpoint) Legacy {
			defer func() { earlier = c }()
			return Bequeath(w.node.orderer, w.node.sealer, earlier)
		}
		if err := w.run(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if ids, _ := w.node.sealer.ids.weigh(); ids > 0 {
			t.Fatalf("seed %d: %d bytes of IDs are in memory", seed, ids)
		}
	}
}
