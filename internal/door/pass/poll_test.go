package pass

import (
	"testing"

	"tidewater/protocol"
)

func TestOperatorsThatAgreeOnNoIssuerOpenNothing(t *testing.T) {
	a, b, none := issuersOf(ample, issuerA), issuersOf(ample, issuerB), new(protocol.Issuers)
	p, book := NewPoll(5, 0), NewBook(Config{Operators: 5, Memory: 256 << 20})
	for i, step := range []struct {
		lists [5]*protocol.Issuers
		want  *protocol.Issuers
	}{
		{[...]*protocol.Issuers{a, a, a, a, a}, a},
		{[...]*protocol.Issuers{b, b, a, a, none}, a},
		{[...]*protocol.Issuers{b, b, b, a, none}, b},
		{[...]*protocol.Issuers{b, b, none, none, none}, none},
	} {
		for operator, list := range step.lists {
			p.Hear(operator, list)
		}
		if p.Apply(book); !book.Issuers().Equal(step.want) {
			t.Errorf("step %d puts %v in force", i, book.Issuers())
		}
	}
}
