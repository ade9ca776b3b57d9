package catchup

import (
	"time"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// maxBacklog is how much unsynced log makes backfill wait, as votes wait behind it.
const maxBacklog = 4 << 20

// retainedAnswers is how many answers fit in the retained size at least. Those that are
// on their way when backfill has enough are stored too, and must not crowd out the rest.
const retainedAnswers = 32

// smallHoles is how many positions backfill fetches in a quarter of a second.
const smallHoles = 1 << 16

// backfill is the job of filling the archive's holes. The newest come first:
// readers resume near the head, and a restart needs the newest entries.
type backfill struct {
	archive    *archive.Archive
	rate       int
	budget     bucket
	entryBytes int // Of an entry with its body, lately.
	verdicts
}

func newBackfill(config Config) *backfill {
	return &backfill{archive: config.Archive, rate: config.BackfillRate, entryBytes: 400}
}

func (b *backfill) wanted() []span { return b.archive.Missing() }

func (b *backfill) offeredBy(int) bool { return true }

func (b *backfill) request(now time.Duration, id uint64, free span) (message, span) {
	if !b.budget.open(now, b.rate) || b.archive.Backlog() > maxBacklog {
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
	p, err := provenOf(asked, answer)
	if err != nil {
		return 0, err
	}
	return p.End(), b.archive.Import(p)
}

func (b *backfill) accept(now time.Duration, answer message) {
	proven := answer.(*entries).proven
	b.served(now, span{From: proven.Start(), To: proven.End()})
	b.archive.Forgo(b.pruned)
	txs, total := proven.Txs, 0
	for _, tx := range txs {
		total += protocol.EntrySize + len(tx)
	}
	b.entryBytes = (b.entryBytes + total/len(txs)) / 2
}

func lastPart(s span, most uint64) span { return span{From: s.To - min(most, s.To-s.From), To: s.To} }

// provenOf returns an answer's entries, unverified, if they are a first part of what was asked.
func provenOf(asked span, answer message) (*protocol.Proven, error) {
	m, ok := answer.(*entries)
	if !ok || !m.proven.Contiguous() || m.proven.Start() != asked.From || m.proven.End() > asked.To {
		return nil, errWrongAnswer
	}
	return m.proven, nil
}
