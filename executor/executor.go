// Package executor runs a venue on a Tidewater feed. It applies the rules on nonces, grants, cancels and delayed
// takers, saves the state in the background, and gives each owner its events. docs/venue.md is its manual.
//
// A venue calls New, declares its tables with [NewMap] and [NewOrders], and then calls Open, Run and Close. Its functions
// run on Run's goroutine. They must depend only on the calls and the tables: not on the clock, on chance or on the
// order of a Go map. After a kill the executor loads its last snapshot and repeats the calls since, but tells nobody
// of an event twice. So a venue acts on the world only through [Executor.Emit].
package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater/client"
	"tidewater/executor/internal/flat"
	"tidewater/grant"
	"tidewater/internal/store/disk"
	"tidewater/protocol"
)

const (
	defaultKeys            = 1 << 21
	defaultGrants          = 1 << 26
	defaultKeep, leastKeep = 64 << 30, 1 << 20
)

// Config describes an Executor. Only Dir and the Venue's Network are required.
type Config struct {
	// Dir is the folder for the state and the events.
	Dir string
	// Venue is what owners name in their grants.
	Venue grant.Venue
	// Keys is how many keys may use any nonces, and at least 10,000. As many more may
	// use fresh default nonces at a time. The default is 2,097,152.
	Keys int
	// Grants is how many grants and revocations are kept before new keys are refused. A key that has a grant can always
	// be revoked. The default is 67,108,864. It can be changed only until it is reached.
	Grants int
	// KeepBytes is how much of the log stays on disk, and how much of the owners' events. The default is 64 GiB of each.
	KeepBytes int64

	// Version numbers the venue's own rules. Raise it whenever results or tables change.
	Version int
	// Upgrade converts the tables of a folder with a lower Version. Without it, Open refuses such a folder.
	Upgrade func(from int) error
	// Begin fills the tables of a new folder, and may call Import.
	Begin func() error

	// Granted is told of each valid grant or revocation. Refused is told of each invalid one, and of each call of a key
	// that is revoked or has expired. The venue executes none of those. By default, both emit a line of text.
	Granted func(*Call, *grant.Message)
	Refused func(*Call, error)

	// Line appends an event's line in events.log, with its newline, or nothing. The default gives the position,
	// the owner and the quoted data. Decode gives an event's data as a value for JSON, by default a string.
	// Both run on other goroutines, and must not touch the tables or keep their arguments.
	Line   func(to []byte, event *Event) []byte
	Decode func(data []byte) any
	// Output gets each line once it is on disk. A kill may keep lines from it, but repeats none.
	Output io.Writer
	// Saved is told of each snapshot once it is on disk, on another goroutine.
	Saved func(Snapshot)

	files disk.FS
}

// state is what a snapshot has besides the tables. It is the same on every copy.
type state struct {
	Network protocol.Hash `json:"network"`
	Rules   rules         `json:"rules"`
	// Next is the first position that has not been executed, and Time the latest of an entry.
	Next uint64         `json:"next"`
	Time protocol.Stamp `json:"time"`
	// Released counts the takers, cancels and deadlines that have come due.
	Released uint64 `json:"released"`
	// Grants is a chain of hashes over the valid grants and revocations.
	Grants protocol.Hash `json:"grants"`
	// Shared says that Import may have given nonces to the owners of granted keys.
	Shared bool         `json:"shared"`
	Tables []flat.Shape `json:"tables"`
}

// rules are the settings on which results depend.
type rules struct {
	Name    string        `json:"name"`
	Origins []string      `json:"origins"`
	Version int           `json:"version"`
	Keys    int           `json:"keys"`
	Grants  int           `json:"grants"`
	Orders  int           `json:"orders"`
	Delay   time.Duration `json:"delay"`
}

// cause is the call whose effects are being executed.
type cause struct {
	position uint64
	time     protocol.Stamp
}

// Executor is one copy of a venue. Only ServeHTTP and Read are safe for concurrent use.
type Executor struct {
	config  Config
	execute func(*Call)
	state   state
	cause   cause
	line    line
	busy    bool       // the venue's functions may be running
	tables  sync.Mutex // held while the store is in use
	store   flat.Store
	nonces  nonces
	grants  grant.Table
	shelf   shelf
	// unverified is the page that is being executed, until its grants have been checked on all cores.
	unverified iter.Seq2[protocol.Entry, protocol.Call]
	orders     interface { // or nil
		hasAccount(*protocol.PublicKey) bool
		settle(protocol.Stamp)
		forget()
		fetchAhead(*line, uint64)
	}
	batch []byte // events that the publisher has yet to get
	saver saver
	log   eventLog
	mail  mail

	lock      io.Closer
	publisher *publisher // nil unless the executor is open
	// sound ends when the disk fails. Nothing is published or saved after that.
	sound context.Context
	fail  context.CancelCauseFunc
}

var errNotOpen = errors.New("the executor is not open")

// New returns an Executor that has touched no file yet.
func New(config Config) *Executor {
	x := &Executor{config: config}
	c := &x.config
	if c.Keys = cmp.Or(c.Keys, defaultKeys); c.Granted == nil {
		c.Granted = x.emitGrant
	}
	if c.Refused == nil {
		c.Refused = x.emitRefusal
	}
	if c.Line == nil {
		c.Line = plainLine
	}
	if c.Decode == nil {
		c.Decode = func(data []byte) any { return string(data) }
	}
	if c.files == nil {
		c.files = disk.OS{}
	}
	c.Grants = cmp.Or(c.Grants, defaultGrants)
	x.state = state{Network: c.Venue.Network, Rules: rules{Name: c.Venue.Name, Version: c.Version, Keys: c.Keys, Grants: c.Grants}}
	x.state.Rules.Origins = slices.Sorted(slices.Values(c.Venue.Origins))
	x.nonces = newNonces(&x.store, c.Keys, &x.state.Time)
	x.grants = grant.Table{Venue: c.Venue, Shelf: &x.shelf, MaxRecords: c.Grants}
	x.sound, x.fail = context.WithCancelCause(context.Background())
	c.KeepBytes = cmp.Or(c.KeepBytes, defaultKeep)
	x.log.file = parts{files: c.files, path: x.path(logFile), keep: c.KeepBytes}
	x.mail.file = parts{files: c.files, path: x.path(mailFile), keep: c.KeepBytes, uncached: true}
	x.mail.init()
	return x
}

func (x *Executor) declare() *flat.Store {
	if x.execute != nil {
		panic("executor: a table was declared after Open")
	}
	return &x.store
}

// Next returns the first position that has not been executed.
func (x *Executor) Next() uint64 { return x.state.Next }

// Read lets another goroutine look at the tables once Open has returned. Execution waits meanwhile, and look must change nothing.
func (x *Executor) Read(look func()) {
	x.tables.Lock()
	defer x.tables.Unlock()
	look()
}

// Run executes the feed from Next, until ctx ends or something fails. After a failed write, mend the disk and start again: nothing is lost.
// An executor passes no bundles on, so its client can safely have SkipSignatures, which saves time.
func (x *Executor) Run(ctx context.Context, network *client.Client) error {
	if x.publisher == nil {
		return errNotOpen
	}
	if network.Genesis().Network() != x.state.Network {
		return errors.New("the client is of another network than the executor's Venue")
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(x.sound, func() { stop(context.Cause(x.sound)) })()
	return network.FollowSettled(ctx, x.state.Next,
		func(page *protocol.Proven) error { return x.Apply(page.All()) },
		func(certificate *protocol.Certificate) error { return x.Settle(certificate.Result.Settled()) })
}

// Apply executes calls, whose positions must run on from Next. It may read them twice, and their payloads must stay unchanged meanwhile.
// Run calls it for each page, and a venue's tests can instead.
func (x *Executor) Apply(calls iter.Seq2[protocol.Entry, protocol.Call]) error {
	if err := x.usable(); err != nil {
		return err
	}
	x.tables.Lock()
	defer x.tables.Unlock()
	var err error
	x.unverified, x.busy = calls, true
	end := x.state.Next
	for entry, call := range calls {
		if entry.Position != end {
			err = fmt.Errorf("position %d was given, and %d is next", entry.Position, end)
			break
		}
		c := &x.line.at(end).Call
		c.Entry, c.Key, c.Nonce, c.Payload, c.signer = entry, call.Account, call.Nonce, call.Payload, 0
		x.fetchAhead(end)
		if end++; end-x.state.Next > lineSteps {
			x.step(&x.line.at(x.state.Next).Call)
		}
	}
	for x.state.Next < end {
		x.step(&x.line.at(x.state.Next).Call)
	}
	x.unverified, x.busy, x.line = nil, false, line{}
	x.flush()
	return cmp.Or(x.usable(), err)
}

func (x *Executor) step(call *Call) {
	entry := &call.Entry
	if x.orders != nil {
		x.orders.settle(entry.Settled())
	}
	x.saveBefore(entry) // here a live copy and a replay have the same state
	if entry.Time > x.state.Time {
		x.state.Time = entry.Time
		if x.nonces.forgetGuests(); x.orders != nil {
			x.orders.forget()
		}
	}
	if x.cause = (cause{entry.Position, entry.Time}); x.authorize(call) {
		x.execute(call)
	}
	x.state.Next++
}

// Settle executes what is due at a settled time. Run calls it for each certificate, and a venue's tests can instead.
func (x *Executor) Settle(settled protocol.Stamp) error {
	if err := x.usable(); err != nil {
		return err
	}
	x.tables.Lock()
	defer x.tables.Unlock()
	if x.busy = true; x.orders != nil {
		x.orders.settle(settled)
	}
	x.busy = false
	x.flush()
	x.saveIfIdle(settled)
	return x.usable()
}

// usable says why the executor cannot go on, if it cannot.
func (x *Executor) usable() error {
	if x.publisher == nil {
		return errNotOpen
	}
	if x.shelf.err != nil {
		x.fail(fmt.Errorf("the grants in %s: %w", x.config.Dir, x.shelf.err))
	}
	return context.Cause(x.sound)
}

// Close saves the state, ends the streams and frees the folder. Call it once Run has returned.
func (x *Executor) Close() error {
	if x.publisher == nil {
		return nil
	}
	if x.busy { // a deferred Close must not save what a panic left half done
		x.fail(errors.New("the venue panicked"))
	}
	x.saver.wait()
	x.tables.Lock()
	if x.usable() == nil && x.hasChanged() {
		x.save()
	}
	x.tables.Unlock()
	x.publisher.stop()
	x.saver.wait()
	err := x.usable()
	if x.publisher = nil; err == nil && x.log.printed <= x.log.size {
		err = x.config.files.Remove(x.path(runningFile))
	}
	x.closeFiles()
	return err
}
