package catchup

import (
	"time"

	"tidewater/internal/store/archive"
)

// maxBacklog is how much unsynced log makes backfill wait, as votes wait behind it.
const maxBacklog = 4 << 20

// maxUnchecked answers keep the spare cores busy. More would only take memory.
const maxUnchecked = 24

// retainedAnswers is how many answers fit in the retained size at least. Those that are
// on their way when backfill has enough are stored too, and must not crowd out the rest.
const retainedAnswers = 32

// smallHoles is how many positions backfill fetches in a quarter of a second.
const smallHoles = 1 << 16

// backfill is the job of filling the archive's holes. The newest come first:
// readers resume near the head, and a restart needs the newest entries.
type backfill struct {
	archive    *archive.Archive
	pace       *pace
	leastRate  int
	budget     bucket
	entryBytes int // The weight of an entry with its body and its share of a certificate, lately.
	unchecked  int // Answers that have come, and wait for a turn or are in one.
	hearings   []*hearing
	witnesses  []witness // By peer.
	// crowded, if set, reports whether its answers fill their memory.
	crowded func(now time.Duration) bool
	verdicts
}

func newBackfill(config Config, p *pace) *backfill {
	return &backfill{archive: config.Archive, pace: p, leastRate: config.BackfillRate, entryBytes: 400, witnesses: make([]witness, config.Genesis.N())}
}

func (b *backfill) wanted() []span {
	missing := b.archive.Missing()
	for _, h := range b.hearings {
		missing = subtract(missing, h.span)
	}
	return missing
}

func (b *backfill) offeredBy(int) bool { return true }

func (b *backfill) request(now time.Duration, id uint64, free span) (message, span) {
	if b.crowded != nil && b.crowded(now) || b.archive.Backlog() > maxBacklog || b.unchecked >= maxUnchecked || len(b.hearings) >= maxHearings-maxUnchecked || !b.pace.allows(now, &b.budget, b.leastRate) {
		return nil, span{}
	}
	// Asking for less than fits keeps an answer from leaving a sliver behind.
	bytes := int64(answerBytes * 3 / 4)
	if retain := b.archive.RetainBytes(); retain > 0 {
		bytes = min(bytes, retain/retainedAnswers)
	}
	asked := lastPart(free, uint64(max(1, bytes/int64(b.entryBytes))))
	b.budget.tokens -= float64(asked.To-asked.From) * float64(b.entryBytes)
	return &getEntries{id, asked, true}, asked
}

func (b *backfill) check(asked span, answer message) (uint64, error) {
	m, err := entriesOf(asked, answer)
	if err != nil {
		return 0, err
	}
	if err := b.archive.Import(m.pages...); err != nil { // all or none, since later pages have vouched for earlier ones
		return 0, err
	}
	return m.span().To, nil
}

func (b *backfill) accept(now time.Duration, answer message) {
	m := answer.(*entries)
	got := m.span()
	b.served(now, got)
	b.archive.Forgo(b.pruned)
	b.entryBytes = (b.entryBytes + weigh(m.pages...)/int(got.To-got.From)) / 2
}

func lastPart(s span, most uint64) span { return span{From: s.To - min(most, s.To-s.From), To: s.To} }

// entriesOf returns an answer, unverified, if its pages are a first part of what was asked.
func entriesOf(asked span, answer message) (*entries, error) {
	m, ok := answer.(*entries)
	if !ok {
		return nil, errWrongAnswer
	}
	for _, p := range m.pages {
		if !p.Contiguous() || p.Start() != asked.From || p.End() > asked.To {
			return nil, errWrongAnswer
		}
		asked.From = p.End()
	}
	return m, nil
}
