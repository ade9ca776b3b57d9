//go:build linux

package main

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

var (
	savedLine   = regexp.MustCompile(`(position \d+ with \d+ released) has the hash (\w+)`)
	restingLine = regexp.MustCompile(`^resting (\S+): \w+ (\d+) `)
	tradeLine   = regexp.MustCompile(`^trade (\d+) .* takes from (\S+)`)
	cancelLine  = regexp.MustCompile(`^(?:cancelled|dropped) (\w+/\d+)`)
)

func (n name) short() string { return fmt.Sprintf("%x/%d", n.Account[:4], n.Nonce) }

func (v *verdict) judgeBooks() {
	hashes := map[string]string{}
	for i, log := range v.logs {
		v.need(log == v.logs[0], "all books have one log", "book %d has %d bytes, and book 0 has %d", i, len(log), len(v.logs[0]))
		for _, saved := range savedLine.FindAllStringSubmatch(v.saved[i], -1) {
			if earlier, known := hashes[saved[1]]; known {
				v.need(earlier == saved[2], "all books have one hash", "book %d at %s", i, saved[1])
			}
			hashes[saved[1]] = saved[2]
		}
		// A kill may keep lines from being printed, or cut one short.
		unprinted := map[string]int{}
		for line := range strings.Lines(log) {
			unprinted[line]++
		}
		for line := range strings.Lines(v.printed[i]) {
			if left, known := unprinted[line]; known {
				v.need(left > 0, "a book prints no event twice", "book %d: %s", i, line)
				unprinted[line]--
			}
		}
	}
	v.need(len(v.hopped) == len(v.replayed) && len(v.hopped) > 0, "an owner gets each event once, in order", "%d of %d", len(v.hopped), len(v.replayed))
	for i, event := range v.hopped[:min(len(v.hopped), len(v.replayed))] {
		v.need(bytes.Equal(event, v.replayed[i]), "an owner gets each event once, in order", "%s for %s", event, v.replayed[i])
	}
	lines, taken := v.judgeTrades()
	for _, r := range v.Races {
		if r.Taker.Outcome == ordered && r.Taker.Sent > v.NewRules && r.Gap < takerDelay {
			v.need(!taken[r.Quote.short()], "no taker beats a cancel that was kept sending", "%+v took %+v, whose cancel left %v later", *r.Taker, *r.Quote, r.Gap)
		}
	}
	for _, l := range v.Leases {
		v.judgeLease(l, lines)
	}
}

// judgeTrades returns each position's first line, and the makers' orders that traded.
func (v *verdict) judgeTrades() (lines map[uint64]string, taken map[string]bool) {
	lines, taken = map[uint64]string{}, map[string]bool{}
	left := map[string]int{}
	for line := range strings.Lines(v.logs[0]) {
		number, text, _ := strings.Cut(line, " ")
		if position := get(strconv.ParseUint(number, 10, 64)); lines[position] == "" {
			lines[position] = text
		}
		if m := restingLine.FindStringSubmatch(text); m != nil {
			left[m[1]] = get(strconv.Atoi(m[2]))
		} else if m := tradeLine.FindStringSubmatch(text); m != nil {
			left[m[2]], taken[m[2]] = left[m[2]]-get(strconv.Atoi(m[1])), true
			v.need(left[m[2]] >= 0, "an order trades only what rests", "%s", line)
		} else if m := cancelLine.FindStringSubmatch(text); m != nil {
			delete(left, m[1])
		}
	}
	for _, it := range v.feed {
		if it.Head == "BT sell" || it.Head == "BT buy " {
			v.need(lines[it.Position] != "", "the book executes every order", "%+v", it)
		}
	}
	return lines, taken
}

func (v *verdict) judgeLease(l lease, lines map[uint64]string) {
	if l.Calls[0].Outcome != ordered {
		return
	}
	for i, c := range l.Calls {
		want := []string{"granted ", "resting " + name{l.Owner, c.Nonce}.short(), "revoked ", "ignored "}[i]
		if i == 3 && l.Calls[2].Outcome != ordered {
			want = "resting "
		}
		if i%2 == 1 && v.at[c.name].Expired { // an outage held the order up
			want = "ignored "
		}
		if c.Outcome == ordered {
			v.need(strings.HasPrefix(lines[c.Position], want), "a key trades for its owner until it is revoked", "%d has %q for %q", c.Position, lines[c.Position], want)
		}
	}
}
