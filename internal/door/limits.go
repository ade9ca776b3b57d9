package door

import (
	"cmp"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/internal/door/socket"
	"tidewater/internal/net/budget"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

// Limits are the sizes that a simulation makes small enough to reach.
type Limits struct {
	// Checkers is how many batches are checked at once. Those of unproven streams get half, rounded up.
	Checkers int
	// Batch is the most transactions gathered for one check, and SmallBatch the same
	// for unproven streams. A frame is never split between batches.
	Batch, SmallBatch int
	// InHand is the weight of frames, read and not handed over, at which a stream is no
	// longer read. It is less if checking them would take longer than inHandTime.
	InHand int64
	// Sightings is how many references are remembered, to tell repeats. It is a power of two.
	Sightings int
}

func defaultLimits(config Config) Limits {
	memory := config.Memory
	if config.Separate {
		memory *= 4 // it shares none with its core
	}
	return Limits{Checkers: max(2, tune.Cores()*3/4), Batch: 2048, SmallBatch: 256, InHand: 8192, Sightings: tune.TableSize(1<<21, memory)}
}

// socketLimits shares out the memory that the process may use.
func socketLimits(config Config) socket.Config {
	const streamBytes = 16 << 10 // with TLS, and room for the collector
	// A node needs files for its log and listeners, and for three links to each peer and their successors.
	ownFiles := 96 + 6*config.Genesis.N()
	memory := int(cmp.Or(config.Memory, 4<<30))
	return socket.Config{TLS: config.TLS, Log: config.Logger, OwnFiles: ownFiles, MaxMessage: protocol.MaxClientFrame, MaxBacklog: 16 << 20, Room: memory / streamBytes,
		MaxStreams: cmp.Or(config.MaxStreams, min(memory/streamBytes, 1<<17)), MaxBacklogTotal: min(memory/8, 256<<20), MaxUnfinishedTotal: min(memory/8, 256<<20),
		TrustedProxies: config.TrustedProxies, Drain: config.Drain}
}

// Limits on frames in hand.
const (
	// A frame weighs one, and one more for each item and for each weightBytes.
	weightBytes = 1 << 10
	// keptBytes is the largest buffer of bodies that is used again.
	keptBytes = 2 << 20
	// maxWeight bounds them all. Credit runs out long before, so only other frames than Submit can reach it.
	maxWeight  = 1 << 19
	inHandTime = 15 * time.Millisecond
	// All frames are refused while checking what is in hand would take maxWork, so that the lane's patience covers it.
	// For those that the operator would have to fetch, that is maxNeededWork.
	maxWork, maxNeededWork = deskapi.MaxHold / 2, deskapi.MaxHold * 3 / 4
	// A heavy stream's frames are thinned out from a wait of lateFrom, and at lateAll only leastKept is left.
	lateFrom  = maxWork * 2 / 5
	lateAll   = maxWork * 3 / 5
	leastKept = 1.0 / 32
	// A trickle is a transaction every trickleGap, with up to trickleWeight at once.
	trickleGap    = time.Millisecond
	trickleWeight = 2048
	// Frames wait up to maxLinger for a fuller batch, in proportion to the rate up to lingerRate a second.
	// They wait only until they can be expected to fill fullShare of a batch.
	lingerRate = 20_000
	fullShare  = 0.9
	// clockSlack is how far a door's view of the node's clock may be ahead.
	clockSlack = 200 * time.Microsecond
	// No pulse is worth sending that would move the desk's time by under passedLittle.
	passedLittle = time.Millisecond
)

// Limits on what forgers can spoil.
const (
	// maxProof bounds the good signatures that prove a stream, and proofLife is how
	// often that number halves.
	maxProof  = 1 << 16
	proofLife = 2 * time.Second
	// An unproven stream may have so many small batches in hand.
	unprovenInHand = 4
	// badVerdicts is how many forgeries are remembered.
	badVerdicts = 1 << 14
)

// What no account pays for is charged to a connection, in microseconds of work.
const (
	frameCost  = 20 // of one that brings nothing new, and of an HTTP call
	itemCost   = 2  // of a repeat, an invalid transaction, an ID to watch, a ping, or a kilobyte of nonsense
	siftCost   = 1  // of a transaction that is refused unchecked
	excessCost = 8  // of reading a frame that is past its allowance
	followCost = 200
	passCost   = 20
	openCost   = 500 // of a stream, with its handshake
	// receiptCost is for each call of a bundle that an address posts again.
	receiptCost = 80
	// parsedBytes of a long HTTP body cost one.
	parsedBytes = 40
	// wastedBytes of refused bulk cost 1. So a stream wastes less in a second than an account may send.
	wastedBytes = 16
	// forgeryCost is for each transaction of the batch that was spoilt.
	forgeryCost = 40
	// addressSlots is how many meters all addresses share, by a secret hash.
	addressSlots = 1 << 16
)

// Limits on the turnstile.
const (
	turnPatience = 2 * time.Second
	// surety covers what a new stream can waste before it is paused.
	surety = 30_000
)

func turnRate() budget.Rate {
	return budget.Rate{PerSecond: tune.Cores() * 1_000_000 / 16, Burst: 100_000}
}

// A stream is always read if what is refused past its allowance keeps within excessTimes that, and excessBurst ahead.
const (
	excessTimes = 4
	excessBurst = time.Second
)

var (
	// streamRate covers the largest maker even if somebody else has sent all its transactions first.
	streamRate = budget.Rate{PerSecond: 250_000, Burst: 1_000_000}
	// Within trickleRate a stream is never held up for what others at its address do.
	trickleRate = budget.Rate{PerSecond: 200, Burst: 10_000}
	// addressRate applies only while all clients together are over doorRate.
	addressRate = budget.Rate{PerSecond: 20_000, Burst: 100_000}
	// A reserved door takes so many clock checks from one stream, and from all.
	streamClockChecks = budget.Rate{PerSecond: 1, Burst: 1}
	doorClockChecks   = budget.Rate{PerSecond: 16, Burst: 16}
)

func doorRate() budget.Rate {
	quarter := tune.Cores() * 250_000
	return budget.Rate{PerSecond: quarter, Burst: quarter}
}

// Limits on answers.
const (
	maxOutlets = 8
	// maxPosted bounds the bytes that wait for the outlets. Past one's share, whoever adds more does the writing.
	maxPosted = 32 << 20
	// maxHeld bounds the refusals and statements that one outlet keeps for a later write.
	maxHeld = 4 << 20
	// drainedBelow is the backlog at which a client counts as having taken what it was sent.
	drainedBelow = 64 << 10
	// maxLoud bounds the streams that get Heads while they are idle, and past crowdedStreams those come slowly.
	maxLoud        = 1 << 14
	crowdedStreams = 1024
	// crowdPatience is the lag, beyond four ticks, at which receipts are about to alarm their clients.
	crowdPatience = 650 * time.Millisecond
	// A stream that sends busyFrames in a second gets Heads for busyTime. A Head costs as much
	// as a frame, so slower streams are left to probe.
	busyFrames = 8
	busyTime   = 2 * time.Second
	// A probe's Head waits for its Tally for probePatience, and then for the next tick at most. Clients allow 100 ms.
	probePatience = 40 * time.Millisecond
	// defaultWait and maxWait bound an HTTP submission's wait for its receipt.
	defaultWait = 30 * time.Second
	maxWait     = 2 * time.Minute
	// confirmWait bounds the wait of one that asks for none, until enough operators have it.
	confirmWait = 3 * time.Second
	// deskPatience is how long a new stream waits for a desk that has fallen silent.
	deskPatience = 2 * time.Second
	// jsonRoom is what a submission's body may have besides the longest transaction.
	jsonRoom = 1 << 10
	// maxLongBodies bounds the bundles being read over HTTP that are longer than any transaction, and so keeps them to about 64 MiB.
	maxLongBodies = 64
	// maxUnparsed bounds the bytes of those that have been read, and wait to be parsed.
	maxUnparsed = 32 << 20
	// Past maxDeserted posts that wait though their callers have stopped sending, the oldest ends with a timeout.
	maxDeserted = 2048
	// The receipts of over shortAnswer calls need one of maxLongAnswers places, and take up to 200 kB while they are sent.
	shortAnswer    = 64
	maxLongAnswers = 1024
	// Both limits fall in proportion below postsMemory.
	postsMemory = 2 << 30
	// requestTimeout is how long an HTTP request may take to arrive.
	requestTimeout = 10 * time.Second
)
