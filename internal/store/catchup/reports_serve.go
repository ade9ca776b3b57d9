package catchup

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/spare"
	"tidewater/internal/store/history"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// copyStint is how long a copy keeps its slot after its first block. It then ends at the next certificate,
// and the peer asks for the rest.
const copyStint = 15 * time.Second

// upload is a copy that a peer has asked for. Each peer has one at a time.
type upload struct {
	id     uint64
	blocks span
	room   chan struct{} // Pieces that may be sent.
	ctx    context.Context
	cancel context.CancelFunc
}

func (p *partner) replaceUpload(id uint64, blocks span) {
	if p.upload != nil {
		p.upload.cancel()
	}
	select {
	case <-p.requests:
	default:
	}
	p.upload = &upload{id: id, blocks: blocks, room: make(chan struct{}, copyWindow)}
	p.upload.ctx, p.upload.cancel = context.WithTimeout(context.Background(), copyLimit)
	for range firstCopyWindow {
		p.upload.room <- struct{}{}
	}
	p.requests <- p.upload
}

func (x *Exchange) serve(ctx context.Context, peer int) {
	for {
		select {
		case <-ctx.Done():
			return
		case u := <-x.partners[peer].requests:
			release := context.AfterFunc(ctx, u.cancel)
			err := x.Reports.Lacks(u.blocks.From, u.blocks.From)
			if err == nil {
				err = x.copy(peer, u)
			}
			release()
			u.cancel()
			// Making the copy may have brought damage to light.
			lacks, refusal := x.Reports.lacks(u.blocks.From, u.blocks.From)
			code := protocol.CodeOf(refusal)
			if code == 0 && err != nil {
				code = protocol.CodeBusy
			} else if code == protocol.CodeBehind {
				x.mu.Lock()
				x.partners[peer].waiter = waiter{putOff: time.Now(), lastSign: time.Now()}
				x.mu.Unlock()
			}
			x.Send(peer, append(copyMessage(kindCopyEnd, u.id, lacks.From, lacks.To), byte(code)))
		}
	}
}

// awaitLimit leaves time to be ready within 30 s of a start, though liars hold the slots for copies.
const awaitLimit = 22 * time.Second

// waiter is a peer that asked during the survey.
type waiter struct {
	putOff time.Time
	// lastSign is when it was put off, or when its first copy after that was last being prepared.
	lastSign time.Time
	answered bool // That copy has begun to leave, or has ended.
}

// Awaited reports whether a peer that asked during the survey may not know yet what this operator holds.
// Such a peer can call reports lost, and be ready, though the only copy is here. It has giveUpAfter
// to ask again and read the start of a copy, and the time that this operator takes to begin that. So no peer can make this last.
func (x *Exchange) Awaited() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.ContainsFunc(x.partners, func(p partner) bool {
		return time.Since(p.waiter.putOff) < awaitLimit && time.Since(p.waiter.lastSign) < giveUpAfter
	})
}

// noteCopying is told that a copy for a peer is being prepared, or no longer is.
func (x *Exchange) noteCopying(peer int, answered bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	w := &x.partners[peer].waiter
	if w.answered = w.answered || answered; !w.answered {
		w.lastSign = time.Now()
	}
}

// copy sends the blocks asked for, up to the first hole, and on to a certificate.
func (x *Exchange) copy(peer int, u *upload) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	defer u.cancel()
	defer x.noteCopying(peer, true)
	beating.Go(func() {
		wait.Every(u.ctx, copyPatience/5, func() {
			x.Send(peer, copyMessage(kindCopyData, u.id))
			x.noteCopying(peer, false)
		})
	})
	if !take(u.ctx, x.copying) {
		return u.ctx.Err()
	}
	defer func() { <-x.copying }()
	to := &sender{Exchange: x, peer: peer, upload: u, stint: spare.Stint{Turns: x.Turns, Party: uint32(peer)}}
	defer to.stint.Pause()
	if err := to.stint.Work(u.ctx); err != nil {
		return err
	}
	newCopier := history.NewCopier
	if x.Backfill.config.Current(peer) {
		newCopier = history.NewNumberingCopier
	}
	out, next, began := newCopier(to), u.blocks.From, time.Time{}
	out.Room = min(x.memory.room, history.FullRoom)
	inTurns := reading{yield: func() error { return to.stint.Yield(u.ctx) }}
	err := x.Reports.walk(span{From: next, To: math.MaxUint64}, inTurns, func(b history.Block) error {
		if b.Block.Height != next {
			return errEnough
		} else if next == u.blocks.From {
			began = time.Now()
		}
		if err := errors.Join(out.Write(b), u.ctx.Err()); err != nil {
			return err
		}
		if next++; b.Certificate != nil && (next >= u.blocks.To || time.Since(began) > copyStint) {
			return errEnough
		}
		return nil
	})
	// Stored reports cannot be read while the feed lacks their positions, and that may be for good.
	if err != nil && !errors.Is(err, errEnough) && protocol.CodeOf(err) != protocol.CodeNotHeld {
		return err
	}
	return out.Close()
}

// sender writes to a peer as fast as that reads.
type sender struct {
	*Exchange
	peer int
	*upload
	stint spare.Stint
	sent  uint64 // Bytes.
}

func (s *sender) Write(b []byte) (int, error) {
	s.stint.Pause()
	s.noteCopying(s.peer, true)
	for part := range slices.Chunk(b, chunkBytes) {
		select {
		case <-s.room:
		case <-s.ctx.Done():
			return 0, s.ctx.Err()
		case <-time.After(copyPatience):
			return 0, errors.New("the peer has stopped reading")
		}
		if !s.awaitPace(len(part)) {
			return 0, s.ctx.Err()
		}
		s.Send(s.peer, append(copyMessage(kindCopyData, s.id, s.sent), part...))
		s.sent += uint64(len(part))
	}
	return len(b), s.stint.Work(s.ctx)
}

// awaitPace waits until the links can take some bytes, or returns false once the copy is cancelled.
func (s *sender) awaitPace(bytes int) bool {
	pace := s.Backfill.pace
	s.limiter.SetLimit(rate.Limit(float64(s.Backfill.config.ServeRate) * pace.boost()))
	delay := s.limiter.ReserveN(time.Now(), bytes).Delay()
	if delay > 0 {
		pace.limited.Store(true)
	}
	return delay == 0 || wait.Sleep(s.ctx, delay)
}
