package section

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/tune"
	"tidewater/protocol"
)

const (
	// AnswerBytes is the size from which an answer takes no further call. Clients take twice that.
	AnswerBytes = 512 << 10
	// waitingBytes is the most that an answer holds while it waits, for a section or for a turn.
	waitingBytes = 32 << 10
	// idleTime is how long an answer that proves only absence is held for more.
	idleTime = time.Second
	// followerBuilders is the most sections of the past that a follower makes at once.
	followerBuilders = 4
)

// serveSelections sets a follower up.
func (k *Keeper) serveSelections() {
	const largestIndex = 2 * protocol.MaxSectionBytes
	k.shelves.limit = tune.TableSize(shelfBytes, k.config.Memory)
	k.ahead = min(followerBuilders, k.shelves.limit/largestIndex)
	builders := max(min(k.ahead, tune.Cores()), 1)
	k.builders, k.unsigned, k.answers = queue(builders), queue(2*builders), queue(tune.Cores())
	k.cutter.cut = func(b *protocol.SectionBuilder, section protocol.Section) {
		k.gatherOwn(rangeOf(&section))
		k.shelves.addPresent(b.Index())
	}
}

// query asks for selected calls from a position on.
type query struct {
	selector protocol.Selector
	from     uint64
	wait     bool
}

func parseQuery(r *http.Request) (q query, _ error) {
	var fromErr, waitErr error
	q.from, fromErr = answer.Number(r, "from", 0)
	q.wait, waitErr = answer.Boolean(r, "wait")
	values := r.URL.Query()
	var account protocol.PublicKey
	switch topic, topicErr := answer.Parse("topic", values.Get("topic")); {
	case values.Has("account") == values.Has("topic"):
		return q, protocol.Errorf(protocol.CodeMalformed, "give either account or topic")
	case values.Has("topic") && (topicErr != nil || topic > math.MaxUint16):
		return q, protocol.Errorf(protocol.CodeMalformed, "topic must be a whole number from 0 to %d", math.MaxUint16)
	case values.Has("topic"):
		q.selector = protocol.ByTopic(uint16(topic))
	case account.UnmarshalText([]byte(values.Get("account"))) != nil:
		return q, protocol.Errorf(protocol.CodeMalformed, "account must be a public key of 64 hex digits")
	default:
		q.selector = protocol.ByAccount(account)
	}
	return q, cmp.Or(fromErr, waitErr)
}

// signedIndex is all that an excerpt is made from.
type signedIndex struct {
	*protocol.SectionIndex
	votes []protocol.SectionVote
}

// Select is the answer.Call at protocol.SelectionPath. The door's limit on callers bounds how many wait.
func (k *Keeper) Select(r *http.Request) (any, error) {
	if k.config.Sign != nil {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this is an operator, and only followers filter the feed")
	}
	q, err := parseQuery(r)
	if err != nil {
		return nil, err
	}
	body, count, err := k.collect(r.Context(), deskapi.AddressOf(r), q)
	if count == 0 && errors.Is(err, errNotYet) {
		err = k.behind()
	}
	if count == 0 && err != nil {
		return nil, err
	}
	binary.BigEndian.PutUint32(body, uint32(count))
	return answer.Binary(body), nil
}

// behind returns the refusal of a follower whose empty answer would pass for an idle feed, or nil.
func (k *Keeper) behind() error {
	if reason := k.config.Unready(); reason != "" {
		return &protocol.Error{Code: protocol.CodeBehind, Message: reason}
	}
	return nil
}

// collect returns the next excerpts after room for their count, and what ended them. Once it has a selected call or is long, it
// takes only sections that are ready. It keeps no index that it has passed, since the shelves may have let that go.
func (k *Keeper) collect(caller context.Context, party uint32, q query) (body []byte, count int, _ error) {
	ctx, enough := context.WithTimeout(caller, protocol.SelectionWait)
	defer enough()
	if q.from >= k.cutter.end() {
		if err := k.behind(); err != nil {
			return nil, 0, err
		}
		if !q.wait {
			enough()
		}
	}
	body = make([]byte, 4)
	var endTurn func()
	defer func() {
		if endTurn != nil {
			endTurn()
		}
	}()
	for next, bytes := q.from, 0; count < protocol.MaxExcerpts && len(body) < AnswerBytes && bytes < k.shelves.limit; count++ {
		index, err := k.signedAt(ctx, party, next)
		if err != nil {
			return body, count, err
		}
		if index.Has(q.selector, next) || !q.wait {
			enough()
		} else if count == 0 {
			defer time.AfterFunc(idleTime, enough).Stop()
		}
		if endTurn == nil {
			if endTurn, err = k.answers.Await(caller, party); err != nil {
				return body, count, err
			}
		}
		body, next = index.AppendExcerpt(body, q.selector, next, index.votes, AnswerBytes)
		if bytes += index.Size(); len(body) > waitingBytes {
			enough()
		} else {
			endTurn()
			endTurn = nil
		}
	}
	return body, count, nil
}

func (k *Keeper) signedAt(ctx context.Context, party uint32, position uint64) (signedIndex, error) {
	index, err := k.indexAt(ctx, party, position)
	if err != nil {
		return signedIndex{}, err
	}
	signed, err := k.gatherFor(party, rangeOf(&index.Section), protocol.MaxSectionHops).await(ctx)
	if err != nil {
		return signedIndex{}, err
	}
	if signed.Section != index.Section {
		return signedIndex{}, fmt.Errorf("f+1 operators have signed another root than this node's for positions %d to %d", index.From, index.To-1)
	}
	return signedIndex{index, signed.Votes}, nil
}
