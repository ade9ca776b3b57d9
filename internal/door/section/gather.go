package section

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

const (
	// operatorTime bounds the wait for operators, and relayTime that for a node which waits for them. Each
	// is under the next, and under protocol.SelectionWait, so that a reader learns why the signatures failed.
	operatorTime, relayTime = 3 * time.Second, 4 * time.Second
	// Those that answered first last time are asked alone for this long: about the longest
	// round trip on Earth for the present, and for the past the time to make a queue of sections.
	presentPatience, pastPatience = 250 * time.Millisecond, 2 * time.Second
	// A node begins a gathering for a caller at most once in gatherEvery, since each costs it many requests.
	gatherEvery = 5 * time.Millisecond
)

var (
	errCannotSign = protocol.Errorf(protocol.CodeNotEnabled, "too few operators can sign this part of the feed, since they lack it or run release 0.6.0; read the whole feed")
	errUnsigned   = protocol.Errorf(protocol.CodeBehind, "too few operators have signed this part of the feed for this node, whose log says why")
)

// Nodes are those that a node asks for signatures.
type Nodes struct {
	URLs func() []string
	// Ask verifies nothing. CodeNotEnabled stands for a node that has no such call.
	Ask func(ctx context.Context, url string, r archive.Range, hops int) (*protocol.SignedSection, error)
	// Relays says that each gathers f+1 votes. Otherwise they are operators, and each is asked for its own.
	Relays bool
}

func (n *Nodes) time() time.Duration {
	if n.Relays {
		return relayTime
	}
	return operatorTime
}

// question names a gathering. Its votes are of no use once their keys are retired, so it has the latest epoch.
type question struct {
	archive.Range
	hops  int
	epoch uint64
}

func (k *Keeper) question(r archive.Range, hops int) question {
	if !k.config.Others.Relays {
		hops = 0
	}
	return question{r, hops, k.config.Genesis.Latest().Epoch}
}

// gatherFor gathers f+1 votes for a caller, in its turn. The request may be passed on hops more times.
func (k *Keeper) gatherFor(party uint32, r archive.Range, hops int) *job[*protocol.SignedSection] {
	q := k.question(r, hops)
	return k.gathered.get(q, func() *job[*protocol.SignedSection] {
		return startFor(&k.jobs, party, func(ctx context.Context) (*protocol.SignedSection, error) {
			end, err := k.gatherings.Await(ctx, party)
			if err != nil {
				return nil, err
			}
			time.AfterFunc(gatherEvery, end)
			return k.gather(ctx, party, q)
		})
	})
}

// gatherOwn begins to gather the votes for a section that the cutter has made.
func (k *Keeper) gatherOwn(r archive.Range) {
	q := k.question(r, protocol.MaxSectionHops)
	k.gathered.get(q, func() *job[*protocol.SignedSection] {
		return startFor(&k.jobs, ownParty, func(ctx context.Context) (*protocol.SignedSection, error) { return k.gather(ctx, ownParty, q) })
	})
}

// self stands among the URLs for an operator's own vote.
const self = ""

type reply struct {
	url    string
	signed *protocol.SignedSection
	err    error
}

// gather asks the favourites, and everybody as soon as one of those fails, disagrees or is late.
// So only f+1 operators do the work, and they are the nearest that do it well.
func (k *Keeper) gather(ctx context.Context, party uint32, q question) (*protocol.SignedSection, error) {
	var urls []string
	if k.config.Others.URLs != nil {
		urls = k.config.Others.URLs()
	}
	if k.config.Sign != nil {
		urls = append(slices.Clip(urls), self)
	}
	t := tally{genesis: k.config.Genesis, wanted: q.Range, weight: 1, unheard: len(urls), bySection: map[protocol.Section]*backing{}}
	if k.config.Others.Relays {
		t.weight = t.needed()
	}
	replies := make(chan reply, len(urls))
	ask := func(urls []string) {
		for _, url := range urls {
			// Ending a request that is no longer needed would close its connection.
			start(&k.jobs, func(ctx context.Context) (any, error) { replies <- k.ask(ctx, party, url, q); return nil, nil })
		}
	}
	first, rest := k.favourites.among(urls)
	patience, deadline := time.After(pastPatience), time.After(k.config.Others.time())
	if len(first)*t.weight < t.needed() {
		first, rest = urls, nil
	} else if k.cutter.near(q.To) {
		patience = time.After(presentPatience)
	}
	for ask(first); t.hopeful(); {
		select {
		case r := <-replies:
			if enough := t.add(r); enough != nil {
				k.favourites.set(enough.urls)
				return &enough.SignedSection, nil
			}
			if t.cause == nil && len(t.bySection) == 1 {
				continue
			}
		case <-patience:
		case <-deadline:
			t.unheard = 0
		case <-ctx.Done():
			return nil, errUnsigned
		}
		ask(rest)
		rest = nil
	}
	k.notices.Do(func() {
		k.config.Logger.Warn("cannot gather operators' signatures for a reader of one account or topic", "from", q.From, "to", q.To, "unable", t.unable, "cause", t.cause)
	})
	if t.unable*t.weight >= t.needed() { // so liars cannot make readers take the whole feed
		return nil, errCannotSign
	}
	return nil, errUnsigned
}

func (k *Keeper) ask(ctx context.Context, party uint32, url string, q question) (r reply) {
	ctx, cancel := context.WithTimeout(ctx, k.config.Others.time())
	defer cancel()
	if r.url = url; url == self {
		r.signed, r.err = k.sign(ctx, party, q.Range)
	} else {
		r.signed, r.err = k.config.Others.Ask(ctx, url, q.Range, q.hops)
	}
	return r
}

// tally counts the valid votes of one gathering.
type tally struct {
	genesis   *protocol.Genesis
	wanted    archive.Range
	weight    int // how many votes one node gives
	bySection map[protocol.Section]*backing
	most      int // of the votes for any one section
	// unheard nodes may yet answer, and unable ones will not do better if they are asked again.
	unheard, unable int
	cause           error
}

// backing is the votes for one section, and the nodes that gave them.
type backing struct {
	protocol.SignedSection
	urls []string
}

func (t *tally) needed() int { return t.genesis.F() + 1 }

// hopeful reports whether later replies may yet give the votes, or show that none can.
func (t *tally) hopeful() bool {
	return t.unheard > 0 && (t.most+t.unheard*t.weight >= t.needed() || t.unable*t.weight < t.needed())
}

// add returns a section once it has f+1 votes.
func (t *tally) add(r reply) *backing {
	if t.unheard--; r.err == nil {
		r.err = t.check(r.signed)
	} else if slices.Contains([]protocol.Code{protocol.CodePruned, protocol.CodeNotHeld, protocol.CodeNotEnabled, protocol.CodeNotFound}, protocol.CodeOf(r.err)) {
		t.unable++
	}
	if r.err != nil {
		t.cause = r.err
		return nil
	}
	b := t.bySection[r.signed.Section]
	if b == nil {
		b = &backing{SignedSection: protocol.SignedSection{Section: r.signed.Section}}
		t.bySection[b.Section] = b
	}
	// A liar may pass on another operator's vote, so it counts once.
	for _, vote := range r.signed.Votes {
		if !slices.ContainsFunc(b.Votes, func(other protocol.SectionVote) bool { return other.Operator == vote.Operator }) {
			b.Votes = append(b.Votes, vote)
		} else {
			t.cause = fmt.Errorf("operator %d's vote came twice", vote.Operator)
		}
	}
	b.urls, t.most = append(b.urls, r.url), max(t.most, len(b.Votes))
	if len(b.Votes) < t.needed() {
		return nil
	}
	return b
}

func (t *tally) check(signed *protocol.SignedSection) error {
	switch {
	case rangeOf(&signed.Section) != t.wanted || len(signed.Votes) != t.weight:
		return errors.New("a node answered for other positions, or with the wrong number of votes")
	case t.weight > 1:
		return signed.Verify(t.genesis)
	}
	return signed.Votes[0].Verify(t.genesis, &signed.Section)
}

// favourites are the nodes whose votes came first in the last gathering.
type favourites struct {
	mu   sync.Mutex
	urls []string
}

func (f *favourites) set(urls []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.urls = urls
}

func (f *favourites) among(urls []string) (favoured, rest []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, url := range urls {
		if slices.Contains(f.urls, url) {
			favoured = append(favoured, url)
		} else {
			rest = append(rest, url)
		}
	}
	return favoured, rest
}
