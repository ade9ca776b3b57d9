package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"tidewater/client"
	"tidewater/internal/audit"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

// stallPatience is how long an audit waits for nodes that are behind. A sound network stalls for no longer.
const stallPatience = 5 * time.Second

type auditCommand struct {
	networkFlags
	IDs            []string      `arg:"" optional:"" name:"id" help:"With --explain, the IDs of two ordered calls, or the ID of any single call."`
	Explain        bool          `xor:"start,end" help:"Say why one of two calls came before the other, or what became of one."`
	From           uint64        `xor:"start" placeholder:"HEIGHT" help:"Audit from this block or a little before (default: the first)."`
	Last           time.Duration `xor:"start" placeholder:"TIME" help:"Audit at least this much of the latest history, such as 30s."`
	To             uint64        `xor:"end" placeholder:"HEIGHT" help:"Audit up to this block (default: the latest)."`
	Reports        string        `placeholder:"URL|FILE" help:"Take the signed reports from this operator, or from a file of saved answers of /v1/reports (default: every operator in turn, nearest first)."`
	SkipSignatures bool          `help:"Do not check the transactions' own signatures, which is most of the work."`
	JSON           bool          `help:"Print the report as JSON."`
}

func (*auditCommand) Help() string {
	return examples("tidewater audit --last 30s", "tidewater audit --from 1000 --to 2000 --json",
		`tidewater audit --explain "$(jq -r .entry.id a.json)" "$(jq -r .entry.id b.json)"`)
}

// Validate is called by the parser.
func (c *auditCommand) Validate() error {
	switch {
	case c.Explain != (len(c.IDs) > 0), len(c.IDs) > 2:
		return errors.New("--explain goes with one or two transaction IDs")
	case c.To != 0 && c.To < c.From, c.Last < 0:
		return errors.New("the range ends before it starts")
	case c.saved() && (c.To != 0 || c.Last != 0):
		return errors.New("a saved file of reports is audited whole, or from --from on")
	}
	return nil
}

func (c *auditCommand) saved() bool { return c.Reports != "" && !strings.Contains(c.Reports, "://") }

// auditRun is one use of the command.
type auditRun struct {
	*auditCommand
	session   *client.Client
	console   *console
	options   audit.Options
	reach     protocol.Stamp // how long before its first named block the range begins
	doublings int            // how often firstStint has been doubled
	began     time.Time
	shown     time.Time // when progress was last printed
	advanced  bool      // a block has matched its certificate; blocks before a saved file do not count
}

func (c *auditCommand) Run(ctx context.Context, out *console) error {
	g, err := c.load()
	if err != nil {
		return err
	}
	session, err := client.Dial(ctx, client.Config{Genesis: g, Relays: c.Via, SkipSignatures: c.SkipSignatures})
	if err != nil {
		return err
	}
	defer session.Close()
	r := &auditRun{auditCommand: c, session: session, console: out, began: time.Now(), shown: time.Now(), options: audit.Options{
		Genesis: g, Feed: session.Follow, FeedChecksBundles: true, Workers: runtime.GOMAXPROCS(0), SkipSignatures: c.SkipSignatures,
	}}
	r.learn(ctx)
	var report *audit.Report
	if c.Explain {
		report, err = r.explain(ctx)
	} else {
		report, err = r.auditRange(ctx)
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		err = out.printJSON(report)
	default:
		err = report.Print(out.out)
	}
	if err == nil && !report.Passed() {
		return errors.New("part of what was asked for was NOT CHECKED, as the report says")
	}
	return err
}

func (r *auditRun) auditRange(ctx context.Context) (*audit.Report, error) {
	if r.saved() {
		return r.auditSaved(ctx)
	}
	head, toLatest := r.head(), r.To == 0 || r.Last > 0
	for began := time.Now(); toLatest && !head.Ready && time.Since(began) < stallPatience && wait.Sleep(ctx, protocol.Heartbeat); {
		head = r.head()
	}
	r.options.EndUnknown = toLatest && !head.Ready
	from, to := max(r.From, 1), cmp.Or(r.To, head.Height)
	// Whoever names a block may have heard of it before most operators have.
	if beyond := max(from, to); to == 0 || beyond > head.Height+audit.MostBlocks(r.options.Genesis, protocol.Second) {
		return nil, fmt.Errorf("there is no block %d yet; the latest is %d", beyond, head.Height)
	}
	if to = max(from, to); r.Last > 0 {
		from = min(r.reachBack(head, head.Time-protocol.SpanOf(r.Last)), to)
	} else {
		r.options.FromHeight = from // an operator with a new disk starts later
	}
	report, err := r.auditFrom(ctx, r.sources(), from, to)
	if errors.Is(err, audit.ErrOutOfRange) && r.Reports == "" {
		return nil, fmt.Errorf("no operator has the start of the range, so start later with --from or --last; %w", err)
	}
	return report, err
}

func (r *auditRun) head() protocol.Head { return medianHead(r.session.Status()) }

// medianHead returns the median of the heads that nodes claim. That is Ready if it is no lower than one which is.
func medianHead(nodes []client.NodeStatus) protocol.Head {
	var heads []protocol.Head
	for _, node := range nodes {
		if node.Err == nil && !node.Heard.IsZero() {
			heads = append(heads, node.Head)
		}
	}
	if len(heads) == 0 {
		return protocol.Head{}
	}
	slices.SortFunc(heads, func(a, b protocol.Head) int { return cmp.Compare(a.Height, b.Height) })
	median := heads[len(heads)/2]
	median.Ready = slices.ContainsFunc(heads, func(h protocol.Head) bool { return h.Ready && h.Height <= median.Height })
	return median
}

// auditFrom audits from each source in turn until one succeeds, since any
// source may lack any block. Unless the reports are a saved file, success means
// that every block up to to was checked.
func (r *auditRun) auditFrom(ctx context.Context, sources []string, from, to uint64) (report *audit.Report, err error) {
	r.options.Progress = func(p audit.Progress) { r.progress(p, to) }
	starts := rotation{run: r, sources: sources, at: -1}
	var failure error
	for starts.next(ctx, err) {
		if failure != nil {
			fmt.Fprintf(r.console.err, "%v; trying %s\n", failure, starts.source())
		}
		later := &resumer{rotation: starts}
		if !r.saved() {
			r.options.ToHeight = to
			r.options.Resume = func(height, lacking uint64, cause error) (io.Reader, error) {
				return later.resume(ctx, height, lacking, cause)
			}
		}
		r.advanced = false
		report, err = r.auditSource(ctx, starts.source(), from)
		later.close()
		// Try another source after a gap at the very start, which a false
		// checkpoint can cause. No other source can mend a fault in a saved file.
		if err == nil || errors.Is(err, audit.ErrViolation) || r.advanced && (errors.Is(err, errGap) || r.saved()) || ctx.Err() != nil {
			return report, err
		}
		failure = fmt.Errorf("%s: %w", starts.source(), err)
	}
	return nil, failure
}

// auditSource asks for ever earlier reports until they start at a checkpoint that is early enough.
func (r *auditRun) auditSource(ctx context.Context, source string, from uint64) (report *audit.Report, err error) {
	for _, start := range audit.Starts(r.options.Genesis, from, r.reach) {
		if report, err = r.auditOnce(ctx, source, start); !errors.Is(err, audit.ErrOutOfRange) {
			break
		}
	}
	return report, err
}

// reachBack makes the audit cover everything since the time to. It returns the
// block from which to search backward for a checkpoint.
func (r *auditRun) reachBack(head protocol.Head, to protocol.Stamp) uint64 {
	r.options.FromTime = max(min(to, head.Time), 1)
	r.reach = max(head.Time-r.options.FromTime, 0)
	return head.Height
}

// auditOnce audits a source's reports from the height start. With a saved file,
// any other source supplies only the blocks before the file.
func (r *auditRun) auditOnce(ctx context.Context, source string, start uint64) (*audit.Report, error) {
	options := r.options
	if !r.saved() || source != r.Reports {
		reports, err := r.open(ctx, source, start)
		if err != nil {
			return nil, err
		}
		defer reports.Close()
		options.Reports = reports
	}
	if r.saved() {
		file, err := os.Open(r.Reports)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		options.Lead, options.Reports = options.Reports, file
		options.Tails = func(height uint64) iter.Seq[io.Reader] { return r.tails(ctx, height) }
	}
	return audit.Run(ctx, options)
}

// tails gives the reports from a height on, of each node that answers.
func (r *auditRun) tails(ctx context.Context, height uint64) iter.Seq[io.Reader] {
	return func(yield func(io.Reader) bool) {
		for _, node := range r.nodes() {
			reports, err := r.open(ctx, node, height)
			if err != nil {
				continue
			}
			more := yield(reports)
			if reports.Close(); !more {
				return
			}
		}
	}
}

func (r *auditRun) progress(p audit.Progress, to uint64) {
	r.advanced = r.advanced || p.Position >= p.Start && p.Height >= r.options.Saved
	if time.Since(r.shown) < 2*time.Second {
		return
	}
	r.shown = time.Now()
	switch {
	case p.Position < p.Start:
		fmt.Fprintf(r.console.err, "loading the state at block %d: %d positions to go\n", p.Height, p.Start-p.Position)
	case r.saved():
		fmt.Fprintf(r.console.err, "block %d: %d positions checked\n", p.Height, p.Position-p.Start)
	default:
		fmt.Fprintf(r.console.err, "block %d of %d: %d positions checked\n", p.Height, to, p.Position-p.Start)
	}
}
