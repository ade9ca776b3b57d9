package sim

import "time"

// witness is the files beside a machine's key, which outlive its disks.
type witness struct {
	header []byte
	next   time.Duration
	hasRun bool // the key's marker is gone
}

// Last is part of replica.Witness.
func (m *machine) Last() []byte { return m.witness.header }

// Keep writes once a second, as a node does.
func (m *machine) Keep(header []byte) {
	if m.now >= m.witness.next {
		m.witness.header, m.witness.next = header, m.now+time.Second
	}
}

// NeverRan is part of replica.Witness.
func (m *machine) NeverRan() bool { return !m.witness.hasRun }

// MarkRun is part of replica.Witness.
func (m *machine) MarkRun() error {
	m.witness.hasRun = true
	return nil
}
