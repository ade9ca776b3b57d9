package catchup

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/protocol"
)

// abridged is how entries without bodies travel if any is a bundle's. A bundle's
// later calls follow from its first, so it takes about a sixth of the bytes.
type abridged struct {
	id          uint64
	certificate *protocol.Certificate
	proof       []protocol.Hash
	run
}

// headBytes is the least that a unit takes: its ID, batch, time and calls.
const headBytes = len(protocol.ID{}) + 8 + 8 + 2

func (m *entries) abridge() *abridged {
	p := m.pages[0]
	return &abridged{m.id, p.Certificate, p.Proof, runOf(p.Entries)}
}

func (m *entries) namesBundle() bool {
	return slices.ContainsFunc(m.pages[0].Entries, func(e protocol.Entry) bool { return e.ID.InBundle() })
}

// expand works out the entries, unverified, if they are within what was asked.
func (m *abridged) expand(asked span) (*entries, error) {
	if m.To > asked.To || m.From != asked.From {
		return nil, errWrongAnswer
	}
	return &entries{id: m.id, pages: []*protocol.Proven{{Certificate: m.certificate, Entries: m.entries(m.From, m.To, 0), Proof: m.proof}}}, nil
}

func (m *abridged) append(b []byte) []byte {
	b = m.certificate.Append(appendFields(slices.Grow(b, headBytes*len(m.heads)), kindAbridged, m.id, m.From))
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.proof)))
	for i := range m.proof {
		b = append(b, m.proof[i][:]...)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.heads)))
	for i, head := range m.heads {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, head.ID[:]...), head.Batch), uint64(head.Time))
		if head.ID == protocol.ID(head.Ref) {
			b = binary.BigEndian.AppendUint16(b, uint16(m.endOf(i)-head.Position))
		} else {
			b = append(append(b, 0, 0), head.Ref[:]...)
		}
	}
	return b
}

func readAbridged(r *protocol.Reader) *abridged {
	m := &abridged{id: r.Uint64()}
	m.From, m.certificate = r.Uint64(), r.Certificate()
	m.proof = make([]protocol.Hash, r.Count(len(protocol.Hash{}), answerBytes))
	for i := range m.proof {
		m.proof[i] = r.Hash()
	}
	m.To, m.heads = m.From, make([]protocol.Entry, r.Count(headBytes, protocol.MaxProvenEntries))
	for i := range m.heads {
		head := protocol.Entry{Position: m.To, ID: protocol.ID(r.Hash()), Batch: r.Uint64(), Time: protocol.Stamp(r.Uint64())}
		calls := uint64(r.Uint16())
		if head.Ref = protocol.Ref(head.ID); calls == 0 {
			head.Ref = protocol.Ref(r.Hash())
		}
		if calls > protocol.MaxBundleCalls || calls == 0 && head.ID == protocol.ID(head.Ref) {
			r.Fail(errors.New("an abridged entry has no such number of calls"))
		}
		m.heads[i], m.To = head, m.To+max(calls, 1)
	}
	if m.To <= m.From {
		r.Fail(errors.New("an answer has no entries"))
	}
	return m
}
