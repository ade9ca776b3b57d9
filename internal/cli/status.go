package cli

import (
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"tidewater/client"
	"tidewater/protocol"
)

type statusCommand struct {
	genesisFlag
	JSON bool `name:"json" help:"Print JSON."`
}

func (*statusCommand) Help() string {
	return "The figures are each operator's own word. It fails if too few are ready to order transactions.\n\n" +
		examples("tidewater status", "tidewater status --json | jq '.[] | select(.state != \"ready\")'")
}

type statusRow struct {
	Name      string `json:"name"`
	URL       string `json:"url"`
	State     string `json:"state"`
	Error     string `json:"error,omitempty"`
	Height    uint64 `json:"height"`
	Positions uint64 `json:"positions"`
	// Lag is how far the last final block trails the operator's clock, and Clock
	// how far that clock is ahead of this machine's.
	Lag       int64 `json:"lag_ms"`
	Clock     int64 `json:"clock_ms"`
	RoundTrip int64 `json:"round_trip_ms"`
}

func (c *statusCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	session, err := client.New(client.Config{Genesis: g})
	if err != nil {
		return err
	}
	defer session.Close()
	if err := session.Wait(ctx); err != nil && ctx.Err() != nil {
		return err // any other failure shows in the rows
	}
	var rows []statusRow
	ready := 0
	for i, node := range session.Status() {
		row := newStatusRow(g.Operators[i].Name, node)
		if row.State == "ready" {
			ready++
		}
		rows = append(rows, row)
	}
	if c.JSON {
		err = out.printJSON(rows)
	} else {
		err = printStatus(out, g, rows, ready)
	}
	if needed := g.N() - g.F(); err == nil && ready < needed {
		return fmt.Errorf("%d operators are ready as seen from here, and ordering needs %d", ready, needed)
	}
	return err
}

func newStatusRow(name string, node client.NodeStatus) statusRow {
	row := statusRow{Name: name, URL: node.URL, State: "ready"}
	switch {
	case node.Err != nil:
		row.State, row.Error = "down", node.Err.Error()
		return row
	case node.Heard.IsZero():
		row.State, row.Error = "down", "connected, but silent"
		return row
	case !node.Healthy:
		row.State = "behind"
	}
	row.Height, row.Positions, row.RoundTrip = node.Head.Height, node.Head.Size, node.RoundTrip.Milliseconds()
	if node.Head.Time > 0 {
		row.Lag = (node.Head.Clock - node.Head.Time).Duration().Milliseconds()
	}
	row.Clock = node.Head.Clock.Time().Sub(node.Heard.Add(-node.RoundTrip / 2)).Round(time.Millisecond).Milliseconds()
	return row
}

func printStatus(out *console, g *protocol.Genesis, rows []statusRow, ready int) error {
	table := tabwriter.NewWriter(out.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "#\tNAME\tSTATE\tHEIGHT\tPOSITIONS\tLAG\tCLOCK\tROUND TRIP\tURL")
	for i, row := range rows {
		if row.Error != "" {
			fmt.Fprintf(table, "%d\t%s\t%s\t\t\t\t\t\t%s (%s)\n", i, row.Name, row.State, row.URL, row.Error)
			continue
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%d ms\t%+d ms\t%d ms\t%s\n",
			i, row.Name, row.State, row.Height, row.Positions, row.Lag, row.Clock, row.RoundTrip, row.URL)
	}
	fmt.Fprintf(table, "\n%s: %d of %d operators are ready; ordering needs %d.\n", g.Name, ready, g.N(), g.N()-g.F())
	return table.Flush()
}
