// Package record is what a tidelab run leaves on disk for the checker to judge.
//
// Every process writes a folder of its own: a load generator its transactions, frames, certificates, lookups and
// feeds, and an operator its samples and, if it lies, its races. Each file is an append-only stream of one type,
// read in one pass from a folder or over HTTP, so a record may be far larger than memory. Run ties the folders
// together. Nothing here judges anything.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"tidewater/lab/workload"
	"tidewater/protocol"
)

// Time counts from the start of the first phase. It is stored to the microsecond.
type Time = time.Duration

// Never is the Time of something that did not happen. It is later than every other Time.
const Never Time = math.MaxInt64

// Run describes a whole run to the checker.
type Run struct {
	Workload   *workload.Workload `json:"workload"` // as played, that is, scaled
	Genesis    []byte             `json:"genesis"`  // the genesis file
	Start      time.Time          `json:"start"`
	Generators []Source           `json:"generators"`
	Operators  []Source           `json:"operators"`       // by operator number; empty if samples were not kept
	Doors      [][]Source         `json:"doors,omitempty"` // by operator, the samples of its door processes
	Faults     []Window           `json:"faults"`
	NotRun     []string           `json:"not_run"`  // fields and kinds that were not played
	Notes      []string           `json:"notes"`    // what was played otherwise than the file says
	Failures   []string           `json:"failures"` // what spoils the run, such as an operator that stopped unasked

	// Shaped is true if the lab delayed the links itself. Frame.Handed is then the time at which the bytes
	// reached the operator's socket. Otherwise it is when they left, and the network's delay comes on top.
	Shaped bool `json:"shaped"`
	// Solo is true if only operator 0 is real, so that no other can be asked anything.
	Solo bool `json:"solo,omitempty"`
	// NeverWithin, if not zero, replaces the promised time for proofs of never.
	NeverWithin time.Duration `json:"never_within,omitempty"`
}

// Window is a time during which a fault was in force. Catching up afterwards is not included.
type Window struct {
	Kind      string `json:"kind"`
	Operators []int  `json:"operators"`
	From      Time   `json:"from"`
	To        Time   `json:"to"`
	Faulty    bool   `json:"faulty"`
	Lying     bool   `json:"lying"`
	BeyondF   bool   `json:"beyond_f"`
}

// Generator describes one generator's folder. It is written last, so a folder without it is unfinished.
type Generator struct {
	Scene    string        `json:"scene"` // a digest of what was played
	Part     workload.Part `json:"part"`
	Start    time.Time     `json:"start"`
	Ended    Time          `json:"ended"` // when it stopped waiting for answers
	CPU      time.Duration `json:"cpu"`   // that it took during the phases
	Txs      uint64        `json:"txs"`
	Frames   uint64        `json:"frames"`
	Readers  []Reader      `json:"readers"`
	NotRun   []string      `json:"not_run"`
	Notes    []string      `json:"notes"`
	Failures []string      `json:"failures"`
}

// Reader is a feed reader, whose pages are in the stream Feed(Number).
type Reader struct {
	Number int `json:"number"`
	Site   int `json:"site"`
}

// Kind says why a transaction was sent.
type Kind uint8

// The kinds up to ProbeSecond are well-behaved. The rest come from client faults.
const (
	Order       Kind = iota // a non-maker's
	Quote                   // a maker's, new or a replacement
	Cancel                  // a maker's
	ProbeFirst              // the cancel of a pair
	ProbeSecond             // the taking order of a pair
	Subset
	Staggered
	Crafted
	NonceConflict
	NonceGap
	Flood
	Replay       // repeats the ID of an earlier transaction, with the same Ref or another valid one
	BadSignature // its Ref must take no position; its ID may, through the real transaction
	Malformed    // must take no position; ID and Ref are zero if the bytes have none
)

// WellBehaved tells whether the kind counts in the latency figures.
func (k Kind) WellBehaved() bool { return k <= ProbeSecond }

// Valid tells whether a transaction of this kind is new and correctly signed, so that it may take a position.
func (k Kind) Valid() bool { return k < Replay }

// Outcome is what a client had heard when it stopped waiting.
type Outcome uint8

// Receipted means that the client verified the receipt against the genesis file.
const (
	Unanswered Outcome = iota
	Receipted
	Refused
	// Unasked is for a client that asked nobody for its receipt, and heard no refusal.
	Unasked
)

// Place is what a receipt or a feed says about a transaction.
type Place struct {
	Position uint64
	Batch    uint64
	Stamp    int64 // the agreed time, a protocol.Stamp
}

// Tx is one transaction, written once its outcome is known, and so in no particular order.
// Retries of the same bytes are not written again. The Ref of a bundle's call is the bundle's ID.
type Tx struct {
	ID, Ref   [32]byte
	Kind      Kind
	Outcome   Outcome
	NotSent   bool   // it was Refused by its own client, and no attempt left
	Never     bool   // it was Refused by a verified proof that it will never be ordered
	InOrder   bool   // it is of format 1, and its first attempt got a receipt that was not marked OutOfOrder
	Streamed  bool   // it was a call on a Stream. If it is NotSent, its ID and Ref are its Mark.
	Relayed   bool   // went through its site's relay
	Site      int    // index into Workload.Sites
	Account   uint64 // the lab's number for the account
	Maker     int    // -1 unless a maker sent it
	Frame     uint64 // Frame.Number, in the same folder
	Index     int    // its place in that frame
	Scheduled Time
	Due       Time // when its frame should leave: later than Scheduled only if a crowd's maker or a relay held it
	Sent      Time // when it did
	Answered  Time // Never if Unanswered
	Place          // if Receipted

	// Pair is shared, across generators, by the two halves of a probe or a nonce conflict and by the members
	// of a crafted cycle. It is 0 for the rest.
	Pair uint64
	Lead time.Duration // a probe's scheduled lead
	// Signatures counts those of its unit, if it is the unit's first call.
	Signatures int
}

// Mark stands for the ID of a call that was put in no bundle. A reader can work it out from any bundle that has the call.
func Mark(call protocol.Call) [32]byte {
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 256), call.Account[:]...), call.Nonce), call.Payload...))
}

// Frame says when a group of transactions that travelled together was first handed to each operator's socket.
// An operator may have had them earlier from a peer, or later though Handed is Never, through a resend.
type Frame struct {
	Number uint64 // from 0 without gaps in each folder, but written in any order
	Client int    // who sent it, from 1 in each folder; 0 for a forger. A client's frames are numbered in its order.
	Stream uint64 // which of that client's Streams, from 1; otherwise 0
	Handed []Time // by operator; Never if it was not
}

// Certificate is a commit certificate that a client of this generator accepted, written once per result and block.
type Certificate struct {
	Seen  Time
	Bytes []byte // protocol.Certificate's binary form
}

// Page is a verified piece of a feed, as one reader received it.
type Page struct {
	Arrived Time
	Entries []Entry
}

// Entry is one position of a feed.
type Entry struct {
	ID, Ref [32]byte
	Place
}

// Lookup is a later request for the receipt and the body of a transaction that already had a receipt.
type Lookup struct {
	ID       [32]byte
	Asked    Time
	Answered Time
	Outcome  Outcome // Refused: the network said that it has no such receipt
	Held     Place   // from the first receipt
	Found    Place   // if Receipted
	Body     bool    // the body was fetched and matches the ID
}

// Race is a lying operator's attempt to get its own transaction ahead of a victim's.
type Race struct {
	Victim, Thief       [32]byte // IDs
	VictimRef, ThiefRef [32]byte
	Decoy, DecoyRef     [32]byte // of the thief's twin, if it has one. There is then no victim if the liar chose that.
	Seen                Time     // when the liar saw the victim
	Sent                Time     // when it sent its own
	Handed              []Time   // the thief's transaction, as in Frame
}

// Twins reports whether the thief was sent beforehand, with a decoy.
func (r *Race) Twins() bool { return r.DecoyRef != [32]byte{} }

// Sample is an operator process's use of its machine since it started. The counts begin again when Started changes.
type Sample struct {
	Started time.Time
	At      Time
	CPU     time.Duration // user and system
	BytesIn uint64        // from peers and clients
	RSS     uint64        // bytes now; 0 where the system does not tell
	PeakRSS uint64
	Counters
}

// Counters is what a process says of itself.
type Counters struct {
	// Frames counts those read from clients, and LateFrames those that came too late for the stamp of their arrival.
	Frames, LateFrames uint64
	FrameBytes         uint64        // of those frames. A Sample stores it as part of BytesIn.
	Voting             time.Duration // for which the voting goroutine was busy
}

// Declared lists the workload's faults at the times that the file gives.
func Declared(w *workload.Workload) []Window {
	windows := make([]Window, len(w.Faults))
	for i, f := range w.Faults {
		windows[i] = Window{
			Kind: f.Kind, Operators: f.Operators, From: f.Start(), To: f.End(),
			Faulty: f.Faulty(), Lying: f.Lying(), BeyondF: f.BeyondF,
		}
	}
	for _, f := range w.ClientFaults {
		if len(f.AlliedWith) > 0 {
			windows = append(windows, Window{Kind: "allied_with", Operators: f.AlliedWith, From: f.Start(), To: f.End(), Faulty: true, Lying: true})
		}
	}
	return windows
}
