package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"

	"tidewater/internal/door/desk"
	"tidewater/internal/node"
	"tidewater/protocol"
)

type statusCommand struct {
	genesisFlag
	JSON    bool          `name:"json" help:"Print JSON."`
	Timeout time.Duration `default:"3s" help:"How long to wait for each operator."`
}

func (*statusCommand) Help() string {
	return "The figures are each operator's own word. It also opens a stream to each, as a client would. " +
		"It fails if more than f are not ready or open none, or if one says that positions are lost.\n\n" +
		examples("tidewater status", `tidewater status --json | jq '.[] | select(.state != "ready")'`)
}

// operatorStatus is an operator's answer, and what asking for it showed.
type operatorStatus struct {
	Name  string `json:"name"`
	URL   string `json:"url"`
	State string `json:"state"`
	Error string `json:"error,omitempty"`
	// ClockAhead is how far its clock is ahead of this machine's.
	ClockAhead int64           `json:"clock_ahead_ms"`
	RoundTrip  int64           `json:"round_trip_ms"`
	Status     *operatorAnswer `json:"status,omitempty"`
}

type operatorAnswer struct {
	desk.Status
	Node node.Summary `json:"node"`
}

func (c *statusCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	rows := askAll(ctx, g, c.Timeout)
	if known := g.Latest().Epoch; slices.ContainsFunc(rows, func(row operatorStatus) bool { return row.Status != nil && row.Status.Epoch > known }) {
		fmt.Fprintf(out.err, "An operator says that epoch %d is over, so this list may be out of date. Run tidewater committee fetch.\n", known)
	}
	if err := checkStreams(ctx, g, rows, c.Timeout); err != nil {
		return err
	}
	states := map[string]int{}
	for _, row := range rows {
		states[row.State]++
	}
	ready := states["ready"]
	if c.JSON {
		err = out.printJSON(rows)
	} else {
		err = printStatus(out.out, g, rows, ready)
	}
	switch usable, needed := ready+states["fetching"]+states["lost"], g.N()-g.F(); {
	case err != nil:
		return err
	case usable < needed && states[noStream] > 0:
		return fmt.Errorf("clients here can use only %d operators, and a fair position needs %d; have each proxy on the way pass WebSockets", usable, needed)
	case usable < needed:
		return fmt.Errorf("%d operators are ready as seen from here, and ordering needs %d", ready, needed)
	case states["lost"] > 0:
		return fmt.Errorf("%d operators lack positions that no peer offers; keep every disk and copy that may hold them", states["lost"])
	case ready < needed:
		return fmt.Errorf("ordering goes on, but only %d operators hold the whole history; replace no disk until all are ready", ready)
	}
	return nil
}

func statusClient() *http.Client {
	return &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment}, CheckRedirect: refuseRedirect}
}

// askAll asks every operator of the latest committee that g knows.
func askAll(ctx context.Context, g *protocol.Genesis, timeout time.Duration) []operatorStatus {
	web := statusClient()
	defer web.CloseIdleConnections()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %v", timeout))
	defer cancel()
	rows := make([]operatorStatus, g.N())
	var asking sync.WaitGroup
	for i, operator := range g.Latest().Operators {
		asking.Go(func() { rows[i] = askStatus(ctx, web, g, i, operator) })
	}
	asking.Wait()
	return rows
}

func askStatus(ctx context.Context, web *http.Client, g *protocol.Genesis, number int, operator protocol.Operator) operatorStatus {
	row := operatorStatus{Name: operator.Name, URL: withoutCredentials(operator.ClientURL), State: "down"}
	answer := operatorAnswer{Node: node.Summary{Operator: -1}} // a follower names none
	var began time.Time
	for range 2 { // the first call pays for the handshakes
		began = time.Now()
		if err := getJSON(ctx, web, strings.TrimSuffix(operator.ClientURL, "/")+"/v1/status", &answer); err != nil {
			row.Error = err.Error()
			return row
		}
	}
	switch {
	case answer.Network != g.Network():
		row.Error = "it is on another network, " + answer.Network.String()
	case answer.Node.Operator < 0:
		row.Error = "a node that is no operator answers at its address"
	case answer.Node.Operator != number:
		row.Error = fmt.Sprintf("operator %d answers at its address", answer.Node.Operator)
	}
	if row.Error != "" {
		return row
	}
	roundTrip := time.Since(began)
	row.State, row.Status, row.RoundTrip = "behind", &answer, roundTrip.Milliseconds()
	row.ClockAhead = answer.Clock.Time().Sub(began.Add(roundTrip / 2)).Milliseconds()
	switch {
	case answer.Ready:
		row.State = "ready"
	case answer.Serving && answer.Node.Lost > 0:
		row.State = "lost"
	case answer.Serving:
		row.State = "fetching"
	}
	return row
}

func getJSON(ctx context.Context, web *http.Client, address string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := web.Do(request)
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return refusal(response)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, into); err != nil {
		return fmt.Errorf("its answer is not a Tidewater node's: %w", err)
	}
	return nil
}

func printStatus(to io.Writer, g *protocol.Genesis, rows []operatorStatus, ready int) error {
	table := tabwriter.NewWriter(to, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "#\tNAME\tSTATE\tEPOCH\tVIEW\tHEIGHT\tPOSITIONS\tLAG\tPEERS\tCLOCK\tPING\tRELEASE\tCOMMIT\tNOTES")
	for i, row := range rows {
		s := row.Status
		if s == nil {
			fmt.Fprintf(table, "%d\t%s\t%s\t\t\t\t\t\t\t\t\t\t\t%s\n", i, row.Name, row.State, printable(row.Error))
			continue
		}
		viewInEpoch := s.Node.View - protocol.FirstViewOfTerm(protocol.TermOfView(s.Node.View), g.N())
		lag := "-" // there is no final time before the first block
		if s.Height > 0 {
			lag = fmt.Sprintf("%d ms", s.LagMilliseconds)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%d/%d\t%+d ms\t%d ms\t%.20s\t%.7s\t%s\n", i, row.Name, row.State, s.Epoch, viewInEpoch,
			s.Height, s.Size, lag, s.Node.Peers, g.N()-1, row.ClockAhead, row.RoundTrip,
			printable(cmp.Or(s.Release, "-")), printable(s.Commit), cmp.Or(printable(row.Error), s.notes(i)))
	}
	fmt.Fprintf(table, "\n%s: %d of %d operators are ready; ordering needs %d.\n", g.Name, ready, g.N(), g.N()-g.F())
	fmt.Fprint(table, describeRules(g, rows))
	return table.Flush()
}

func (a *operatorAnswer) notes(operator int) string {
	when := func(condition bool, note string) string {
		if condition {
			return note
		}
		return ""
	}
	return strings.Join(slices.DeleteFunc([]string{
		when(a.Node.Leader == operator, "leader"),
		printable(a.Reason),
		when(a.Node.NextKey != nil, "holds a next key"),
		when(a.Node.Doors > 0, english.Plural(a.Node.Doors, "separate door", "")),
		when(!a.Node.Voting, "not voting"),
		when(!a.Serving && a.Node.Missing+a.Node.Lost > 0, fmt.Sprintf("lacks %d old positions", a.Node.Missing+a.Node.Lost)),
		when(a.Node.LostReports > 0, fmt.Sprintf("no peer offers the reports of %d blocks", a.Node.LostReports)),
		when(a.Node.ReportsPrunedByPeers > 0, fmt.Sprintf("its peers have pruned the reports of %d blocks", a.Node.ReportsPrunedByPeers)),
		when(a.Node.PrunedByPeers > 0, fmt.Sprintf("lacks %d positions that its peers pruned", a.Node.PrunedByPeers)),
		when(a.First > 0, fmt.Sprintf("pruned below %d", a.First)),
		when(len(a.Node.Forked) > 0, fmt.Sprintf("saw forks by %v", a.Node.Forked)),
	}, func(note string) bool { return note == "" }), "; ")
}

// printable keeps a node's words from steering the terminal or flooding it. An honest node's longest reason fits.
func printable(text string) string {
	quoted := strconv.Quote(text[:min(len(text), 500)])
	return quoted[1 : len(quoted)-1]
}
