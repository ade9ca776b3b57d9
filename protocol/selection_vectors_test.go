package protocol

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const selectionVectorsPath = "testdata/selections.json"

// selectionVectors has a network of its own, whose handover retires all keys but seat 1's.
type selectionVectors struct {
	Genesis *Genesis          `json:"genesis"`
	Cases   []judgedSelection `json:"cases"`

	feed selectable
}

// judgedSelection has either an account or a topic. Only a valid one has Proves.
type judgedSelection struct {
	Name    string           `json:"name"`
	Account *PublicKey       `json:"account,omitempty"`
	Topic   *uint16          `json:"topic,omitempty"`
	From    uint64           `json:"from"`
	Answer  hexBytes         `json:"answer"`
	Proves  *provedSelection `json:"proves,omitempty"`

	valid bool
}

type provedSelection struct {
	Calls []provedCall `json:"calls"`
	Next  uint64       `json:"next"`
	Time  Stamp        `json:"time"`
}

type provedCall struct {
	Entry   Entry     `json:"entry"`
	Account PublicKey `json:"account"`
	Nonce   uint64    `json:"nonce,string"`
	Payload hexBytes  `json:"payload"`
}

func (c *judgedSelection) selector() Selector {
	if c.Account != nil {
		return ByAccount(*c.Account)
	}
	return ByTopic(*c.Topic)
}

func makeSelectionVectors() *selectionVectors {
	const start, middle = 1<<33 + 5, 1<<33 + 35
	l := newLineage()
	next := l.rotation(1)
	next.Operators[1].Key = l.Operators[1].Key
	l.succeed(next)
	v := &selectionVectors{Genesis: l.Genesis, feed: newSelectable(rand.New(rand.NewPCG(5, 6)), l.Network(), start, 40, nil)}
	x, later := v.feed.index(start, middle), v.feed.index(middle, v.feed.page.End())
	votes, topic, account := l.sectionVotes(x, 1, 0, 3), ByTopic(1), operatorKey(1).Public()
	excerpt := func(x *SectionIndex, s Selector, from uint64, limit int) []byte {
		b, _ := x.AppendExcerpt(nil, s, from, l.sectionVotes(x, 1, 0, 3), limit)
		return b
	}
	add := func(name string, valid bool, from uint64, excerpts ...[]byte) *judgedSelection {
		v.Cases = append(v.Cases, judgedSelection{Name: name, Topic: new(uint16(1)), From: from, Answer: answerOf(excerpts...), valid: valid})
		return &v.Cases[len(v.Cases)-1]
	}
	low, high := x.run(topic, start)
	whole, second := excerpt(x, topic, start, math.MaxInt), start+uint64(x.offsetOf(low+1))
	signedBy := func(votes ...SectionVote) []byte { return x.appendRun(nil, votes, low, high) }
	changed := func(at int) []byte {
		b := slices.Clone(whole)
		b[at] ^= 1
		return b
	}

	add("a topic", true, start, whole)
	own := add("an account", true, start, excerpt(x, ByAccount(account), start, math.MaxInt))
	own.Account, own.Topic = &account, nil
	idle := add("an idle account, before all others", true, start, excerpt(x, ByAccount(PublicKey{}), start, 0))
	idle.Account, idle.Topic = new(PublicKey), nil
	add("an idle topic, after all others", true, start, excerpt(x, ByTopic(math.MaxUint16), start, 0)).Topic = new(uint16(math.MaxUint16))
	add("nothing yet", true, start)
	add("from the second call", true, second, excerpt(x, topic, second, math.MaxInt))
	add("only the first call", true, start, excerpt(x, topic, start, 0))
	add("two sections", true, start, whole, excerpt(later, topic, middle, math.MaxInt))
	add("an old vote of a key that stays", true, start, signedBy(votes[0], l.sectionVotes(x, 0, 1)[0]))

	add("the first call left out", false, start, x.appendRun(nil, votes, low+1, high))
	add("all calls left out, before the run", false, start, x.appendRun(nil, votes, low-1, low-1))
	add("all calls left out, at the run", false, start, x.appendRun(nil, votes, low, low))
	add("all calls left out, after the run", false, start, x.appendRun(nil, votes, high, high))
	add("a call from before the position", false, second, whole)
	add("another topic's call", false, start, x.appendRun(nil, votes, low, high+1))
	add("another topic's excerpt", false, start, excerpt(x, ByTopic(2), start, math.MaxInt))
	add("a section left out", false, start, excerpt(later, topic, middle, math.MaxInt))
	add("a section twice", false, start, whole, whole)
	add("a later end", false, start, changed(14))
	add("another time", false, start, changed(23))
	add("another proof", false, start, changed(len(whole)-1))
	add("cut short", false, start, whole[:len(whole)-1])
	add("a byte left over", false, start, append(slices.Clone(whole), 0))
	add("too many excerpts", false, start, slices.Repeat([][]byte{nil}, MaxExcerpts+1)...)
	add("too few votes", false, start, signedBy(votes[0]))
	add("too many votes", false, start, signedBy(l.sectionVotes(x, 1, 0, 2, 3)...))
	add("one operator in two epochs", false, start, signedBy(l.sectionVotes(x, 0, 1)[0], l.sectionVotes(x, 1, 1)[0]))
	add("a retired key", false, start, signedBy(votes[0], l.sectionVotes(x, 0, 2)[0]))
	add("an operator that is none", false, start, signedBy(votes[0], SectionVote{votes[1].Epoch, Vote{5, votes[1].Signature}}))
	add("a vote for another section", false, start, signedBy(votes[0], l.sectionVotes(later, 1, 3)[0]))
	add("another purpose", false, start, signedBy(votes[0], SectionVote{votes[1].Epoch, Vote{1, l.Latest().Sign(l.keys[l.Operators[1].Key], PurposeNever, x.message())}}))

	for i := range v.Cases {
		if c := &v.Cases[i]; c.valid {
			got := must(OpenSelection(v.Genesis, c.Answer, c.selector(), c.From))
			c.Proves = &provedSelection{[]provedCall{}, got.Next, got.Time}
			for _, call := range got.Calls {
				c.Proves.Calls = append(c.Proves.Calls, provedCall{call.Entry, call.Account, call.Nonce, call.Payload})
			}
		}
	}
	return v
}

func TestTheSelectionVectorsVerifyAsLabelled(t *testing.T) {
	v := makeSelectionVectors()
	for _, c := range v.Cases {
		got, err := OpenSelection(v.Genesis, c.Answer, c.selector(), c.From)
		if (err == nil) != c.valid || c.valid && !v.feed.proves(got, c.selector(), c.From) {
			t.Errorf("%s: %+v, %v", c.Name, got, err)
		}
	}
}
