package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/node"
	"tidewater/protocol"
)

// forecast is what a change would do if it took effect now.
type forecast struct {
	// absent has the reason for each seat that would be empty. spare is f: how many
	// seats may be empty, and how many operators may lie.
	absent           []error
	spare            int
	leavers, stayers []operatorStatus
}

func forecastChange(ctx context.Context, g *protocol.Genesis, next *protocol.Committee, timeout time.Duration) forecast {
	last := g.Latest()
	members, rows, unmoved := next.Members(last), askAll(ctx, g, timeout), make([]error, g.N())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var asking sync.WaitGroup
	for seat, was := range last.Operators {
		if was.Name == members[seat].Name {
			asking.Go(func() { unmoved[seat] = checkMove(ctx, g, seat, members[seat]) })
		}
	}
	asking.Wait()
	var absent []error
	var leavers, stayers []operatorStatus
	for seat, row := range rows {
		was, now := last.Operators[seat], members[seat]
		if was.Name != now.Name {
			absent, leavers = append(absent, fmt.Errorf("%s leaves; %s is new, and starts only afterwards", was.Name, now.Name)), append(leavers, row)
			continue
		}
		switch stayers = append(stayers, row); {
		case row.Status == nil || !row.Status.Serving:
			absent = append(absent, fmt.Errorf("%s is %s", was.Name, row.State))
		case was.Key != now.Key && (row.Status.Node.NextKey == nil || *row.Status.Node.NextKey != now.Key):
			absent = append(absent, fmt.Errorf("%s lacks its new key, which belongs beside its key file with .next added to the name", was.Name))
		case unmoved[seat] != nil:
			absent = append(absent, fmt.Errorf("%s does not answer at its new address yet: %w", was.Name, unmoved[seat]))
		}
	}
	return forecast{absent: absent, spare: g.F(), leavers: leavers, stayers: stayers}
}

// check fails if the operators that could go on at once are too few to order, unless it is forced.
// It fails too if history would be lost, other than that of the abandoned leavers.
func (f forecast) check(force bool, abandoned []string) error {
	if len(f.absent) > f.spare && !force {
		return fmt.Errorf("nothing was submitted: %d seats would be empty, and ordering can spare %d\n%w", len(f.absent), f.spare, errors.Join(f.absent...))
	}
	leavers := slices.Clone(f.leavers)
	for _, name := range abandoned {
		i := slices.IndexFunc(leavers, func(leaver operatorStatus) bool { return leaver.Name == name })
		if i < 0 {
			return fmt.Errorf("--abandon: the proposal has no leaver named %q", name)
		}
		leavers = slices.Delete(leavers, i, i+1)
	}
	return checkHistory(leavers, f.stayers, f.spare)
}

func (f forecast) warn(out *console) {
	for _, why := range f.absent {
		out.warn("the change leaves a seat empty: " + why.Error())
	}
}

// checkMove fails if an operator cannot be reached at an address that is new.
func checkMove(ctx context.Context, g *protocol.Genesis, seat int, now protocol.Operator) error {
	was := g.Latest().Operators[seat]
	if now.ClientURL != was.ClientURL {
		web := statusClient()
		defer web.CloseIdleConnections()
		if row := askStatus(ctx, web, g, seat, now); row.Status == nil {
			return errors.New(printable(row.Error))
		}
		if err := checkStream(ctx, g, now.ClientURL); err != nil {
			return errors.New(printable(err.Error()))
		}
	}
	if now.PeerAddress == was.PeerAddress {
		return nil
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", now.PeerAddress)
	if err != nil {
		return err
	}
	return conn.Close()
}

// checkHistory fails if a leaving operator may hold the only honest copy of some history. Its peers cannot fetch
// from it after the seam. A liar could pass any test with the leaver's help, so more must claim it than may lie.
func checkHistory(leavers, stayers []operatorStatus, liars int) error {
	for _, leaver := range leavers {
		var holders []string
		for _, stayer := range stayers {
			if stayer.State == "ready" && stayer.Status.covers(leaver.Status) {
				holders = append(holders, stayer.Name)
			}
		}
		if len(holders) > liars {
			continue
		}
		remedy := fmt.Sprintf("wait until %d are ready with all of it, which may take over twice the leaver's retain or a copy of its bucket, or until the leaver has pruned it", liars+1)
		if leaver.Status == nil {
			remedy = fmt.Sprintf("start it, or pass --abandon %q if its data is gone", leaver.Name)
		}
		if len(holders) > 0 {
			remedy += fmt.Sprintf("\nonly the word of %s says that all of it stays; to rely on that, pass --abandon %q", strings.Join(holders, ", "), leaver.Name)
		}
		return fmt.Errorf("nothing was submitted: %s may hold history that those who stay lack; %s", leaver.Name, remedy)
	}
	return nil
}

// covers reports whether a ready operator has all that a leaver has. One that gave no answer may have everything.
func (a *operatorAnswer) covers(leaver *operatorAnswer) bool {
	own, leaving := a.history(), &node.History{Reports: node.Extent{Oldest: 1}}
	if leaver != nil {
		leaving = leaver.history()
	}
	return own.WholeFrom <= leaving.Oldest && own.Reports.WholeFrom <= leaving.Reports.Oldest
}

// history goes by the feed on disk alone for an earlier release, which tells no more.
func (a *operatorAnswer) history() *node.History {
	return cmp.Or(a.Node.History, &node.History{Extent: node.Extent{Oldest: a.First, WholeFrom: a.First}, Reports: node.Extent{Oldest: math.MaxUint64}})
}
