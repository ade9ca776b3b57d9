package book

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/executor"
	"tidewater/grant"
	"tidewater/protocol"
)

const takerDelay = 200 * protocol.Millisecond

var (
	network      = protocol.Hash{1}
	maker, taker = protocol.KeyFromSeed([32]byte{1}), protocol.KeyFromSeed([32]byte{2})
	names        = strings.NewReplacer(maker.Public().String()[:8], "maker", taker.Public().String()[:8], "taker")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func nonceAt(now protocol.Stamp) uint64 { return uint64(now/protocol.Millisecond) << 22 }

// expiring returns an ID with an expiry.
func expiring(expiry protocol.Stamp) (id protocol.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(expiry/protocol.Millisecond)<<16)
	return id
}

// rig is a book in a folder of its own, to which a test gives the feed.
type rig struct {
	testing.TB
	*Book
	config  executor.Config
	earlier Earlier
	past    *executor.Past
	delay   time.Duration // with a past
	output  strings.Builder
}

func prepareRig(t testing.TB, prepare func(*rig)) *rig {
	r := &rig{TB: t, config: executor.Config{Dir: t.TempDir(), Venue: grant.Venue{Network: network}}, earlier: Earlier{KeepResults: true}}
	if r.config.Output = &r.output; prepare != nil {
		prepare(r)
	}
	return r
}

func newRig(t testing.TB, prepare func(*rig)) *rig {
	r := prepareRig(t, prepare)
	r.restart()
	t.Cleanup(func() { must(0, r.Close()) })
	return r
}

func (r *rig) restart() {
	if r.Book != nil {
		must(0, r.Close())
	}
	if r.past == nil {
		r.Book = must(Open(r.config, r.earlier))
		return
	}
	r.Book = &Book{delay: r.delay}
	must(0, r.open(r.config, func() error { return r.Import(*r.past) }))
}

// flood executes calls at the next positions, which otherwise share an entry.
func (r *rig) flood(count int, entry protocol.Entry, call func(i int) protocol.Call) {
	first := r.Next()
	must(0, r.Apply(func(yield func(protocol.Entry, protocol.Call) bool) {
		for i := range count {
			if entry.Position = first + uint64(i); !yield(entry, call(i)) {
				return
			}
		}
	}))
}

func (r *rig) apply(entry protocol.Entry, key protocol.PublicKey, nonce uint64, payload string) {
	r.flood(1, entry, func(int) protocol.Call { return protocol.Call{Account: key, Nonce: nonce, Payload: []byte(payload)} })
}

// events returns the lines that were printed since it was last called.
func (r *rig) events() string {
	must(0, r.Sync())
	defer r.output.Reset()
	return names.Replace(r.output.String())
}

func (r *rig) expect(want string) {
	r.Helper()
	if got := r.events(); got != want {
		r.Errorf("got\n%swant\n%s", got, want)
	}
}

// withState gives a rig the folder of an earlier release.
func withState(format string, arguments ...any) func(*rig) {
	return func(r *rig) {
		must(0, os.WriteFile(filepath.Join(r.config.Dir, earlierFile), fmt.Appendf(nil, format, arguments...), 0o644))
		must(0, os.WriteFile(filepath.Join(r.config.Dir, "events.log"), nil, 0o644))
	}
}

// needsChoice reports whether a folder opens only if its results are to be kept. It must then open unasked.
func needsChoice(t *testing.T, prepare func(*rig)) bool {
	r := prepareRig(t, prepare)
	r.earlier.KeepResults = false
	b, err := Open(r.config, r.earlier)
	if err != nil && strings.Contains(err.Error(), "-keep-results") {
		must(0, must(Open(r.config, Earlier{KeepResults: true})).Close())
		must(0, must(Open(r.config, Earlier{})).Close())
		return true
	}
	must(0, must(b, err).Close())
	return false
}
