package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// exportWait is how long an export waits for its last block, which its reader may
	// have heard of from an operator that is a little ahead.
	exportWait = 2 * time.Second
	// surveyInterval is how often the log's new records are looked through.
	surveyInterval = 50 * time.Millisecond
)

func (n *node) openReports() (err error) {
	n.reports, err = catchup.OpenReports(n.log, n.archive, n.Genesis, func(from, to uint64) {
		n.Logger.Error("stored reports are damaged, and will be fetched from peers", "first_block", from, "last_block", to)
	})
	return err
}

// recheckReports makes holes of the reports in known damage, before the operator can say that it is ready.
// A crash may have come between the scrub's finding and the index's record of it.
func (n *node) recheckReports() error {
	for _, damage := range n.scrubber.Damage() {
		n.reports.Damaged(damage.From, damage.To)
	}
	return n.reports.Recheck()
}

func (n *node) openExchange() {
	n.exchange = catchup.NewExchange(catchup.ExchangeConfig{Self: n.self, Reports: n.reports, OnFault: n.complain,
		Send: func(to int, message []byte) {
			n.mesh.Send(to, peer.Bulk, append([]byte{replica.TagReports}, message...))
		},
		Backfill:  n.replica.Catchup(),
		Connected: func(operator int) bool { return n.mesh.Stats(operator, peer.Bulk).Connected }})
}

func (n *node) reportHoles() catchup.Holes {
	// The log hears of a join a moment after the replica is in step.
	joined := n.joinedHeight.Load()
	top, _ := n.reports.Top()
	holes := n.exchange.Holes()
	holes.Fetching += joined - min(joined, top)
	if n.RetainBytes == 0 {
		return holes.KeepingAll()
	}
	return holes
}

// reportsIncomplete says why taking another operator's disk away may lose reports.
// Those that are lost already are no reason: nothing would ever make the operator ready.
func (n *node) reportsIncomplete() string {
	if _, current := n.reports.Top(); !current {
		return "finding out which reports it holds"
	} else if h := n.reportHoles(); h.Fetching > 0 {
		return fmt.Sprintf("fetching the reports of %d old blocks", h.Fetching)
	} else if n.exchange.Awaited() {
		return "letting its peers find out which reports it holds"
	}
	return ""
}

// watchReports logs which reports are lacking when that changes in kind.
func (n *node) watchReports(ctx context.Context) {
	var old catchup.Holes
	wait.Every(ctx, time.Second, func() {
		h := n.reportHoles()
		if h.Pruned > 0 && old.Pruned == 0 {
			n.Logger.Warn("this operator would keep reports that its peers have pruned", "blocks", h.Pruned)
		}
		if h.Lost > old.Lost {
			n.Logger.Error("reports are lost: no peer offers them, so these blocks cannot be audited",
				"blocks", h.Lost, "first", h.LostWithin.From, "last", h.LostWithin.To-1)
		}
		if h.Fetching > 0 && old.Fetching == 0 {
			n.Logger.Info("fetching reports", "blocks", h.Fetching)
		} else if h.Fetching == 0 && old.Fetching > 0 {
			n.Logger.Info("no report is left to fetch")
		}
		old = h
	})
}

func (n *node) runReports(ctx context.Context) {
	wait.Every(ctx, surveyInterval, func() {
		var err error
		for done := false; !done && err == nil && ctx.Err() == nil; {
			done, err = n.reports.Survey()
		}
		if err = cmp.Or(err, n.reports.Recheck()); err != nil {
			n.stop(fmt.Errorf("cannot read the stored reports: %w", err))
		}
	})
}

// serveReports exports the signed reports of a range of blocks, for audits. Unless
// the reader will take a part, it sends all of them or fails.
func (n *node) serveReports(w http.ResponseWriter, r *http.Request) {
	from, fromErr := answer.Number(r, "from", 1)
	to, toErr := answer.Number(r, "to", math.MaxUint64)
	partial, partialErr := answer.Number(r, "partial", 0)
	if from = max(from, 1); toErr == nil && to < from {
		toErr = protocol.Errorf(protocol.CodeMalformed, "the range ends before it starts")
	}
	if err := cmp.Or(fromErr, toErr, partialErr); err != nil {
		answer.Error(w, err)
		return
	}
	if to == math.MaxUint64 || partial != 0 {
		to = max(from, min(to, n.lastBlock()))
	}
	n.awaitBlock(r.Context(), to)
	needed := to
	if partial != 0 {
		needed = from
	}
	if err := n.reports.Lacks(from, needed); err != nil && (partial == 0 || protocol.CodeOf(err) != protocol.CodeNotHeld) {
		answer.Error(w, err)
		return
	}
	export := func(body io.Writer) error { return n.export(body, from, to, partial != 0) }
	if err := answer.StateLength(w, r, export); err != nil {
		answer.Error(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &output{ResponseWriter: w}
	if err := export(body); err != nil && !body.begun {
		answer.Error(w, err)
	} else if err != nil {
		n.Logger.Info("an export of reports was cut short", "error", err)
		// Returning would end the answer properly, and its reader would take it for whole.
		panic(http.ErrAbortHandler)
	}
}

func (n *node) lastBlock() uint64 {
	top, _ := n.reports.Top()
	if head := n.archive.Head(); head != nil {
		return max(top, head.Result.Height)
	}
	return top
}

func (n *node) awaitBlock(ctx context.Context, height uint64) {
	ctx, cancel := context.WithTimeout(ctx, exportWait)
	defer cancel()
	for top, current := n.reports.Top(); (top < height || !current) && ctx.Err() == nil; top, current = n.reports.Top() {
		time.Sleep(surveyInterval / 5)
	}
}

func (n *node) export(body io.Writer, from, to uint64, partial bool) error {
	out, next := history.NewWriter(body), from
	reach := func(height uint64) error {
		if height == next || partial {
			return nil
		}
		return protocol.Errorf(protocol.CodeNotHeld, "this operator lacks the reports of blocks %d to %d", next, height-1)
	}
	err := n.reports.Walk(from, to, func(b history.Block) error {
		if err := reach(b.Block.Height); err != nil {
			return err
		}
		next = b.Block.Height + 1
		return out.Write(b)
	})
	if err = cmp.Or(err, reach(to+1)); err != nil {
		return err
	}
	return out.Close()
}

// output notes whether an answer has begun.
type output struct {
	http.ResponseWriter
	begun bool
}

func (o *output) Write(b []byte) (int, error) {
	o.begun = true
	return o.ResponseWriter.Write(b)
}
