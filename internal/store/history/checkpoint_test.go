package history

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/store/disk"
	"tidewater/internal/store/wal"
)

// Every operator computes the same checkpoint, so one that cannot be stored stops them all.
func TestACheckpointLargerThanARecordIsStoredAndExported(t *testing.T) {
	s, ledger := newStory(t), make([]byte, wal.MaxRecordBytes+1)
	log, err := wal.Open(disk.OS{}, t.TempDir(), wal.Options{})
	s.must(err)
	defer func() { s.must(log.Close()) }()
	s.Recorder = NewRecorder(log)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ledger)
	segment := s.seal(s.items(1))
	s.Segment(segment, true)
	at := s.Checkpoint(&Checkpoint{Block: s.next(segment), Mark: segment.Oldest, Ledger: ledger})
	s.sync()

	c, err := ReadCheckpoint(log, s.g, at)
	if s.must(err); !bytes.Equal(c.Ledger, ledger) {
		t.Error("it was not read back whole")
	}
	// An export scans the log as a restart does.
	exported := false
	s.must(Read(bytes.NewReader(s.export(0, 1, 1)), s.g, func(b Block) error {
		exported = bytes.Equal(b.Checkpoint, ledger)
		return nil
	}))
	if !exported {
		t.Error("it was not exported whole")
	}
}

// A scan may start among a checkpoint's parts, and a crash may leave parts with no checkpoint.
func TestACheckpointThatLacksAPartIsPassedOver(t *testing.T) {
	s := newStory(t)
	s.log.Append(wal.KindCheckpoint, []byte{formPart, 9})
	ledger := bytes.Repeat([]byte{7}, partBytes+1)
	first := s.log.End()
	s.Checkpoint(&Checkpoint{Block: s.last, Mark: 1, Ledger: ledger})
	var parts []wal.Loc
	s.must(s.log.ScanKinds(first, wal.KindCheckpoint, wal.KindCheckpoint, func(r wal.Record) error {
		parts = append(parts, r.Loc)
		return nil
	}))
	for from, want := range map[wal.Loc]int{0: 1, parts[0]: 1, parts[1]: 0} {
		found := 0
		scanner := Scanner{Genesis: s.g, Checkpoint: func(c *Checkpoint) {
			if found++; !bytes.Equal(c.Ledger, ledger) {
				t.Errorf("a scan from %d gave %d wrong bytes", from, len(c.Ledger))
			}
		}}
		if s.must(scanner.Scan(s.log, from)); found != want {
			t.Errorf("a scan from %d found %d checkpoints, not %d", from, found, want)
		}
	}
}
