package catchup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tidewater/internal/core/consensus"
	"tidewater/internal/spare"
	"tidewater/internal/store/history"
	"tidewater/internal/wait"
	"tidewater/protocol"
)

const (
	// One request asks for a fetcher's share of the missing blocks, within these bounds.
	// For each request the peer reads seconds of its log before the first block.
	leastCopyBlocks, mostCopyBlocks = 64, 1024
	// A copy is slow once it is copyPatience behind slowRate, in bytes stored a second.
	slowRate = 256 << 10
	// lookEvery is how often an idle fetcher looks for holes.
	lookEvery = 100 * time.Millisecond
	// yieldPause is how long each piece of a copy may wait for the node to be current. Its sender waits for longer.
	yieldPause = time.Second
)

// piece is a part of a copy, or its end.
type piece struct {
	offset uint64
	data   []byte
	last   bool
	blocks span
	code   protocol.Code
}

// absent reports whether the peer says that it does not hold the blocks.
func (p piece) absent() bool {
	return p.code == protocol.CodeNotHeld || p.code == protocol.CodePruned || p.code == protocol.CodeNotFound
}

// download is a copy that was asked of a peer. No other is asked for those blocks meanwhile.
type download struct {
	id     uint64
	blocks span
	pieces chan piece
	alive  chan struct{}
	// mends is the sparse bundle that has the blocks, if they are no hole.
	mends place
	// silence is how long the peer may say nothing.
	silence time.Duration
	heard   bool // It has said something.
	// lenient takes a copy that lacks checkpoints, and patient one that is slow.
	lenient, patient bool
	due              time.Time // It is slow from then on. Each bundle puts that off.
	slow, poor       bool      // It has been slow; it was refused for either flaw.
	// fits, unless zero, is how many blocks should fit in memory, since these did not.
	fits uint64
}

// fetch asks one peer for the newest blocks that nobody else is being asked for.
func (x *Exchange) fetch(ctx context.Context, peer int) {
	var failures rest
	forgot := time.Now()
	for pause := time.Duration(0); wait.Sleep(ctx, pause) && take(ctx, x.fetching); <-x.fetching {
		d := x.claim(peer)
		if pause = 0; d == nil {
			// All fetchers wake together, which costs an idle machine less.
			if pause = lookEvery - time.Since(time.Now().Truncate(lookEvery)); time.Since(forgot) >= lacksFor {
				x.mu.Lock()
				x.partners[peer].asked, forgot = nil, time.Now()
				x.mu.Unlock()
			}
			continue
		}
		switch got, end := x.download(ctx, peer, d); {
		case d.mends.sparse:
			x.settleMending(peer, d, got, end)
			pause = giveUpAfter // There is no hurry.
		case x.settle(peer, d, got, end):
			failures.succeed()
		case d.poor:
			pause = giveUpAfter
		case got.From < got.To && end.last, d.fits > 0:
			pause = 2 * lookEvery
		case end.code == protocol.CodeBehind:
			pause = firstRest // It is surveying, and counts on being asked as soon as that ends.
		case (end.code == protocol.CodeBusy || !d.heard) && x.Holes().Lost > 0:
			pause = firstRest // It may have the only copy, behind a long start or reads that fail for a while.
		default:
			failures.fail(time.Since(x.began))
			pause = failures.length
		}
	}
}

func (x *Exchange) claim(peer int) *download {
	// The feed comes first, since reports are stored without what it has.
	if x.Backfill.copiesYield.Load() || x.Backfill.Holes().Fetching > 0 {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	p := &x.partners[peer]
	var busy []span
	slow := 0
	for i := range x.partners {
		if x.partners[i].slow {
			slow++
		}
		if other := x.partners[i].download; other != nil {
			busy = add(busy, other.blocks)
		}
	}
	if !x.Connected(peer) {
		return nil
	}
	d := &download{silence: copyPatience, due: time.Now().Add(copyPatience)}
	missing := x.Reports.missing()
	if free := without(without(missing, p.asked), busy); len(free) > 0 {
		share := 1 + count(missing)/uint64(min(cap(x.fetching), len(x.partners)-1))
		d.blocks = lastPart(free[len(free)-1], min(max(share, leastCopyBlocks), cmp.Or(p.reach, mostCopyBlocks)))
	} else {
		d.mends = x.Reports.nextSparse(peer, func(s span) bool { return len(intersect(busy, []span{s})) > 0 })
		d.blocks = d.mends.span
	}
	if d.blocks == (span{}) {
		return nil
	}
	// A liar can leave certificates out, or dawdle. Such a copy is taken only once the others have had their
	// turn, and sent no better. If more than f are slow, so is the work itself.
	retried := len(intersect(p.poor, []span{d.blocks})) > 0
	d.lenient, d.patient = retried || d.mends.sparse, retried || slow > x.Reports.genesis.F()
	// A peer that is starting must be asked again before it can say that it is ready: see Awaited.
	if p.failing && len(x.lost) > 0 {
		d.silence = giveUpAfter / 2
	}
	x.lastID++
	d.id, d.pieces, d.alive = x.lastID, make(chan piece, x.memory.window+1), make(chan struct{}, 1)
	p.download = d
	return d
}

// download returns the blocks that it has stored, and the peer's last word if it came.
func (x *Exchange) download(ctx context.Context, peer int, d *download) (got span, end piece) {
	ctx, cancel := context.WithTimeout(ctx, copyLimit)
	defer cancel()
	x.Send(peer, copyMessage(kindGetCopy, d.id, d.blocks.From, d.blocks.To))
	defer x.Send(peer, copyMessage(kindCopyStop, d.id))
	in := &receiver{Exchange: x, ctx: ctx, peer: peer, d: d, stint: spare.Stint{Turns: x.Turns, Party: uint32(peer)}, window: firstCopyWindow}
	defer in.close()
	var storeErr error
	served := func() {
		if !d.mends.sparse {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.served(time.Since(x.began), d.blocks)
		}
	}
	var importer history.Importer
	store := x.Reports.decodedStorer(0, x.Reports.feed.StoreBundle)
	importer = history.Importer{Genesis: x.Reports.genesis, From: d.blocks.From, To: d.blocks.To - 1, Final: x.Reports.precedesHeld, Strict: !d.lenient,
		Room: x.memory.room, Enlarge: in.enlarge, OnProof: served,
		Store: func(bundle []byte) error {
			d.due = d.due.Add(time.Duration(len(bundle)) * time.Second / slowRate)
			if d.mends.sparse {
				storeErr = x.Reports.mend(bundle)
				return storeErr
			}
			if storeErr = store(bundle, importer.Decoded()); storeErr == nil {
				served()
			}
			return storeErr
		}}
	limited := &io.LimitedReader{R: in, N: x.copyBytes}
	switch err := importer.Import(limited); {
	case err == nil:
		// A copy that ends early is followed by the reason.
		for in.err == nil && importer.From < d.blocks.To {
			in.next()
		}
		if in.last && in.code == 0 && importer.From == d.blocks.From {
			// It holds the blocks, but cannot prove or read them. That is no better than lacking them.
			in.piece = piece{last: true, code: protocol.CodeNotHeld, blocks: span{From: d.blocks.From, To: max(importer.Unproven(), d.blocks.From) + 1}}
		}
	case errors.Is(err, history.ErrSparse):
		d.poor = true
	case importer.From > d.blocks.From && (limited.N == 0 && errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, history.ErrNoRoom)):
		in.piece = piece{last: true} // A busy network's blocks fill every copy, which is not the peer's fault.
	case errors.Is(err, history.ErrNoRoom) && d.blocks.To-d.blocks.From > 1 && !d.mends.sparse:
		// Each block names its parent, so blocks with no certificate can come a few at a time, from the newest back.
		read := max(importer.Unproven()+1, d.blocks.From) - d.blocks.From
		d.fits = max(min(read, d.blocks.To-d.blocks.From)/2, 1)
	case in.err == nil && storeErr == nil:
		x.OnFault(peer, err)
	}
	_ = x.Reports.sealIfWhole() // The archive's Maintain reports a failure.
	return span{From: d.blocks.From, To: importer.From}, in.piece
}

// settle notes how a request ended, and reports whether the peer sent all or named a hole.
func (x *Exchange) settle(peer int, d *download, got span, end piece) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	p := &x.partners[peer]
	if p.download, p.slow = nil, d.slow; d.poor {
		p.poor = intersect(add(p.poor, d.blocks), x.Reports.missing())
	} else if got.From < got.To && !d.lenient {
		for i := range x.partners {
			x.partners[i].poor = subtract(x.partners[i].poor, d.blocks)
		}
	}
	if d.fits > 0 {
		p.reach, p.failing = d.fits, false // It has the blocks, so they are not lost.
		return false
	} else if got == d.blocks && p.reach > 0 {
		p.reach = min(p.reach+p.reach/4+1, mostCopyBlocks)
	}
	if got.From < got.To {
		p.refused, p.pruned, p.failing = subtract(p.refused, got), subtract(p.pruned, got), false
		return got == d.blocks
	}
	lacks := end.blocks
	if d.poor {
		p.failing = false // It may have the blocks, so they are not lost.
		return false
	}
	if p.failing = !end.absent() || got.From < lacks.From || got.From >= lacks.To; p.failing {
		if end.code != protocol.CodeBehind { // That block may be one that it can never copy.
			p.asked = add(p.asked, span{From: got.From, To: got.From + 1})
		}
		return false
	}
	p.asked, p.refused, p.pruned = add(p.asked, lacks), add(p.refused, lacks), subtract(p.pruned, lacks)
	if end.code == protocol.CodePruned {
		p.pruned = add(p.pruned, lacks)
	}
	return true
}

// settleMending notes how a request for a sparse bundle ended. The peer then rests, and may be asked for any hole again.
func (x *Exchange) settleMending(peer int, d *download, got span, end piece) {
	if got == d.blocks || end.last && (end.code == 0 || end.absent()) {
		x.Reports.answered(d.mends, peer)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.partners[peer].download, x.partners[peer].asked = nil, nil
}

// receiver reads a copy as it arrives.
type receiver struct {
	*Exchange
	ctx  context.Context
	peer int
	d    *download
	piece
	stint    spare.Stint
	window   int    // Pieces.
	received uint64 // Bytes.
	yielded  time.Duration
	large    bool // It has the slot for the largest room.
	err      error
}

// enlarge waits for the largest room. Its sender may give up meanwhile, and is then asked again.
func (r *receiver) enlarge() int {
	r.stint.Pause()
	began := time.Now()
	if r.large = take(r.ctx, r.enlarged); !r.large {
		r.err = r.ctx.Err()
		return 0
	}
	r.d.due = r.d.due.Add(time.Since(began))
	return r.memory.largest
}

func (r *receiver) close() {
	if r.stint.Pause(); r.large {
		<-r.enlarged
	}
}

func (r *receiver) Read(b []byte) (int, error) {
	for len(r.data) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.next()
	}
	n := copy(b, r.data)
	r.data = r.data[n:]
	return n, nil
}

func (r *receiver) next() {
	r.stint.Pause()
	if r.d.slow = r.d.slow || time.Now().After(r.d.due); r.d.slow && !r.d.patient {
		r.d.poor, r.err = true, errors.New("the peer is slow")
		return
	}
	select {
	case r.piece = <-r.d.pieces:
		switch {
		case r.last:
			r.err = io.EOF
		case r.offset != r.received:
			// What follows a gap would read as a false copy, and its sender may be honest.
			r.data, r.err = nil, errors.New("a piece was lost on the way")
		default:
			r.received += uint64(len(r.data))
			r.Send(r.peer, copyMessage(kindCopyMore, r.d.id))
			if r.window < r.memory.window {
				r.window++
				r.Send(r.peer, copyMessage(kindCopyMore, r.d.id))
			}
			r.yield()
		}
	case <-r.d.alive:
	case <-r.ctx.Done():
		r.err = r.ctx.Err()
	case <-time.After(r.d.silence):
		r.err = errors.New("the peer is silent")
		return
	}
	r.d.heard, r.d.silence = true, copyPatience
}

// yield slows a copy that began before the node fell behind, but never so that it fails, and waits for a turn.
func (r *receiver) yield() {
	for end := min(r.yielded+yieldPause, copyStint); r.yielded < end && r.Backfill.copiesYield.Load() && wait.Sleep(r.ctx, lookEvery); {
		r.yielded, r.d.due = r.yielded+lookEvery, r.d.due.Add(lookEvery)
	}
	began := time.Now()
	if err := r.stint.Work(r.ctx); err != nil {
		r.data, r.err = nil, err
	}
	r.d.due = r.d.due.Add(time.Since(began))
}

// precedesHeld reports whether b is the parent of a block that is held.
func (r *Reports) precedesHeld(b *consensus.Block) (is bool) {
	// A failure to read it only leaves b unproven.
	_ = r.Walk(b.Height+1, b.Height+1, func(child history.Block) error {
		is = child.Block.Parent == b.Hash()
		return nil
	})
	return is
}

// judge gives up on the holes that every peer which answers lacks, if that is all
// but f of them. They are still asked for.
func (x *Exchange) judge(ctx context.Context) {
	wait.Every(ctx, judgeInterval, func() {
		x.sealIfStalled()
		x.mu.Lock()
		defer x.mu.Unlock()
		missing, now, f := x.Reports.missing(), time.Since(x.began), x.Reports.genesis.F()
		if len(missing) == 0 {
			x.quietSince = now
		}
		if now-x.quietSince < giveUpAfter {
			return
		}
		var refused, pruned [][]span
		gone := missing
		for peer := range x.partners {
			p := &x.partners[peer]
			p.refused, p.pruned = intersect(p.refused, missing), intersect(p.pruned, missing)
			if refused, pruned = append(refused, p.refused), append(pruned, p.pruned); peer != x.Self && !p.failing && x.Connected(peer) {
				gone = intersect(gone, p.refused)
			}
		}
		gone = intersect(gone, common(refused, len(x.partners)-1-f))
		x.lost = without(gone, common(pruned, f+1))
		x.pruned = without(gone, x.lost)
		x.Reports.forgo(x.pruned)
	})
}

// sealIfStalled makes durable what has come, if the rest does not.
func (x *Exchange) sealIfStalled() {
	x.mu.Lock()
	stalled := time.Since(x.began)-x.quietSince >= giveUpAfter-judgeInterval || x.sort(x.Reports.missing()).Fetching == 0
	x.mu.Unlock()
	if stalled && x.Reports.undurable() > 0 {
		_ = x.Reports.feed.Seal() // The archive's Maintain reports a failure.
	}
}

// Holes sorts out the blocks whose reports are lacking, or not durable yet.
func (x *Exchange) Holes() Holes {
	x.mu.Lock()
	defer x.mu.Unlock()
	holes := x.sort(x.Reports.missing())
	holes.Fetching = cmp.Or(holes.Fetching, x.Reports.undurable())
	return holes
}
