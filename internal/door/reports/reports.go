// Package reports serves GET /v1/reports, at an operator or at a follower that keeps them.
package reports

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"math"
	"net/http"
	"time"

	"tidewater/internal/door/answer"
	"tidewater/internal/door/desk"
	"tidewater/internal/store/archive"
	"tidewater/internal/store/bucket"
	"tidewater/internal/store/catchup"
	"tidewater/internal/store/history"
	"tidewater/protocol"
)

const (
	// exportWait is how long an export waits for its last block, which its reader may
	// have heard of from a node that is a little ahead.
	exportWait = 2 * time.Second
	lookEvery  = 10 * time.Millisecond
)

// Handler exports a node's reports. Bucket may be nil.
type Handler struct {
	Reports *catchup.Reports
	Archive *archive.Archive
	Bucket  *bucket.Bucket
	Logger  *slog.Logger
}

// Exports is for desk.Config.
func (h *Handler) Exports() map[string]desk.Export {
	return map[string]desk.Export{"GET /v1/reports": h}
}

// NeedsBucket implements desk.Export. Until the survey is done, any block that is not known to be held may.
func (h *Handler) NeedsBucket(r *http.Request) bool {
	from, _ := answer.Number(r, "from", 1)
	lack := h.Reports.Lacks(max(from, 1), max(from, 1))
	return h.inBucket(lack) || h.Bucket != nil && protocol.CodeOf(lack) == protocol.CodeBehind
}

// ServeHTTP exports the signed reports of a range of blocks, for audits. Unless
// the reader will take a part, it sends all of them or fails.
func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	from, fromErr := answer.Number(r, "from", 1)
	to, toErr := answer.Number(r, "to", math.MaxUint64)
	partial, partialErr := answer.Number(r, "partial", 0)
	copied, copyErr := answer.Number(r, "copy", 0)
	partial |= copied
	if from = max(from, 1); toErr == nil && to < from {
		toErr = protocol.Errorf(protocol.CodeMalformed, "the range ends before it starts")
	}
	if err := cmp.Or(fromErr, toErr, partialErr, copyErr); err != nil {
		answer.Error(w, err)
		return
	}
	if to == math.MaxUint64 || partial != 0 {
		to = max(from, min(to, h.lastBlock()))
	}
	h.awaitBlock(r.Context(), to)
	needed := to
	if partial != 0 {
		needed = from
	}
	passOver := func(lack protocol.Code) bool {
		return partial != 0 && lack == protocol.CodeNotHeld || copied != 0 && lack == protocol.CodePruned
	}
	if err := h.Reports.Lacks(from, needed); err != nil && !h.inBucket(err) && !passOver(protocol.CodeOf(err)) {
		answer.Error(w, err)
		return
	}
	newWriter := history.NewWriter
	if copied != 0 {
		newWriter = history.NewCopier
	}
	export := func(body io.Writer) error { return h.export(r.Context(), newWriter(body), from, to, partial != 0) }
	if err := answer.StateLength(w, r, export); err != nil {
		answer.Error(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &output{ResponseWriter: w}
	if err := export(body); err != nil && !body.begun {
		answer.Error(w, err)
	} else if err != nil {
		h.Logger.Info("an export of reports was cut short", "error", err)
		// Returning would end the answer properly, and its reader would take it for whole.
		panic(http.ErrAbortHandler)
	}
}

func (h *Handler) lastBlock() uint64 {
	top, _ := h.Reports.Top()
	if head := h.Archive.Head(); head != nil {
		return max(top, head.Result.Height)
	}
	return top
}

func (h *Handler) awaitBlock(ctx context.Context, height uint64) {
	ctx, cancel := context.WithTimeout(ctx, exportWait)
	defer cancel()
	for top, current := h.Reports.Top(); (top < height || !current) && ctx.Err() == nil; top, current = h.Reports.Top() {
		time.Sleep(lookEvery)
	}
}

func (h *Handler) export(ctx context.Context, out *history.Writer, from, to uint64, partial bool) error {
	next := from
	reach := func(height uint64) error {
		if height == next || partial {
			return nil
		}
		return protocol.Errorf(protocol.CodeNotHeld, "this operator lacks the reports of blocks %d to %d", next, height-1)
	}
	err := h.walk(ctx, from, to, func(b history.Block) error {
		if err := reach(b.Block.Height); err != nil {
			return err
		}
		next = b.Block.Height + 1
		return out.Write(b)
	})
	if err = cmp.Or(err, reach(to+1)); err != nil {
		return err
	}
	return out.Close()
}

// inBucket reports whether the bucket may have what the disk lacks for some reason.
func (h *Handler) inBucket(lack error) bool {
	return h.Bucket != nil && protocol.CodeOf(lack) == protocol.CodePruned
}

// walk visits, in order, the blocks in [from, to]: those that are pruned from the bucket, and then those that are held.
func (h *Handler) walk(ctx context.Context, from, to uint64, visit func(history.Block) error) error {
	advance := func(b history.Block) error {
		from = b.Block.Height + 1
		return visit(b)
	}
	for from <= to {
		if !h.inBucket(h.Reports.Lacks(from, from)) {
			if err := h.Reports.Walk(from, to, advance); !h.inBucket(err) { // Retention may overtake the walk.
				return err
			}
		}
		if err := h.Bucket.Walk(ctx, from, to, advance); err != nil {
			return err
		}
	}
	return nil
}

// output notes whether an answer has begun.
type output struct {
	http.ResponseWriter
	begun bool
}

func (o *output) Write(b []byte) (int, error) {
	o.begun = true
	return o.ResponseWriter.Write(b)
}
