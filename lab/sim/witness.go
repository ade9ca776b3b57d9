package sim

import "time"

// witness is the file beside a machine's key, which outlives its disks.
type witness struct {
	header []byte
	next   time.Duration
}

// Last is part of replica.Witness.
func (m *machine) Last() []byte { return m.witness.header }

// Keep writes once a second, as a node does.
func (m *machine) Keep(header []byte) {
	if m.now >= m.witness.next {
		m.witness = witness{header, m.now + time.Second}
	}
}
