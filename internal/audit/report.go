package audit

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"tidewater/internal/core/ledger"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

// Report is the outcome of an audit in which every certificate matched.
type Report struct {
	FirstHeight   uint64 `json:"first_height"`
	Blocks        uint64 `json:"blocks"`
	Certificates  uint64 `json:"certificates"`
	FirstPosition uint64 `json:"first_position"`
	Positions     uint64 `json:"positions"`
	// Complete means that nothing was left unchecked. Otherwise PassedOver, Filtered,
	// SignaturesSkipped or EndUnknown says what was.
	Complete bool `json:"complete"`
	// PassedOver lists the saved blocks that no checkpoint precedes, or no certificate follows.
	PassedOver []Heights `json:"passed_over,omitempty"`
	// Filtered counts the references that an earlier edition ordered and that took no position. The
	// audit cannot check why. Unchecked has the first maxUnchecked, for their senders to compare.
	Filtered          uint64         `json:"filtered"`
	FilteredWithin    Heights        `json:"filtered_within,omitzero"`
	Unchecked         []protocol.Ref `json:"unchecked,omitempty"`
	SignaturesSkipped bool           `json:"signatures_skipped,omitempty"`
	// Forced counts the references forced out of a cycle, and ValveBlocks the
	// blocks in which the valve was open.
	Forced      uint64 `json:"forced"`
	ValveBlocks uint64 `json:"valve_blocks"`
	// EndUnknown is that of the Options.
	EndUnknown bool `json:"end_unknown,omitempty"`

	// Operators has a row for each seat, and then one for each operator that left meanwhile.
	Operators   []Conduct    `json:"operators"`
	Cycles      Cycles       `json:"cycles"`
	Explanation *Explanation `json:"explanation,omitempty"`
	Story       *Story       `json:"story,omitempty"`
}

// Heights is some blocks in a row, both ends included.
type Heights struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

const maxUnchecked = 1 << 16

func (r *Report) noteUnchecked(ref protocol.Ref, height uint64) {
	r.FilteredWithin = Heights{cmp.Or(r.FilteredWithin.First, height), height}
	if r.Filtered++; len(r.Unchecked) < maxUnchecked {
		r.Unchecked = append(r.Unchecked, ref)
	}
}

func (r *Report) count(b history.Block, sealed *ledger.Sealed) {
	r.Blocks++
	r.Positions += uint64(len(sealed.Entries))
	if b.Certificate != nil {
		r.Certificates++
	}
	if sealed.Result.Floor > 0 {
		r.ValveBlocks++
	}
}

// Passed reports whether all was checked but what the audit was told to skip.
func (r *Report) Passed() bool {
	asked := *r
	if r.SignaturesSkipped { // Whether a dropped transaction was forged is a question of signatures too.
		asked.SignaturesSkipped, asked.Filtered = false, 0
	}
	return len(asked.limits()) == 0
}

// limits says what was not checked.
func (r *Report) limits() (limits []string) {
	for _, h := range r.PassedOver {
		why := "no certificate follows them. Join the next export to the file"
		if h.Last < r.FirstHeight {
			why = "no checkpoint before them was available. Put the previous export at the start of the file"
		}
		limits = append(limits, fmt.Sprintf("the saved blocks %d to %d, since %s.", h.First, h.Last, why))
	}
	if r.EndUnknown {
		limits = append(limits, fmt.Sprintf("any blocks after %d. The nodes that were asked are behind, so that may not be the latest. "+
			"Ask others, or name the range with --from and --to.", r.FirstHeight+r.Blocks-1))
	}
	if r.Filtered > 0 {
		limits = append(limits, fmt.Sprintf("%d references in blocks %d to %d took no position. Their earlier edition kept only a hash of each, "+
			"so nothing shows that they were forgeries or repeats. --json lists them.", r.Filtered, r.FilteredWithin.First, r.FilteredWithin.Last))
	}
	if r.SignaturesSkipped {
		limits = append(limits, "the transactions' own signatures.")
	}
	return limits
}

// Print writes the report for people: the explanation or story if it has one, and else
// the operators' conduct and who made cycles.
func (r *Report) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Blocks %d to %d match their %d certificates: %d positions recomputed, from position %d.\n",
		r.FirstHeight, r.FirstHeight+r.Blocks-1, r.Certificates, r.Positions, r.FirstPosition)
	for _, limit := range r.limits() {
		fmt.Fprintln(table, "NOT CHECKED:", limit)
	}
	if r.Explanation != nil {
		r.Explanation.print(table)
		return table.Flush()
	}
	if r.Story != nil {
		r.Story.print(table)
		return table.Flush()
	}
	fmt.Fprintf(table, "%d were forced out of cycles, and the valve was open in %d blocks.\n\n", r.Forced, r.ValveBlocks)
	fmt.Fprintln(table, "OPERATOR\tLISTED\tOMITTED\tABSENT\tDISSENT\tIN MINORITY\tMEAN/MAX GAP (ms)\tFROM MEDIAN (ms)\tLONELY\tOUT OF TURN\tFORKS")
	for _, o := range r.Operators {
		forks := "-"
		if len(o.Forks) > 0 {
			forks = "at " + strings.Trim(fmt.Sprint(o.Forks), "[]")
		}
		pairs := float64(max(o.Pairs, 1))
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.2f%%\t%.2f%%\t%.1f / %.1f\t%+.1f to %+.1f\t%d\t%d\t%s\n",
			o.Name, o.Listed, o.Omitted, o.Absent, 100*float64(o.Dissents)/pairs, 100*float64(o.Minority)/pairs,
			o.MeanDissent, o.MaxDissent, o.Earliest, o.Latest, o.Lonely, o.OutOfTurn, forks)
	}
	if r.ValveBlocks > 0 && r.Cycles.OnCycles == 0 {
		fmt.Fprintln(table, "\nThe audit cannot tell who opened the valve: its sample of the reports holds no cycle.")
	}
	r.Cycles.print(table)
	return table.Flush()
}

var reasons = map[Reason]string{
	SameBundle: "They are calls of one bundle, which is reported and placed as one. Its accounts signed them in this order.",
	Follows: "B's bundle follows A's, by the links that their accounts signed. An operator's report of a bundle counts only after\n" +
		"its report of the one before, or once that one has a position. So no report that counted had B ahead.",
	Blocked:    "Too few had B ahead to include one who is surely honest, so B had to wait for A.",
	EarlierKey: "Honest operators may have seen either order, so neither had to wait. A has the earlier median stamp.",
	NoEdge: "Honest operators may have seen either order, so neither had to wait for the other. A's median stamp is not\n" +
		"the earlier, but a third transaction needed A to go sooner, or held B back.",
	Forced: "By the reports A should have waited for B, but A was forced out of a cycle (below). They share a batch.",
	Valve:  "By the reports A should have waited for B, but the valve was open and ignored so small a lead. They share a batch.",
}

func (e *Explanation) print(w io.Writer) {
	fmt.Fprintf(w, "\nA came first: %s, position %d, batch %d\n", e.First.ID, e.First.Position, e.First.Batch)
	fmt.Fprintf(w, "B came later: %s, position %d, batch %d\n\n", e.Second.ID, e.Second.Position, e.Second.Batch)
	if e.Reason != SameBundle {
		fmt.Fprintf(w, "When block %d placed A, %d of %d operators had reported A ahead of B, and %d had B ahead of A.\n",
			e.Height, e.ForFirst, len(e.Views), e.ForSecond)
	}
	fmt.Fprintln(w, reasons[e.Reason])
	if e.Floor > 0 {
		fmt.Fprintf(w, "The valve's floor was %.3f ms of lead against one dissenter.\n", e.Floor)
	}
	fmt.Fprintln(w, "\nOPERATOR\tSAW A (UTC)\tSAW B (UTC)\tA'S LEAD (ms)")
	for _, v := range e.Views {
		lead := "-"
		if v.First != 0 && v.Second != 0 {
			lead = fmt.Sprintf("%+.4f", milliseconds(v.Second-v.First))
		}
		if v.Late {
			lead += " (a report came after A was placed)"
		}
		if v.OutOfTurn {
			lead += " (a report came out of turn, and did not count)"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", v.Name, clockTime(v.First), clockTime(v.Second), lead)
	}
	for _, c := range e.Cycles {
		e.printCycle(w, c)
	}
}

func (e *Explanation) printCycle(w io.Writer, c Cycle) {
	name := func(ref protocol.Ref) string {
		switch {
		case names(ref, e.First):
			return "A"
		case names(ref, e.Second):
			return "B"
		}
		return fmt.Sprintf("%x", ref[6:12]) // the start of its hash
	}
	kind := "cycle"
	if c.Overdue {
		kind = "chain, past its deadline,"
	}
	fmt.Fprintf(w, "\nA %s of %d was broken at %s, whose blocker had the least lead for the weight of its dissenters:\n",
		kind, len(c.Links), name(c.Links[c.Forced].Ref))
	for _, link := range c.Links {
		strength := "which had reached most operators before it reached f+1"
		if link.Dissenters > 0 {
			strength = fmt.Sprintf("ahead by %.4f ms at all but %d", link.Lead, link.Dissenters)
		}
		fmt.Fprintf(w, "  %s\twaited for %s,\t%s\n", name(link.Ref), name(link.Blocker), strength)
	}
}

func clockTime(at protocol.Stamp) string {
	if at == 0 {
		return "never"
	}
	return at.Time().Format("15:04:05.0000000")
}
