package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"time"
)

const (
	// SelectionPath is where a follower serves the calls of one account or topic, as a count and so many excerpts.
	SelectionPath = "/v1/selection"
	// MaxExcerpts bounds that count.
	MaxExcerpts = 64
	// SelectionWait is the longest that a follower takes to answer.
	SelectionWait = 5 * time.Second
)

// Selection is all the calls of one account or topic in a part of the feed.
type Selection struct {
	Calls []Selected
	// Next is the position at which the part ends, and at which to go on.
	Next uint64
	// Time is that of the position before Next. It shows how recent the selection is, which a follower cannot fake.
	Time Stamp
}

// Selected is one call with its entry.
type Selected struct {
	Entry Entry
	Call
}

// All yields each call with its entry, as Proven.All does.
func (s *Selection) All() iter.Seq2[Entry, Call] {
	return func(yield func(Entry, Call) bool) {
		for i := range s.Calls {
			if !yield(s.Calls[i].Entry, s.Calls[i].Call) {
				return
			}
		}
	}
}

// ownID stands in place of a call's index in format 1. The ID then follows.
const ownID = math.MaxUint16

func appendSelected(b []byte, offset int, entry *Entry, index int, call *Call) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(offset)), entry.Batch)
	b = append(binary.BigEndian.AppendUint64(b, uint64(entry.Time)), entry.Ref[:]...)
	if b = binary.BigEndian.AppendUint16(b, uint16(index)); index == ownID {
		b = append(b, entry.ID[:]...)
	}
	b = binary.BigEndian.AppendUint64(append(b, call.Account[:]...), call.Nonce)
	return append(binary.BigEndian.AppendUint32(b, uint32(len(call.Payload))), call.Payload...)
}

// leastSelected is the size of a selected call with no payload.
const leastSelected = offsetSize + 2*8 + len(Ref{}) + 2 + len(PublicKey{}) + 8 + 4

// selected reads a call of the section that begins at a position. It also returns the call's bytes.
func (r *Reader) selected(from uint64) (s Selected, encoded []byte) {
	rest := r.data[r.at:]
	s.Entry = Entry{Position: from + uint64(r.Uint16()), Batch: r.Uint64(), Time: Stamp(r.Uint64()), Ref: Ref(r.Hash())}
	if index := int(r.Uint16()); index == ownID {
		s.Entry.ID = ID(r.Hash())
	} else {
		s.Entry.ID = ID(s.Entry.Ref).Call(index)
	}
	s.Call = Call{Account: PublicKey(r.Hash()), Nonce: r.Uint64(), Payload: r.Bytes(r.Count(1, MaxPayload))}
	return s, rest[:len(rest)-r.Len()]
}

// neighbours reads the records on one side of an excerpt's calls.
func (r *Reader) neighbours() (records [][]byte) {
	sizes := [...]int{firstRecord: 1, accountRecord: accountRecordSize, topicRecord: topicRecordSize, lastRecord: 1}
	for range r.Fit(uint64(r.Uint8()), 1, leafRecords) {
		if r.Len() == 0 || int(r.data[r.at]) >= len(sizes) {
			r.Fail(errors.New("a record is missing, or of an unknown kind"))
			break
		}
		records = append(records, r.Bytes(sizes[r.data[r.at]]))
	}
	if len(records) == 0 {
		r.Fail(errors.New("the calls need a record on each side"))
	}
	return records
}

// excerpt is a run of one section's records, which begins with the leaf numbered first.
type excerpt struct {
	SignedSection // but for its root
	first         uint64
	before, after [][]byte
	calls         []Selected
	encoded       [][]byte // each call
	proof         []Hash
}

func (r *Reader) excerpt() (e excerpt) {
	e.Section = Section{From: r.Uint64(), To: r.Uint64(), Time: Stamp(r.Uint64()), Leaves: r.Uint32()}
	e.Votes = make([]SectionVote, r.Fit(uint64(r.Uint8()), 8+voteSize, MaxOperators))
	for i := range e.Votes {
		e.Votes[i] = SectionVote{r.Uint64(), Vote{int(r.Uint8()), r.Signature()}}
	}
	e.first, e.before = uint64(r.Uint32()), r.neighbours()
	e.calls = make([]Selected, r.Count(leastSelected, MaxSectionCalls))
	e.encoded = make([][]byte, len(e.calls))
	for i := range e.calls {
		e.calls[i], e.encoded[i] = r.selected(e.From)
	}
	e.after, e.proof = r.neighbours(), r.hashes(r.Count(len(Hash{}), 64))
	return e
}

func (r *Reader) excerpts() []excerpt {
	excerpts := make([]excerpt, r.Count(1, MaxExcerpts))
	for i := range excerpts {
		excerpts[i] = r.excerpt()
	}
	return excerpts
}

// OpenSelection verifies an answer at SelectionPath, and returns what it proves: every selected call from a
// position up to Next. The payloads share answer's memory. If the answer proves nothing yet, Next is from.
// If g has yet to learn a signer's committee, it fails with ErrUnknownCommittee.
func OpenSelection(g *Genesis, answer []byte, s Selector, from uint64) (*Selection, error) {
	excerpts, err := decode(answer, "selection", (*Reader).excerpts)
	if err != nil {
		return nil, err
	}
	if s.key == "" {
		return nil, errors.New("the selector names no account or topic")
	}
	selection := &Selection{Next: from}
	for i := range excerpts {
		e := &excerpts[i]
		if selection.Next, selection.Time, err = e.extent(s, selection.Next); err != nil {
			return nil, err
		}
		if e.Root, err = e.root(s); err != nil {
			return nil, err
		}
		if err := e.Verify(g); err != nil {
			return nil, err
		}
		selection.Calls = append(selection.Calls, e.calls...)
	}
	return selection, nil
}

// extent checks that the neighbours leave room for no other selected call, from a position up to the one that it returns.
// That holds once the records are shown to be a run of a signed tree, since such a tree is sorted.
func (e *excerpt) extent(s Selector, from uint64) (next uint64, _ Stamp, _ error) {
	if from < e.From || from >= e.To || e.To-e.From > MaxSectionCalls {
		return 0, 0, errors.New("an excerpt does not go on where the last ended")
	}
	start, calls := s.at(from-e.From), e.calls
	if bytes.Compare(e.before[len(e.before)-1], start) >= 0 || bytes.Compare(e.after[0], start) < 0 || len(calls) > 0 && calls[0].Entry.Position < from {
		return 0, 0, errors.New("an excerpt does not begin at the first selected call")
	}
	if !bytes.HasPrefix(e.after[0], start[:len(s.key)]) {
		return e.To, e.Time, nil
	}
	if len(calls) == 0 {
		return 0, 0, errors.New("an excerpt leaves out the next selected call")
	}
	last := &calls[len(calls)-1].Entry
	return last.Position + 1, last.Time, nil
}

// root returns the root that the excerpt's records and proof lead to.
func (e *excerpt) root(s Selector) (Hash, error) {
	sums := appendSums(nil, len(e.calls), func(b []byte, i int) []byte { return append(append(b, selectedPrefix), e.encoded[i]...) })
	records := len(e.before) + len(e.calls) + len(e.after)
	leaves := appendSums(nil, (records+leafRecords-1)/leafRecords, func(b []byte, leaf int) []byte {
		b = append(b, recordsPrefix)
		for i := leaf * leafRecords; i < min((leaf+1)*leafRecords, records); i++ {
			switch call := i - len(e.before); {
			case call < 0:
				b = append(b, e.before[i]...)
			case call < len(sums):
				b = append(append(append(b, s.key...), e.encoded[call][:offsetSize]...), sums[call][:]...)
			default:
				b = append(b, e.after[call-len(sums)]...)
			}
		}
		return b
	})
	span, fits := spanOfRun(e.first, leaves, uint64(e.Leaves), e.proof)
	if !fits {
		return Hash{}, errors.New("an excerpt's proof does not fit its records")
	}
	return span.Root(), nil
}
