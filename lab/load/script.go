package load

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/client/sender"
	"tidewater/internal/wait"
	"tidewater/lab/crowd"
	"tidewater/lab/record"
	"tidewater/lab/traffic"
	"tidewater/lab/workload"
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

// sheet is slabTime of a script: the schedule as signed frames. Its lists hold no pointers, so the collector skips them.
type sheet struct {
	cues  []cue
	calls []scriptedCall
	bytes []byte
	// linked is closed once its bundles have their predecessors, and signed once it is whole.
	linked, signed chan struct{}
}

// cue is one frame of a sheet.
type cue struct {
	crowd.Delivery
	id     protocol.ID
	number uint64
	due    time.Duration
	stream
	maker         int32
	calls, bytes  span
	site          uint8
	asks, relayed bool
	settled       bool // by its receipts
}

// stream is one trader's calls on one client's connection.
type stream struct {
	trader uint64
	client int32
}

// span is part of one of a sheet's lists.
type span struct{ from, to int32 }

// scriptedCall is what a call's record does not share with the rest of its frame.
type scriptedCall struct {
	scheduled     time.Duration
	account, pair uint64
	leadMicros    int32
	kind          record.Kind
}

func (s *sheet) frame(c *cue) []byte { return s.bytes[c.bytes.from:c.bytes.to] }

func (s *sheet) bundle(c *cue) protocol.Bundle { return s.frame(c)[protocol.SubmitBundleOverhead:] }

// Scriptable says why a workload cannot be played from a script, if it cannot.
func Scriptable(w *workload.Workload) error {
	if w.Crowd == nil || !w.Bundles() || len(w.ClientFaults) > 0 {
		return errors.New("--scripted needs a crowd that sends bundles, and no client_faults")
	}
	return nil
}

// scriptTime is about how long generators that share so many cores take to sign a workload. Each draws the whole
// schedule on one goroutine. If they take longer, they sign on during the first phase.
func scriptTime(w *workload.Workload, cores int) time.Duration {
	const drawing, signing = 700 * time.Nanosecond, 6 * time.Microsecond // a call
	return time.Duration(calls(w)) * max(drawing, signing/time.Duration(cores))
}

// scriptBytes is about the size of a workload's script.
func scriptBytes(w *workload.Workload) uint64 { return 280 * uint64(calls(w)) }

func calls(w *workload.Workload) (all float64) {
	for _, phase := range w.Phases {
		all += float64(phase.Seconds) * phase.TxPerS
	}
	return all
}

// scribe signs a script on all cores.
type scribe struct {
	*Generator
	// These belong to the sheet that is being linked.
	last   map[stream]protocol.ID
	frames uint64
}

// writeScript returns the sheets in order, each before it is signed.
func (g *Generator) writeScript(ctx context.Context, group *errgroup.Group) <-chan *sheet {
	type draft struct {
		before, sheet *sheet
		txs           []*traffic.Tx
	}
	s := &scribe{Generator: g, last: map[stream]protocol.ID{}}
	sheets, drafts := make(chan *sheet, g.w.Duration()/slabTime+1), make(chan draft, runtime.GOMAXPROCS(0))
	for range cap(drafts) {
		group.Go(func() error {
			for d := range drafts {
				if err := s.sign(ctx, d.sheet, d.before, d.txs); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(drafts)
		defer close(sheets)
		var before *sheet
		for txs := range g.slabs() {
			next := &sheet{linked: make(chan struct{}), signed: make(chan struct{})}
			if err := errors.Join(wait.Put(ctx, drafts, draft{before, next, txs}), wait.Put(ctx, sheets, next)); err != nil {
				return err
			}
			before = next
		}
		return nil
	})
	return sheets
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sign fills a sheet. Only the linking waits for the sheet before.
func (s *scribe) sign(ctx context.Context, to, before *sheet, txs []*traffic.Tx) error {
	if err := s.plan.Sign(txs); err != nil {
		return err
	}
	bundles, err := s.pack(to, txs)
	if err == nil && before != nil {
		err = await(ctx, before.linked)
	}
	if err == nil {
		err = s.link(to, bundles)
	}
	if err != nil {
		return err
	}
	close(to.linked)
	size := 0
	for _, bundle := range bundles {
		size += protocol.SubmitBundleOverhead + bundle.Size()
	}
	to.bytes = make([]byte, 0, size)
	for i, bundle := range bundles {
		c, from := &to.cues[i], len(to.bytes)
		to.bytes = (&protocol.SubmitBundle{Receipts: c.asks, Bundle: bundle.Sign()}).AppendFrame(to.bytes)
		c.bytes = span{int32(from), int32(len(to.bytes))}
	}
	close(to.signed)
	return nil
}

// pack makes a cue and a bundle of the calls that one trader has due at one time.
func (s *scribe) pack(to *sheet, txs []*traffic.Tx) (bundles []*protocol.UnsignedBundle, err error) {
	slices.SortStableFunc(txs, func(a, b *traffic.Tx) int {
		if a.Due != b.Due {
			return cmp.Compare(a.Due, b.Due)
		}
		return cmp.Or(cmp.Compare(a.Client, b.Client), cmp.Compare(a.Trader, b.Trader))
	})
	var cues []cue
	var calls []protocol.UnsignedCall
	to.calls = make([]scriptedCall, len(txs))
	for from := 0; from < len(txs); from += len(calls) {
		first := txs[from]
		calls = calls[:0]
		for _, tx := range txs[from:] {
			if tx.Due != first.Due || tx.Client != first.Client || tx.Trader != first.Trader {
				break
			}
			to.calls[from+len(calls)] = scriptedCall{
				scheduled: tx.Scheduled, account: tx.Account, pair: tx.Pair, leadMicros: int32(tx.Lead.Microseconds()), kind: tx.Kind,
			}
			calls = append(calls, tx.Call)
		}
		calls = calls[:sender.Fit(calls)]
		bundle, err := protocol.PackBundle(s.Scene.Genesis.Network(), calls)
		if err != nil {
			return nil, err
		}
		bundles, cues = append(bundles, bundle), append(cues, cue{
			due: first.Due, stream: stream{first.Trader, int32(first.Client)}, maker: int32(first.Maker), site: uint8(first.Site),
			calls: span{int32(from), int32(from + len(calls))}, asks: s.Solo.Asks(first), relayed: first.Relayed,
		})
	}
	to.cues = slices.Clone(cues)
	return bundles, nil
}

// link numbers the frames, and has each bundle name its stream's last, as a Stream does until it has the receipt.
func (s *scribe) link(to *sheet, bundles []*protocol.UnsignedBundle) (err error) {
	lifetime := cmp.Or(s.Lifetime, sender.DefaultLifetime)
	for i, bundle := range bundles {
		c := &to.cues[i]
		expiry := protocol.StampOf(s.clock.Wall(c.due + lifetime + s.w.RoundTrip(int(c.site), s.w.SiteOf(0))))
		after := s.last[c.stream]
		if c.id, err = bundle.Link(max(advice.Expiry(expiry, false), after.UnitExpiry()), after); err != nil {
			return err
		}
		s.last[c.stream], c.number = c.id, s.frames
		s.frames++
	}
	return nil
}
