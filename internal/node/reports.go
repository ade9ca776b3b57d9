package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater/internal/net/peer"
	"tidewater/internal/replica"
	"tidewater/internal/store/catchup"
	"tidewater/internal/wait"
)

// surveyInterval is how often the log's new records are looked through.
const surveyInterval = 50 * time.Millisecond

func (n *node) openReports() (err error) {
	n.reports, err = catchup.OpenReports(n.log, n.archive, n.Genesis, func(from, to uint64) {
		n.Logger.Error("stored reports are damaged, and will be fetched from peers", "first_block", from, "last_block", to)
	})
	if err == nil {
		n.reports.Memory = n.Memory
	}
	return err
}

// recheckReports marks the reports in known damage as missing, before the
// operator can say that it is ready. The node may have crashed after the
// scrubber found the damage and before the index recorded it.
func (n *node) recheckReports() error {
	for _, damage := range n.scrubber.Damage() {
		n.reports.Damaged(damage.From, damage.To)
	}
	return n.reports.Recheck()
}

func (n *node) openExchange() {
	n.replica.Catchup().LimitMemory(n.Memory)
	n.exchange = catchup.NewExchange(catchup.ExchangeConfig{Self: n.self, Reports: n.reports, OnFault: n.complain,
		Send: func(to int, message []byte) {
			n.mesh.Send(to, peer.Bulk, append([]byte{replica.TagReports}, message...))
		},
		Backfill:  n.replica.Catchup(),
		Connected: func(operator int) bool { return n.mesh.Stats(operator, peer.Bulk).Connected }})
}

// shareSpareCores has all work for and from peers on old data take turns. Call it before any peer is heard.
func (n *node) shareSpareCores(ctx context.Context) *catchup.Errands {
	n.exchange.Turns = n.desk.SpareTurns(1)
	return n.replica.Catchup().UseTurns(ctx, n.exchange.Turns, n.complain)
}

func (n *node) reportHoles() catchup.Holes {
	// The log hears of a join a moment after the replica is in step.
	joined := n.joinedHeight.Load()
	top, _ := n.reports.Top()
	_, refilling := n.bucket.Refilling()
	return n.adjustHoles(n.exchange.Holes(), refilling, joined-min(joined, top))
}

// reportsIncomplete says why removing another operator's disk could lose
// reports, or returns "". It ignores reports that are already lost, or the
// operator would never become ready.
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

// watchReports logs when reports begin to be lost, pruned or fetched.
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
		// What it finds is of no use until a join has landed, and that needs the processors.
		for done := n.status.Load().State == replica.Joining; !done && err == nil && ctx.Err() == nil; {
			done, err = n.reports.Survey()
		}
		if err = cmp.Or(err, n.reports.Recheck()); err != nil {
			n.stop(fmt.Errorf("cannot read the stored reports: %w", err))
		}
	})
}
