package socket

import (
	"cmp"
	"log/slog"
	"syscall"
	"time"

	"tidewater/internal/tune"
)

// Defaults of Config.
const (
	defaultMaxStreams         = 1 << 17
	defaultMaxMessage         = 1 << 20
	defaultMaxBacklog         = 16 << 20
	defaultMaxBacklogTotal    = 256 << 20
	defaultMaxUnfinishedTotal = 256 << 20
	defaultMaxUnreadTotal     = 256 << 20
	coresPerLoop              = 2
)

// Limits on callers.
const (
	// maxCallers bounds the connections that are not streams. Each has a goroutine.
	maxCallers = 1 << 14
	// callerWeight is how many streams' memory a caller takes, with its buffers.
	callerWeight = 3
	// callersShare is the part of MaxConns that streams leave free, so that a full
	// server can still say so and answer a health check.
	callersShare = 16
	// maxHeaders bounds a request's headers. Each takes about 100 bytes while the call waits, however short it is.
	maxHeaders = 100
	// maxHandshakeBytes bounds what a client sends in a TLS handshake.
	maxHandshakeBytes = 16 << 10
	// coresPerHandshake keeps most processors for the clients that are already in.
	coresPerHandshake = 3
	crowdedShare      = 16
	// A step of a handshake that takes over longStep has waited for a processor.
	longStep    = time.Millisecond
	idleCaller  = time.Minute
	acceptPause = 20 * time.Millisecond
)

// Sizes of the work done at a time.
const (
	// A stream's quantum is the most that is read from it at once. It follows
	// the time that its reads take, since some bytes cost far more than others.
	leastQuantum = 1 << 10
	firstQuantum = 16 << 10
	maxQuantum   = 64 << 10
	longRead     = 200 * time.Microsecond
	// passBytes is shared by the streams that are ready together, down to leastShare each.
	// As much again is spare, and a stream may take one of spareParts of what is left of that.
	passBytes  = 256 << 10
	leastShare = 4 << 10
	spareParts = 4
	// holdProcessor is how long a poller keeps its processor while nothing comes.
	holdProcessor = 10 * time.Millisecond
	// Passes begin passGap apart once that would have given each densePass reads, over a densitySpan.
	passGap     = 200 * time.Microsecond
	densePass   = 2
	densitySpan = 10 * time.Millisecond
	// A message excuses piecesEach reads or pieces of under shortPiece bytes. The Handler hears of the rest by manyPieces.
	shortPiece = 512
	piecesEach = 4
	manyPieces = 16
	// maxAfterClose is how much is searched for the answer to a close frame.
	maxAfterClose = 256 << 10
	// writeBytes is the most that is encrypted and written at once.
	writeBytes = 64 << 10
	// maxCopied is the largest frame that Send copies.
	maxCopied = 16 << 10
)

// What a stream holds besides its messages.
const (
	// drainBytes is charged while a goroutine writes a backlog: its stack and its buffer.
	drainBytes = writeBytes + 16<<10
	// freeTLSBytes of crypto/tls's input buffer are not charged. Handshakes need them.
	freeTLSBytes = 8 << 10
	// maxUndigested bounds the bytes that TLS takes without giving any. A record has fewer.
	maxUndigested = 20 << 10
	// unseenBytes may be written before the kernel is asked how many it still holds.
	unseenBytes = 16 << 10
)

// patience is how long clients may take.
type patience struct {
	handshake time.Duration // for TLS, and again for a request's headers
	message   time.Duration // to finish a message that has begun
	write     time.Duration // to take one write
	goodbye   time.Duration // to answer a close frame
	sweep     time.Duration // how often the last three are checked
}

var defaultPatience = patience{handshake: 10 * time.Second, message: 10 * time.Second, write: 20 * time.Second, goodbye: time.Second, sweep: time.Second}

// stopGrace is how long a stopping server waits for streams to answer its goodbye.
const stopGrace = 250 * time.Millisecond

// clientsFiles leaves the process what it needs, since a node that cannot open its next log file stops.
func (c *Config) clientsFiles(files int) int { return min(max(files-c.OwnFiles, files/4), files*3/4) }

// OpenFiles returns how many files the process may have open. Clients leave it at least a quarter of them.
func OpenFiles() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // on failure, assume the traditional limit
	return int(min(files.Cur, 1<<28))
}

func (c *Config) fill() {
	c.MaxStreams = cmp.Or(c.MaxStreams, defaultMaxStreams)
	c.MaxConns = min(cmp.Or(c.MaxConns, c.MaxStreams+maxCallers), c.clientsFiles(OpenFiles()))
	c.MaxStreams = min(c.MaxStreams, c.MaxConns-max(1, min(c.MaxConns/callersShare, maxCallers)))
	c.Room = cmp.Or(c.Room, c.MaxStreams+callerWeight*maxCallers)
	c.MaxMessage = cmp.Or(c.MaxMessage, defaultMaxMessage)
	c.MaxBacklog = cmp.Or(c.MaxBacklog, defaultMaxBacklog)
	c.MaxBacklogTotal = cmp.Or(c.MaxBacklogTotal, defaultMaxBacklogTotal)
	c.MaxUnfinishedTotal = cmp.Or(c.MaxUnfinishedTotal, defaultMaxUnfinishedTotal)
	c.MaxUnreadTotal = cmp.Or(c.MaxUnreadTotal, defaultMaxUnreadTotal)
	c.Loops = cmp.Or(c.Loops, tune.PartOfCores(coresPerLoop))
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	if c.TLS != nil {
		c.TLS = c.TLS.Clone()
		c.TLS.DynamicRecordSizingDisabled = true // it would split a receipt in two records
	}
}
