package catchup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAHolderIsAwaitedUntilASlowFirstCopyEnds(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, nil)}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks[49:]))
		}
		h := holders[0]
		for _, b := range blocks {
			logBlock(h.log, b, false)
		}
		h.reopen(0)
		h.surveysFrom = time.Now().Add(200 * time.Second)
		exchangeAmong(t, holders...)
		for range maxCopies {
			h.exchange.copying <- struct{}{}
		}
		time.Sleep(time.Until(h.surveysFrom))
		time.AfterFunc(4*giveUpAfter, func() { <-h.exchange.copying })
		for ; holders[1].Lacks(1, 60) != nil; time.Sleep(lookEvery) {
			if _, current := h.Top(); current && !h.exchange.Awaited() && holders[1].exchange.Holes().Fetching == 0 {
				t.Fatalf("all are ready %v after the survey, and one has the holes %+v", time.Since(h.surveysFrom), holders[1].exchange.Holes())
			}
		}
		if time.Sleep(2 * copyLimit); h.exchange.Awaited() {
			t.Error("it is still awaited")
		}
	})
}

func TestALiarThatAsksAndNeverReadsKeepsNobodyAwaitedForLong(t *testing.T) {
	g, blocks := certifiedChain(t, 60, 3)
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{newHolder(t, g, 0, nil)}
		for range 4 {
			holders = append(holders, newHolder(t, g, 0, blocks))
		}
		h := holders[0]
		for _, b := range blocks {
			logBlock(h.log, b, false)
		}
		h.reopen(0)
		h.surveysFrom, h.tamper = time.Now().Add(time.Second), delayData(t.Context(), 2*time.Second)
		exchangeAmong(t, holders...)
		for id := range uint64(6) {
			check(t, h.exchange.Handle(4, copyMessage(kindGetCopy, id, 1, 60)))
			if time.Sleep(2500 * time.Millisecond); id == 0 && !h.exchange.Awaited() {
				t.Error("the liar was not put off")
			}
		}
		if h.exchange.Awaited() {
			t.Error("it is still awaited after 15 s")
		}
	})
}
