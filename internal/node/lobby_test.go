package node

import (
	"slices"
	"testing"
	"testing/synctest"

	"tidewater/internal/net/peer"
)

func TestTheLobbyKeepsALinksOrderAndHoldsBackOnlyAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(2)
		var got, want []int
		entered := 0
		go func() {
			for i := range 10 {
				want = append(want, i)
				l.enter(t.Context(), 0, peer.Lane, lobbyBytes/4-visitCost, func() { got = append(got, i) })
				entered++
			}
		}()
		synctest.Wait()
		other := false
		l.enter(t.Context(), 0, peer.Urgent, 1, func() { other = true })
		if entered != 4 || got != nil || other {
			t.Fatalf("before it opened, %d messages entered and %v were delivered", entered, got)
		}
		l.open()
		if synctest.Wait(); !slices.Equal(got, want) || len(got) != 10 || !other {
			t.Errorf("it delivered %v, and the other link's: %t", got, other)
		}
	})
}
