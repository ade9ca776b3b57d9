package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/protocol"
)

// A reader leaves a follower that has had it for staleAfter, and whose last selection is older than that,
// unless the feed's time has passed leastPace times as fast as the clock. The next follower may hang for longer.
const staleAfter, leastPace = 3 * time.Second, 1.25

var errNoFollowers = errors.New("only followers filter the feed, so name some in Config.Relays")

// rota asks one follower at a time, and stays with one that answers.
type rota struct {
	links []*link
	turn  int
	// The follower has been judged from since, when the reader was at the feed's time mark. It is now at reached.
	since, mark, reached time.Time
}

func (r *rota) leave() { r.turn, r.since, r.mark = (r.turn+1)%len(r.links), time.Now(), r.reached }

// reach notes the time up to which a selection reaches, and leaves a follower that keeps the reader behind.
func (r *rota) reach(at time.Time) {
	if r.reached = at; r.mark.IsZero() {
		r.mark = at
	}
	switch spent := time.Since(r.since); {
	case min(spent, time.Since(at)) <= staleAfter:
	case at.Sub(r.mark).Seconds() < leastPace*spent.Seconds():
		r.leave()
	default:
		r.since, r.mark = time.Now(), at
	}
}

// idle notes that a follower gave nothing from a position on, and leaves it if the feed has grown.
func (r *rota) idle(from uint64) {
	l := r.links[r.turn]
	l.client.locked(l.client.sender.Refresh)
	if l.owed().size > from {
		r.leave()
	} else if l.client.claimed().size > from {
		l.client.seekProgress(progress{from, protocol.MaxStamp})
	}
}

// ask returns once a request has succeeded. It gives up after a round in which no node could ever do
// better, and after one in which any gave errUnsigned.
func (r *rota) ask(ctx context.Context, request func(*link) error) error {
	for ctx.Err() == nil {
		var err error
		lasting, unsigned := true, false
		for range r.links {
			if err = request(r.links[r.turn]); err == nil {
				return nil
			}
			_, forged := errors.AsType[forgeryError](err)
			code := protocol.CodeOf(err)
			lasting = lasting && (forged || code == protocol.CodePruned || code == protocol.CodeNotFound)
			unsigned = unsigned || errors.Is(err, errUnsigned)
			r.leave()
		}
		switch {
		case unsigned:
			return errUnsigned
		case lasting:
			return fmt.Errorf("no follower gives it: %w", err)
		}
		sleep(ctx, maxRoundPause)
	}
	return context.Cause(ctx)
}
