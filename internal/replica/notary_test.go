package replica

import (
	"testing"

	"tidewater/internal/committeetest"
	"tidewater/internal/store/archive/feedtest"
	"tidewater/protocol"
)

func TestANotarySignsOnlyWithAKeyOfTheLatestCommittee(t *testing.T) {
	feed, lists := feedtest.New(5, 1), [][]protocol.ID{{{1}}}
	g := feed.Genesis
	retired := Notary{seat: seat{g, feed.Keys[2]}, self: 2}
	must(t, retired.SignNevers(lists)[0].Verify(g))
	keys := committeetest.Rotate(t, g, feed.Keys, feed.Next(1).Certificate.Result)
	keyless, current := Notary{seat: seat{committee: g.Latest()}, self: 2}, Notary{seat: seat{g.Latest(), keys[2]}, self: 2}
	if retired.SignNevers(lists) != nil || keyless.SignNevers(lists) != nil {
		t.Error("it signs with a retired key, or with none")
	}
	must(t, current.SignNevers(lists)[0].Verify(g))
}
