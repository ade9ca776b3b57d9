package rollup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sort"
	"time"

	"golang.org/x/time/rate"

	"tidewater/internal/follower/remote"
	"tidewater/internal/store/history"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// rationEdition is the first edition of the network's rules under which junk is rationed.
const rationEdition protocol.Edition = 7

// An operator has firstPatience to give a block. That doubles each time that all have had a turn.
const firstPatience, maxDoublings = time.Second, 6

var errBlockRead = errors.New("the block is read")

// seams has the first position of each term after the first.
type seams []uint64

func seamsOf(genesis *protocol.Genesis) (s seams) {
	for _, handover := range genesis.Handovers() {
		s = append(s, handover.Certificate.Result.Size)
	}
	return s
}

// termOf returns the term in which a position was ordered, and that term's first position.
func (s seams) termOf(position uint64) (term int, start uint64) {
	if term = sort.Search(len(s), func(i int) bool { return s[i] > position }); term > 0 {
		start = s[term-1]
	}
	return term, start
}

// editions proves under which edition a position was ordered. Each block of its term says, and from edition 8 on its certificates do.
type editions struct {
	genesis *protocol.Genesis
	// certificate returns a verified one of at least that size.
	certificate func(ctx context.Context, size uint64) (*protocol.Certificate, error)
	// ofBlock returns the edition of a certificate's block.
	ofBlock func(context.Context, *protocol.Certificate) (protocol.Edition, error)
	// check is Chain.rationCheck.
	check func(from uint64) string
}

// rations reports whether a position was ordered under rationEdition or a later one. It never guesses, and fails only when ctx ends.
func (e editions) rations(ctx context.Context, position uint64) (bool, error) {
	backoff, warning := wait.Backoff{Least: 50 * time.Millisecond, Most: time.Second}, rate.Sometimes{Interval: time.Minute}
	for try := 0; ; try++ {
		round := try / e.genesis.N()
		rations, err := e.prove(ctx, position, firstPatience<<min(round, maxDoublings))
		if err == nil {
			return rations, nil
		}
		if !backoff.Sleep(ctx) {
			return false, ctx.Err()
		}
		if round > 0 {
			warning.Do(func() {
				_, epochFrom := seamsOf(e.genesis).termOf(never)
				slog.Warn("the executor waits for a block that shows whether junk is rationed at this position; if no operator has one, see rationOnlyFrom in docs/evm.md",
					"position", position, "currentEpochFrom", epochFrom, "itsCheck", e.check(epochFrom), "error", err)
			})
		}
	}
}

func (e editions) prove(ctx context.Context, position uint64, patience time.Duration) (rations bool, err error) {
	ofBlock := func(certificate *protocol.Certificate) (protocol.Edition, error) {
		if certificate.Result.HoldsTakers() {
			return rationEdition, nil // or a later one
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return e.ofBlock(ctx, certificate)
	}
	latest, err := e.certificate(ctx, position+1)
	if err != nil {
		return false, err
	}
	term, _ := seamsOf(e.genesis).termOf(position)
	last := latest // of that term
	if protocol.TermOfView(latest.View) > term {
		last = e.genesis.Handovers()[term].Certificate
	}
	edition, err := ofBlock(last)
	if err != nil && last != latest { // it may be pruned, but editions never fall
		if later, err := ofBlock(latest); err == nil && later < rationEdition {
			return false, nil
		}
	}
	return edition >= rationEdition, err
}

// fromReports returns an ofBlock that asks the operators in turn.
func fromReports(genesis *protocol.Genesis) func(context.Context, *protocol.Certificate) (protocol.Edition, error) {
	operators := remote.New(genesis, func() (urls []string) {
		for _, operator := range genesis.Latest().Operators {
			urls = append(urls, operator.ClientURL)
		}
		return urls
	})
	return func(ctx context.Context, certificate *protocol.Certificate) (edition protocol.Edition, err error) {
		_, err = operators.Reports(ctx, certificate.Result.Height, certificate.Result.Height, func(source io.Reader, _ bool) (found bool, err error) {
			err = history.Read(io.LimitReader(source, history.MaxCopyBytes), genesis, func(b history.Block) error {
				edition, found = b.Block.Edition, b.Block.Hash() == certificate.Block
				return errBlockRead
			})
			if found {
				return true, nil
			} else if err == nil || errors.Is(err, errBlockRead) {
				err = errors.New("an operator's reports lack the certified block")
			}
			return false, err
		})
		return edition, err
	}
}
