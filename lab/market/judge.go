//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/protocol"
)

const (
	inTime       = 5 * time.Second
	afterOutages = 10 * time.Second
)

// A verdict counts, for each promise, the cases that were judged, and keeps those that broke it.
type verdict struct {
	*record
	feed     []item
	at       map[name]item
	judged   map[string]int
	breaches map[string][]string
}

func (v *verdict) need(holds bool, promise, format string, args ...any) {
	if v.judged[promise]++; !holds {
		v.breaches[promise] = append(v.breaches[promise], fmt.Sprintf(format, args...))
	}
}

func judge(r *record) *verdict {
	v := &verdict{r, r.feeds[whole].Items, map[name]item{}, map[string]int{}, map[string][]string{}}
	for _, b := range r.Breaches {
		v.need(false, b.Promise, "%s", b.Example)
	}
	// The liar signs some names again after a restart, but the traders never do.
	ids, sent := map[protocol.ID]bool{}, map[name]bool{}
	for _, c := range r.Calls {
		sent[c.name] = true
	}
	for position, it := range v.feed {
		_, twice := v.at[it.name]
		twice, ids[it.ID] = twice && sent[it.name] || ids[it.ID], true
		v.need(it.Position == uint64(position) && !twice, "the feed has no gap or repeat", "%+v at %d", it, position)
		v.at[it.name] = it
	}
	v.judgeCalls()
	v.judgeReadings()
	v.judgePasses()
	v.judgeBooks()
	return v
}

func (v *verdict) judgeCalls() {
	last, previous := map[string]uint64{}, map[string]*call{}
	for _, c := range v.Calls {
		it, placed := v.at[c.name]
		// The client gives up on a format 1 call if an outage outlasts its patience.
		v.need(c.Outcomes == 1 && (c.Outcome != unknown || c.Trader == "format 1" && (c.Sent < v.NewRules || v.nearOutage(c.Ended))), "each call ends once", "%+v", *c)
		switch c.Outcome {
		case ordered:
			v.need(placed && it.Position == c.Position && it.Sum == c.Sum, "a receipt is never lost or moved", "%+v is %+v", *c, it)
		case never, notSent:
			v.need(!placed, "what ends as "+c.Outcome+" has no position", "%+v is %+v", *c, it)
		}
		if c.Joined {
			before, alike := v.at[previous[c.Trader].name]
			v.need(placed == alike && (!placed || it.Position == before.Position+1), "a Send stays together", "%+v", *c)
		}
		if previous[c.Trader] = c; placed && c.Chained {
			v.need(it.Position >= last[c.Trader], "a trader's calls keep their order", "%+v is at %d, before %d", *c, it.Position, last[c.Trader])
			last[c.Trader] = it.Position
		}
		if c.After != nil && placed {
			v.need(v.at[*c.After].Position <= it.Position, "a cancel follows its order", "%+v", *c)
		}
		if c.Trader == "maker" && !v.nearOutage(c.Sent) {
			v.need(c.Outcome == ordered && c.Ended-c.Sent <= inTime, "a holder's call is ordered within 5 s", "%+v", *c)
		}
	}
}

// nearOutage reports whether an outage may have held up a call that was sent then.
func (v *verdict) nearOutage(sent time.Duration) bool {
	return slices.ContainsFunc(v.Faults, func(f played) bool { return f.Outage && sent > f.From-2*time.Second && sent < f.To+afterOutages })
}

func (v *verdict) judgeReadings() {
	for title, r := range v.feeds {
		promise, end := "all readers get one feed", min(r.Next, uint64(len(v.feed)))
		if r.Topic != "" || r.Account != (protocol.PublicKey{}) {
			promise = "a selection has every call, and no other"
		}
		want := slices.DeleteFunc(slices.Clone(v.feed[min(r.From, end):end]), func(it item) bool {
			return !strings.HasPrefix(it.Head, r.Topic) || r.Account != protocol.PublicKey{} && it.Account != r.Account
		})
		v.need(len(want) == len(r.Items) && len(want) > 0, promise, "%s has %d of %d", title, len(r.Items), len(want))
		for i, got := range r.Items[:min(len(want), len(r.Items))] {
			v.need(got.name == want[i].name && got.Position == want[i].Position && got.Sum == want[i].Sum, promise, "%s has %+v for %+v", title, got, want[i])
		}
	}
}

// judgePasses bounds what passes do not cover, from when they were in force up to each later position.
func (v *verdict) judgePasses() {
	from, free, greedy := protocol.StampOf(v.began.Add(v.NewRules)), 0.0, 0.0
	for _, it := range v.feed {
		if it.Time < from || v.Passes[it.Account.String()] {
			continue
		}
		if strings.HasPrefix(it.Head, "GY ") {
			greedy++
		} else {
			free++
		}
		seconds := (it.Time - from).Duration().Seconds()
		v.need(free+max(greedy-greedyCalls*(seconds+3), 0) <= freeCalls*(seconds+2), "calls beyond passes keep to the free part", "%v and %v in %.1f s", free, greedy, seconds)
	}
	v.need(slices.ContainsFunc(v.Calls, func(c *call) bool { return c.Trader == "stranger" && c.Sent > v.NewRules && c.Outcome == ordered }),
		"strangers get the free part", "none did")
}

// print reports whether every promise held.
func (v *verdict) print() bool {
	counts := map[string]map[string]int{}
	for _, c := range v.Calls {
		trader := strings.TrimRight(c.Trader, " 01234567")
		if counts[trader] == nil {
			counts[trader] = map[string]int{}
		}
		counts[trader][c.Outcome]++
	}
	for _, trader := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%16s %v\n", trader, counts[trader])
	}
	for _, promise := range slices.Sorted(maps.Keys(v.judged)) {
		broken := v.breaches[promise]
		fmt.Printf("%8d judged, %5d broken: %s\n", v.judged[promise], len(broken), promise)
		for _, example := range broken[:min(len(broken), 3)] {
			fmt.Println("         ", example)
		}
	}
	fmt.Printf("%d promises broke, in %d calls, %d positions and %d faults; %d kills of a book, %d nodes had pruned, %d sends under an allowance\n",
		len(v.breaches), len(v.Calls), len(v.feed), len(v.Faults), v.BookKills, v.Pruned, v.Allowances)
	return len(v.breaches) == 0
}
