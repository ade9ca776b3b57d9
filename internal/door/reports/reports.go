// Package reports serves GET /v1/reports, at an operator or at a follower that keeps them.
package reports

import (
	"cmp"
	"context"
	"errors"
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

var errHole = errors.New("the disk lacks the next block")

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
	if err := h.awaitBlock(r.Context(), w, to); err != nil {
		answer.Error(w, err)
		return
	}
	needed := to
	if partial != 0 {
		needed = from
	}
	passOver := func(err error) bool {
		lack := protocol.CodeOf(err)
		return partial != 0 && lack == protocol.CodeNotHeld || copied != 0 && lack == protocol.CodePruned
	}
	if err := h.checkHeld(from, needed); err != nil && !passOver(err) {
		answer.Error(w, err)
		return
	}
	newWriter := history.NewWriter
	if copied != 0 {
		newWriter = history.NewCopier
	}
	export := func(body io.Writer) error {
		out, begun := newWriter(body), false
		err := h.walk(r.Context(), from, to, func(lack error) bool {
			begun = begun || passOver(lack)
			return partial != 0 && begun && protocol.CodeOf(lack) != 0
		}, func(b history.Block) error {
			begun = true
			return out.Write(b)
		})
		if err != nil {
			return err
		}
		return out.Close()
	}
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

// awaitBlock holds no place while it waits, since anybody may ask for a block that is far ahead.
func (h *Handler) awaitBlock(ctx context.Context, w http.ResponseWriter, height uint64) error {
	lacking := func() bool { top, current := h.Reports.Top(); return top < height || !current }
	if !lacking() {
		return nil
	}
	return answer.Aside(w, func() {
		ctx, cancel := context.WithTimeout(ctx, exportWait)
		defer cancel()
		for lacking() && ctx.Err() == nil {
			time.Sleep(lookEvery)
		}
	})
}

// inBucket reports whether the bucket may have what the disk lacks for some reason.
func (h *Handler) inBucket(lack error) bool {
	return h.Bucket != nil && protocol.CodeOf(lack) == protocol.CodePruned
}

// checkHeld returns why the first block in [from, to] is lacking that the bucket will not be asked for.
func (h *Handler) checkHeld(from, to uint64) error {
	for from <= to {
		hole, lack := h.Reports.Lacking(from, to)
		if !h.inBucket(lack) {
			return lack
		}
		from = hole.To
	}
	return nil
}

// walk visits, in order, the blocks in [from, to], from the disk or the bucket. It fails at one that neither gives, unless it may pass over that.
func (h *Handler) walk(ctx context.Context, from, to uint64, passOver func(error) bool, visit func(history.Block) error) error {
	advance := func(b history.Block) error {
		if b.Block.Height != from {
			return errHole
		}
		from++
		return visit(b)
	}
	for from <= to {
		hole, err := h.Reports.Lacking(from, from)
		if err == nil {
			began := from
			if err = h.Reports.Walk(from, to, advance); err == nil || errors.Is(err, errHole) {
				if from > began || h.Reports.Lacks(from, from) != nil {
					continue
				}
				err = protocol.Errorf(protocol.CodeNotHeld, "this node cannot read the reports of block %d", from)
			} else if protocol.CodeOf(err) != protocol.CodePruned { // Retention may overtake the walk.
				return err
			}
			hole.To = h.Archive.Floor().Height
		}
		if h.inBucket(err) {
			if err = h.Bucket.Walk(ctx, from, to, advance); err == nil {
				continue
			} else if passOver(err) {
				hole.To = min(hole.To, h.Bucket.BlockAfter(ctx, from))
			}
		}
		if !passOver(err) {
			return err
		}
		from = max(from+1, hole.To)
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
