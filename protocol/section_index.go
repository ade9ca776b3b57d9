package protocol

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// A section's tree holds a record for each call's account, and one for its topic:
//
//	kind:u8, account or topic, offset:u16, the call's hash
//
// The records are sorted as bytes, between two that have only a kind. So any run of them has two
// neighbours, which show that it is whole. The work is the same however many accounts and topics there are.

// The kinds of record.
const (
	firstRecord = iota
	accountRecord
	topicRecord
	lastRecord
)

const (
	// leafRecords is how many records make a leaf. Fewer cost operators more, and more cost readers more.
	leafRecords = 8
	// These keep the hashes of a selected call and of a leaf apart from all others: see callLeafPrefix.
	selectedPrefix, recordsPrefix = 3, 4
	// offsetSize is the width of a call's place in its section.
	offsetSize        = 2
	accountRecordSize = 1 + len(PublicKey{}) + offsetSize + len(Hash{})
	topicRecordSize   = 1 + topicSize + offsetSize + len(Hash{})
)

// row is what the records need of one call. It fills a cache line.
type row struct {
	account PublicKey
	hash    Hash
}

// SectionIndex proves any selection from one section. It never changes, so it is safe for concurrent use.
type SectionIndex struct {
	Section
	calls []byte   // as excerpts carry them
	ends  []uint32 // of each call, in calls
	rows  []row
	// byAccount and byTopic are in the order of the records.
	byAccount, byTopic []sortItem
	tree               *Span
}

// Size returns about how many bytes x takes.
func (x *SectionIndex) Size() int {
	const perCall, fixed = 4 + 64 + 2*8 + 2*64/leafRecords, 1024
	return len(x.calls) + perCall*len(x.rows) + fixed
}

func (x *SectionIndex) call(offset int) []byte {
	if offset == 0 {
		return x.calls[:x.ends[0]]
	}
	return x.calls[x.ends[offset-1]:x.ends[offset]]
}

func (x *SectionIndex) records() int { return len(x.byAccount) + len(x.byTopic) + 2 }

// offsetOf returns the offset in a record that has one.
func (x *SectionIndex) offsetOf(record int) int {
	if record <= len(x.byAccount) {
		return x.byAccount[record-1].offset()
	}
	return x.byTopic[record-1-len(x.byAccount)].offset()
}

// appendRecords appends the records [low, high).
func (x *SectionIndex) appendRecords(b []byte, low, high int) []byte {
	for i := low; i < high; i++ {
		switch topic := i - 1 - len(x.byAccount); {
		case i == 0:
			b = append(b, firstRecord)
		case topic < 0:
			offset := x.byAccount[i-1].offset()
			row := &x.rows[offset]
			var record *[accountRecordSize]byte
			b = slices.Grow(b, len(record))[:len(b)+len(record)]
			record = (*[accountRecordSize]byte)(b[len(b)-len(record):])
			record[0], record[33], record[34] = accountRecord, byte(offset>>8), byte(offset)
			*(*PublicKey)(record[1:]), *(*Hash)(record[35:]) = row.account, row.hash
		case topic < len(x.byTopic):
			item := x.byTopic[topic]
			b = append(binary.BigEndian.AppendUint32(append(b, topicRecord), uint32(item)), x.rows[item.offset()].hash[:]...)
		default:
			b = append(b, lastRecord)
		}
	}
	return b
}

// run returns the records of the selected calls from a position of the section on.
func (x *SectionIndex) run(s Selector, from uint64) (low, high int) {
	var room [accountRecordSize]byte
	start := s.at(from - x.From)
	low = sort.Search(x.records(), func(i int) bool { return bytes.Compare(x.appendRecords(room[:0], i, i+1), start) >= 0 })
	return low, low + sort.Search(x.records()-low, func(i int) bool {
		return !bytes.HasPrefix(x.appendRecords(room[:0], low+i, low+i+1), start[:len(s.key)])
	})
}

// Has reports whether s selects any call from a position of the section on.
func (x *SectionIndex) Has(s Selector, from uint64) bool {
	low, high := x.run(s, from)
	return high > low
}

// AppendExcerpt appends the selected calls from a position of the section on, with their proof and the
// votes. It takes no further call once b has limit bytes. It returns the position at which to go on.
func (x *SectionIndex) AppendExcerpt(b []byte, s Selector, from uint64, votes []SectionVote, limit int) (_ []byte, next uint64) {
	low, end := x.run(s, from)
	high, size := low, len(b)
	for ; high < end && (high == low || size < limit); high++ {
		size += len(x.call(x.offsetOf(high)))
	}
	if next = x.To; high < end {
		next = x.From + uint64(x.offsetOf(high-1)) + 1
	}
	const proofRoom = 2 << 10
	return x.appendRun(slices.Grow(b, size-len(b)+proofRoom), votes, low, high), next
}

// appendRun appends the excerpt whose calls are those of the records [low, high).
func (x *SectionIndex) appendRun(b []byte, votes []SectionVote, low, high int) []byte {
	first, last := (low-1)/leafRecords, high/leafRecords
	b = append(x.appendHead(b), byte(len(votes)))
	for i := range votes {
		b = append(append(binary.BigEndian.AppendUint64(b, votes[i].Epoch), byte(votes[i].Operator)), votes[i].Signature[:]...)
	}
	b = binary.BigEndian.AppendUint32(b, uint32(first))
	b = x.appendRecords(append(b, byte(low-first*leafRecords)), first*leafRecords, low)
	b = binary.BigEndian.AppendUint32(b, uint32(high-low))
	for i := low; i < high; i++ {
		b = append(b, x.call(x.offsetOf(i))...)
	}
	after := min((last+1)*leafRecords, x.records())
	b = x.appendRecords(append(b, byte(after-high)), high, after)
	proof := x.tree.ProveRange(uint64(first), uint64(last+1))
	return appendHashes(binary.BigEndian.AppendUint32(b, uint32(len(proof))), proof)
}
