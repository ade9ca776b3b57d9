package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// DecodeClientFrame reads a frame that a client sent, and keeps b. Its errors
// are *Error.
func DecodeClientFrame(b []byte) (Frame, error) { return decode(b, "frame", (*Reader).clientFrame) }

func (r *Reader) clientFrame() Frame {
	switch kind := FrameKind(r.Uint8()); kind {
	case KindSubmit:
		flags := r.flags(flagReceipts | flagForward)
		return &Submit{Receipts: flags&flagReceipts != 0, Forward: flags&flagForward != 0, Txs: r.txs(MaxFrameItems)}
	case KindSubmitBundle:
		flags := r.flags(flagReceipts | flagForward)
		return &SubmitBundle{Receipts: flags&flagReceipts != 0, Forward: flags&flagForward != 0, Bundle: r.Bundle()}
	case KindWatch:
		return &Watch{IDs: r.ids(MaxFrameItems)}
	case KindShowPass:
		return &ShowPass{r.Pass()}
	case kindRelease:
		return &Unknown{Kind: kind, Fields: r.Bytes(r.Len())}
	case KindFollow:
		return r.follow()
	default:
		r.Fail(fmt.Errorf("a client cannot send kind %d", kind))
		return nil
	}
}

func (r *Reader) ids(limit int) []ID {
	ids := make([]ID, r.Count(len(ID{}), limit))
	for i := range ids {
		ids[i] = ID(r.Hash())
	}
	return ids
}

func (r *Reader) flags(known byte) byte {
	flags := r.Uint8()
	if flags&^known != 0 {
		r.Fail(fmt.Errorf("unknown flags %#x", flags&^known))
	}
	return flags
}

// StreamDecoder reads the frames that a node sends on one stream, and gives each
// Receipts and Page the *Certificate that came last. It verifies nothing. The
// zero value is ready for use.
type StreamDecoder struct{ certificate *Certificate }

// Decode reads one frame and keeps b. Its errors are *Error; a frame that is an
// *Error comes back as the Frame.
func (d *StreamDecoder) Decode(b []byte) (Frame, error) {
	frame, err := decode(b, "frame", d.read)
	if certificate, ok := frame.(*Certificate); ok {
		d.certificate = certificate
	}
	return frame, err
}

func (d *StreamDecoder) read(r *Reader) Frame {
	switch kind := FrameKind(r.Uint8()); kind {
	case KindHello:
		return &Hello{Version: r.Uint8(), Network: r.Hash()}
	case KindCertificate:
		return r.Certificate()
	case KindReceipts:
		return &Receipts{d.proven(r)}
	case KindPage:
		page := &Page{d.proven(r)}
		if !page.Contiguous() || len(page.Txs) != len(page.Entries) {
			r.Fail(errors.New("a page has a gap or lacks a transaction"))
		}
		return page
	case KindRefusals:
		items := make([]Refusal, r.Count(len(ID{})+1, MaxFrameItems))
		for i := range items {
			items[i] = Refusal{ID: ID(r.Hash()), Code: Code(r.Uint8())}
		}
		return &Refusals{Items: items}
	case KindLate:
		return &Late{IDs: r.ids(MaxFrameItems)}
	case KindTally:
		return &Tally{Submits: r.Uint64()}
	case KindHead:
		head := &Head{Height: r.Uint64(), Size: r.Uint64(), Time: Stamp(r.Uint64()), Clock: Stamp(r.Uint64())}
		flags := r.flags(flagReady | flagSlow)
		head.Ready, head.Slow = flags&flagReady != 0, flags&flagSlow != 0
		return head
	case KindAdvice:
		return &Advice{Rate: r.Rate()}
	case KindAllowance:
		return &Allowance{Rate: r.Rate()}
	case KindIssuers:
		return r.Issuers()
	case KindCutback:
		return new(r.Cutback())
	case KindError:
		return &Error{Code: Code(r.Uint8()), Message: string(r.Bytes(r.Len()))}
	case KindDoors:
		urls := make([]string, r.Count(4, MaxDoors))
		for i := range urls {
			urls[i] = string(r.Bytes(r.Count(1, MaxServerFrame)))
		}
		return &Doors{URLs: urls}
	case KindMoved:
		return &Moved{Epoch: r.Uint64()}
	case KindBundleReceipts:
		return r.bundleReceipts(d.lastCertificate(r))
	case KindBundlePage:
		return r.bundlePageBody(d.lastCertificate(r))
	case KindCaughtUp:
		return &CaughtUp{d.lastCertificate(r)}
	case KindNever:
		return r.never()
	default:
		if kind < KindHello {
			r.Fail(fmt.Errorf("a node cannot send kind %d", kind))
		}
		return &Unknown{Kind: kind, Fields: r.Bytes(r.Len())}
	}
}

func (d *StreamDecoder) lastCertificate(r *Reader) *Certificate {
	if d.certificate == nil {
		r.Fail(errors.New("entries came before any certificate"))
	}
	return d.certificate
}

func (d *StreamDecoder) proven(r *Reader) Proven {
	certificate := d.lastCertificate(r)
	p := r.provenBody()
	p.Certificate = certificate
	return p
}

// PackedSubmit is a Submit whose transactions are still one run of bytes, which CutTx splits. It can
// stand for a SubmitBundle too: then Count is 1, and Txs and Bundle are the same bytes.
type PackedSubmit struct {
	Receipts, Forward bool
	Count             int
	Txs               []byte
	Bundle            Bundle
}

// PeekBundle is PeekSubmit for a *SubmitBundle.
func PeekBundle(b []byte) (PackedSubmit, bool) {
	if len(b) < SubmitBundleOverhead || FrameKind(b[0]) != KindSubmitBundle || b[1]&^(flagReceipts|flagForward) != 0 {
		return PackedSubmit{}, false
	}
	bundle, rest, err := CutBundle(b[SubmitBundleOverhead:])
	return PackedSubmit{b[1]&flagReceipts != 0, b[1]&flagForward != 0, 1, bundle, bundle}, err == nil && len(rest) == 0
}

// PeekSubmit reads a frame that DecodeClientFrame would give as a *Submit, without
// allocating. It reports false for any other.
func PeekSubmit(b []byte) (PackedSubmit, bool) {
	if len(b) < SubmitOverhead || FrameKind(b[0]) != KindSubmit || b[1]&^(flagReceipts|flagForward) != 0 {
		return PackedSubmit{}, false
	}
	count, rest := binary.BigEndian.Uint32(b[2:]), b[SubmitOverhead:]
	var err error
	for i := uint32(0); i < count && err == nil; i++ {
		_, rest, err = CutTx(rest)
	}
	return PackedSubmit{b[1]&flagReceipts != 0, b[1]&flagForward != 0, int(count), b[SubmitOverhead:], nil},
		err == nil && len(rest) == 0 && count <= MaxFrameItems
}

// Rate reads a rate of calls.
func (r *Reader) Rate() float32 {
	rate := math.Float32frombits(r.Uint32())
	if !(rate >= 0) { // also if it is not a number
		r.Fail(errors.New("an advised rate must not be negative"))
	}
	return rate
}

// Cutback reads a Cutback's fields.
func (r *Reader) Cutback() Cutback {
	h := Cutback{math.Float32frombits(r.Uint32()), math.Float32frombits(r.Uint32())}
	if within := min(h.Usual, h.Rest) >= 0 && max(h.Usual, h.Rest) <= 1; !within { // as NaN is not
		r.Fail(errors.New("a part to hold back must be from 0 to 1"))
	}
	return h
}
