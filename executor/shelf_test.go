package executor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"tidewater/grant"
	"tidewater/protocol"
)

var (
	wallet  = must(grant.WalletFromHex(strings.Repeat("01", 32)))
	desk    = protocol.PublicKey{0x3b, 0x6a, 0x27, 0xbc}
	granted = must(wallet.Grant(testVenue, desk, (today + 1000*protocol.Second).Time()))
	revoked = must(wallet.Revoke(testVenue, desk))
)

// runOnce starts a venue, executes one call of the desk, and checks its event.
func runOnce(t *testing.T, dir string, payload []byte, want string) {
	t.Helper()
	s := newSums(dir, nil, func(c *Config) { c.Venue.MaxKeys = 1 })
	must(0, s.open())
	events := must(s.send(desk, payload))
	if must(0, s.Close()); !strings.Contains(events, want) || len(s.grants.Records()) > 0 {
		t.Fatalf("got %q for %q, with %d records in memory", events, want, len(s.grants.Records()))
	}
}

func TestFreeOwnersNeverFillTheGrants(t *testing.T) {
	t.Parallel()
	for _, withheld := range []bool{false, true} {
		dir := t.TempDir()
		s := openSums(t, dir, nil)
		s.grants.Revoked = map[string]bool{}
		for stranger := range 10_000 {
			s.grants.Revoked[fmt.Sprint("stranger ", stranger)] = true
		}
		must(s.send(keyOf(1), nil))
		if must(0, s.Close()); !withheld {
			runOnce(t, dir, granted, "granted")
		}
		runOnce(t, dir, revoked, "revoked 3b6a27bc")
		runOnce(t, dir, granted, "the key is revoked")
	}
}

func TestAShelfIsMendedAfterACrashAndRefusedAfterDamage(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := filepath.Join(dir, shelfFile)
	runOnce(t, dir, granted, "granted")
	older := must(os.ReadFile(path))
	runOnce(t, dir, revoked, "revoked")
	must(0, os.WriteFile(path, older, 0o644))
	runOnce(t, dir, []byte("1"), "the key is revoked")
	flipped := bytes.ReplaceAll(must(os.ReadFile(path)), []byte("/3b6a27bc"), []byte("/3b6a27bb"))
	for i, damaged := range [][]byte{older, flipped, nil} {
		must(0, os.WriteFile(path, damaged, 0o644))
		if err := newSums(dir, nil, nil).open(); !errors.Is(err, ErrDamaged) {
			t.Fatalf("damage %d gives %v", i, err)
		}
	}
}

func TestDamageToARunningShelfPublishesNothing(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"/3b6a27bb", "/3b6a27bd"} {
		dir := t.TempDir()
		path := filepath.Join(dir, shelfFile)
		runOnce(t, dir, granted, "granted")
		runOnce(t, dir, revoked, "revoked")
		s, file := openSums(t, dir, nil), must(os.OpenFile(path, os.O_WRONLY, 0))
		must(file.Write(bytes.ReplaceAll(must(os.ReadFile(path)), []byte("/3b6a27bc"), []byte(other))))
		must(0, file.Close())
		_, err := s.send(desk, []byte("1"))
		if closing := s.Close(); !errors.Is(err, ErrDamaged) || !errors.Is(closing, ErrDamaged) || s.output.Len() > 0 || len(s.saved) > 0 || s.mail.Next != 2 {
			t.Errorf("a call gives %v, and prints %q", err, s.output)
		}
	}
}

func TestAKeyActsForItsOwnerOnlyWhileItsGrantHolds(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), nil)
	until := func(position protocol.Stamp) []byte {
		return must(wallet.Grant(testVenue, desk, (today + position*protocol.Second).Time()))
	}
	total := func(sum int) string { return fmt.Sprintf(`%v "%d"`, wallet.Account(), sum) }
	for position, step := range []struct {
		payload []byte
		want    string
	}{
		{until(3), "granted"}, {[]byte("1"), total(1)}, {[]byte("1"), total(2)}, {[]byte("1"), "has expired"},
		{until(99), "granted"}, {[]byte("1"), total(3)}, {revoked, "revoked"}, {[]byte("1"), "the key is revoked"},
	} {
		if got := must(s.send(desk, step.payload)); !strings.Contains(got, step.want) {
			t.Errorf("position %d: got %q, want %q", position, got, step.want)
		}
	}
}

func TestTheHashCoversGrantsWhereverTheyAreKept(t *testing.T) {
	t.Parallel()
	hash := func(restarts bool, last []byte) protocol.Hash {
		dir := t.TempDir()
		s := openSums(t, dir, nil)
		if must(s.send(desk, granted)); restarts {
			must(0, s.Close())
			s = openSums(t, dir, nil)
		}
		must(s.send(desk, last))
		must(0, s.Close())
		return s.saved[len(s.saved)-1].Hash
	}
	if first := hash(false, revoked); first != hash(true, revoked) || first == hash(false, granted) {
		t.Error("the hash depends on snapshots, or not on the grants")
	}
}

func TestAFloodOfGrantsLeavesTheMemory(t *testing.T) {
	t.Parallel()
	s := openSums(t, t.TempDir(), nil)
	s.grants.Revoked, s.saver.rested = map[string]bool{}, today.Time().AddDate(100, 0, 0)
	for stranger := range maxUnshelved - 1 {
		s.grants.Revoked[fmt.Sprint(stranger)] = true
	}
	must(s.send(desk, revoked))
	if got := must(s.send(desk, granted)); len(s.grants.Revoked) > 0 || !strings.Contains(got, "the key is revoked") {
		t.Errorf("it keeps %d revocations, and says %q", len(s.grants.Revoked), got)
	}
}

func TestAShelfThatWasCutShortAtItsMakingIsMadeAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	temporary := filepath.Join(dir, shelfFile+".tmp")
	must(0, os.WriteFile(temporary, make([]byte, 4096), 0o600))
	runOnce(t, dir, granted, "granted")
	if _, err := os.Stat(temporary); err == nil {
		t.Error("the shelf was made in place, where a full disk could have left it unusable")
	}
}

func TestAFullShelfTakesNoNewKeyAndLetsNoRevokedOneTrade(t *testing.T) {
	t.Parallel()
	const limit = 3
	spare, late, withheld := keyOf(1), keyOf(2), keyOf(3)
	until := func(key protocol.PublicKey, seconds protocol.Stamp) []byte {
		return must(wallet.Grant(testVenue, key, (today + seconds*protocol.Second).Time()))
	}
	revoke, noRoom := func(key protocol.PublicKey) []byte { return must(wallet.Revoke(testVenue, key)) }, grant.ErrNoRoom.Error()
	limited := func(dir string, grants int) *sums { return newSums(dir, nil, func(c *Config) { c.Grants = grants }) }
	play := func(dir string, restarts bool) Snapshot {
		s := limited(dir, limit)
		must(0, s.open())
		for position, step := range []struct {
			key     protocol.PublicKey
			payload []byte
			want    string
		}{
			{desk, granted, "granted"}, {desk, granted, "granted"}, {desk, revoke(withheld), "revoked"}, {desk, revoke(withheld), "revoked"},
			{spare, until(spare, 50), "granted"}, // which fills it
			{late, until(late, 50), noRoom}, {desk, revoke(late), "revoked"}, {withheld, until(withheld, 50), "the key is revoked"},
			{spare, until(spare, 99), "granted"}, {spare, revoked, "revoked"}, {spare, revoked, "revoked"},
			{desk, []byte("1"), "the key is revoked"}, {spare, []byte("1"), wallet.Account().String()}, {keyOf(4), until(keyOf(4), 50), noRoom},
		} {
			if got := must(s.send(step.key, step.payload)); !strings.Contains(got, step.want) {
				t.Errorf("position %d: got %q, want %q", position, got, step.want)
			}
			if restarts && position%3 != 1 {
				must(0, s.Close())
				s = limited(dir, limit)
				must(0, s.open())
			}
		}
		must(0, s.Close())
		return s.saved[len(s.saved)-1]
	}
	dir := t.TempDir()
	if steady, restarted := play(t.TempDir(), false), play(dir, true); steady != restarted || steady.Grants != limit+2 {
		t.Errorf("the copies saved %#v and %#v", steady, restarted)
	}
	s := limited(dir, 100)
	must(0, s.open())
	defer s.Close()
	if got := must(s.send(late, until(late, 50))) + must(s.send(keyOf(4), until(keyOf(4), 50))); !strings.Contains(got, "the key is revoked") || !strings.Contains(got, "granted") {
		t.Errorf("once the limit has risen, a revoked key and a new one get %q", got)
	}
}

func TestAVenueThatRefusedARevocationTakesNewKeysUnderANewName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	named := func(grants int, name string, former ...string) *sums {
		return newSums(dir, nil, func(c *Config) { c.Grants, c.Venue.Name, c.Venue.FormerNames = grants, name, former })
	}
	s := named(1, "sums")
	must(0, s.open())
	s.grants.Recorded = 1 + leastSpare // as if strangers had filled it
	if got := must(s.send(desk, revoked)); !strings.Contains(got, grant.ErrNoRoom.Error()) {
		t.Fatalf("a revocation gets %q", got)
	}
	if must(0, s.Close()); named(9, "sums").open() == nil || named(9, "sums 2").open() == nil {
		t.Fatal("the limit rose with no change of name")
	}
	s = named(9, "sums 2", "sums")
	must(0, s.open())
	fresh := must(wallet.Grant(s.config.Venue, keyOf(1), (2 * today).Time()))
	for _, step := range []struct {
		key     protocol.PublicKey
		payload []byte
		want    string
	}{{desk, granted, "did not sign"}, {keyOf(1), fresh, "granted"}, {desk, must(wallet.Revoke(testVenue, keyOf(1))), "revoked"}} {
		if got := must(s.send(step.key, step.payload)); !strings.Contains(got, step.want) {
			t.Errorf("got %q, want %q", got, step.want)
		}
	}
	if must(0, s.Close()); named(9, "sums", "sums 2").open() == nil {
		t.Error("it took its former name again")
	}
}

func TestALimitOfGrantsCanRiseUntilItIsReached(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for key := range 3 {
		s := newSums(dir, nil, func(c *Config) { c.Grants = key + 2 })
		must(0, s.open())
		got := must(s.send(desk, must(wallet.Revoke(testVenue, keyOf(key)))))
		if must(0, s.Close()); !strings.Contains(got, "revoked") {
			t.Errorf("key %d: %s", key, got)
		}
	}
}

// BenchmarkShelf reports the size of grants.db for each record, and how long opening it takes. Give it -benchtime 1x.
func BenchmarkShelf(b *testing.B) {
	const records = 16 * maxUnshelved
	for b.Loop() {
		var s shelf
		path, sum := filepath.Join(b.TempDir(), shelfFile), uint32(0)
		must(s.open(path, nil, 0))
		for count := 0; count < records; {
			table := grant.Table{Revoked: map[string]bool{}} // revocations are the longer, and owners in order leave pages half empty
			for range maxUnshelved {
				table.Revoked[fmt.Sprintf("%064x/%v", count, desk)], count = true, count+1
			}
			sum = s.take(table.Records())
			must(0, s.put(table.Records()))
		}
		must(0, s.view(func(bucket *bbolt.Bucket) error {
			b.ReportMetric(float64(bucket.Tx().Size())/records, "B/record")
			return nil
		}))
		must(0, s.db.Close())
		began := time.Now()
		must(s.open(path, nil, sum))
		b.ReportMetric(float64(time.Since(began))/records, "open-ns/record")
		must(0, s.db.Close())
	}
}
