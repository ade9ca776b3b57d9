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
	// be revoked. The default is 67,108,864. To raise it once it is reached, the venue may need a new name.
	Grants int
	// KeepBytes is how much of the log stays on disk, and how much of the owners' events. The default is 64 GiB of each.
	KeepBytes int64

	// Version numbers the venue's own rules. Raise it whenever results or tables change.
	Version int
	// Upgrade converts the tables of a folder with a lower Version. Without it, Open refuses such a folder.
	Upgrade func(from int) error
	// Begin fills the tables of a new folder, and may call Import.
	Begin func() error
	// StopAt ends Run with ErrStopped just before that position, unless it is zero. Give it to every copy, so that all change their rules there.
	StopAt uint64
	// NewRulesFrom is the position at which a venue that began under release 0.7.0 leaves this package's rules of that release. Give
	// every copy the same one. Without it, a folder of 0.7.0 stops where the rules first differ, and a new folder has only the new rules.
	NewRulesFrom uint64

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
	Shared bool `json:"shared"`
	// History is a chain of hashes over the changes of rules. NewRules says that a result has differed from that of release 0.7.0.
	History  protocol.Hash `json:"history,omitzero"`
	NewRules bool          `json:"new_rules,omitzero"`
	// Split says that a key's counters have got a window of their own.
	Split bool `json:"split,omitzero"`
	// OldKeys is the last of the keys whose counters could once get no window of their own: in an Import, under the rules of release 0.7.0, or before Keys rose.
	OldKeys flat.Ref `json:"old_keys,omitzero"`
	// OldTime is that of the Import, or of the end of those rules. Their keys may have forgotten what was stale by then.
	OldTime protocol.Stamp `json:"old_time,omitzero"`
	// Forgotten is later than the nonces of all guests that came before Keys rose.
	Forgotten protocol.Stamp `json:"forgotten,omitzero"`
	Tables    []flat.Shape   `json:"tables"`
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
	// ownNonces has the keys that were first granted after an Import, and so spent none of its shared nonces.
	ownNonces         *flat.Map[protocol.PublicKey, bool]
	refusedRevocation bool
	// unverified is the page that is being executed, until its grants have been checked on all cores.
	unverified iter.Seq2[protocol.Entry, protocol.Call]
	orders     interface { // or nil
		hasAccount(*protocol.PublicKey) bool
		settle(settled protocol.Stamp, atEntry bool)
		forget()
		checkLimit() error
		fetchAhead(*line, uint64)
	}
	batch []byte // events that the publisher has yet to get
	saver saver
	log   eventLog
	mail  mail

	oldRules *oldRules // nil if the venue began with the new ones
	// The copy is behind until it reaches the time at which Run began. Until then it may be repeating what it, or another copy, has told.
	behind bool
	began  protocol.Stamp
	// mayHaveTold says that the folder was not closed cleanly, and that the copy has not caught up since.
	mayHaveTold bool

	lock      io.Closer
	running   string     // the name of the folder's runningFile, if it has one
	publisher *publisher // nil unless the executor is open
	// sound ends when the disk fails. Nothing is published or saved after that.
	sound context.Context
	fail  context.CancelCauseFunc
}

var errNotOpen = errors.New("the executor is not open")

// New returns an Executor that has touched no file yet.
func New(config Config) *Executor {
	x := &Executor{config: config, behind: true}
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
	x.state.Rules.FormerNames = slices.Sorted(slices.Values(c.Venue.FormerNames))
	x.ownNonces = flat.NewMap[protocol.PublicKey, bool](&x.store, ownNoncesTable, c.Keys)
	x.grants = grant.Table{Venue: c.Venue, Shelf: &x.shelf, MaxRecords: c.Grants}
	x.sound, x.fail = context.WithCancelCause(context.Background())
	c.KeepBytes = cmp.Or(c.KeepBytes, defaultKeep)
	x.log.file = parts{files: c.files, path: x.path(logFile), keep: c.KeepBytes}
	x.mail.file = parts{files: c.files, path: x.path(mailFile), keep: c.KeepBytes, block: blockBytes, uncached: true}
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
	start := time.Now()
	setClock := func() { x.began = network.Now() - protocol.SpanOf(time.Since(start)) } // the client may correct its clock
	return network.FollowSettled(ctx, x.state.Next, func(page *protocol.Proven) error {
		setClock()
		return x.Apply(page.All())
	}, func(certificate *protocol.Certificate) error {
		setClock()
		return x.settle(certificate.Result.Settled(), certificate.Result.Time)
	})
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
	var stop protocol.Entry
	x.unverified, x.busy = calls, true
	end := x.state.Next
	for entry, call := range calls {
		if entry.Position != end {
			err = fmt.Errorf("position %d was given, and %d is next", entry.Position, end)
			break
		}
		if end == x.config.StopAt && end > 0 {
			stop, err = entry, ErrStopped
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
	if errors.Is(err, ErrStopped) { // here a live copy and a replay have the same state
		x.release(stop.Settled(), true)
		x.mayHaveTold = false
	}
	x.unverified, x.busy, x.line = nil, false, line{}
	x.flush()
	return cmp.Or(x.usable(), err)
}

func (x *Executor) step(call *Call) {
	entry := &call.Entry
	x.release(entry.Settled(), true)
	x.saveBefore(entry) // here a live copy and a replay have the same state
	x.reach(entry.Time)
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
func (x *Executor) Settle(settled protocol.Stamp) error { return x.settle(settled, settled) }

func (x *Executor) settle(settled, now protocol.Stamp) error {
	if err := x.usable(); err != nil {
		return err
	}
	x.tables.Lock()
	defer x.tables.Unlock()
	x.busy = true
	x.release(settled, false)
	x.busy = false
	x.reach(now)
	x.flush()
	x.saveIfIdle(settled)
	return x.usable()
}

func (x *Executor) release(settled protocol.Stamp, atEntry bool) {
	if x.orders != nil {
		x.orders.settle(settled, atEntry)
	}
}

// reach notes that all before a time of the feed has been executed.
func (x *Executor) reach(now protocol.Stamp) {
	if x.behind && now >= x.began {
		x.behind, x.mayHaveTold = false, false
		x.flush()
		x.publisher.send(job{caughtUp: true})
	}
}

// usable says why the executor cannot go on, if it cannot.
func (x *Executor) usable() error {
	if x.publisher == nil {
		return errNotOpen
	}
	if x.shelf.err != nil {
		x.fail(fmt.Errorf("%s: %w", x.path(shelfFile), x.shelf.err))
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
	x.saver.waitUntilTold()
	err := x.usable()
	switch x.publisher = nil; {
	case x.log.printed < x.log.end():
		err = errors.Join(err, x.markRunning(fmt.Sprint(runningFile, ".", x.log.printed)))
	case errors.Is(err, errTooEarly):
		err = errors.Join(err, x.markRunning(tooEarlyFile))
	case err == nil && !x.mayHaveTold && x.log.size == x.log.end():
		err = x.config.files.Remove(x.path(runningFile))
	}
	x.closeFiles()
	return err
}
