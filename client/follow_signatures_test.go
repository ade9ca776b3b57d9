package client

import (
	"slices"
	"testing"

	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

func TestOfPagesThatAreCheckedTogetherOnlyTheBadlySignedOneFails(t *testing.T) {
	feed := feedtest.New(5, 1)
	feed.BundleCalls = 3
	for bad := range 3 {
		var c signatureChecker
		for range 3 {
			c.waiting = append(c.waiting, &uncheckedPage{Proven: feed.Next(20).Proven(), good: make(chan bool, 1)})
		}
		pages, calls := slices.Clone(c.waiting), c.waiting[bad].Calls
		bundle := calls[slices.IndexFunc(calls, func(call protocol.BundledCall) bool { return call.Bundle != nil })].Bundle
		bundle[len(bundle)-40] ^= 1
		if !c.check(feed.Genesis.Network(), feed.Next(20).Proven()) {
			t.Error("the last page fails")
		}
		for i, page := range pages {
			if <-page.good == (i == bad) {
				t.Errorf("page %d is badly signed, and page %d has the wrong verdict", bad, i)
			}
		}
	}
}
