//go:build linux

package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/protocol"
)

// trueRecord has two orders in one Send, a cancel, a taker, a stranger's call, a lease, and two calls with no position.
func trueRecord() *record {
	holder, stranger := protocol.PublicKey{1}, protocol.PublicKey{2}
	r := &record{began: time.Now(), Passes: map[string]bool{holder.String(): true}}
	var feed []item
	for i, head := range []string{"BT sell", "BT sell", "BT canc", "BT buy ", "ST 1", "grant", "GR sell", "revoke", "GR sell"} {
		c := &call{name: name{holder, uint64(i)}, Trader: "maker", Chained: true, Joined: i == 1, Sent: 1, Outcomes: 1, Outcome: ordered, Position: uint64(i)}
		if head == "ST 1" {
			c.Account, c.Trader = stranger, "stranger"
		}
		r.Calls, feed = append(r.Calls, c), append(feed, item{name: c.name, ID: protocol.ID{byte(i)}, Position: c.Position, Time: protocol.StampOf(r.began), Head: head})
	}
	r.Calls[2].After = &r.Calls[0].name
	r.Calls = append(r.Calls, &call{name: name{holder, 20}, Outcomes: 1, Outcome: never}, &call{name: name{holder, 21}, Outcomes: 1, Outcome: notSent})
	r.Races, r.Leases = []race{{Quote: r.Calls[0], Taker: r.Calls[3]}}, []lease{{holder, [4]*call(r.Calls[5:9])}}
	r.feeds = map[string]*reading{whole: {Next: 9, Items: feed}, "live": {Next: 9, Items: slices.Clone(feed)}, "topic": {Topic: "BT", Next: 9, Items: slices.Clone(feed[:4])}}
	log := strings.ReplaceAll("0 resting @0: sell 1 at 9\n1 resting @1: sell 1 at 9\n2 cancelled @0\n3 trade 1 at 9: @3 takes from @1\n"+
		"5 granted key\n6 resting @6: sell 1 at 5\n7 revoked key\n8 ignored @8\n", "@", "01000000/")
	saved := "position 9 with 1 released has the hash aa"
	r.logs, r.printed, r.saved = []string{log, log}, []string{log, log}, []string{saved, saved}
	r.hopped, r.replayed = []json.RawMessage{[]byte("1"), []byte("2")}, []json.RawMessage{[]byte("1"), []byte("2")}
	return r
}

func TestTheJudgeNoticesEachBrokenPromise(t *testing.T) {
	rewrite := func(old, planted string) func(*record) {
		return func(r *record) { r.logs[0] = strings.Replace(r.logs[0], old, planted, 1) }
	}
	plants := map[string]func(*record){
		"the feed has no gap or repeat":                  func(r *record) { r.feeds[whole].Items[4].Position++ },
		"each call ends once":                            func(r *record) { r.Calls[9].Outcomes++ },
		"a receipt is never lost or moved":               func(r *record) { r.Calls[3].Position++ },
		"what ends as never has no position":             func(r *record) { r.Calls[9].Nonce = 3 },
		"what ends as not_sent has no position":          func(r *record) { r.Calls[10].Nonce = 3 },
		"a Send stays together":                          func(r *record) { r.Calls[1].Nonce = 2 },
		"a trader's calls keep their order":              func(r *record) { r.Calls[2], r.Calls[3] = r.Calls[3], r.Calls[2] },
		"a cancel follows its order":                     func(r *record) { r.Calls[2].After = &r.Calls[3].name },
		"a holder's call is ordered within 5 s":          func(r *record) { r.Calls[0].Ended = 6 * time.Second },
		"all readers get one feed":                       func(r *record) { r.feeds["live"].Items[3].Sum++ },
		"a selection has every call, and no other":       func(r *record) { r.feeds["topic"].Items = r.feeds["topic"].Items[:3] },
		"strangers get the free part":                    func(r *record) { r.Calls[4].Outcome = notSent },
		"all books have one log":                         func(r *record) { r.logs[1] += "\n" },
		"all books have one hash":                        func(r *record) { r.saved[1] += "a" },
		"a book prints no event twice":                   func(r *record) { r.printed[1] += r.printed[1] },
		"an owner gets each event once, in order":        func(r *record) { slices.Reverse(r.hopped) },
		"an order trades only what rests":                rewrite("trade 1", "trade 2"),
		"the book executes every order":                  rewrite("3 trade", "4 trade"),
		"no taker beats a cancel that was kept sending":  rewrite("from 01000000/1", "from 01000000/0"),
		"a key trades for its owner until it is revoked": rewrite("8 ignored", "8 resting"),
		"calls beyond passes keep to the free part": func(r *record) {
			r.feeds[whole].Items = append(r.feeds[whole].Items, slices.Repeat(r.feeds[whole].Items[4:5], 2*freeCalls)...)
		},
	}
	clean := judge(trueRecord())
	if len(clean.breaches) > 0 || len(clean.judged) != len(plants) {
		t.Fatalf("a true record broke %v; %d promises were judged, and %d have a plant", clean.breaches, len(clean.judged), len(plants))
	}
	for promise, plant := range plants {
		r := trueRecord()
		if plant(r); len(judge(r).breaches[promise]) == 0 {
			t.Errorf("unnoticed: %s", promise)
		}
	}
}
