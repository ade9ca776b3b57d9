package consensus

import (
	"encoding/binary"
	"fmt"

	"tidewater/protocol"
)

// kind follows the version byte in a message or a record.
type kind uint8

const (
	kindProposal kind = iota + 1
	kindPrepare
	kindCommit
	kindPrepared
	kindFinalized
	kindWish
	kindTimeout
	kindOpening
	kindRejoin
	kindProgress
	kindFetch
	kindBlocks
	kindAsk
	kindAnswer
	kindChange
	kindRenew
	kindClaim
	kindLease
	kindRelay
)

const pledgeSize = 3*8 + len(protocol.Signature{})

func (*Proposal) kind() kind  { return kindProposal }
func (*Prepare) kind() kind   { return kindPrepare }
func (*Commit) kind() kind    { return kindCommit }
func (*Prepared) kind() kind  { return kindPrepared }
func (*Finalized) kind() kind { return kindFinalized }
func (*Wish) kind() kind      { return kindWish }
func (*Renew) kind() kind     { return kindRenew }
func (*Timeout) kind() kind   { return kindTimeout }
func (*Opening) kind() kind   { return kindOpening }
func (*Rejoin) kind() kind    { return kindRejoin }
func (*Progress) kind() kind  { return kindProgress }
func (*Fetch) kind() kind     { return kindFetch }
func (*Blocks) kind() kind    { return kindBlocks }
func (*Ask) kind() kind       { return kindAsk }
func (*Answer) kind() kind    { return kindAnswer }
func (*Claim) kind() kind     { return kindClaim }
func (*Lease) kind() kind     { return kindLease }
func (*Relay) kind() kind     { return kindRelay }

// Encode appends a message's binary form to b.
func Encode(b []byte, m Message) []byte { return m.append(append(b, version, byte(m.kind()))) }

// IsProposal reports whether an encoded message claims to be a Proposal.
func IsProposal(data []byte) bool { return len(data) > 1 && kind(data[1]) == kindProposal }

// IsVote reports whether an encoded message claims to be a Prepare or a Commit.
func IsVote(data []byte) bool {
	return len(data) > 1 && (kind(data[1]) == kindPrepare || kind(data[1]) == kindCommit)
}

// Decode reads a message that fills data, and keeps no reference to data. It
// checks no signature: see Verify.
func Decode(data []byte) (Message, error) {
	if len(data) > MaxMessage {
		return nil, fmt.Errorf("consensus message: %d bytes, and the limit is %d", len(data), MaxMessage)
	}
	r := protocol.NewReader(data)
	m := readMessage(r, readKind(r))
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("consensus message: %w", err)
	}
	return m, nil
}

func readKind(r *protocol.Reader) kind {
	if got := r.Uint8(); got != version {
		r.Fail(fmt.Errorf("version is %d, and this program reads version %d", got, version))
	}
	return kind(r.Uint8())
}

func readMessage(r *protocol.Reader, k kind) Message {
	switch k {
	case kindProposal:
		return &Proposal{ReadBlock(r), r.Signature()}
	case kindPrepare:
		return readPrepare(r)
	case kindCommit:
		return readCommit(r)
	case kindPrepared:
		return readPrepared(r)
	case kindFinalized:
		return &Finalized{r.Certificate()}
	case kindWish:
		return &Wish{r.Uint64()}
	case kindRenew:
		return &Renew{r.Uint64()}
	case kindTimeout:
		return &Timeout{*readPledge(r), readPrepared(r)}
	case kindOpening:
		return readOpening(r)
	case kindRejoin:
		return &Rejoin{r.Uint64(), r.Signature()}
	case kindProgress:
		return &Progress{r.Uint64(), readRank(r), r.Uint64(), readPast(r), r.Flag()}
	case kindFetch:
		return &Fetch{r.Hash(), r.Uint64()}
	case kindBlocks:
		return readBlocks(r)
	case kindAsk:
		return &Ask{r.Uint64()}
	case kindAnswer:
		return readAnswer(r)
	case kindClaim:
		return &Claim{r.Uint64()}
	case kindLease:
		return readLease(r)
	case kindRelay:
		return &Relay{int(r.Uint8()), int(r.Uint8()), readOptional(r, readLease)}
	case kindChange:
		return &Change{r.Change()}
	}
	r.Fail(fmt.Errorf("unknown kind %d", k))
	return nil
}

func (m *Proposal) append(b []byte) []byte  { return append(m.Block.Append(b), m.Signature[:]...) }
func (m *Finalized) append(b []byte) []byte { return m.Certificate.Append(b) }
func (m *Renew) append(b []byte) []byte     { return binary.BigEndian.AppendUint64(b, m.View) }
func (m *Wish) append(b []byte) []byte      { return binary.BigEndian.AppendUint64(b, m.Next) }
func (m *Timeout) append(b []byte) []byte   { return m.Certificate.append(m.Pledge.append(b)) }
func (m *Ask) append(b []byte) []byte       { return binary.BigEndian.AppendUint64(b, m.Nonce) }
func (m *Claim) append(b []byte) []byte     { return binary.BigEndian.AppendUint64(b, m.Process) }

func (m *Lease) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, m.Process), m.From), m.To)
}

func readLease(r *protocol.Reader) *Lease { return &Lease{r.Uint64(), r.Uint64(), r.Uint64()} }

func (m *Relay) append(b []byte) []byte {
	return appendOptional(append(b, byte(m.Seat), byte(m.Voucher)), m.Lease, (*Lease).append)
}

func (m *Rejoin) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, m.View), m.Signature[:]...)
}

func (m *Progress) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(m.High.append(binary.BigEndian.AppendUint64(b, m.View)), m.Final)
	return protocol.AppendFlag(append(b, byte(m.Past)), m.HasRun)
}

func readPast(r *protocol.Reader) Past {
	past := Past(r.Uint8())
	if past > Lost {
		r.Fail(fmt.Errorf("unknown past %d", past))
	}
	return past
}

func (m *Fetch) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(b, m.Block[:]...), m.Above)
}

func (m *Prepare) append(b []byte) []byte     { return append(m.Name.append(b), m.Signature[:]...) }
func readPrepare(r *protocol.Reader) *Prepare { return &Prepare{readName(r), r.Signature()} }

func (m *Commit) append(b []byte) []byte    { return append(m.Append(b), m.Signature[:]...) }
func readCommit(r *protocol.Reader) *Commit { return &Commit{r.Commit(), r.Signature()} }

func (m *Prepared) append(b []byte) []byte      { return protocol.AppendVotes(m.Name.append(b), m.Votes) }
func readPrepared(r *protocol.Reader) *Prepared { return &Prepared{readName(r), r.Votes()} }

func (p Pledge) append(b []byte) []byte     { return append(append(b, p.Message()...), p.Signature[:]...) }
func readPledge(r *protocol.Reader) *Pledge { return &Pledge{r.Uint64(), readRank(r), r.Signature()} }

func (m *Opening) append(b []byte) []byte {
	b = append(m.High.append(binary.BigEndian.AppendUint64(b, m.View)), byte(len(m.Pledges)))
	for _, pledge := range m.Pledges {
		b = pledge.append(append(b, byte(pledge.Operator)))
	}
	return b
}

func readOpening(r *protocol.Reader) *Opening {
	m := &Opening{View: r.Uint64(), High: readPrepared(r)}
	m.Pledges = make([]OperatorPledge, r.Fit(uint64(r.Uint8()), 1+pledgeSize, protocol.MaxOperators))
	for i := range m.Pledges {
		m.Pledges[i] = OperatorPledge{int(r.Uint8()), *readPledge(r)}
	}
	return m
}

func (m *Blocks) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(m.Chain)))
	for _, block := range m.Chain {
		b = block.Append(b)
	}
	return b
}

func readBlocks(r *protocol.Reader) *Blocks {
	m := &Blocks{Chain: make([]*Block, r.Count(blockHeaderSize, maxFetchBlocks))}
	for i := range m.Chain {
		m.Chain[i] = ReadBlock(r)
	}
	return m
}

func (m *Answer) append(b []byte) []byte {
	b = m.High.append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, m.Nonce), m.TimedOut))
	b = appendOptional(b, m.Opening, (*Opening).append)
	b = appendOptional(b, m.Prepare, (*Prepare).append)
	b = appendOptional(b, m.Commit, (*Commit).append)
	b = appendOptional(b, m.Pledge, (*Pledge).append)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(m.Lane))), m.Lane...)
	return binary.BigEndian.AppendUint64(protocol.AppendFlag(append(b, byte(m.Past)), m.HasRun), m.Taken)
}

func readAnswer(r *protocol.Reader) *Answer {
	return &Answer{
		Nonce: r.Uint64(), TimedOut: r.Uint64(), High: readPrepared(r),
		Opening: readOptional(r, readOpening),
		Prepare: readOptional(r, readPrepare),
		Commit:  readOptional(r, readCommit),
		Pledge:  readOptional(r, readPledge),
		Lane:    append([]byte(nil), r.Bytes(r.Count(1, MaxEvidence))...),
		Past:    readPast(r), HasRun: r.Flag(), Taken: r.Uint64(),
	}
}

func appendOptional[T any](b []byte, value *T, write func(*T, []byte) []byte) []byte {
	if b = protocol.AppendFlag(b, value != nil); value != nil {
		b = write(value, b)
	}
	return b
}

func readOptional[T any](r *protocol.Reader, read func(*protocol.Reader) *T) *T {
	if r.Flag() {
		return read(r)
	}
	return nil
}
