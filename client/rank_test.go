package client

import "testing"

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
