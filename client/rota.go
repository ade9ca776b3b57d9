package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewater/protocol"
)

var errNoFollowers = errors.New("only followers filter the feed, so name some in Config.Relays")

// rota asks one follower at a time, and stays with one that answers.
type rota struct {
	links []*link
	turn  int
	since time.Time
}

func (r *rota) leave() { r.turn, r.since = (r.turn+1)%len(r.links), time.Now() }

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
