package consensus

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"tidewater/protocol"
)

// Certificates are stored as their messages. These two kinds are only stored.
const (
	kindBlock kind = iota + 128
	kindPromises
)

func blockRecord(b *Block) []byte {
	return b.Append(append(make([]byte, 0, 2+b.size()), version, byte(kindBlock)))
}

// StoredBlock returns the block in a record that Host.Store was given, or nil if it holds something else.
func StoredBlock(record []byte) *Block {
	r := protocol.NewReader(record)
	if readKind(r) != kindBlock {
		return nil
	}
	return ReadBlock(r)
}

func (p *promises) record() []byte {
	b := p.prepared.append(append(make([]byte, 0, 80), version, byte(kindPromises)))
	return protocol.AppendFlag(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.timedOut), p.amnesia), p.stale)
}

func (m *Machine) store(e *entry) {
	if !e.stored {
		e.stored = true
		m.host.Store(blockRecord(e.Block))
	}
}

func (m *Machine) storePromises() {
	m.promised = true
	m.host.Store(m.promises.record())
}

// Restore takes one record, in the order of the log and before Start. Records
// may repeat, and may be older than the base. It keeps no reference to record.
func (m *Machine) Restore(record []byte) error {
	r := protocol.NewReader(record)
	var value any
	switch k := readKind(r); k {
	case kindBlock:
		value = ReadBlock(r)
	case kindPromises:
		value = promises{readName(r), r.Uint64(), r.Uint64(), r.Flag()}
	default:
		value = readMessage(r, k)
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("consensus record: %w", err)
	}
	switch value := value.(type) {
	case *Block:
		if err := checkShape(m.genesis, value); err != nil {
			return fmt.Errorf("consensus record: %w", err)
		}
		m.chain.insert(value, value.Hash()).stored = true
	case promises:
		m.promised = true
		p := &m.promises
		if value.prepared.Above(p.prepared.Rank) {
			p.prepared = value.prepared
		}
		p.timedOut, p.amnesia, p.stale = max(p.timedOut, value.timedOut), max(p.amnesia, value.amnesia), value.stale
	case *Prepared:
		if value.Above(m.high.Rank) {
			m.setHigh(value)
			m.chain.earlier = append(m.chain.earlier, value.Name)
		}
	case *Opening:
		if m.opening == nil || value.View > m.opening.View {
			m.opening = value
		}
	case *Finalized:
		m.restoreFinal(value.Certificate)
	default:
		return fmt.Errorf("consensus record: a %T is never stored", value)
	}
	return nil
}

// restoreFinal queues every certificate, so that the host is given the same
// groups of final blocks as before the restart.
func (m *Machine) restoreFinal(certificate *protocol.Certificate) {
	c := &m.chain
	c.pending = append(c.pending, certificate)
	if c.latest == nil || certificate.Result.Height > c.latest.Result.Height {
		c.latest = certificate
		m.sharedFinal.Store(certificate.Result.Height)
	}
}

// Records returns all that Restore needs for a Start from the final block at
// height above. Once they are durable, the host may forget older records. The
// machine holds on to every final block above the last such height, so the host
// calls this at each checkpoint.
func (m *Machine) Records(above uint64) [][]byte {
	c := &m.chain
	c.checkpoint = max(c.checkpoint, above)
	records := [][]byte{Encode(nil, m.high)}
	if m.promised {
		records = append(records, m.promises.record())
	}
	if m.opening != nil {
		records = append(records, Encode(nil, m.opening))
	}
	open := slices.SortedFunc(maps.Values(c.open), func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), bytes.Compare(a.hash[:], b.hash[:]))
	})
	for _, e := range slices.Concat(c.finals, open) {
		if e.stored && e.Height > above {
			records = append(records, blockRecord(e.Block))
		}
		if e.certificate != nil && e.Height >= above {
			records = append(records, Encode(nil, &Finalized{e.certificate}))
		}
	}
	return records
}
