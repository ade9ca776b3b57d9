package desk

import (
	"cmp"
	"time"

	"tidewater/internal/door/deskapi"
	"tidewater/protocol"
)

// Limits are the sizes that a simulation makes small enough to reach.
type Limits struct {
	// FirstWindow and Window are what may wait for the backend: from each door when it
	// joins, and from all doors together in the end.
	FirstWindow, Window deskapi.Credit
	// Take is about the most items that one Take lists, unless it is zero.
	Take int
	// Judge is the most events that are judged at once, so that they stay in the cache, unless it is zero.
	Judge int
	// Watches bounds the receipts awaited by the streams that had them admitted, and
	// again those awaited in any other way.
	Watches int
	// MailBytes bounds what all clients have yet to be told.
	MailBytes int
	// PageBytes is how much encoded feed is kept for the next reader.
	PageBytes int
}

// limitsFor returns the limits of a process that may use memory bytes. With 4 GiB
// the window holds two thirds of a second of a burst, and from 16 GiB on a million transactions.
func limitsFor(memory int64) Limits {
	memory = cmp.Or(memory, 4<<30)
	bytes, window := min(memory, 4<<30), uint64(min(memory, 16<<30))
	return Limits{
		FirstWindow: deskapi.Credit{Items: 1 << 15, Bytes: 16 << 20},
		Window:      deskapi.Credit{Items: window >> 14, Bytes: window >> 6},
		Take:        1 << 14,
		Judge:       1 << 8,
		Watches:     int(bytes >> 12),
		MailBytes:   int(bytes >> 5),
		PageBytes:   int(bytes >> 7),
	}
}

// share returns one stream's part of a limit on bytes: an eighth, and less as the limit nears.
func share(limit, used int) int { return max(leastShare, min(limit/8, limit-used)) }

// Limits on one stream.
const (
	// leastWatches and leastShare are a stream's however full the tables are.
	leastWatches = 8
	leastShare   = 1 << 10
	// A send is marked after every markBytes. A stream gets no more pages or old
	// receipts while it has pageMarks unanswered, and no new receipts at twice that.
	markBytes = 64 << 10
	pageMarks = 4
	// Past crowdedMarks over all streams, each has one page on its way at a time.
	crowdedMarks = 256
	// Pages and old receipts wait, linkPause at a time, while linkBacklog bytes are on their way to the door.
	linkBacklog = 1 << 20
	linkPause   = 2 * time.Millisecond
)

// Limits on HTTP calls.
const (
	// maxFeedCalls and maxExports bound the long answers being sent.
	maxFeedCalls = 128
	maxExports   = 8
	// maxFeedLimit is the most entries in a page.
	maxFeedLimit = 1000
)

// Sizes of the work done at a time.
const (
	// pageBytes is the size of a page of the feed.
	pageBytes = 256 << 10
	// receiptsPerFrame keeps a frame of scattered receipts under MaxServerFrame.
	receiptsPerFrame = 1024
	// lookupsPerPermit keeps one stream's old receipts, which may be on disk, from holding up others'.
	lookupsPerPermit = 64
	// A stream's lookups wait for the next tick once it has streamDenials IDs to be
	// signed, or has any and all streams have tickDenials.
	streamDenials = 1024
	tickDenials   = 1 << 14
	// lockedSteps is how many watches are handled between chances for a batch to take the lock.
	lockedSteps = 512
	// archiveReaders is how many lookups of old receipts run at once, and how many reads
	// of recent pages, so that they cannot take all the processors from ordering.
	archiveReaders = 4
	// archiveReplays does the same for exports.
	archiveReplays = 2
	// A reader more than replayDistance positions behind the head is replaying. Past pastDistance, a few seconds
	// of a burst, it gets only spare cores, so that readers of the past never hold up those of the present.
	replayDistance, pastDistance = 1 << 17, 1 << 21
	// A replay's pages end with their strides, so it knows the next pagesAhead before it has read this one.
	pagesAhead = 16
)

// Times.
const (
	// watchGrace is how far the final time may pass an expiry before its watch ends.
	watchGrace = 10 * protocol.Second
	// neverLead is how long before its expiry a Watch can ask for a prompt statement, since clocks differ.
	neverLead = protocol.Second
	// refusedWatch is how long the receipt of a refused transaction is still
	// watched for: other operators may have admitted it.
	refusedWatch = 5 * protocol.Second
	// holePatience is how many heartbeats a hole at a cursor is waited for. A page
	// that comes in parts leaves one for a moment.
	holePatience = 4
)
