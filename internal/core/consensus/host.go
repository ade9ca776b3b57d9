package consensus

import (
	"time"

	"tidewater/internal/core/standing"
	"tidewater/protocol"
)

// Verdict is the host's opinion of a proposed block.
type Verdict uint8

const (
	// Valid means that the cut obeys the rules and its segments are stored.
	Valid Verdict = iota
	// Invalid is final: the machine does not ask again.
	Invalid
	// Wait means that the host is fetching, and will call Machine.Retry.
	Wait
)

// Host is everything outside agreement. Its methods must not block, and must
// not call the Machine back before they return.
type Host interface {
	// Propose is asked for a cut at each Tick and Retry while this operator leads,
	// and should give one a tick. The cut must be one that Check would find Valid, and the
	// machine keeps it.
	Propose(parent *Block) (cut []Tip, ok bool)
	// Check judges a block of the right shape. Its parent is Valid or certified.
	// Blocks are checked in order, so a Wait should fetch beyond this one.
	Check(parent, b *Block) Verdict
	// Takes reports whether Check would now let a block name an approved change. Once true, it stays so.
	Takes(c *protocol.Change) bool
	// Supported returns the watermark of this node's own copies of the lanes.
	Supported() protocol.Stamp
	// Certifiable returns the watermark of the lanes as far as a quorum says that it holds them.
	Certifiable() protocol.Stamp
	// Proposable returns the watermark that this node could reach as leader, for which it needs every lane that a cut owes.
	Proposable() protocol.Stamp
	// Acknowledged reports whether a quorum says that it holds every lane of a block.
	Acknowledged(b *Block) bool
	// SupportedBy returns the watermark of the lanes as far as another operator says that it holds them.
	SupportedBy(operator int) protocol.Stamp
	// Clock returns the time, as lanes stamp it.
	Clock() protocol.Stamp
	// Delay returns how far Supported trails the clock.
	Delay() time.Duration
	// Rested returns the part of Delay for which lanes have rested on purpose, because no block takes them.
	Rested() time.Duration
	// Nearest returns the round trip to the nearest peer.
	Nearest() time.Duration
	// Silent returns how long ago another operator's lane was last known here to be
	// whole and alive, or how long ago this node started if it has not been.
	Silent(operator int) time.Duration

	// Store appends a record to the log, to be given to Machine.Restore after a
	// restart. The host may keep the slice.
	Store(record []byte)
	// Send and Broadcast release a message only once every record stored before
	// it is durable. Messages may be lost, and never come back to the sender. A
	// Proposal's block may be sent early in a Blocks message, which is unsigned
	// and so promises nothing.
	Send(to int, m Message)
	Broadcast(m Message)

	// Certified asks the host to order a block and answer with Machine.Executed.
	// Parents come first. If the parent is not the block last given, the host
	// rolls back to it, which is never below the last final block.
	Certified(b *Block)
	// Final gives blocks in chain order, each once and after its Certified, with
	// the certificate of the last. It may come before the host has executed them.
	// The certificate may hold this operator's own vote, so like a message it
	// leaves the node only once the records stored before it are durable.
	Final(blocks []*Block, c *protocol.Certificate)

	// Latest returns the newest signed lane header held from an operator, of at
	// most MaxEvidence bytes, or nil.
	Latest(operator int) []byte
	// Forgot reports whether a peer's Latest, which is untrusted, proves that this
	// disk is stale. It is called for every non-empty one heard before Rejoined.
	Forgot(evidence []byte) bool
	// Unsigned reports whether the own lane, under the present key, is shorter on this disk than height.
	Unsigned(height uint64) bool
	// Rejoined is called when the start-up exchange is over: once, and again after Machine.Displaced.
	Rejoined(stale bool)
}

// Config says who a Machine is.
type Config struct {
	Genesis *protocol.Genesis
	Self    int
	Key     *protocol.PrivateKey
	// FirstEdition is that of block 1, unless another block 1 has been certified.
	FirstEdition protocol.Edition
	// Standing is shared with the host, which keeps its time.
	Standing *standing.Table
	// Nonce tells answers and leases for this process from those for another, so it must
	// differ at every start. Zero draws a random one.
	Nonce uint64
	// Shrink, unless zero, divides the limits on blocks. It is for the simulator, and must be the same at every operator.
	Shrink int
}

// Status is a snapshot for monitoring.
type Status struct {
	View   uint64
	Leader int
	// Certified is the rank of the highest prepare certificate held.
	Certified Rank
	// Executed and Final are heights.
	Executed, Final uint64
	// Edition is the NextEdition of the last final block.
	Edition protocol.Edition
	// Starting holds until the start-up exchange is over.
	Starting bool
	// Stale holds from the discovery of a stale disk until the node may vote again.
	Stale bool
	// WasStale holds for good once a stale disk has been found.
	WasStale bool
	// Voting means that the node may prepare and commit in View.
	Voting bool
	// Behind means that a certificate is known whose chain cannot be fetched. The host should get a checkpoint, and Jump.
	Behind bool
	// KeyNotNew holds while an empty disk waits to be shown a history, since its key may not begin one.
	KeyNotNew bool
	// Awaited lists the operators without whose answer an empty disk may not begin a history.
	Awaited []int
	// Deadlocked lists the operators that say their disks are stale, if they are too many
	// for the others to renew the view and nothing has become final for a while.
	Deadlocked []int
	// Lag is how far the leader trails, and Allowance how far it may.
	Lag, Allowance time.Duration
	// Blame is why this operator would replace the leader, by its own judgement.
	Blame Blame
	// ViewChanges counts the views entered since Start, and Deposed those of them with another leader.
	ViewChanges, Deposed uint64
	// Conflicts has the first proof of double voting seen from each operator.
	Conflicts []Conflict
	// Err is set if two final blocks conflict. The machine has then stopped.
	Err error
}

// Conflict is two prepare votes by one operator for different blocks of one rank.
type Conflict struct {
	Operator      int
	First, Second Prepare
}
