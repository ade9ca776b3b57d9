package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"tidewater/internal/core/rules"
	"tidewater/protocol"
)

// editionOf returns the latest edition that more than f operators say the network has reached.
func editionOf(g *protocol.Genesis, rows []operatorStatus) protocol.Edition {
	editions := make([]protocol.Edition, g.N())
	for seat, row := range rows {
		if row.Status != nil {
			editions[seat] = row.Status.Node.Edition
		}
	}
	slices.Sort(editions)
	return rules.Reached(editions[g.N()-1-g.F()])
}

// unreadyForRules says of each operator that could not begin this release's rules now why not.
func unreadyForRules(rows []operatorStatus) (reasons []string) {
	for _, row := range rows {
		switch {
		case row.Status == nil || !row.Status.Serving:
			reasons = append(reasons, fmt.Sprintf("%s is %s", row.Name, row.State))
		case rules.Known.Newer(row.Status.Node.NewestEdition):
			reasons = append(reasons, row.Name+" runs an earlier release")
		case row.Status.Node.EarlierDoors > 0:
			reasons = append(reasons, fmt.Sprintf("%s has %s of an earlier release", row.Name, english.Plural(row.Status.Node.EarlierDoors, "door", "")))
		case row.Status.Node.AwaitsReferences:
			reasons = append(reasons, row.Name+" waits for transactions from before the upgrade to expire, which takes up to 5 minutes")
		}
	}
	return reasons
}

// describeRules gives the network's edition, and what the seam to this release's waits for. It is empty if too few answer to tell.
func describeRules(g *protocol.Genesis, rows []operatorStatus) string {
	if serving := slices.DeleteFunc(slices.Clone(rows), func(row operatorStatus) bool { return row.Status == nil || !row.Status.Serving }); len(serving) <= 2*g.F() {
		return ""
	}
	edition := editionOf(g, rows)
	if !rules.Known.Newer(edition) {
		return fmt.Sprintf("Its rules are edition %d.\n", edition)
	}
	text := fmt.Sprintf("Its rules are edition %d. Edition %d needs the approvals of %d operators: see tidewater rules --help.\n", edition, rules.Known.Newest(), g.N()-g.F())
	if first, _ := rules.Known.AdmitsFrom(); edition < first {
		text += "Until then, operators of this release take no calls.\n"
	}
	if reasons := unreadyForRules(rows); reasons != nil {
		text += "It cannot begin yet:\n  " + strings.Join(reasons, "\n  ") + "\n"
	}
	return text
}
