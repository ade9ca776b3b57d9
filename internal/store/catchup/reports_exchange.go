package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/spare"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// The kinds of message by which a copy of reports travels. Each is the version, the
// kind and the request's number, and then its own fields.
const (
	kindGetCopy  = 1 + iota // from, to
	kindCopyData            // an offset and the bytes there; nothing says that the peer is still at work
	kindCopyMore            // the asker has room for one more piece
	kindCopyEnd             // the blocks that the peer lacks, and an error code or 0
	kindCopyStop            // the asker wants no more
)

const (
	// A copy travels in pieces of up to chunkBytes. Its sender begins with room for firstCopyWindow
	// of them ahead of its reader, who widens that to at most copyWindow.
	firstCopyWindow, copyWindow = 8, 32
	// Either end gives up after copyPatience of silence, and after copyLimit in any case.
	copyPatience, copyLimit = 5 * time.Second, time.Minute
	// maxCopies bounds the copies being made.
	maxCopies = 2
)

// ExchangeConfig is what an Exchange is built from.
type ExchangeConfig struct {
	Self    int
	Reports *Reports
	// Send queues a message for a peer, and owns the bytes. It must not block.
	Send      func(to int, message []byte)
	Connected func(peer int) bool
	// OnFault is told when a peer's copy is false.
	OnFault func(peer int, err error)
	// Backfill fills the feed's holes. While that yields, no copy begins, and those under way go slowly.
	Backfill *Service
	// Turns, if set, has copies made and read on spare cores.
	Turns *spare.Turns
}

// Exchange fills the holes in Reports from peers, and serves theirs.
//
// A peer must read seconds of its log before it can produce one block, so a copy is
// a stream of many blocks. That takes goroutines, which a Service does without.
type Exchange struct {
	ExchangeConfig
	began    time.Time
	copying  chan struct{} // Slots. A channel hands them out in turn.
	fetching chan struct{}
	enlarged chan struct{} // The one slot for a copy that needs the largest room.
	memory   copyMemory
	limiter  *rate.Limiter // Of what is sent.
	// copyBytes is the most that is read of one copy.
	copyBytes int64

	mu       sync.Mutex
	partners []partner
	lastID   uint64
	verdicts
}

// partner is what is known of a peer.
type partner struct {
	requests chan *upload
	upload   *upload
	download *download
	waiter   waiter

	// refused is what it has said that it lacks, and pruned the part left out on purpose.
	refused, pruned []span
	asked           []span // Refused, or tried in vain, in the last lacksFor or so.
	poor            []span // Asked for in a copy that was refused as sparse or slow, and sent by nobody since.
	slow            bool   // Its last copy was slow.
	failing         bool   // Its last copy brought nothing, and named no hole.
	// reach, unless zero, is the most blocks to ask it for, since a longer copy filled the memory before its first certificate.
	reach uint64
}

// NewExchange returns an Exchange, which works while Run does.
func NewExchange(config ExchangeConfig) *Exchange {
	memory := copyMemoryOf(config.Reports.Memory)
	x := &Exchange{ExchangeConfig: config, began: time.Now(), partners: make([]partner, config.Reports.genesis.N()),
		copying: make(chan struct{}, maxCopies), fetching: make(chan struct{}, memory.atOnce), enlarged: make(chan struct{}, 1), memory: memory,
		limiter: rate.NewLimiter(0, firstCopyWindow*chunkBytes), copyBytes: history.MaxCopyBytes}
	x.lastID = uint64(x.began.UnixNano()) // A peer may still be answering a request from before a restart.
	for peer := range x.partners {
		x.partners[peer].requests = make(chan *upload, 1)
	}
	return x
}

// Run fetches and serves until ctx ends.
func (x *Exchange) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for peer := range x.partners {
		if peer != x.Self {
			group.Go(func() { x.serve(ctx, peer) })
			group.Go(func() { x.fetch(ctx, peer) })
		}
	}
	x.judge(ctx)
}

func copyMessage(kind byte, fields ...uint64) []byte {
	return appendFields([]byte{Version}, kind, fields...)
}

// Handle takes a message from a peer, and keeps the bytes. It never waits. An error
// means that the peer is faulty.
func (x *Exchange) Handle(from int, message []byte) error {
	r := protocol.NewReader(message)
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("version %d is unknown", version))
	}
	kind, id := r.Uint8(), r.Uint64()
	var got piece
	switch kind {
	case kindGetCopy:
		if got.blocks = (span{From: r.Uint64(), To: r.Uint64()}); got.blocks.From == 0 || got.blocks.From >= got.blocks.To {
			r.Fail(errors.New("the request for reports is malformed"))
		}
	case kindCopyData:
		if r.Len() > 0 {
			got.offset = r.Uint64()
			got.data = r.Bytes(min(r.Len(), chunkBytes))
		}
	case kindCopyEnd:
		got = piece{last: true, blocks: span{From: r.Uint64(), To: r.Uint64()}, code: protocol.Code(r.Uint8())}
	case kindCopyMore, kindCopyStop:
	default:
		r.Fail(fmt.Errorf("kind %d is unknown", kind))
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("a message about reports: %w", err)
	}

	x.mu.Lock()
	defer x.mu.Unlock()
	switch p := &x.partners[from]; {
	case kind == kindGetCopy:
		p.replaceUpload(id, got.blocks)
	case kind == kindCopyMore && p.upload != nil && p.upload.id == id:
		offerTo(p.upload.room, struct{}{})
	case kind == kindCopyStop && p.upload != nil && p.upload.id == id:
		p.upload.cancel()
	case (kind == kindCopyData || kind == kindCopyEnd) && p.download != nil && p.download.id == id:
		if len(got.data) == 0 && !got.last {
			offerTo(p.download.alive, struct{}{})
		} else if !offerTo(p.download.pieces, got) {
			return errors.New("more reports were sent than were asked for")
		}
	}
	return nil
}

// offerTo sends on a channel if it has room.
func offerTo[T any](c chan<- T, value T) bool {
	select {
	case c <- value:
		return true
	default:
		return false
	}
}

// take waits for a slot, and reports whether it got one before ctx ended.
func take(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
