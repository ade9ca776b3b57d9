//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewater/protocol"
)

// The outcomes of a call.
const (
	ordered = "ordered"
	notSent = "not_sent"
	never   = "never"
	unknown = "unknown"
)

// A name tells a call from every other.
type name struct {
	Account protocol.PublicKey
	Nonce   uint64
}

// A call is what a trader sent, and what it was told.
type call struct {
	name
	Trader string
	// Chained says that it must follow its trader's earlier chained calls, and Joined that it shares a Send with the last.
	Chained, Joined bool
	After           *name `json:",omitempty"`
	Sum             uint32
	Sent, Ended     time.Duration
	Outcomes        int
	Outcome, Why    string
	Position        uint64
}

// An item is a position as one reader saw it.
type item struct {
	name
	ID       protocol.ID
	Position uint64
	Time     protocol.Stamp
	Expired  bool // by that time
	Sum      uint32
	Head     string // the payload's first bytes
}

func itemOf(entry protocol.Entry, c protocol.Call) item {
	return item{name{c.Account, c.Nonce}, entry.ID, entry.Position, entry.Time, entry.Time > entry.ID.UnitExpiry(), crc32.ChecksumIEEE(c.Payload), string(c.Payload[:min(len(c.Payload), 7)])}
}

// A reading should have every position from From up to Next, or those of its account or topic.
type reading struct {
	Account    protocol.PublicKey
	Topic      string
	From, Next uint64
	Items      []item
}

type played struct {
	Name            string
	Outage          bool
	From, To, Ready time.Duration
}

// A race is a quote, a taker for it, and a cancel that was first sent Gap after the taker and then kept sending.
type race struct {
	Quote, Taker *call
	Gap          time.Duration
}

// A lease is one granted key's life: its grant, an order, its revocation, and one more order.
type lease struct {
	Owner protocol.PublicKey
	Calls [4]*call
}

type breach struct{ Promise, Example string }

type record struct {
	mu    sync.Mutex
	began time.Time
	// NewRules is when edition 8 and passes were in force.
	NewRules, Ended time.Duration
	Faults          []played
	Calls           []*call
	Races           []race
	Leases          []lease
	Passes          map[string]bool // by account
	Allowances      int
	Pruned          int
	// feeds has the whole feed under the name whole.
	feeds map[string]*reading
	// Each book's files and output, and one owner's events from a reader that hopped and from the replay.
	logs, printed, saved []string
	hopped, replayed     []json.RawMessage
	BookKills            int
	Breaches             []breach
}

const whole = "the whole feed"

func (r *record) now() time.Duration { return time.Since(r.began) }

func (r *record) with(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *record) fail(promise, format string, args ...any) {
	r.with(func() {
		r.Breaches = append(r.Breaches, breach{promise, fmt.Sprintf("%.1f s: ", r.now().Seconds()) + fmt.Sprintf(format, args...)})
	})
}

func (r *record) save() {
	r.with(func() {
		must(os.WriteFile(filepath.Join(*out, "record.json"), get(json.Marshal(object{"began": r.began, "record": r, "feeds": r.feeds})), 0o600))
	})
}
