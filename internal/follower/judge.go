package follower

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client"
	"tidewater/internal/door/desk"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	judgeInterval = 100 * time.Millisecond
	tooFew        = "too few upstream nodes are ready"
	noCertificate = "its upstream nodes give no certificate that is recent by the operators' signed clocks"
	noClocks      = "its upstream nodes give no signed clocks of the operators"
)

// verdict is what the judge last found.
type verdict struct {
	// met is the newest claim that the archive meets, or nil.
	met *claim
	// final is the latest time that a claim which was met has given.
	final protocol.Stamp
	// reason is why the follower is behind, once that claim is too old.
	reason string
	// After backedUntil, the certificates are too old, or of too uncertain an age, to back that claim. doubt says which.
	// It is empty if the claim needs no backing.
	backedUntil time.Duration
	doubt       string
	// size is a size that the feed has reached. current says that ready nodes
	// report it as the present size.
	size    uint64
	current bool
	// These are what the upstream nodes ask of clients.
	advice, allowance float32
}

// State implements desk.Backend. It reports no lag, because only operators shed
// load. It reads the stopwatch at every call, since the process may just have
// woken.
func (f *follower) State() desk.State {
	state, proved := f.verdict.Load().state(f.now()), f.horizon.Load()
	state.Horizon, state.Crossover = proved.passed, proved.crossover
	return state
}

// meeting starts the next verdict from the claim met. Claims' times jitter a
// little, so the final time never falls, unless the clock has been set back to
// before it.
func (v *verdict) meeting(met *claim, now time.Duration) verdict {
	next := verdict{met: met}
	if met == nil {
		return next
	}
	if next.final = met.time; v.final <= next.state(now).Clock {
		next.final = max(next.final, v.final)
	}
	return next
}

func (v *verdict) state(now time.Duration) desk.State {
	if v.met == nil {
		return desk.State{Clock: protocol.StampOf(time.Now()), Behind: v.reason}
	}
	age := now - v.met.asOf
	state := desk.State{Clock: v.met.time + protocol.SpanOf(age), Final: v.final, Advice: v.advice, Allowance: v.allowance}
	switch {
	case v.doubt != "" && now > v.backedUntil:
		state.Behind = cmp.Or(v.reason, v.doubt)
	case age > maxAge:
		state.Behind = cmp.Or(v.reason, "its last word from the operators is too old")
	}
	return state
}

// judge keeps the verdict up to date.
type judge struct {
	*follower
	pace      pace
	certified *certified  // nil without named upstreams
	heard     []time.Time // when the last Head that was noted came, by upstream
	inStep    bool
	logged    time.Time
}

func newJudge(f *follower) *judge {
	count := len(f.client.Status())
	j := &judge{follower: f, heard: make([]time.Time, count), pace: pace{vouchers: 1, upstreams: make([]upstream, count)}}
	if len(f.config.Upstreams) == 0 {
		j.pace.vouchers += f.config.Genesis.F()
	} else {
		j.certified = newCertified(f)
	}
	return j
}

func (j *judge) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if j.certified != nil {
		group.Go(func() error { return j.certified.run(ctx) })
	}
	group.Go(func() error { return wait.EveryUntilError(ctx, judgeInterval, j.judge) })
	return group.Wait()
}

func (j *judge) judge() error {
	var cause error
	// A pause between these two makes Heads seem older, never newer.
	now := j.now()
	nodes, local := j.client.Status(), time.Now()
	for i, node := range nodes {
		if node.Head.Ready && node.Heard.After(j.heard[i]) {
			j.heard[i] = node.Heard
			j.pace.note(i, sighting{Head: node.Head, asked: now - local.Sub(node.Asked), heard: j.now() - local.Sub(node.Heard)})
		}
		if node.Err != nil && protocol.CodeOf(cause) == 0 {
			cause = fmt.Errorf("%s: %w", node.URL, node.Err)
		}
	}
	next := min(j.next.Load(), j.archive.Size())
	v := j.meet(j.pace.reach(next), now)
	v.advice, _ = j.client.Advice()
	v.allowance = j.client.Allowance()
	if issuers := j.client.Issuers(); issuers != nil {
		j.passes.SetIssuers(issuers)
	}
	switch v.size, v.current = j.pace.size(now); {
	case !v.current:
		slices.SortFunc(nodes, func(a, b client.NodeStatus) int { return cmp.Compare(b.Head.Size, a.Head.Size) })
		v.size, v.reason = nodes[j.pace.vouchers-1].Head.Size, tooFew
	case next < v.size:
		v.reason, cause = fmt.Sprintf("catching up: at position %d of %d", next, v.size), nil
	case v.met == nil:
		v.reason = tooFew
	}
	state := v.state(j.now())
	j.client.SetClock(state.Clock)
	j.verdict.Store(&v)
	j.report(state.Behind, cause)
	return nil
}

// meet starts the next verdict. Nobody vouches for named upstreams, so their word counts only as far as operators have signed.
func (j *judge) meet(met *claim, now time.Duration) verdict {
	if j.certified == nil {
		return j.verdict.Load().meeting(met, now)
	}
	until, doubt := j.certified.backing()
	v, certified := j.verdict.Load().meeting(j.certified.correct(met), now), j.certified.reached()
	v.backedUntil, v.doubt = until, doubt
	v.final = min(v.final, certified)
	return v
}

func (j *judge) report(reason string, cause error) {
	was := j.inStep
	switch j.inStep = reason == ""; {
	case j.inStep && !was:
		j.config.Logger.Info("in step with the network", "position", j.next.Load())
	case !j.inStep && (was || time.Since(j.logged) > 5*time.Second):
		// The cause names upstream nodes, so it is for the log and not for clients.
		if cause != nil {
			j.config.Logger.Warn("behind the network", "reason", reason, "cause", cause)
		} else {
			j.config.Logger.Info("behind the network", "reason", reason)
		}
		j.logged = time.Now()
	}
}
