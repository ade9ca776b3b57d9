package protocol

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// StreamPath is where a node serves the client stream, as a WebSocket. Each
// binary message on it is one frame.
const StreamPath = "/v1/stream"

// QuietParameter, set to 1 in the query of StreamPath, says that the client expects
// no Heads while it is idle, and skips frames of unknown kinds.
const QuietParameter = "quiet"

// BlocksParameter, set to 1 in the query of StreamPath, asks that no Page join
// several blocks under the last one's certificate.
const BlocksParameter = "blocks"

// NeverParameter, set to 1 in the query of StreamPath, asks for a Never in place of each refusal
// with CodeExpired for which the node can give one.
const NeverParameter = "never"

// SettledParameter, set to 1 in the query of StreamPath, asks for a CaughtUp after each block that adds nothing to the feed.
const SettledParameter = "settled"

// Limits of the stream.
const (
	// MaxClientFrame is the size of the largest frame that a node reads.
	MaxClientFrame = 1 << 20
	// MaxServerFrame is the size of the largest frame that a node sends.
	MaxServerFrame = MaxProvenBytes + 64<<10
	// MaxFrameItems is the most transactions, IDs or refusals in one frame.
	MaxFrameItems = 4096
	// SubmitOverhead is the size of a Submit frame without its transactions.
	SubmitOverhead = 1 + 1 + 4
	// SubmitBundleOverhead is the size of a SubmitBundle frame without its bundle.
	SubmitBundleOverhead = 1 + 1
)

// FrameKind is a frame's first byte.
type FrameKind uint8

// Kinds below 128 go to a node, and the others come from one.
const (
	KindSubmit       FrameKind = 1
	KindWatch        FrameKind = 2
	KindFollow       FrameKind = 3
	kindRelease      FrameKind = 4 // clients of release 0.6.0 send it
	KindSubmitBundle FrameKind = 5
	KindShowPass     FrameKind = 6

	KindHello          FrameKind = 128
	KindCertificate    FrameKind = 129
	KindReceipts       FrameKind = 130
	KindPage           FrameKind = 131
	KindRefusals       FrameKind = 132
	KindHead           FrameKind = 133
	KindError          FrameKind = 134
	KindAdvice         FrameKind = 135
	KindDoors          FrameKind = 136
	KindMoved          FrameKind = 137
	KindBundleReceipts FrameKind = 138
	KindBundlePage     FrameKind = 139
	KindNever          FrameKind = 140
	KindCaughtUp       FrameKind = 141
	KindCutback        FrameKind = 142
	KindTally          FrameKind = 144
	KindLate           FrameKind = 145
	KindAllowance      FrameKind = 146
	KindIssuers        FrameKind = 147
)

// Frame is a pointer to the type that a FrameKind names, or an *Unknown.
type Frame interface {
	// AppendFrame appends the whole frame, kind included, to b.
	AppendFrame(b []byte) []byte
}

// Submit carries transactions. Send every operator the same frame: operators
// report a frame that they all have by one short digest.
type Submit struct {
	// Receipts asks for the transactions' receipts on this stream.
	Receipts bool
	// Forward asks the node to pass the transactions on to the operators.
	Forward bool
	Txs     []Tx
}

// SubmitBundle carries one bundle. Its flags are those of a Submit.
type SubmitBundle struct {
	Receipts, Forward bool
	Bundle            Bundle
}

// Watch asks for the receipts of IDs, whether they are final already or not.
// One with no IDs is a probe, which a door answers at once with a Head.
type Watch struct{ IDs []ID }

// Follow asks for the feed from a position on. It replaces an earlier Follow.
type Follow struct {
	From uint64
	// Strand, unless zero, asks only for some strides.
	Strand Strand `json:",omitzero"`
}

// Hello is a node's first frame.
type Hello struct {
	Version uint8
	Network Hash
}

// Receipts holds entries that the client asked for, without transactions. Its
// certificate is the last one sent on the stream.
type Receipts struct{ Proven }

// Page holds the next positions of the feed, with their transactions. Its
// certificate is the last one sent on the stream.
type Page struct{ Proven }

// CaughtUp says that the pages so far reach the size of the last certificate sent on the stream.
type CaughtUp struct{ Certificate *Certificate }

// Refusal is one node's word that it did not admit a transaction, or that it has
// stopped watching for one.
type Refusal struct {
	ID   ID
	Code Code
}

// Refusals carries refusals.
type Refusals struct{ Items []Refusal }

// Late names units that the node read after their expiry, and so did not admit. It is no outcome: others may have
// read them in time. Only a stream with NeverParameter gets it.
type Late struct{ IDs []ID }

// Tally says that the node has read the stream's first Submits frames of the kinds Submit and SubmitBundle, and has
// admitted all of them but what it refused, or named as Late, before this frame. A quiet stream gets one before its first Head, before
// a later Head if the count has grown, and as soon as it covers the frames that came before a probe.
type Tally struct{ Submits uint64 }

// Head is a node's heartbeat: its unsigned account of the feed.
type Head struct {
	Height, Size uint64
	// Time is the agreed time of the node's last final block.
	Time Stamp
	// Clock is the node's own clock, by which it judges expiries.
	Clock Stamp
	// Ready is false while the node is not in step with the network.
	Ready bool
	// Slow says that the next Head comes after SlowHeartbeat, not Heartbeat.
	Slow bool
}

// Advice says how much of an overload a client should hold back. It holds until
// the next, while Heads keep coming.
type Advice struct {
	// Rate is how many transactions a second to send for each account. Zero lifts the advice.
	Rate float32
}

// Allowance says how much one connection may send in an overload. It holds until the next.
type Allowance struct {
	// Rate is in calls a second, by their weights. Zero lifts the limit.
	Rate float32
}

// Cutback says what part of its calls, from 0 to 1, a busy client should not sign. A bundle that is refused
// leaves a hole in its chain, and one that is never signed does not. It lasts as Advice does.
type Cutback struct {
	// Usual is for calls within their account's usual rate, and Rest for all others.
	Usual, Rest float32
}

// Doors lists the client URLs of an operator's live doors, the one that sends it included.
type Doors struct{ URLs []string }

// MaxDoors is the most URLs in a Doors frame.
const MaxDoors = 256

// Moved names the latest epoch in which an operator's client URL changed. A client that
// lacks its handover should fetch that now: later the old addresses may all be gone.
type Moved struct{ Epoch uint64 }

// Unknown is a node's frame of a kind that this version does not know, or a client's of a retired kind. Skip it.
type Unknown struct {
	Kind   FrameKind
	Fields []byte
}

// How often a node sends a Head. Only a crowded node slows down, and only on
// streams that say little.
const (
	Heartbeat     = 250 * time.Millisecond
	SlowHeartbeat = time.Second
)

// MaxLag is how far the feed may trail the clock before operators relay only what f+1 lanes list.
// A bundle that few of them have then holds up the horizon, and every Never with it.
const MaxLag = 2 * Second

// LanePatience is how long a dead lane can hold up the horizon, together with a liar's.
const LanePatience = 120 * Second

// Period returns the time until the next Head.
func (h *Head) Period() time.Duration {
	if h.Slow {
		return SlowHeartbeat
	}
	return Heartbeat
}

const (
	flagReady = 1 << iota
	flagSlow
)

const (
	flagReceipts = 1 << iota
	flagForward
)

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// AppendFrame implements Frame.
func (s *Submit) AppendFrame(b []byte) []byte {
	return appendTxs(append(b, byte(KindSubmit), bitIf(s.Receipts, flagReceipts)|bitIf(s.Forward, flagForward)), s.Txs)
}

// AppendFrame implements Frame.
func (s *SubmitBundle) AppendFrame(b []byte) []byte {
	return append(append(b, byte(KindSubmitBundle), bitIf(s.Receipts, flagReceipts)|bitIf(s.Forward, flagForward)), s.Bundle...)
}

// AppendFrame implements Frame.
func (w *Watch) AppendFrame(b []byte) []byte { return appendIDs(append(b, byte(KindWatch)), w.IDs) }

// AppendFrame implements Frame.
func (l *Late) AppendFrame(b []byte) []byte { return appendIDs(append(b, byte(KindLate)), l.IDs) }

func appendIDs(b []byte, ids []ID) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(ids)))
	for i := range ids {
		b = append(b, ids[i][:]...)
	}
	return b
}

// AppendFrame implements Frame.
func (f *Follow) AppendFrame(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, byte(KindFollow)), f.From)
	if f.Strand != (Strand{}) {
		b = append(b, f.Strand.Index, f.Strand.Of)
	}
	return b
}

// AppendFrame implements Frame.
func (h *Hello) AppendFrame(b []byte) []byte {
	return append(append(b, byte(KindHello), h.Version), h.Network[:]...)
}

// AppendFrame implements Frame.
func (c *Certificate) AppendFrame(b []byte) []byte { return c.Append(append(b, byte(KindCertificate))) }

// AppendFrame implements Frame. It leaves the certificate out.
func (r *Receipts) AppendFrame(b []byte) []byte { return r.appendBody(append(b, byte(KindReceipts))) }

// AppendFrame implements Frame. It leaves the certificate out.
// A page that holds a bundle goes as a BundlePage.
func (p *Page) AppendFrame(b []byte) []byte {
	if p.Calls != nil {
		return p.BundlePage().AppendFrame(b)
	}
	return p.appendBody(append(b, byte(KindPage)))
}

// AppendFrame implements Frame. It leaves the certificate out.
func (*CaughtUp) AppendFrame(b []byte) []byte { return append(b, byte(KindCaughtUp)) }

// AppendFrame implements Frame.
func (r *Refusals) AppendFrame(b []byte) []byte {
	b = slices.Grow(b, 5+(len(ID{})+1)*len(r.Items))
	b = binary.BigEndian.AppendUint32(append(b, byte(KindRefusals)), uint32(len(r.Items)))
	for i := range r.Items {
		b = append(append(b, r.Items[i].ID[:]...), byte(r.Items[i].Code))
	}
	return b
}

// AppendFrame implements Frame.
func (t *Tally) AppendFrame(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(KindTally)), t.Submits)
}

// AppendFrame implements Frame.
func (h *Head) AppendFrame(b []byte) []byte {
	b = append(b, byte(KindHead))
	for _, field := range [...]uint64{h.Height, h.Size, uint64(h.Time), uint64(h.Clock)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return append(b, bitIf(h.Ready, flagReady)|bitIf(h.Slow, flagSlow))
}

// AppendFrame implements Frame.
func (a *Advice) AppendFrame(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(KindAdvice)), math.Float32bits(a.Rate))
}

// AppendFrame implements Frame.
func (a *Allowance) AppendFrame(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(b, byte(KindAllowance)), math.Float32bits(a.Rate))
}

// AppendFrame implements Frame.
func (h *Cutback) AppendFrame(b []byte) []byte { return h.Append(append(b, byte(KindCutback))) }

// Append appends the fields that Reader.Cutback reads.
func (h *Cutback) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, math.Float32bits(h.Usual)), math.Float32bits(h.Rest))
}

// AppendFrame implements Frame.
func (d *Doors) AppendFrame(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(KindDoors)), uint32(len(d.URLs)))
	for _, url := range d.URLs {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(url))), url...)
	}
	return b
}

// AppendFrame implements Frame.
func (m *Moved) AppendFrame(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(KindMoved)), m.Epoch)
}

// AppendFrame implements Frame.
func (u *Unknown) AppendFrame(b []byte) []byte { return append(append(b, byte(u.Kind)), u.Fields...) }

// AppendFrame implements Frame. An Error frame tells of a failure that belongs
// to no one transaction.
func (e *Error) AppendFrame(b []byte) []byte {
	return append(append(b, byte(KindError), byte(e.Code)), e.Message...)
}
