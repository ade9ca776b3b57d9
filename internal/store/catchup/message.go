package catchup

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tidewater/internal/store/archive"
	"tidewater/protocol"
)

// Version is the version of the messages.
const Version = 1

const (
	// chunkBytes is the unit in which a checkpoint travels.
	chunkBytes = 256 << 10
	// answerBytes is the weight at which an answer ends.
	answerBytes = 1 << 20
	// voteBytes is what a certificate weighs for each vote, which both ends must verify.
	voteBytes = 512
	// maxPages bounds the pages of one answer.
	maxPages = 128
	// maxOffers bounds the checkpoints that a peer offers at once.
	maxOffers = 3
	// maxChunks keeps the offers within one message. It is 32 GiB, more than an operator
	// could keep in memory beside the copies that it holds.
	maxChunks = 1 << 17
)

// The kinds of message.
const (
	kindAsk = 1 + iota
	kindOffers
	kindGetChunk
	kindChunk
	kindGetEntries
	kindEntries
	kindRefusal
	kindBundlePages
	// A peer of release 0.6.0 is sent none of these.
	kindAbridged
	kindGetDigest
	kindDigest
)

type span = archive.Range

type message interface {
	// append adds the kind and the fields.
	append(b []byte) []byte
}

// ask requests offers.
type ask struct{}

// offers lists a peer's newest checkpoints.
type offers struct{ list []*offer }

// offer describes a checkpoint. Only the certificate can be checked at once;
// the chunks' hashes are a claim, settled by the hash of the whole.
type offer struct {
	certificate *protocol.Certificate
	length      uint64
	chunks      []protocol.Hash

	claim protocol.Hash // Names all of the above but the votes. It is not sent.
}

// getChunk requests a chunk of the checkpoint at a height.
type getChunk struct{ id, height, index uint64 }

type chunk struct {
	id, index uint64
	data      []byte
}

// getEntries requests a run of positions. The answer may be a first part of it.
type getEntries struct {
	id uint64
	span
	bodies bool
}

// entries answers with adjoining pages. Bodies are stored and receipts given from them, so they
// come block by block, each under its own certificate. Entries without bodies come as one page.
type entries struct {
	id    uint64
	pages []*protocol.Proven
}

func (m *entries) span() span {
	return span{From: m.pages[0].Start(), To: m.pages[len(m.pages)-1].End()}
}

// weigh returns what pages count for in the size of an answer and in backfill's rate.
func weigh(pages ...*protocol.Proven) (bytes int) {
	for _, p := range pages {
		bytes += len(p.Certificate.Votes)*voteBytes + len(p.Entries)*protocol.EntrySize + p.Bodies().Size()
	}
	return bytes
}

// refusal answers a request that was not served. Unless the peer is just busy,
// it lacks the given positions or chunks. CodeNotHeld says that it has gone on without
// them, unless they have no end, and CodeBehind that it may yet have them from its own disk.
type refusal struct {
	id    uint64
	code  protocol.Code
	lacks span
}

func encode(m message) []byte { return m.append([]byte{Version}) }

func appendFields(b []byte, kind byte, fields ...uint64) []byte {
	b = append(b, kind)
	for _, field := range fields {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return b
}

func (*ask) append(b []byte) []byte { return append(b, kindAsk) }

func (m *offers) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, kindOffers), uint32(len(m.list)))
	for _, o := range m.list {
		b = o.appendClaim(o.certificate.Append(b))
	}
	return b
}

func (o *offer) appendClaim(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, o.length)
	for i := range o.chunks {
		b = append(b, o.chunks[i][:]...)
	}
	return b
}

func (o *offer) height() uint64 { return o.certificate.Result.Height }

func (m *getChunk) append(b []byte) []byte {
	return appendFields(b, kindGetChunk, m.id, m.height, m.index)
}

func (m *chunk) append(b []byte) []byte {
	return append(appendFields(b, kindChunk, m.id, m.index), m.data...)
}

func (m *getEntries) append(b []byte) []byte {
	return protocol.AppendFlag(appendFields(b, kindGetEntries, m.id, m.From, m.To), m.bodies)
}

func (m *entries) append(b []byte) []byte {
	if m.holdsBundle() {
		return m.pack().append(b)
	}
	b = binary.BigEndian.AppendUint32(appendFields(b, kindEntries, m.id), uint32(len(m.pages)))
	for _, p := range m.pages {
		b = p.Append(b)
	}
	return b
}

func (m *refusal) append(b []byte) []byte {
	return append(appendFields(b, kindRefusal, m.id, m.lacks.From, m.lacks.To), byte(m.code))
}

// decode reads a message, and keeps b.
func decode(b []byte) (m message, err error) {
	r := protocol.NewReader(b)
	if version := r.Uint8(); version != Version {
		r.Fail(fmt.Errorf("version %d is unknown", version))
	}
	switch kind := r.Uint8(); kind {
	case kindAsk:
		m = &ask{}
	case kindOffers:
		m = readOffers(r)
	case kindGetChunk:
		m = &getChunk{r.Uint64(), r.Uint64(), r.Uint64()}
	case kindChunk:
		m = &chunk{r.Uint64(), r.Uint64(), r.Bytes(min(r.Len(), chunkBytes))}
	case kindGetEntries:
		id, from, to, bodies := r.Uint64(), r.Uint64(), r.Uint64(), r.Uint8()
		if from >= to || bodies > 1 {
			r.Fail(errors.New("the request for entries is malformed"))
		}
		m = &getEntries{id, span{From: from, To: to}, bodies == 1}
	case kindEntries:
		m = readEntries(r)
	case kindBundlePages:
		m = readBundlePages(r)
	case kindAbridged:
		m = readAbridged(r)
	case kindGetDigest:
		m = &getDigest{r.Uint64(), span{From: r.Uint64(), To: r.Uint64()}}
	case kindDigest:
		m = &digest{r.Uint64(), r.Hash()}
	case kindRefusal:
		m = &refusal{id: r.Uint64(), lacks: span{From: r.Uint64(), To: r.Uint64()}, code: protocol.Code(r.Uint8())}
	default:
		r.Fail(fmt.Errorf("kind %d is unknown", kind))
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return m, nil
}

func readEntries(r *protocol.Reader) *entries {
	m := &entries{id: r.Uint64(), pages: make([]*protocol.Proven, r.Count(protocol.CommitSize, maxPages))}
	if len(m.pages) == 0 {
		r.Fail(errors.New("an answer has no entries"))
	}
	for i := range m.pages {
		m.pages[i] = r.Proven()
	}
	return m
}

func readOffers(r *protocol.Reader) *offers {
	m := &offers{make([]*offer, r.Count(protocol.CommitSize, maxOffers))}
	for i := range m.list {
		o := &offer{certificate: r.Certificate(), length: r.Uint64()}
		if o.length == 0 {
			r.Fail(errors.New("an offered checkpoint is empty"))
		}
		chunks := (o.length-1)/chunkBytes + 1
		o.chunks = make([]protocol.Hash, r.Fit(chunks, len(protocol.Hash{}), maxChunks))
		for k := range o.chunks {
			o.chunks[k] = r.Hash()
		}
		m.list[i] = o
	}
	return m
}
