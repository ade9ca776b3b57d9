package rollup

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/committeetest"
	"tidewater/internal/core/consensus"
	"tidewater/internal/core/lane"
	"tidewater/internal/knownbug"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

func TestAPositionHasTheEditionOfItsTermOrNoAnswer(t *testing.T) {
	// The terms end with the blocks 0, 1 and 2, and the second has no position.
	f := feedtest.New(5, 1)
	for height, size := range []uint64{10, 10, 20} {
		committeetest.HandOver(t, f.Genesis, f.Keys, f.Genesis.Latest().Successor(), protocol.Result{Height: uint64(height), Size: size})
	}
	latest := &protocol.Certificate{Commit: protocol.Commit{View: f.Genesis.Latest().FirstView(), Result: protocol.Result{Height: 3, Size: 30}}}
	const pruned = 99
	for kept, want := range map[[4]protocol.Edition][]string{
		{0, 6, 7, 8}:                {"false", "true", "true", "true"},
		{6, 6, 6, 7}:                {"false", "false", "false", "true"},
		{pruned, pruned, pruned, 6}: {"false", "false", "false", "false"},
		{pruned, pruned, 7, 7}:      {"waits", "true", "true", "true"},
	} {
		e := editions{f.Genesis, func(context.Context, uint64) (*protocol.Certificate, error) { return latest, nil },
			func(ctx context.Context, c *protocol.Certificate) (protocol.Edition, error) {
				if kept[c.Result.Height] == pruned { // and a liar hangs
					<-ctx.Done()
				}
				return kept[c.Result.Height], ctx.Err()
			}, noCheck}
		synctest.Test(t, func(t *testing.T) {
			var got []string
			for _, position := range []uint64{9, 10, 19, 20} {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				if rations, err := e.rations(ctx, position); errors.Is(err, context.DeadlineExceeded) {
					got = append(got, "waits")
				} else {
					got = append(got, strconv.FormatBool(rations))
				}
				cancel()
			}
			if !slices.Equal(got, want) {
				t.Errorf("with the editions %v it says %v", kept, got)
			}
		})
	}
}

func TestFromEditionEightAReplayNeedsNoReports(t *testing.T) {
	f, end := feedtest.New(5, 1), protocol.Result{Size: 10}
	copy(end.Checkpoint[len(end.Checkpoint)-len(protocol.HoldMark):], protocol.HoldMark)
	committeetest.HandOver(t, f.Genesis, f.Keys, f.Genesis.Latest().Successor(), end)
	latest := &protocol.Certificate{Commit: protocol.Commit{View: f.Genesis.Latest().FirstView(), Result: protocol.Result{Height: 1, Size: 20}}}
	latest.Result.SetHeldSettled(protocol.Second)
	e := editions{f.Genesis, func(context.Context, uint64) (*protocol.Certificate, error) { return latest, nil },
		func(context.Context, *protocol.Certificate) (protocol.Edition, error) {
			return 0, protocol.CodePruned.Err()
		}, noCheck}
	for _, position := range []uint64{9, 19} {
		if rations, err := e.prove(t.Context(), position, firstPatience); !rations || err != nil {
			t.Errorf("position %d gives %v, %v", position, rations, err)
		}
	}
}

// Only its blocks tell edition 7 from 6.
func TestAReplayGetsPastJunkInAnEpochWhoseReportsArePruned(t *testing.T) {
	f := feedtest.New(5, 1)
	committeetest.HandOver(t, f.Genesis, f.Keys, f.Genesis.Latest().Successor(), protocol.Result{Size: 10})
	latest := &protocol.Certificate{Commit: protocol.Commit{View: f.Genesis.Latest().FirstView(), Result: protocol.Result{Height: 1, Size: 20}}}
	e := editions{f.Genesis, func(context.Context, uint64) (*protocol.Certificate, error) { return latest, nil },
		func(_ context.Context, c *protocol.Certificate) (protocol.Edition, error) {
			if c != latest {
				return 0, protocol.CodePruned.Err()
			}
			return rationEdition, nil
		}, noCheck}
	_, err := e.prove(t.Context(), 9, firstPatience)
	knownbug.Always(t, err)
}

func TestOnlyTheCertifiedBlockShowsAnEdition(t *testing.T) {
	genesis := feedtest.New(5, 1).Genesis
	blockOf := func(edition protocol.Edition) *consensus.Block {
		return &consensus.Block{Height: 1, Edition: edition, Cut: make([]consensus.Tip, 5)}
	}
	for seat, edition := range []protocol.Edition{6, 6, 6, 6, 7} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			out := history.NewWriter(w)
			must(0, errors.Join(out.Write(history.Block{Block: blockOf(edition), Segments: make([][]*lane.Segment, 5)}), out.Close()))
		}))
		t.Cleanup(server.Close)
		genesis.Operators[seat].ClientURL = server.URL
	}
	for certified, served := range map[protocol.Edition]bool{7: true, 8: false} {
		edition, err := fromReports(genesis)(t.Context(), &protocol.Certificate{Commit: protocol.Commit{Block: blockOf(certified).Hash()}})
		if (err == nil) != served || served && edition != certified {
			t.Errorf("for edition %d it gives %d, %v", certified, edition, err)
		}
	}
}

func noCheck(uint64) string { return "" }
