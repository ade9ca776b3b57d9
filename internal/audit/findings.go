package audit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"tidewater/protocol"
)

// A report names at most maxPlanters accounts as planters, and maxParties in each role beside an operator.
const maxPlanters, maxParties = 10, 3

// leastMention is how often an account must be seen on cycles to be named at all. Chance puts anyone on a few.
const leastMention = 5

// Cycles says who made cycles, and who gained.
type Cycles struct {
	// Staggered counts the transactions that honest operators received further apart than any broadcast.
	Staggered uint64 `json:"staggered"`
	// These two are counted in a sample. OnCycles is the sum of all accounts'. Overturned counts the pairs,
	// neither of them staggered, in which the later had led by a millisecond at all but f operators.
	OnCycles   uint64    `json:"on_cycles"`
	Overturned uint64    `json:"overturned"`
	Planters   []Planter `json:"planters,omitempty"`
	Suspects   []Suspect `json:"suspects,omitempty"`
}

// Planter is an account whose sends may have made cycles. Its counts start when it first drew notice.
type Planter struct {
	Account   protocol.PublicKey `json:"account"`
	Sent      uint64             `json:"sent"`
	Staggered uint64             `json:"staggered"`
	// OnCycles counts its transactions in the sample that were staggered and on a cycle, or on one of the shortest cycles
	// that had nothing staggered. Example is one. OwnCycles counts those on a cycle of the account's own alone.
	OnCycles  uint64      `json:"on_cycles"`
	OwnCycles uint64      `json:"own_cycles"`
	Example   protocol.ID `json:"example"`
	// Sure means that it is no bystander, and that no f operators made it look so: it made many cycles all by itself.
	// To be staggered is not enough, since lost packets and f liars together stagger most of a victim's transactions.
	Sure bool `json:"sure"`
}

func (p *Planter) sure() bool {
	return p.OwnCycles >= leastCases && p.OwnCycles*lostShare > p.OnCycles
}

// Verdict says what the reports show about an operator.
type Verdict string

// The verdicts. Only the first two blame it.
const (
	// HeldBack: it acknowledged its peers' reports of transactions, and listed those later than any relay.
	HeldBack Verdict = "held_back"
	// Unheard: it listed them as late, and did not acknowledge the reports either.
	Unheard Verdict = "unheard"
	// CannotTell: it lied, or clients made it look so.
	CannotTell Verdict = "cannot_tell"
)

// Suspect is an operator that gained by overturned pairs, or reported late.
type Suspect struct {
	Operator int     `json:"operator"`
	Name     string  `json:"name"`
	Verdict  Verdict `json:"verdict"`
	// Overdue counts the transactions that it listed later than any relay while it went on listing others.
	// Delayed holds the accounts with most of them, planters aside.
	Overdue uint64               `json:"overdue"`
	Delayed []protocol.PublicKey `json:"delayed,omitempty"`
	// Gained counts the overturned pairs that went its way, by a stamp that distance does not explain.
	// Favoured and Harmed hold the accounts that won and lost most of them, and Example is one, winner first.
	Gained   uint64               `json:"gained"`
	Favoured []protocol.PublicKey `json:"favoured,omitempty"`
	Harmed   []protocol.PublicKey `json:"harmed,omitempty"`
	Example  *[2]protocol.ID      `json:"example,omitempty"`
}

// Blamed reports whether the operator lied or had a fault, whatever clients sent.
func (s Suspect) Blamed() bool { return s.Verdict != CannotTell }

func (q *inquiry) finish() Cycles {
	q.closeWindow()
	var unsure []Planter
	for _, known := range q.senders.ranked() {
		p := known.more.Planter
		p.Account, p.Sure = known.account, p.sure()
		switch {
		case p.OnCycles < leastMention:
		case p.Sure:
			q.Planters = append(q.Planters, p)
		case p.Staggered*4 > p.Sent || known.more.near*2 > known.more.sampled:
			unsure = append(unsure, p)
		}
	}
	q.Planters = append(q.Planters, unsure...)
	q.Planters = q.Planters[:min(len(q.Planters), maxPlanters)]
	most := slices.MaxFunc(q.dockets, func(a, b *docket) int { return cmp.Compare(a.Gained, b.Gained) }).Gained
	for _, d := range q.dockets {
		if d.Verdict = d.verdict(most); d.Verdict != "" {
			maps.DeleteFunc(d.delayed, func(account protocol.PublicKey, _ *tallied[struct{}]) bool { return q.planting(account) })
			d.Delayed, d.Favoured, d.Harmed = parties(d.delayed), parties(d.favoured), parties(d.harmed)
			if d.Gained > 0 {
				d.Example = &d.favoured[d.Favoured[0]].more
			}
			q.Suspects = append(q.Suspects, d.Suspect)
		}
	}
	return q.Cycles
}

// parties returns the accounts that count for most, down to a quarter of the first.
func parties[T any](t tally[T]) (accounts []protocol.PublicKey) {
	ranked := t.ranked()
	for _, party := range ranked[:min(len(ranked), maxParties)] {
		if party.count*4 >= ranked[0].count {
			accounts = append(accounts, party.account)
		}
	}
	return accounts
}

var verdicts = []struct {
	Verdict
	words string
}{
	{HeldBack, "AT FAULT: %s.\n" +
		"Each signed that it held most operators' reports of transactions, and then left those out of its own for over half a second,\n" +
		"while it listed others. No timing of clients' sends does that: it lied, or it is broken. Ask for its logs, and consider replacing it."},
	{Unheard, "AT FAULT, OR CUT OFF: %s.\n" +
		"Each listed transactions later than any relay, and did not acknowledge its peers' reports of them. No timing of clients' sends\n" +
		"does that: it lied, or could not hear its peers. Ask the other operators whether it was reachable."},
	{CannotTell, "CANNOT TELL: %s.\n" +
		"Either each lied, or clients framed it by sending to it early, late or not at all. The reports would be the same, so do not\n" +
		"penalise it on these. Ask an account that lost or was delayed whether it sent to every operator at once, and was not refused."},
}

func (c *Cycles) printPlanters(w io.Writer) {
	if c.OnCycles == 0 {
		return
	}
	fmt.Fprintf(w, "\nIn a sample, %d transactions seem to have made cycles, which sends to every operator at once do not.\n", c.OnCycles)
	others := c.OnCycles
	if len(c.Planters) > 0 {
		fmt.Fprintln(w, "\nACCOUNT\tSTAGGERED\tON CYCLES\tON OWN CYCLES\tMADE THEM")
		for _, p := range c.Planters {
			sure := "maybe"
			if others -= p.OnCycles; p.Sure {
				sure = "YES"
			}
			fmt.Fprintf(w, "%s\t%d of %d\t%d\t%d\t%s\n", p.Account, p.Staggered, p.Sent, p.OnCycles, p.OwnCycles, sure)
		}
		fmt.Fprint(w, "\nStaggered: honest operators got it further apart than a broadcast allows. Own cycles have no other account on them.\n"+
			"YES: the account or its gateway made cycles all by itself. Lying operators cannot fake that. Ask why, and limit it if this goes on.\n"+
			"maybe: it could as well be a bystander or a victim, or have lost packets. Do not act on this alone.\n")
	}
	if others > 0 {
		fmt.Fprintf(w, "%d came from accounts that do not stand out: by lost packets, or from a sender with many keys.\n", others)
	}
}

func (c *Cycles) print(w io.Writer) {
	c.printPlanters(w)
	if c.Overturned > 0 {
		fmt.Fprintf(w, "\nIn a sample, %d pairs that were not staggered went against a lead of 1 ms or more at all but a few operators.\n", c.Overturned)
	}
	for _, verdict := range verdicts {
		suspects := slices.DeleteFunc(slices.Clone(c.Suspects), func(s Suspect) bool { return s.Verdict != verdict.Verdict })
		var names []string
		for _, s := range suspects {
			names = append(names, s.Name)
		}
		if len(names) > 0 {
			fmt.Fprintf(w, "\n"+verdict.words+"\n", strings.Join(names, ", "))
		}
		for _, s := range suspects {
			s.print(w)
		}
	}
}

func (s Suspect) print(w io.Writer) {
	fmt.Fprintf(w, "\n  %s listed %d transactions over %v late. %d of the pairs went its way, by stamps that distance does not explain.\n",
		s.Name, s.Overdue, overdue.Duration(), s.Gained)
	list := func(role string, accounts []protocol.PublicKey) {
		for _, account := range accounts {
			fmt.Fprintf(w, "    %-8s %s\n", role, account)
		}
	}
	list("delayed", s.Delayed)
	list("won", s.Favoured)
	list("lost", s.Harmed)
	if s.Example != nil {
		fmt.Fprintf(w, "    see      tidewater audit --explain %s %s\n", s.Example[0], s.Example[1])
	}
}
