package book

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/executor"
	"tidewater/protocol"
)

// The killed book of release 0.7.0 has a snapshot at savedAt, and told the results up to toldUpTo.
const savedAt, toldUpTo = 43, 113

// goOn opens a folder, gives it the rest of a release's feed, and closes it.
func (rel *release) goOn(r *rig, newRulesFrom uint64) (log string, saved executor.Snapshot, err error) {
	r.config.NewRulesFrom, r.config.Saved = newRulesFrom, func(s executor.Snapshot) { saved = s }
	b, err := Open(r.config, r.earlier)
	if err == nil {
		err = errors.Join(b.Apply(rel.from(b.Next())), b.Close())
	}
	return string(must(os.ReadFile(filepath.Join(r.config.Dir, "events.log")))), saved, err
}

func TestTheOldRulesGiveTheLastReleasesResultsAndHash(t *testing.T) {
	t.Parallel()
	rel := loadRelease("c71484c8")
	for _, prepare := range []func(*rig){rel.stored, rel.replay} {
		if log, saved, err := rel.goOn(prepareRig(t, prepare), never); err != nil || log != rel.file("whole.log") || saved.Hash != rel.Hash {
			t.Errorf("it ends with %v at %v, or its log differs", err, saved)
		}
	}
}

func TestAllCopiesLeaveTheOldRulesAtOnePosition(t *testing.T) {
	t.Parallel()
	rel := loadRelease("c71484c8")
	told := rel.file("killed/events.log")
	want, wantSaved, err := rel.goOn(prepareRig(t, rel.replay), toldUpTo)
	if must(0, err); !strings.HasPrefix(want, told) || want == rel.file("whole.log") {
		t.Fatal("the rules must change, and only after what was told")
	}
	r := prepareRig(t, rel.stored)
	log, _, err := rel.goOn(r, 0)
	if err == nil || !strings.Contains(err.Error(), "-new-rules-from") || len(log) < len(told) || !strings.HasPrefix(want, log) || !strings.HasPrefix(rel.file("whole.log"), log) {
		t.Fatalf("with no position it must stop where the rules differ, and gives %v", err)
	}
	if log, saved, err := rel.goOn(r, toldUpTo); err != nil || log != want || saved != wantSaved {
		t.Errorf("it ends with %v at %v, and a replay at %v", err, saved, wantSaved)
	}
	for from, opens := range map[uint64]bool{0: true, toldUpTo: true, never: false} {
		if _, _, err := rel.goOn(r, from); (err == nil) != opens {
			t.Errorf("a restart with the position %d gives %v", from, err)
		}
	}
	if _, other, _ := rel.goOn(prepareRig(t, rel.replay), 0); other.Hash == wantSaved.Hash {
		t.Error("a copy that never had the old rules has the same hash")
	}
}

func TestNewRulesTakeBackNothingThatWasTold(t *testing.T) {
	t.Parallel()
	rel := loadRelease("c71484c8")
	for _, from := range []uint64{savedAt - 1, savedAt} {
		if log, _, err := rel.goOn(prepareRig(t, rel.stored), from); err == nil || log != rel.file("killed/events.log") {
			t.Errorf("new rules from %d give %v", from, err)
		}
	}
}

func TestTheTakersThatAreDueBeforeThePositionKeepTheOldRules(t *testing.T) {
	t.Parallel()
	const position = 4
	play := func(first uint64) string {
		r := newRig(t, func(r *rig) { r.config.NewRulesFrom = first })
		for i, payload := range []string{"buy 1 at 101", "sell 100 at 101", "buy 99 at 101", "cancel 1"} {
			r.apply(protocol.Entry{Time: protocol.EntryTime(today, today), ID: expiring(2 * today)}, maker.Public(), uint64(i), payload)
		}
		must(0, r.Settle(today+protocol.Second)) // as 0.7.0 does while the feed is idle
		r.config.NewRulesFrom = position
		r.restart()
		return r.events()
	}
	if upgraded, replay := play(never), play(position); upgraded != replay {
		t.Errorf("a copy that was upgraded at the position has\n%sand a replay\n%s", upgraded, replay)
	}
}

func TestAPositionThatWasTooEarlyCanBeReplaced(t *testing.T) {
	t.Parallel()
	rel := loadRelease("c71484c8")
	want, wantSaved, _ := rel.goOn(prepareRig(t, rel.replay), toldUpTo)
	r := prepareRig(t, rel.stored)
	if _, _, err := rel.goOn(r, savedAt); err == nil {
		t.Fatal("it took a position that had passed")
	}
	if log, saved, err := rel.goOn(r, toldUpTo); err != nil || log != want || saved != wantSaved {
		t.Errorf("it ends with %v at %v, and a replay at %v", err, saved, wantSaved)
	}
}
