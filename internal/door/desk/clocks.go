package desk

import (
	"context"
	"net/http"
	"time"

	"tidewater/internal/door/admit"
	"tidewater/internal/door/answer"
	"tidewater/internal/recency"
	"tidewater/protocol"
)

const (
	// However many ask, an operator signs its clock once in signClockEvery, and a node asks others once in gatherClocksEvery.
	// A follower with named upstream nodes does so for each number of hops.
	signClockEvery    = admit.Interval
	gatherClocksEvery = 250 * time.Millisecond
	// maxClockAnswers bounds the long answers that are being sent. With 21 operators, each has up to 110 kB.
	maxClockAnswers = 128
)

// clockHandler serves protocol.ClockPath.
func (d *Desk) clockHandler() http.Handler {
	own := recency.InRounds(d.signClock, signClockEvery)
	gathered := recency.InRounds(func(ctx context.Context, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
		return d.gatherClocks(ctx, own, nonce, hops)
	}, gatherClocksEvery)
	places := &answer.Places{Limit: maxClockAnswers, What: "long answers with clocks"}
	return places.GuardLong(func(r *http.Request) (any, error) {
		nonce, hops, err := clockQuestion(r)
		if err != nil {
			return nil, err
		}
		source, onward := own, 0
		if hops > 0 {
			source, onward = gathered, d.config.Clocks.Hops(hops-1)
		}
		clocks, err := source(r.Context(), nonce, onward)
		return protocol.Clocks{Clocks: clocks}, err
	})
}

func clockQuestion(r *http.Request) (nonce protocol.Hash, hops int, _ error) {
	if err := nonce.UnmarshalText([]byte(r.URL.Query().Get("nonce"))); err != nil {
		return nonce, 0, protocol.Errorf(protocol.CodeMalformed, "the nonce: %v", err)
	}
	given, err := answer.Number(r, "hops", protocol.MaxClockHops)
	if given > protocol.MaxClockHops {
		err = protocol.Errorf(protocol.CodeMalformed, "hops must be at most %d", protocol.MaxClockHops)
	}
	return nonce, int(given), err
}

// signClock is a recency.Source. An operator that is behind may not have checked its clock.
func (d *Desk) signClock(_ context.Context, nonce protocol.Hash, _ int) ([]protocol.SignedClock, error) {
	state := d.state()
	switch {
	case d.config.Gather != nil:
		return nil, protocol.Errorf(protocol.CodeNotFound, "a follower signs no clock, and this nonce may be passed on no further")
	case state.Behind != "":
		return nil, &protocol.Error{Code: protocol.CodeBehind, Message: state.Behind}
	case state.Notary == nil:
		return nil, errKeyless
	}
	signed, seated := state.Notary.SignClock(nonce, state.Clock)
	if !seated {
		return nil, errKeyless
	}
	return []protocol.SignedClock{signed}, nil
}

func (d *Desk) gatherClocks(ctx context.Context, own recency.Source, nonce protocol.Hash, hops int) ([]protocol.SignedClock, error) {
	var sources []recency.Source
	if d.config.Gather == nil {
		sources = append(sources, own)
	}
	if d.config.Clocks.Sources != nil {
		sources = append(sources, d.config.Clocks.Sources()...)
	}
	clocks, err := recency.Gather(ctx, d.config.Genesis, sources, nonce, hops)
	if err != nil {
		// The cause names other nodes, so it is for the log and not for clients.
		d.clockNotices.Do(func() { d.config.Logger.Warn("cannot gather the operators' signed clocks for a reader", "error", err) })
		return nil, protocol.Errorf(protocol.CodeBehind, "too few operators have signed their clocks for this node, whose log says why")
	}
	return clocks, nil
}
