package ledger

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/protocol"
)

func find(name *[32]byte) *place {
	p := placeOf(name)
	return &p
}

func (t *table) len() (names int) {
	for _, b := range t.buckets {
		for ; b != nil; b = b.older {
			names += int(b.count)
		}
	}
	return names
}

func TestTableMatchesAMap(t *testing.T) { matchMap(t, newTable(Config{})) }

func matchMap(t *testing.T, table *table) {
	random, model := rand.New(rand.NewPCG(1, 2)), map[[32]byte]uint64{}
	var names [][32]byte
	var next uint64
	for round := range protocol.Stamp(40) {
		oldest := start + round*bucketSpan/4
		for range random.IntN(3 * chunkSize) {
			name := randomName(random, oldest+protocol.Stamp(random.Int64N(int64(2*bucketSpan))))
			if !table.add(find(&name), next) || table.add(find(&name), next+1) {
				t.Fatal("a name was not added exactly once")
			}
			model[name], names = next, append(names, name)
			next++
			table.relieve(nil)
		}
		next -= random.Uint64N(min(next, 2*chunkSize))
		if round%3 == 0 {
			original := table
			table = table.copyFrom(Config{NamesBytes: table.limit, Spill: table.spill}, 0)
			original.truncate(0)
		}
		table.truncate(next)
		least := table.least(oldest, next)
		table.forget(oldest)
		wantLeast := next
		names = slices.DeleteFunc(names, func(name [32]byte) bool {
			gone := model[name] >= next || protocol.ID(name).Expiry()/bucketSpan < oldest/bucketSpan
			if got, found := table.get(find(&name)); found == gone || found && got != model[name] {
				t.Fatalf("round %d: got %d, %v; want %d, %v", round, got, found, model[name], !gone)
			}
			if !gone {
				wantLeast = min(wantLeast, model[name])
			}
			return gone
		})
		if table.limit == 0 && table.len() != len(names) || least != wantLeast {
			t.Fatalf("round %d: %d names from %d, want %d from %d", round, table.len(), least, len(names), wantLeast)
		}
	}
}

func TestOneExpiryForEverything(t *testing.T) {
	const count = largeCells
	table := newTable(Config{})
	name := func(i uint64) *[32]byte {
		var name [32]byte
		binary.BigEndian.PutUint64(name[8:], i)
		return &name
	}
	for _, keep := range []uint64{count - 5, largeCells / 4 * 3, 5} {
		for i := uint64(table.len()); i < count; i++ {
			if !table.add(find(name(i)), i) || table.add(find(name(i/2)), i) {
				t.Fatalf("name %d was not added exactly once", i)
			}
		}
		if table.buckets[0].older == nil || table.least(0, count) != 0 {
			t.Fatal("no second bucket took over, or it hides the first")
		}
		table.truncate(keep)
		for i := range uint64(count) {
			if got, found := table.get(find(name(i))); found != (i < keep) || found && got != i {
				t.Fatalf("keeping %d: name %d gives %d, %v", keep, i, got, found)
			}
		}
	}
}

// A client can fix some bytes of its names, and a liar all of them.
func TestGroundNamesDoNotCrowdTheIndex(t *testing.T) {
	for offset := 6; offset+2 <= bucketBytes+keyBytes; offset++ {
		table := newTable(Config{})
		for i := range uint64(1 << 15) {
			var name [32]byte
			binary.BigEndian.PutUint16(name[offset:], uint16(i))
			table.add(find(&name), i)
		}
		row := 0
		for _, cell := range table.buckets[0].cells {
			if row++; cell == 0 {
				row = 0
			} else if row > 300 {
				t.Fatalf("names that differ at byte %d fill a row of cells", offset)
			}
		}
	}
}

func TestEveryByteOfAPendingReferenceIsHashed(t *testing.T) {
	for place := range len(protocol.Ref{}) {
		hashes := map[uint32]bool{}
		for value := range 256 {
			var ref protocol.Ref
			ref[place] = byte(value)
			hashes[hashRef(&ref, find((*[32]byte)(&ref)))] = true
		}
		if len(hashes) < 250 {
			t.Errorf("references that differ at byte %d have only %d hashes", place, len(hashes))
		}
	}
}

func TestAFingerprintDependsOnTheKeyAndNothingElse(t *testing.T) {
	var zero [32]byte
	for bit := range 8 * len(zero) {
		var name [32]byte
		name[bit/8] = 1 << (bit % 8)
		inKey := bit/8 >= bucketBytes && bit/8 < bucketBytes+keyBytes
		if differs := find(&name).fingerprint != find(&zero).fingerprint; differs != inKey {
			t.Errorf("bit %d changes the fingerprint: %t", bit, differs)
		}
		if differs := find(&name).bucket != 0; differs != (bit/8 < bucketBytes) {
			t.Errorf("bit %d changes the bucket: %t", bit, differs)
		}
	}
}
