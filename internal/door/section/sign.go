package section

import (
	"cmp"
	"context"
	"net/http"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/deskapi"
	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// operatorBuilders is how many sections of the past an operator makes at once.
const operatorBuilders = 2

// signSections sets an operator up. It keeps only roots.
func (k *Keeper) signSections() {
	k.builders = queue(operatorBuilders)
	k.cutter.cut = func(_ *protocol.SectionBuilder, section protocol.Section) {
		k.roots.get(rangeOf(&section), func() *job[protocol.Section] { return finished(section, nil) })
	}
}

func rangeOf(section *protocol.Section) archive.Range {
	return archive.Range{From: section.From, To: section.To}
}

// Signed is the answer.Call at protocol.SectionsPath.
func (k *Keeper) Signed(r *http.Request) (any, error) {
	from, fromErr := answer.Parse("from", r.URL.Query().Get("from"))
	to, toErr := answer.Parse("to", r.URL.Query().Get("to"))
	hops, hopsErr := answer.Number(r, "hops", protocol.MaxSectionHops)
	switch err := cmp.Or(fromErr, toErr, hopsErr); {
	case err != nil:
		return nil, err
	case from >= to || to-from > protocol.MaxSectionCalls:
		return nil, protocol.Errorf(protocol.CodeMalformed, "to must be 1 to %d above from", protocol.MaxSectionCalls)
	case hops > protocol.MaxSectionHops:
		return nil, protocol.Errorf(protocol.CodeMalformed, "hops must be at most %d", protocol.MaxSectionHops)
	}
	ctx, cancel := context.WithTimeout(r.Context(), relayTime)
	defer cancel()
	wanted, party := archive.Range{From: from, To: to}, deskapi.AddressOf(r)
	if hops == 0 {
		return k.sign(ctx, party, wanted)
	}
	// Every node that it asked for positions to come would hold a connection open until its time ran out.
	if !k.cutter.reach(ctx, to) {
		return nil, protocol.Errorf(protocol.CodeBehind, "this node's feed has not reached position %d", to-1)
	}
	return k.gatherFor(party, wanted, int(hops)-1).await(ctx)
}

// sign gives this operator's own vote. It signs no section of which it lacks a body.
func (k *Keeper) sign(ctx context.Context, party uint32, r archive.Range) (*protocol.SignedSection, error) {
	if k.config.Sign == nil {
		return nil, protocol.Errorf(protocol.CodeNotFound, "a follower signs no section, and this request may be passed on no further")
	}
	if k.cutter.pass(ctx, r.To-1) != nil {
		return nil, protocol.Errorf(protocol.CodeBehind, "this operator's feed has not reached position %d", r.To-1)
	}
	section, err := k.roots.get(r, func() *job[protocol.Section] {
		return startFor(&k.jobs, party, func(ctx context.Context) (section protocol.Section, err error) {
			err = k.build(ctx, party, r, func(_ *protocol.SectionBuilder, made protocol.Section) { section = made })
			if err == nil && section.To != r.To {
				err = protocol.Errorf(protocol.CodeTooLarge, "a section from position %d reaches its limit in bytes at %d", r.From, section.To)
			}
			return section, err
		})
	}).await(ctx)
	if err != nil {
		return nil, err
	}
	vote, err := k.config.Sign(&section)
	return &protocol.SignedSection{Section: section, Votes: []protocol.SectionVote{vote}}, err
}
