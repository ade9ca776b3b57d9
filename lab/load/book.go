package load

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/lab/record"
	"tidewater/lab/scene"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
)

const (
	maxNotes = 20
	// maxRemembered bounds the receipts that are kept for each receipt_lookup to choose from.
	maxRemembered = 100_000
)

// book writes the record and keeps the running figures. It is safe for concurrent use.
type book struct {
	folder       string
	w            *workload.Workload
	txs          *record.Writer[record.Tx]
	frames       *record.Writer[record.Frame]
	certificates *record.Writer[record.Certificate]
	lookups      *record.Writer[record.Lookup]
	files        []file
	// awaited counts the transactions that are sent and not yet settled.
	awaited atomic.Int64

	mu              sync.Mutex
	summary         *Summary
	size            uint64 // that the feed must have, by the receipts
	commits         map[protocol.Commit]bool
	remembered      map[int]*reservoir // by index in client_faults
	random          *rand.Rand
	notes, failures []string
}

type file interface {
	io.Closer
	Flush() error
}

// reservoir is an even sample of the receipts of some stretch of time.
type reservoir struct {
	from, to time.Duration
	offered  int
	kept     []record.Lookup
}

func openBook(s *scene.Scene, folder string) (*book, error) {
	if entries, _ := os.ReadDir(folder); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: give each run a folder of its own", folder)
	}
	b := &book{
		folder: folder, w: s.Workload, summary: newSummary(s.Workload), random: s.Random("lookups"),
		commits: map[protocol.Commit]bool{}, remembered: map[int]*reservoir{},
	}
	for i, fault := range b.w.ClientFaults {
		if fault.Kind == workload.ReceiptLookup {
			b.remembered[i] = &reservoir{from: fault.SubmittedBetween[0].Duration(), to: fault.SubmittedBetween[1].Duration()}
		}
	}
	err := errors.Join(
		openStream(b, record.Txs, &b.txs), openStream(b, record.Frames, &b.frames),
		openStream(b, record.Certificates, &b.certificates), openStream(b, record.Lookups, &b.lookups))
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func openStream[T any](b *book, stream record.Stream[T], writer **record.Writer[T]) (err error) {
	if *writer, err = stream.Append(b.folder); err == nil {
		b.files = append(b.files, *writer)
	}
	return err
}

// settle records transactions whose outcome will not change.
func (b *book) settle(txs []*traffic.Tx) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, tx := range txs {
		b.txs.Write(tx.Tx)
		b.count(&tx.Tx)
	}
	b.awaited.Add(-int64(len(txs)))
}

// enter is settle for records that may not have been awaited.
func (b *book) enter(txs []record.Tx) {
	b.txs.Write(txs...)
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range txs {
		b.count(&txs[i])
	}
}

func (b *book) count(tx *record.Tx) {
	b.summary.add(tx)
	if tx.Outcome == record.Receipted {
		b.size = max(b.size, tx.Position+1)
		b.remember(tx)
	}
}

func (b *book) remember(tx *record.Tx) {
	for _, r := range b.remembered {
		if tx.Scheduled < r.from || tx.Scheduled >= r.to {
			continue
		}
		r.offered++
		if len(r.kept) < maxRemembered {
			r.kept = append(r.kept, record.Lookup{ID: tx.ID, Held: tx.Place})
		} else if i := b.random.IntN(r.offered); i < maxRemembered {
			r.kept[i] = record.Lookup{ID: tx.ID, Held: tx.Place}
		}
	}
}

// recall draws a receipt for a receipt_lookup to ask about.
func (b *book) recall(fault int) (record.Lookup, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	kept := b.remembered[fault].kept
	if len(kept) == 0 {
		return record.Lookup{}, false
	}
	return kept[b.random.IntN(len(kept))], true
}

func (b *book) certificate(certificate *protocol.Certificate, now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.commits[certificate.Commit] {
		b.commits[certificate.Commit] = true
		b.certificates.Write(record.Certificate{Seen: now, Bytes: certificate.Append(nil)})
	}
}

func (b *book) receiptedSize() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}

// note says that something was played otherwise than planned.
func (b *book) note(text string) { b.addOnce(&b.notes, text) }

// fail says that the network did something that fails the run, and that the record alone would not show.
func (b *book) fail(text string) { b.addOnce(&b.failures, text) }

func (b *book) addOnce(list *[]string, text string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(*list) < maxNotes && !slices.Contains(*list, text) {
		*list = append(*list, text)
	}
}

// finish completes the folder. Nothing may write to the book any more.
func (b *book) finish(description record.Generator) (*Summary, error) {
	for _, f := range b.files {
		if err := f.Flush(); err != nil {
			return nil, fmt.Errorf("writing the record: %w", err)
		}
	}
	description.Txs, description.Frames = b.txs.Count(), b.frames.Count()
	description.Notes, description.Failures = slices.Concat(description.Notes, b.notes), b.failures
	b.summary.remarks = slices.Concat(description.Notes, description.Failures)
	return b.summary, description.Save(b.folder)
}

func (b *book) close() {
	for _, f := range b.files {
		f.Close()
	}
}
