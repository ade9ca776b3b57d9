package gateway

import (
	"syscall"
	"time"

	"tidewater/protocol"
)

// Limits on all clients together. Past one, a request gets CodeLimit.
const (
	// DefaultMaxStreams is how many streams may be open at once.
	DefaultMaxStreams = 16_384
	// Past crowdedStreams, those that say little get slow heartbeats. Otherwise
	// heartbeats would be most of what a crowd costs.
	crowdedStreams = 1024
	// maxSockets bounds the HTTP connections that are not streams. Past it a new
	// one is closed unanswered.
	maxSockets = 20_000
	// maxWatches bounds the receipts being waited for.
	maxWatches = 1 << 20
	// maxUnfinishedBytes bounds what large frames hold while they arrive. The
	// first smallFrame bytes of a frame are free.
	maxUnfinishedBytes = 512 << 20
	smallFrame         = 32 << 10
	// maxFeedCalls bounds the HTTP feed pages being sent.
	maxFeedCalls = 128
	// maxFeedLimit is the most entries in one of them.
	maxFeedLimit = 1000
)

// connectionLimit bounds streams and other connections together. It leaves a
// quarter of the process's files for the log and the peers, since a node that
// cannot open its next log file stops.
func connectionLimit() int64 {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // on failure, assume the traditional limit
	return int64(min(files.Cur, 1<<30)) * 3 / 4
}

// Limits on one stream.
const (
	// maxStreamWatches bounds the receipts that it waits for. Past it, a watch
	// gets CodeLimit.
	maxStreamWatches = 1 << 18
	// maxInboxBytes bounds the answers that it has not read. Past it, it is closed.
	maxInboxBytes = 4 << 20
	// frameTimeout is how long a frame may take to arrive once it has begun, and
	// writeTimeout how long the client may take to read one turn's frames.
	frameTimeout = 10 * time.Second
	writeTimeout = 20 * time.Second
)

// Sizes of the work done at a time.
const (
	// leastRead is the room that a frame starts with. A node that falls behind a crowd
	// has thousands of frames in hand at once, most with one transaction.
	leastRead = 1 << 10
	// pageBytes is the size of a page of the feed, and so the most that a stuck
	// reader holds on to.
	pageBytes = 256 << 10
	// pageCacheBytes is how much encoded feed is kept for the next reader.
	pageCacheBytes = 32 << 20
	// receiptsPerFrame keeps a frame of scattered receipts under MaxServerFrame.
	receiptsPerFrame = 1024
	// lookupsPerTurn keeps old receipts, which may be on disk, from holding up new ones.
	lookupsPerTurn = 64
	// archiveReaders is how many lookups of old receipts run at once, so that they
	// cannot take all the processors from ordering.
	archiveReaders = 4
	// archiveReplays does the same for pages more than replayDistance positions
	// behind the head, so that readers of the past never hold up those of the present.
	archiveReplays = 2
	replayDistance = 1 << 17
	// A replay's pages end at multiples of replayStride, so the next ones are known
	// before this one is read. That many usual transactions fit in pageBytes.
	replayStride = 768
)

// Times.
const (
	// heartbeatLife is how long one Head serves every stream.
	heartbeatLife = 2 * time.Millisecond
	// watchGrace is how far the final time may pass an expiry before its watch ends.
	watchGrace = 10 * protocol.Second
	// refusedWatch is how long the receipt of a refused transaction is still
	// watched for: other operators may have admitted it.
	refusedWatch = 5 * protocol.Second
	// defaultWait and maxWait bound an HTTP submission's wait for its receipt.
	defaultWait = 30 * time.Second
	maxWait     = 2 * time.Minute
)
