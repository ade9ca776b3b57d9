package client

import (
	"hash/maphash"
	"slices"
	"testing"
)

func TestANewAddressThatIsNotListedComesFirst(t *testing.T) {
	l, err := newLink(new(Client), 0, "http://old.invalid")
	if err != nil {
		t.Fatal(err)
	}
	l.learn([]string{l.url})
	const balancer = "http://balancer.invalid"
	l.move(balancer)
	l.learn([]string{"http://door.invalid"})
	l.doors.fail(route{door: balancer})
	if first := l.doors.ranked()[0].door; first != balancer {
		t.Errorf("%s comes first", first)
	}
}

func TestANodeCannotSendItsClientsWhereTheyWouldNotGo(t *testing.T) {
	d := doors{home: "https://venue.example"}
	d.learn([]string{
		"https://a.venue.example:7100/", "https://203.0.113.5/tw", "http://b.venue.example", "https://localhost", "https://127.0.0.1:7100", "https://[::1]",
		"https://10.0.0.1", "https://[fe80::1]", "https://ann:pw@c.venue.example", "https://d.venue.example/x?", "file:///x", "%",
	})
	if want := []string{"https://a.venue.example:7100", "https://203.0.113.5/tw"}; !slices.Equal(d.listed, want) {
		t.Errorf("it kept %q", d.listed)
	}
}

func TestAReservedDoorStaysFirstAfterAFailureAndACommonOneGoesLast(t *testing.T) {
	for home, place := range map[string]int{"https://reserved.example": 0, "https://a.example": 1} {
		d := doors{home: home, seed: maphash.MakeSeed()}
		d.learn([]string{"https://a.example", "https://b.example"})
		if d.fail(route{door: home}); d.ranked()[place].door != home {
			t.Errorf("for %s the order is %v", home, d.ranked())
		}
	}
}
